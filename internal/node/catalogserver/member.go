// Package catalogserver runs one member of the catalog: an embedded etcd, and what
// it takes to keep it safe and healthy without an operator.
//
// Raft assumes that a member never forgets a vote or an entry that it has
// acknowledged. One that comes back with an empty or an old disk has, and
// cannot tell. So a process never starts etcd on its own evidence. It first
// makes sure, with the help of the others, that its disk covers everything
// that it could have promised before. See recovery.go, extend.go and docs/operate/catalog.md.
//
// Nor does it trust the bytes on any disk. It verifies a database before etcd
// opens it (disk.go, validate.go), checks each record that etcd reads, and stops at the first damage,
// since a restart takes a copy from the others. Package etcddisk knows etcd's files and private fields.
//
// Members time each other, and one takes over from a leader that is much slower
// than it would be itself (succession.go, probe.go). One that commits nothing steps down (stepdown.go).
package catalogserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/base/phases"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

// DefaultQuotaBytes is the largest database that etcd recommends, and four
// times what the catalog needs at peak.
const DefaultQuotaBytes = 8 << 30

// Config describes one member. Nothing in it changes between the first start
// and later ones.
type Config struct {
	Name       string
	Dir        string
	Listen     string            // host:port for clients
	PeerListen string            // host:port for other members; Members[Name] if empty
	Members    map[string]string // the peer address of every member, this one included
	QuotaBytes int64             // DefaultQuotaBytes if zero
	// CatchUpBytes is how much of the log is held for slow followers, and read at a start; defaultCatchUpBytes if zero.
	CatchUpBytes int64
	// TLS, if set, admits only nodes to both ports. All members have it or none.
	TLS *certs.Source
	// TrustOldDisk lets the member go on from its own disk although that has no bookmark.
	TrustOldDisk bool
	// Import, if set, is what a new catalog starts with. One that has been imported ignores it.
	Import *Import

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Member is one process of the catalog.
type Member struct {
	cfg     Config
	names   []string // of all members, sorted
	log     *slog.Logger
	disk    disk
	peers   *http.Client
	probes  *http.Client // which keeps its connections, unlike peers
	speed   speedometer
	metrics metrics

	waiting  atomic.Pointer[string]   // why etcd has not been started
	evidence atomic.Pointer[evidence] // what the disk holds, while etcd is not started
	etcd     atomic.Pointer[server]
	override atomic.Bool

	own           *ownDisk // what this process found on the disk; only recover uses it
	joinedServing bool     // recover has caught up from a member that was serving
	post          etcddisk.GuardPost
	receiving     sync.Mutex // held while a leader's snapshot is spooled and validated
	handOvers     rate.Sometimes
	distrusted    sync.Map     // the names of members that have offered a damaged database
	lastDamage    atomic.Int64 // when this disk was last found damaged, in Unix seconds
	halted        sync.Once

	unreadable rate.Sometimes // spaces the complaints about its own log
}

// New checks cfg and returns a member that is ready to Run.
func New(cfg Config) (*Member, error) {
	if n := len(cfg.Members); n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a catalog has 1, 3 or 5 members, not %d", n)
	}
	if _, ok := cfg.Members[cfg.Name]; !ok {
		return nil, fmt.Errorf("this member's name, %q, is not among the members", cfg.Name)
	}
	for name, address := range cfg.Members {
		if _, _, err := net.SplitHostPort(address); err != nil || name == "" || strings.ContainsAny(name, "/=, ") {
			return nil, fmt.Errorf("member %s=%s is not of the form name=host:port", name, address)
		}
	}
	cfg.PeerListen = cmp.Or(cfg.PeerListen, cfg.Members[cfg.Name])
	cfg.CatchUpBytes = cmp.Or(cfg.CatchUpBytes, defaultCatchUpBytes)
	cfg.QuotaBytes = cmp.Or(cfg.QuotaBytes, DefaultQuotaBytes)
	peers, err := newPeerClient(cfg.TLS)
	if err != nil {
		return nil, err
	}
	probes, err := newProbeClient(cfg.TLS)
	if err != nil {
		return nil, err
	}
	m := &Member{
		cfg:   cfg,
		names: slices.Sorted(maps.Keys(cfg.Members)),
		log:   cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		disk:  disk{dir: cfg.Dir, name: cfg.Name},
		peers: peers,

		probes:     probes,
		speed:      speedometer{peers: map[string]*peerSpeed{}},
		unreadable: rate.Sometimes{Interval: repeatWait},
	}
	m.handOvers.Interval = handOverEvery
	m.waiting.Store(new("starting"))
	m.metrics = newMetrics(cfg.Registerer, m)
	return m, nil
}

