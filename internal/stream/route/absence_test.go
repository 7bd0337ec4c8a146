package route

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A peer is a broker whose store and port a test can take away.
type peer struct {
	*Router
	noStore  atomic.Bool
	noWrites atomic.Pointer[func(context.Context) error]
	dialErr  atomic.Pointer[error]
	conns    chan net.Conn
}

// closePort breaks the peer's connections, and fails new ones with err.
func (p *peer) closePort(err error) {
	for p.dialErr.Store(&err); len(p.conns) > 0; {
		(<-p.conns).Close()
	}
}

// startPeers runs brokers, of which the first few write all the time. It returns
// them, and a count of the times that one has left the routing.
func startPeers(t *testing.T, n, writers int, prepare func([]*peer)) (peers []*peer, left *atomic.Int32) {
	return startPeersWith(t, bigTopics(t), n, writers, prepare)
}

func startPeersWith(t *testing.T, cfg Config, n, writers int, prepare func([]*peer)) (peers []*peer, left *atomic.Int32) {
	left = new(atomic.Int32)
	cfg.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
		var id int
		must(fmt.Sscanf(address, "host:%d", &id))
		if err := peers[id].dialErr.Load(); err != nil {
			return nil, *err
		}
		near, far := net.Pipe()
		peers[id].conns <- far
		return near, nil
	}
	for id := range int32(n) {
		p, store := &peer{conns: make(chan net.Conn, 1000)}, objstore.NewFaulty(objstore.NewMemory(), 1)
		store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if fail := p.noWrites.Load(); fail != nil && call.Op == objstore.OpPut {
				return (*fail)(ctx)
			}
			for p.noStore.Load() && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			return cmp.Or(ctx.Err(), do())
		})
		cfg.Self, cfg.Store = Broker{ID: id, Host: "host", Port: id}, objstore.Watch(store)
		p.Router = New(cfg)
		peers = append(peers, p)
	}
	if prepare != nil {
		prepare(peers)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx := t.Context()
	for i, p := range peers {
		running.Go(func() { p.Run(ctx) })
		running.Go(func() {
			for ; i < writers && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_ = p.cfg.Store.Put(ctx, "segment", nil)
			}
		})
	}
	now := must(cfg.Catalog.Read(ctx, catalog.Latest)).Revision
	running.Go(func() {
		_ = cfg.Catalog.Watch(ctx, catalog.Prefix(brokerPrefix), now, func(changes []catalog.Change) {
			left.Add(int32(len(slices.DeleteFunc(changes, func(c catalog.Change) bool { return !c.Deleted }))))
		})
	})
	time.Sleep(5 * time.Second)
	return peers, left
}

func TestABrokerThatAloneLacksTheStoreLeavesUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, left := startPeers(t, 5, 1, nil)
		peers[0].noStore.Store(true)
		time.Sleep(8 * time.Second)
		for i, p := range peers {
			if lanes := p.Current().LanesOf(0); len(lanes) > 0 {
				t.Errorf("broker %d still gives it %d lanes", i, len(lanes))
			}
		}
		time.Sleep(time.Minute)
		peers[0].noStore.Store(false)
		if time.Sleep(3 * time.Second); len(peers[3].Current().Brokers) != 5 || left.Load() != 1 {
			t.Errorf("the brokers are %v, after %d departures", peers[3].Current().Brokers, left.Load())
		}
	})
}

func TestNobodyMovesWhenTheStoreIsDownForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, left := startPeers(t, 10, 6, nil)
		for _, outage := range []time.Duration{3 * time.Second, 7 * time.Second, time.Minute} {
			for _, down := range []bool{true, false} {
				for _, p := range peers {
					p.noStore.Store(down)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(outage)
			}
		}
		if storeCheck := peers[0].news.Load().storeCheck; left.Load() != 0 || storeCheck != 0 {
			t.Errorf("%d brokers left, and the store check is at %d", left.Load(), storeCheck)
		}
	})
}

// whileReadsWork runs a test for each way in which writes alone can fail.
func whileReadsWork(t *testing.T, n, writers int, test func(t *testing.T, peers []*peer, left *atomic.Int32, fail *func(context.Context) error)) {
	for name, fail := range map[string]func(context.Context) error{
		"refused": func(context.Context) error { return objstore.ErrInjected },
		"hanging": func(ctx context.Context) error {
			_ = backoff.Sleep(ctx, 8*time.Second)
			return objstore.ErrInjected
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peers, left := startPeers(t, n, writers, nil)
				var reading sync.WaitGroup
				t.Cleanup(reading.Wait)
				reading.Go(func() {
					for backoff.Sleep(t.Context(), 100*time.Millisecond) == nil {
						for _, p := range peers {
							_, _ = p.cfg.Store.Get(t.Context(), "segment", objstore.Whole)
						}
					}
				})
				test(t, peers, left, &fail)
			})
		})
	}
}

