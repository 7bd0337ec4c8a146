package live_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
)

const twoBands = index.BandLanes*lane.Slots + 1

// A helper is another broker, with its own idea of the topics and the generation.
type helper struct {
	live.Helper
	calls atomic.Int32
	// around, if set, stands between the two brokers.
	around func(ctx context.Context, help func() ([]byte, error)) ([]byte, error)
}

// addHelpers makes b a writer beside some spares, to which it hands tails in many parts.
func (b *broker) addHelpers(n int) []*helper {
	config := live.Config{Catalog: b.Catalog, Store: b.Store, Bucket: tabletest.Bucket, MemoryBytes: 512 << 20, Logger: b.Logger}
	helpers, loaders := make([]*helper, n), make([]*live.Loader, n)
	for i := range helpers {
		var err error
		config.Cluster, err = cluster.Join(b.t.Context(), b.Catalog, b.Store)
		b.Must(err)
		config.Topics, err = topic.Open(b.t.Context(), b.Catalog, config.Cluster, b.Logger)
		b.Must(err)
		helpers[i] = &helper{Helper: live.Helper{Address: strconv.Itoa(i)}}
		loaders[i] = live.New(config)
	}
	config.Store, config.Cluster, config.Topics, config.DelegateBytes = b.store, b.Cluster, b.Topics, 1
	config.Helpers = func() []live.Helper {
		all := []live.Helper{{Writes: true}}
		for _, h := range helpers {
			all = append(all, h.Helper)
		}
		return all
	}
	config.Call = func(ctx context.Context, address string, request []byte) ([]byte, error) {
		i, _ := strconv.Atoi(address)
		helpers[i].calls.Add(1)
		help := func() ([]byte, error) { return loaders[i].Help(ctx, request) }
		if helpers[i].around == nil {
			return help()
		}
		return helpers[i].around(ctx, help)
	}
	b.Loader = live.New(config)
	return helpers
}

func TestAnswerIsWholeWhateverTheHelpersDo(t *testing.T) {
	type help = func() ([]byte, error)
	sweepEverything := func(b *broker) {
		for range 2 * graceTicks {
			b.Pass(1)
			b.sweep()
		}
	}
	// Of four events in each partition, the first is proposed before the load.
	for name, c := range map[string]struct {
		// once comes before any helper begins, and after once one has finished.
		once, after func(*broker, *topic.Topic)
		around      func(context.Context, help) ([]byte, error)
		folds       bool // the broker itself
	}{
		"they help":     {},
		"they are dead": {around: func(context.Context, help) ([]byte, error) { return nil, errors.New("refused") }, folds: true},
		"they are paused": {folds: true, around: func(ctx context.Context, _ help) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}},
		"their replies are lost": {folds: true, around: func(_ context.Context, h help) ([]byte, error) {
			_, _ = h()
			return nil, errors.New("reset")
		}},
		"their replies are damaged": {folds: true, around: func(_ context.Context, h help) ([]byte, error) {
			reply, err := h()
			if err == nil {
				reply[len(reply)/2] ^= 1
			}
			return reply, err
		}},
		"more events come":            {once: func(b *broker, x *topic.Topic) { b.Produce(x) }},
		"the entries move to spills":  {once: func(b *broker, x *topic.Topic) { checkpointAll(b, x); b.Produce(x); checkpointAll(b, x) }},
		"the proposals are voided":    {once: func(b *broker, _ *topic.Topic) { dropProposals(b) }},
		"the table gets and trims it": {once: func(b *broker, x *topic.Topic) { b.Propose(x); b.Commit(x); trim(b, x) }},
		"its segments are swept":      {once: func(b *broker, x *topic.Topic) { b.Propose(x); b.Commit(x); sweepEverything(b) }},
		"their files are swept":       {after: func(b *broker, _ *topic.Topic) { sweepEverything(b) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBroker(t)
				helpers := b.addHelpers(3)
				x := b.Create("x", twoBands)
				b.Produce(x)
				b.Propose(x)
				for range 3 {
					b.Produce(x)
				}
				var before, after sync.Once
				do := func(once *sync.Once, step func(*broker, *topic.Topic)) {
					if step != nil {
						once.Do(func() { step(b, x) })
					}
				}
				for _, h := range helpers {
					h.around = func(ctx context.Context, help help) ([]byte, error) {
						if c.around != nil {
							return c.around(ctx, help)
						}
						do(&before, c.once)
						defer do(&after, c.after)
						return help()
					}
				}
				var folds atomic.Bool
				b.onSegmentGet(func(string) { folds.Store(true) })
				b.expect(x, 4)
				if folds.Load() != c.folds && name != "its segments are swept" {
					t.Errorf("the broker folded: %v", folds.Load())
				}
			})
		})
	}
}

func checkpointAll(b *broker, x *topic.Topic) {
	for _, share := range x.Shares() {
		b.Checkpoint(share.Lane)
	}
}