// Run recovers, then serves until ctx ends or etcd fails. After a failure the
// process should exit and be started again.
func (m *Member) Run(ctx context.Context) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err := m.run(running, fail)
	if ctx.Err() != nil {
		return nil
	}
	if err != nil && etcddisk.SaysOutOfSpace(err.Error()) {
		return fmt.Errorf("%s: %w", etcddisk.FullDisk, err)
	}
	return err
}

func (m *Member) run(ctx context.Context, fail func(error)) error {
	unlock, err := m.disk.open()
	if err != nil {
		return err
	}
	defer unlock()
	if note, err := os.Stat(m.disk.damageNote()); err == nil {
		m.lastDamage.Store(note.ModTime().Unix())
	}
	stopPeers, err := m.servePeers(fail)
	if err != nil {
		return err
	}
	defer stopPeers()

	start := phases.Start()
	if err := m.examine(); err != nil {
		return err
	}
	start.End("verify")
	cluster, err := m.recover(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	start.End("catch_up")

	m.own = nil
	m.waiting.Store(new("starting etcd"))
	etcd, err := m.openGuarded(ctx, cluster)
	if err != nil {
		return err
	}
	start.End("load")
	// From here on the log can grow, so what was read from it is no evidence.
	m.evidence.Store(nil)
	if err := etcd.start(m.cfg); err != nil {
		return err
	}
	defer etcd.stop()
	m.etcd.Store(etcd)
	defer m.etcd.Store(nil)

	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() {
		if err := m.openToClients(ctx, etcd, m.joinedServing); err != nil {
			fail(err)
		} else if etcd.isOpen() {
			start.End("join")
			m.log.Info("open to clients", start.Took())
		}
	})
	background.Go(func() { fail(m.scrub(ctx, etcd)) })
	background.Go(func() { m.replaceSlowLeaders(ctx, etcd) })
	background.Go(func() { m.stepDownWhenStuck(ctx, etcd) })
	err = m.maintain(ctx, etcd)
	fail(err)
	m.waiting.Store(new("stopping: " + err.Error()))
	m.log.Info("stopping", "reason", err) // now, in case etcd never finishes stopping
	return err
}

// Ready returns nil if the member can answer a linearizable read now, and
// otherwise says what it is waiting for.
func (m *Member) Ready(ctx context.Context) error {
	etcd := m.etcd.Load()
	if etcd == nil {
		return errors.New(*m.waiting.Load())
	}
	select {
	case <-etcd.open:
		if etcd.led() {
			return etcd.LinearizableReadNotify(ctx)
		}
	default:
	}
	return errors.New("no leader: a majority of the members must be up, and those that are recovering say on their /readyz what they wait for")
}

// ServeOverride is the operator's way to end a wait that would otherwise last
// for ever. Until the catalog next has a leader, the members that can be
// reached recover from the freshest log among them.
func (m *Member) ServeOverride(w http.ResponseWriter, r *http.Request) {
	if etcd := m.etcd.Load(); etcd != nil && etcd.led() {
		http.Error(w, "the catalog has a leader; there is nothing to override", http.StatusConflict)
		return
	}
	if r.FormValue("accept") != "data-loss" {
		http.Error(w, "this can lose acknowledged writes; read docs/operate/catalog.md, then add accept=data-loss", http.StatusBadRequest)
		return
	}
	m.log.Warn("an operator has accepted the loss of any write that the reachable members do not hold")
	m.override.Store(true)
	fmt.Fprintln(w, "recovering from the freshest log that can be reached")
}
