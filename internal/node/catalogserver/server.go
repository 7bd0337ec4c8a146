package catalogserver

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

const (
	// A dead leader is replaced after one to two election timeouts. That leaves
	// time for a split vote within the three seconds that writes may stall.
	heartbeatMs = 50
	electionMs  = 750
	// catchUpEntries lets a follower stall for five seconds at peak before it
	// needs a whole database. They are held in memory, up to Config.CatchUpBytes.
	catchUpEntries = 15_000
	// handOverTimeout bounds how long a stopping leader looks for a successor.
	handOverTimeout = time.Second
)

// defaultCatchUpBytes bounds the catchUpEntries that are held in memory. etcd goes by their
// number alone, and one can have a MiB: those of a long backlog's checkpoints took 8 GiB.
const defaultCatchUpBytes = 512 << 20

// A server is this member's etcd.
type server struct {
	*etcdserver.EtcdServer
	cluster   string
	peers     http.Handler
	recent    etcddisk.RecentLog
	recovered uint64 // the last entry of the log that it was started with
	onDisk    etcddisk.DiskLog
	stopping  atomic.Bool
	open      chan struct{} // closed once the client port may answer: see openToClients
	closePort func()        // nil until the client port is open
	// closing is locked for good before the database closes. An HTTP handler that reads
	// the database holds it for reading, since closing a port does not wait for handlers.
	closing sync.RWMutex
}

func embedConfig(cfg Config, cluster string, logger *zap.Logger) (*embed.Config, error) {
	listen, err := net.ResolveTCPAddr("tcp", cfg.Listen)
	if err != nil {
		return nil, fmt.Errorf("client port: %w", err)
	}
	if listen.IP == nil {
		listen.IP = net.IPv4zero
	}
	var members []string
	for name, peer := range cfg.peerURLs() {
		members = append(members, name+"="+peer)
	}

	c := embed.NewConfig()
	c.Name, c.Dir = cfg.Name, cfg.Dir
	c.InitialCluster, c.InitialClusterToken = strings.Join(members, ","), cluster
	c.ListenPeerUrls, c.AdvertisePeerUrls = nil, []url.URL{{Scheme: cfg.TLS.Scheme(), Host: cfg.Members[cfg.Name]}}
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, []url.URL{{Scheme: cfg.TLS.Scheme(), Host: listen.String()}}
	if cfg.TLS != nil {
		if c.PeerTLSInfo, err = raftTLS(cfg.TLS); err != nil {
			return nil, err
		}
	}
	c.TickMs, c.ElectionMs = heartbeatMs, electionMs
	c.QuotaBackendBytes = cfg.QuotaBytes
	c.SnapshotCatchUpEntries = catchUpEntries
	// Recovery reads all the log files that there are.
	c.MaxWalFiles = 1
	c.EnableGRPCGateway = false
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(logger)
	return c, nil
}

// openServer opens etcd's log and database, but applies no entry yet. Either start or Cleanup must follow.
func openServer(cfg Config, cluster string, log *slog.Logger) (*server, error) {
	s := &server{cluster: cluster, open: make(chan struct{})}
	c, err := embedConfig(cfg, cluster, etcddisk.NewLogger(log, &s.stopping))
	if err != nil {
		return nil, err
	}
	settings, err := serverConfig(c)
	if err != nil {
		return nil, fmt.Errorf("etcd's settings: %w", err)
	}
	if s.EtcdServer, err = etcdserver.NewServer(settings); err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	return s, nil
}

// start lets etcd run. If it fails, etcd is stopped again.
func (s *server) start(cfg Config) (err error) {
	if s.recent, err = etcddisk.RecentLogOf(s.EtcdServer); err != nil {
		s.Cleanup()
		return err
	}
	s.recovered, _ = s.recent.Storage.LastIndex()
	s.Start()
	s.peers = etcdhttp.NewPeerHandler(s.Logger(), s.EtcdServer)
	if s.closePort, err = s.serveNodes(cfg); err != nil {
		s.stop()
	}
	return err
}

func (s *server) led() bool   { return s.Lead() != 0 }
func (s *server) leads() bool { return s.Leader() == s.MemberID() }

// stop hands over the leadership and cuts off clients. Left to itself, etcd
// waits for several seconds for each.
func (s *server) stop() {
	s.stopping.Store(true)
	handedOver := make(chan struct{})
	go func() {
		defer close(handedOver)
		_ = s.TryTransferLeadershipOnShutdown() // the others hold an election instead
	}()
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	select {
	case <-handedOver:
	case <-ctx.Done():
	}
	if s.closePort != nil {
		s.closePort()
	}
	s.closing.Lock()
	s.HardStop()
	s.Stop()
	<-handedOver
}

// openGuarded is openServer with a guard, and with a bookmark on the disk. So no entry is applied without
// a bookmark, also on the disk of an earlier release, and however soon the process is killed.
func (m *Member) openGuarded(ctx context.Context, cluster string) (*server, error) {
	etcd, err := openServer(m.cfg, cluster, m.log)
	if err != nil {
		return nil, err
	}
	// This waits only for a compaction that the last process had left unfinished.
	for m.post.Current() == nil {
		if err := cmp.Or(m.ensureGuard(ctx, etcd), context.Cause(ctx)); err != nil {
			etcd.Cleanup()
			return nil, err
		}
	}
	etcd.Backend().ForceCommit()
	return etcd, nil
}

// snapshotIfDue may be called only by the goroutine that applies entries, which alone uses etcd's flag.
func (s *server) snapshotIfDue() {
	if s.onDisk.TakeDue() {
		s.ForceSnapshot()
	}
}

// ensureGuard attaches a guard if etcd's database has none. It may do nothing, and must then be called again.
func (m *Member) ensureGuard(ctx context.Context, etcd *server) error {
	return m.post.Attach(ctx, etcd.EtcdServer, etcddisk.GuardConfig{Members: list(m.names), Halt: m.halt, Wrote: etcd.snapshotIfDue})
}