func dropProposals(b *broker) {
	_, err := b.Catalog.Commit(b.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Prefix(index.ProposalPrefix))}})
	b.Must(err)
}

// trim leaves each lane only its fourth claim and those after it.
func trim(b *broker, x *topic.Topic) {
	for _, share := range x.Shares() {
		old := share.Lane.Band().After(0)
		old.End = share.Lane.Band().Key(5)
		_, err := b.Catalog.Commit(b.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(old)}})
		b.Must(err)
	}
}

func TestLostEntryIsAnErrorAndNeverAShorterAnswer(t *testing.T) {
	for _, helpers := range []int{0, 2} {
		b := newBroker(t)
		if helpers > 0 {
			b.addHelpers(helpers)
		}
		x := b.Create("x", 2)
		for range 3 {
			b.Produce(x)
		}
		second := catalog.Key(x.Shares()[0].Lane.Band().Key(3)) // an opener comes first
		_, err := b.Catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(second)}})
		b.Must(err)
		if _, err := b.Union(t.Context(), x.ID); err == nil || !strings.Contains(err.Error(), "lacks entries") {
			t.Errorf("with %d helpers: got %v", helpers, err)
		}
	}
}

func TestPartsGoToTheZonesSparesAndAvoidOneThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		helpers := b.addHelpers(4)
		near, dead, far, writer := helpers[0], helpers[1], helpers[2], helpers[3]
		far.OtherZone = true
		writer.Writes = true
		dead.around = func(context.Context, func() ([]byte, error)) ([]byte, error) { return nil, errors.New("refused") }
		const tables = 30
		for i := range tables {
			x := b.Create(fmt.Sprint("t", i), 1)
			b.Produce(x)
			b.expect(x, 1)
		}
		if near.calls.Load() != tables || dead.calls.Load() != 1 || far.calls.Load()+writer.calls.Load() != 0 {
			t.Errorf("near got %d, dead %d, far %d, the writer %d", near.calls.Load(), dead.calls.Load(), far.calls.Load(), writer.calls.Load())
		}
	})
}

func TestOnlyTheGapIsFoldedWhenACompactorCutsThroughAPiece(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	b.Produce(x)
	b.Propose(x)
	view, err := b.Catalog.Read(t.Context(), catalog.Latest, catalog.Prefix(index.ProposalPrefix))
	b.Must(err)
	dropProposals(b)
	second := b.Produce(x)
	b.expect(x, 2)
	b.Produce(x)
	b.expect(x, 3)

	proposal := view.First(0)
	_, err = b.Catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(proposal.Key, proposal.Value)}})
	b.Must(err)
	b.onSegmentGet(func(name string) {
		if name != second {
			t.Errorf("read %s again", name)
		}
	})
	b.expect(x, 3)
}

// stuckOn makes b's reads of some segments wait until the test ends.
func (b *broker) stuckOn(stuck func(name string) bool) {
	b.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpGet && strings.HasPrefix(call.Name, segment.Folder) && stuck(call.Name) {
			<-ctx.Done()
			return ctx.Err()
		}
		return do()
	})
}

func TestSmallTableDoesNotWaitBehindLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		small := b.Create("small", lane.Slots)
		own := b.Produce(small)
		b.stuckOn(func(name string) bool { return name != own })
		b.Padding = 700 << 10
		for i := range 5 {
			large := b.Create(fmt.Sprint("large", i), lane.Slots)
			b.Produce(large)
			go b.Union(t.Context(), large.ID)
		}
		synctest.Wait()
		b.expectAtOnce(t.Context(), small)
	})
}

// loadLargeTables fills the queue of large tails, with loads that last until ctx ends. All other segments can be read.
func (b *broker) loadLargeTables(ctx context.Context) {
	b.Padding = 700 << 10
	var tables []*topic.Topic
	var segments []string
	for i := range 5 {
		tables = append(tables, b.Create(fmt.Sprint("large", i), lane.Slots))
		segments = append(segments, b.Produce(tables[i]))
	}
	b.stuckOn(func(name string) bool { return slices.Contains(segments, name) })
	for _, large := range tables {
		go b.Union(ctx, large.ID)
	}
	synctest.Wait()
}

// Small tails may have one core between them, and a few bytes can be many seconds of work.
func TestASmallTailThatIsMuchWorkIsFoldedWithTheLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		small, costly := b.Create("small", lane.Slots), b.Create("costly", 5)
		b.Produce(small)
		// Such events count as much work, and are little.
		for range record.MaxHeaders + 1 {
			b.Headers.Add([]byte{}, nil)
		}
		b.Produce(costly)
		b.Headers = record.Headers{}
		busy, free := context.WithCancel(t.Context())
		defer free()
		b.loadLargeTables(busy)

		var answer live.Table
		loaded := make(chan error, 1)
		go func() {
			var err error
			answer, err = b.Union(t.Context(), costly.ID)
			loaded <- err
		}()
		synctest.Wait()
		if len(loaded) > 0 {
			t.Error("it was folded on the cores that are kept for small tails")
		}
		b.expectAtOnce(t.Context(), small)
		free()
		b.Must(<-loaded)
		b.Must(b.Query(answer.Metadata, costly, 1))
	})
}

