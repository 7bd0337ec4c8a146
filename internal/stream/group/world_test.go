package group

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// A world is some brokers around one catalog, in virtual time. It has a topic
// "t" of four partitions.
type world struct {
	*testing.T
	catalog catalog.Catalog
	store   objstore.Store
	topics  *topic.Registry
	brokers []*broker
	clock   func() time.Time
	events  int64        // in each partition
	limits  *limit.Guard // of the next broker
	ledger  *toldLedger

	catalogLog  CatalogLog     // likewise
	recordStore objstore.Store // likewise
}

type broker struct {
	*Coordinator
	link *catalog.Faulty
	kill func()
}

// A sight is how a broker learns of other brokers and of topics.
type sight int

const (
	sighted sight = iota
	deaf          // only when it asks
	blind         // as deaf, and it believes that it is the only broker
)

// alone is the Router of a blind broker. It knows of an absence only when a test tells it.
type alone struct {
	*route.Router
	back *atomic.Pointer[time.Time]
}

func (alone) Sync(context.Context) error { return nil }

func (a alone) AwaySince(moment time.Time) bool {
	back := a.back.Load()
	return back != nil && back.After(moment)
}

// wake tells a blind broker that it has been away until now.
func (b *broker) wake() {
	time.Sleep(time.Millisecond)
	b.cfg.Router.(alone).back.Store(new(time.Now()))
}

var (
	outside = membership.Caller{Generation: -1}
	t0      = Partition{"t", 0}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func simulate(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, catalog: catalog.NewMemory(), store: objstore.NewMemory(), clock: time.Now, ledger: &toldLedger{fates: txn.Fates{}}}
		w.topics = must(topic.Open(t.Context(), w.catalog, must(cluster.Join(t.Context(), w.catalog, w.store)), slog.Default()))
		must(w.topics.Create(t.Context(), topic.Spec{Name: "t", Partitions: 4}))
		test(w)
	})
}

// start adds a broker, and gives the others time to notice.
func (w *world) start(sight sight) *broker {
	ctx, stop := context.WithCancel(w.Context())
	id, log := len(w.brokers), slog.New(slog.DiscardHandler)
	link := catalog.NewFaulty(w.catalog, uint64(id), catalog.Faults{Latency: time.Millisecond})
	c := must(cluster.Join(ctx, link, w.store))
	topics := must(topic.Open(ctx, link, c, log))
	routing := route.Config{Catalog: link, Cluster: c, Topics: topics, Self: route.Broker{ID: int32(id)}, Logger: log}
	router := route.New(routing)
	cfg := Config{Catalog: link, Cluster: c, Topics: topics, Router: alone{router, new(atomic.Pointer[time.Time])}, Limits: w.limits, Retention: time.Hour, Now: w.clock, Logger: log}
	cfg.Reader = w
	cfg.Ledger = w.ledger
	cfg.CatalogLog = w.catalogLog
	cfg.Store = w.recordStore

	var running sync.WaitGroup
	if sight != blind {
		running.Go(func() { router.Run(ctx) })
	}
	switch sight {
	case sighted:
		cfg.Router = router
		running.Go(func() { topics.Run(ctx) })
	case deaf:
		time.Sleep(time.Second)
		cfg.Router = route.New(routing)
		_ = cfg.Router.Sync(ctx)
	}
	b := &broker{Coordinator: New(cfg), link: link, kill: func() { link.CutOff(true); stop(); running.Wait(); link.Close() }}
	running.Go(func() { b.Run(ctx) })
	w.Cleanup(b.kill)
	w.brokers = append(w.brokers, b)
	time.Sleep(time.Second)
	return b
}

// ListOffsets tells where partitions end.
func (w *world) ListOffsets(_ context.Context, seeks []read.Seek) {
	for i := range seeks {
		seeks[i].Offset = record.Offset(w.events)
	}
}

// coordinator asks b where the group is.
func (w *world) coordinator(b *broker, name string) *broker {
	return w.brokers[must(b.Find(w.Context(), name))[0].ID]
}

// try commits one offset for t0, over a new connection.
func (w *world) try(b *broker, who membership.Caller, at int64) error {
	return w.tryOver(b, b.connect(), who, at)
}

func (w *world) tryOver(b *broker, conn Connection, who membership.Caller, at int64) error {
	each, err := b.Commit(w.Context(), "g", conn, who, []Offset{{t0, groupstore.Offset{At: at}}})
	if err != nil {
		return err
	}
	return each[0]
}

// Commit does all that a connection does for a commit.
func (b *broker) Commit(ctx context.Context, name string, conn Connection, who membership.Caller, offsets []Offset) ([]error, error) {
	return b.carryOut(ctx, name, Commit{Caller: who, Offsets: offsets, Connection: conn, Arrived: time.Now()})
}

// connect returns a connection that is opened now.
func (b *broker) connect() Connection { return b.Accept() }

func (b *broker) carryOut(ctx context.Context, name string, commit Commit) ([]error, error) {
	commit.Context, commit.Group = ctx, name
	outcome := b.BeginCommits(commit)[0]
	if outcome.Err != nil {
		return nil, outcome.Err
	}
	return outcome.Each, b.Confirm(ctx, outcome.Receipt)
}

// persist calls try until it succeeds, as a client would.
func (w *world) persist(try func() error) {
	w.Helper()
	err := try()
	for tries := 0; err != nil; tries++ {
		if tries == 100 {
			w.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
		err = try()
	}
}

func (w *world) commit(b *broker, who membership.Caller, at int64) {
	w.Helper()
	w.persist(func() error { return w.try(b, who, at) })
}

func (w *world) expect(b *broker, want int64) {
	w.Helper()
	var got []Offset
	w.persist(func() (err error) {
		got, err = b.Fetch(w.Context(), "g", []Partition{t0})
		return err
	})
	if got[0].At != want {
		w.Fatalf("the committed offset is %d, want %d", got[0].At, want)
	}
}

func joinAs(id string) membership.Join {
	return membership.Join{ProtocolType: "test", Member: membership.Member{
		ID: id, SessionTimeout: 45 * time.Second, RebalanceTimeout: time.Minute, Protocols: []membership.Protocol{{Name: "p"}},
	}}
}

// form makes a stable group of n members.
func (w *world) form(b *broker, name string, n int) []membership.Caller {
	members := make([]membership.Caller, n)
	var wg sync.WaitGroup
	var failure atomic.Value
	for i := range members {
		wg.Go(func() {
			joined := b.Join(w.Context(), name, joinAs(""))
			members[i] = membership.Caller{MemberID: joined.MemberID, Generation: joined.Generation}
			if synced := b.Sync(w.Context(), name, membership.Sync{Caller: members[i]}); joined.Err != nil || synced.Err != nil {
				failure.Store(fmt.Sprint(joined.Err, synced.Err))
			}
		})
	}
	if wg.Wait(); failure.Load() != nil {
		w.Fatal(failure.Load())
	}
	return members
}

// holdNextWrite makes b's next write report an unknown outcome, and returns the
// function that lets it land.
func (b *broker) holdNextWrite() (land func()) {
	var held func() (catalog.Result, error)
	b.link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if held != nil || !txn.Writes(catalog.Prefix("groups/")) {
			return send()
		}
		held = send
		return catalog.Result{}, catalog.ErrUnknown
	})
	return func() { _, _ = held() }
}

func value(c prometheus.Counter) float64 {
	var m dto.Metric
	_ = c.Write(&m)
	return m.GetCounter().GetValue()
}