func TestABrokerThatAloneCannotWriteLeavesUntilItCan(t *testing.T) {
	whileReadsWork(t, 5, 1, func(t *testing.T, peers []*peer, left *atomic.Int32, fail *func(context.Context) error) {
		peers[0].noWrites.Store(fail)
		for _, wait := range []time.Duration{8 * time.Second, time.Minute} {
			if time.Sleep(wait); len(peers[3].Current().LanesOf(0)) > 0 {
				t.Fatalf("it has lanes after another %v", wait)
			}
		}
		peers[0].noWrites.Store(nil)
		if time.Sleep(6 * time.Second); len(peers[3].Current().Brokers) != 5 || left.Load() != 1 {
			t.Errorf("the brokers are %v, after %d departures", peers[3].Current().Brokers, left.Load())
		}
	})
}

func TestNobodyMovesWhenWritesFailForAll(t *testing.T) {
	whileReadsWork(t, 10, 6, func(t *testing.T, peers []*peer, left *atomic.Int32, fail *func(context.Context) error) {
		for _, outage := range []time.Duration{3 * time.Second, 7 * time.Second, time.Minute} {
			for _, state := range []*func(context.Context) error{fail, nil} {
				for _, p := range peers {
					p.noWrites.Store(state)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(outage)
			}
		}
		if storeCheck := peers[0].news.Load().storeCheck; left.Load() != 0 || storeCheck != 0 {
			t.Errorf("%d brokers left, and the store check is at %d", left.Load(), storeCheck)
		}
	})
}

func TestOnlyARefusalAfterAConnectionTakesABrokerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, left := startPeers(t, 8, 0, func(peers []*peer) { peers[1].closePort(syscall.ECONNREFUSED) })
		peers[2].closePort(syscall.ETIMEDOUT)
		if time.Sleep(time.Minute); left.Load() != 0 {
			t.Fatal("a broker was taken out for being out of reach")
		}
		peers[3].closePort(syscall.ECONNREFUSED)
		if time.Sleep(brokerTTL / 10); left.Load() != 1 {
			t.Fatal("a broker that closed its port was left to its lease")
		}
		if time.Sleep(time.Minute); left.Load() != 1 || !peers[3].Announced() {
			t.Errorf("it lives, but has left %d times", left.Load())
		}
	})
}

// slowReplies is a catalog whose watchers hear of a commit before its sender does.
type slowReplies struct{ catalog.Catalog }

func (c slowReplies) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	result, err := c.Catalog.Commit(ctx, txn)
	if backoff.Sleep(ctx, 100*time.Millisecond) != nil {
		return catalog.Result{}, catalog.ErrUnknown
	}
	return result, err
}

func TestALookoutSaysWhatItDidEvenIfTheNewsComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		cfg := bigTopicsIn(t, slowReplies{catalog.NewMemory()})
		cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
		peers, _ := startPeersWith(t, cfg, 3, 0, nil)
		peers[0].closePort(syscall.ECONNREFUSED)
		time.Sleep(time.Second)
		if synctest.Wait(); strings.Count(log.String(), "took it out") != 1 {
			t.Errorf("the brokers said %q", log.String())
		}
	})
}

func TestALookoutThatIsResetByAClosingPortTriesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, left := startPeers(t, 3, 0, nil)
		peers[0].closePort(syscall.ECONNRESET)
		time.Sleep(minRedial + time.Millisecond)
		peers[0].closePort(syscall.ECONNREFUSED)
		if time.Sleep(brokerTTL / 10); left.Load() != 1 {
			t.Error("the broker was left to its lease")
		}
	})
}

func TestConfirmWaitsForADeadBrokerToLeaveAndOnlyOnceForAClosedPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused := error(syscall.ECONNREFUSED)
		peers, _ := startPeers(t, 4, 0, func(peers []*peer) { peers[2].dialErr.Store(&refused) })
		time.Sleep(5 * time.Second)
		asker := peers[0]
		confirm := func(p *peer) time.Duration {
			began := time.Now()
			asker.Confirm(t.Context(), []Broker{p.Self()})
			return time.Since(began)
		}
		if alive, closed, again := confirm(peers[1]), confirm(peers[2]), confirm(peers[2]); alive != 0 || closed != takeOutTime || again != 0 {
			t.Errorf("it took %v for a live broker, and %v and %v for one whose port was never open", alive, closed, again)
		}

		peers[3].closePort(refused)
		if took := confirm(peers[3]); took == 0 || took >= takeOutTime {
			t.Errorf("it took %v for a broker that has just died", took)
		}
	})
}

func TestEachBrokerHasLookoutsOnOtherMachines(t *testing.T) {
	all := brokers(20)
	for i := range all {
		all[i].Host = fmt.Sprint(i / 10)
	}
	for _, ward := range all {
		got := slices.DeleteFunc(slices.Clone(all), func(b Broker) bool { return !isPeerMonitor(b, ward, all) })
		if len(got) != peerMonitors || got[0].Host == ward.Host || got[1].Host == ward.Host {
			t.Errorf("%v is watched by %v", ward, got)
		}
	}
}