func TestALargeTailDoesNotWaitBehindAnotherUsersLargeTails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		b.loadLargeTables(live.ForUser(t.Context(), "eve"))
		mine := b.Create("mine", lane.Slots)
		b.Produce(mine)
		ctx, cancel := context.WithTimeout(live.ForUser(t.Context(), "bob"), time.Minute)
		defer cancel()
		table, err := b.Union(ctx, mine.ID)
		b.Must(err)
		b.Must(b.Query(table.Metadata, mine, 1))
	})
}

func TestALargeTailDoesNotWaitBehindTheHungReadsOfTwoUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		b.Padding = 700 << 10
		var tables []*topic.Topic
		var segments []string
		for i := range 10 {
			tables = append(tables, b.Create(fmt.Sprint("large", i), lane.Slots))
			segments = append(segments, b.Produce(tables[i]))
		}
		b.stuckOn(func(name string) bool { return slices.Contains(segments, name) })
		for i, large := range tables {
			go func() { _, _ = b.Union(live.ForUser(t.Context(), fmt.Sprint("user", i%2)), large.ID) }()
			synctest.Wait()
		}
		mine := b.Create("mine", lane.Slots)
		b.Produce(mine)
		ctx, cancel := context.WithTimeout(live.ForUser(t.Context(), "bob"), time.Minute)
		defer cancel()
		_, err := b.Union(ctx, mine.ID)
		knownbug.Shows(t, err)
	})
}

func (b *broker) expectAtOnce(ctx context.Context, x *topic.Topic) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	table, err := b.Union(ctx, x.ID)
	b.Must(err)
	b.Must(b.Query(table.Metadata, x, 1))
}

func TestGreedyUserIsRefusedAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		var tables []*topic.Topic
		for i := range 20 {
			tables = append(tables, b.Create(fmt.Sprint("t", i), 1))
		}
		theirs := b.Produce(tables...)
		mine := b.Create("mine", lane.Slots)
		b.Produce(mine)
		b.stuckOn(func(name string) bool { return name == theirs })

		var refused atomic.Int32
		for i := range 500 {
			go func() {
				_, err := b.Union(live.ForUser(t.Context(), "eve"), tables[i%len(tables)].ID)
				if errors.Is(err, live.ErrGreedy) && strings.Contains(err.Error(), "eve") {
					refused.Add(1)
				}
			}()
		}
		synctest.Wait()
		if refused.Load() == 0 {
			t.Error("none of 500 loads at once was refused")
		}
		b.expectAtOnce(live.ForUser(t.Context(), "bob"), mine)
	})
}

func TestLoadThatRanOutOfTimeIsContinuedByTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		b.addHelpers(0)
		x := b.Create("x", 2)
		var last string
		for range 4 {
			last = b.Produce(x)
		}
		b.stuckOn(func(name string) bool { return name == last })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := b.Union(ctx, x.ID); err == nil || !strings.Contains(err.Error(), "try again") {
			t.Fatalf("got %v", err)
		}
		b.onSegmentGet(func(name string) {
			if name != last {
				t.Errorf("read %s again", name)
			}
		})
		b.expect(x, 4)
	})
}

func TestAPartThatStragglesGoesToAnIdleSpareOnly(t *testing.T) {
	const usual = 200 * time.Millisecond
	for name, c := range map[string]struct {
		othersWrite bool
		within      time.Duration
		extraCalls  int32
	}{
		"beside spares":  {within: 3 * usual, extraCalls: 1},
		"beside writers": {othersWrite: true, within: 5 * usual},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const parts = 8
				b := newBroker(t)
				helpers := b.addHelpers(2 * parts)
				x := b.Create("x", 1)
				for range parts {
					b.Produce(x)
				}
				var calls atomic.Int32
				for _, h := range helpers {
					h.Writes = c.othersWrite
					h.around = func(ctx context.Context, help func() ([]byte, error)) ([]byte, error) {
						takes := usual
						if calls.Add(1) == 1 {
							takes = 4 * usual
						}
						select {
						case <-time.After(takes):
							return help()
						case <-ctx.Done():
							return nil, ctx.Err()
						}
					}
				}
				began := time.Now()
				b.expect(x, parts)
				if took := time.Since(began); took > c.within || calls.Load() > parts+c.extraCalls {
					t.Errorf("the load took %v, and %d calls for %d parts", took, calls.Load(), parts)
				}
			})
		})
	}
}
