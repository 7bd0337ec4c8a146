package live_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

const graceTicks = 5

type broker struct {
	*tabletest.World
	*live.Loader
	t       *testing.T
	store   *objstore.Faulty
	sweeper *gc.Sweeper
}

func newBroker(t *testing.T) *broker {
	w := tabletest.New(t, graceTicks*time.Second)
	store := objstore.NewFaulty(w.Store, 1)
	return &broker{
		World: w, t: t, store: store,
		Loader: live.New(live.Config{
			Catalog: w.Catalog, Store: store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics,
			MemoryBytes: 64 << 20, Logger: w.Logger,
		}),
		sweeper: gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Grace: w.Grace, Logger: w.Logger}),
	}
}

func (b *broker) expect(t *topic.Topic, events int) live.Table {
	b.t.Helper()
	table, err := b.Union(b.t.Context(), t.ID)
	b.Must(err)
	b.Must(b.Query(table.Metadata, t, events))
	return table
}

func (b *broker) sweep() {
	b.Must(errors.Join(b.sweeper.SweepLog(b.t.Context()), b.sweeper.SweepTables(b.t.Context())))
}

// onSegmentGet calls fn before each read of a segment.
func (b *broker) onSegmentGet(fn func(name string)) {
	b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpGet && strings.HasPrefix(call.Name, segment.Folder) {
			fn(call.Name)
		}
		return do()
	})
}

func TestEveryAnswerIsExactAndLastsTheGracePeriod(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			b, random := newBroker(t), rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 1 {
				b.addHelpers(2)
			}
			topics := []*topic.Topic{b.Create("a", 3), b.Create("b", 4), b.Create("c", 45)} // a and b share a lane
			type given struct {
				live.Table
				topic        *topic.Topic
				events, tick int
			}
			var answers []given
			events, tick := map[*topic.Topic]int{}, 0
			for range 150 {
				switch x := topics[random.IntN(len(topics))]; random.IntN(8) {
				case 0, 1:
					b.Produce(x)
					events[x]++
				case 2:
					b.Propose(x)
				case 3:
					b.Commit(x)
				case 4:
					if events[x] > 0 {
						b.Checkpoint(x.Shares()[0].Lane)
					}
				case 5:
					b.Pass(1)
					b.sweep()
					for tick++; len(answers) > 0 && answers[0].tick+graceTicks+1 < tick; {
						answers = answers[1:]
					}
					for _, a := range answers {
						b.Must(b.Query(a.Metadata, a.topic, a.events))
					}
				default:
					answers = append(answers, given{b.expect(x, events[x]), x, events[x], tick})
				}
			}
		})
	}
}

func TestOnlyWhatNobodyHasFoldedIsRead(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	var read []string
	b.onSegmentGet(func(name string) { read = append(read, name) })
	b.Produce(x)
	b.Propose(x)
	second := b.Produce(x)
	b.expect(x, 2)
	third := b.Produce(x)
	first := b.expect(x, 3)
	if again := b.expect(x, 3); again.Location != first.Location {
		t.Error("an unchanged table was published again")
	}
	b.Commit(x)
	b.expect(x, 3)
	if got, want := strings.Join(read, " "), second+" "+third; got != want {
		t.Errorf("read %s, want %s", got, want)
	}
}

func TestWhatTheSweepMayHaveScheduledForDeletionIsNotUsedAgain(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	b.Produce(x)
	b.expect(x, 1)
	empty, err := b.Committed(t.Context(), x.ID)
	b.Must(err)
	for range 2 * graceTicks {
		b.Pass(1)
		b.sweep()
	}
	if left := b.Store.Objects("tables/"); len(left) > 0 {
		t.Fatalf("the sweep left %v", left)
	}
	b.expect(x, 1)
	if again, _ := b.Committed(t.Context(), x.ID); again.Location == empty.Location {
		t.Error("the empty table's metadata.json is gone, but still given out")
	}
}

func TestLoadsShareABuildOnlyIfItBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBroker(t)
		x := b.Create("x", 2)
		b.Produce(x)
		var gets atomic.Int32
		release := make(chan struct{})
		b.onSegmentGet(func(string) { gets.Add(1); <-release })
		var wg sync.WaitGroup
		load := func(events int) {
			wg.Go(func() {
				table, err := b.Union(t.Context(), x.ID)
				if err = errors.Join(err, b.Query(table.Metadata, x, events)); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		load(1)
		b.Produce(x)
		for range 20 {
			load(2)
		}
		close(release)
		if wg.Wait(); gets.Load() != 2 {
			t.Errorf("21 loads of two segments made %d requests for them", gets.Load())
		}
	})
}

func TestLoadStartsAgainIfItsSegmentIsFoldedAndSwept(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	named := b.Produce(x)
	b.onSegmentGet(func(name string) {
		if name != named {
			return // the probes for other copies come side by side
		}
		b.Propose(x)
		b.Commit(x)
		b.Pass(1)
		b.sweep()
	})
	b.expect(x, 1)
	if left := b.Store.Objects(segment.Folder); len(left) > 0 {
		t.Fatalf("the sweep left %v", left)
	}
}

func TestLoadThatWasPausedDoesNotNameWhatWasSweptMeanwhile(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	b.Produce(x)
	b.expect(x, 1)
	b.Produce(x)
	b.onSegmentGet(func(string) {
		b.store.SetHook(nil)
		for range 2 * graceTicks {
			b.Pass(1)
			b.sweep()
		}
	})
	b.expect(x, 2)
}

func TestMissingSegmentIsAnErrorThatNamesIt(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	b.Produce(x)
	lost := b.Produce(x)
	b.Must(b.Store.Delete(t.Context(), lost))
	if _, err := b.Union(t.Context(), x.ID); !live.Damaged(err) || !strings.Contains(err.Error(), lost) {
		t.Errorf("got %v", err)
	}
}

func TestTailWhoseFilesDoNotFitInMemoryIsRefusedUntilItIsFolded(t *testing.T) {
	b := newBroker(t)
	b.Loader = live.New(live.Config{
		Catalog: b.Catalog, Store: b.store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
		MemoryBytes: 256 << 10, DelegateBytes: 1, Logger: b.Logger,
	})
	b.Padding = 20 << 10
	x := b.Create("x", 2)
	const events = 40
	for range events {
		b.Produce(x)
	}
	for range 2 {
		if _, err := b.Union(t.Context(), x.ID); !errors.Is(err, live.ErrTooLarge) {
			t.Fatalf("got %v", err)
		}
		b.onSegmentGet(func(string) { t.Error("the same tail is folded again, to be refused again") })
	}
	b.store.SetHook(nil)
	b.Propose(x)
	b.expect(x, events)
}

func TestATailIsAnsweredThoughItsListOfFilesOutgrowsTheMemory(t *testing.T) {
	b := newBroker(t)
	b.Loader = live.New(live.Config{
		Catalog: b.Catalog, Store: b.store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
		MemoryBytes: 256 << 10, DelegateBytes: 1, Logger: b.Logger,
	})
	b.Padding = 20 << 10
	x := b.Create("x", 2)
	for range 40 {
		b.Produce(x)
	}
	_, err := b.Union(t.Context(), x.ID)
	if !errors.Is(err, live.ErrTooLarge) {
		b.Must(err)
	}
	knownbug.Shows(t, err)
}

// A healthy table with a long table.lag.ms has such a tail.
func TestTailOfManyEntriesIsNotRefused(t *testing.T) {
	tier.Slow(t)
	b := newBroker(t)
	x := b.Create("x", 100*lane.Slots)
	const events = 1010
	for i := range events {
		b.Produce(x)
		for _, share := range x.Shares() {
			if i%256 == 255 {
				b.Checkpoint(share.Lane)
			}
		}
	}
	b.expect(x, events)
}

func TestTailLongerThanOneReadIsWhole(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 1)
	const entries = 25_100
	for range entries {
		b.Produce(x)
	}
	b.expect(x, entries)
}

func TestNamespacesAreTwoTablesThatKeepTheirIdentity(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	uuids := map[string]bool{}
	for events := range 2 {
		committed, err := b.Committed(t.Context(), x.ID)
		b.Must(errors.Join(err, b.Query(committed.Metadata, x, events)))
		for _, table := range []live.Table{committed, b.expect(x, events)} {
			stored, err := b.Store.Get(t.Context(), strings.TrimPrefix(table.Location, "s3://test/"), objstore.Whole)
			b.Must(err)
			if strings.HasSuffix(table.Location, ".gz.metadata.json") {
				stored, err = iceberg.Unpack(stored)
				b.Must(err)
			}
			m, err := iceberg.DecodeMetadata(stored)
			b.Must(err)
			uuids[m.UUID] = true
		}
		b.Produce(x)
		b.Propose(x)
		b.Commit(x)
	}
	if len(uuids) != 2 {
		t.Errorf("the tables have had the UUIDs %v", uuids)
	}
	b.Must(b.Topics.Delete(t.Context(), x.ID))
	if _, err := b.Union(t.Context(), x.ID); !errors.Is(err, topic.ErrNotFound) {
		t.Errorf("a deleted topic gives %v", err)
	}
}

func TestDamagedListIsAnErrorAndNeverPartOfAnAnswer(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 2)
	b.Produce(x)
	b.Propose(x)
	b.Commit(x)
	list := b.Table(x).Root.Iceberg.List
	whole, err := b.Store.Get(t.Context(), list, objstore.Whole)
	b.Must(err)
	overwrite := func(data []byte) {
		b.Must(b.Store.Delete(t.Context(), list))
		b.Must(b.Store.Put(t.Context(), list, data))
	}
	const recordBytes = 120 // and the marker, which end the file
	for at := len(whole) - recordBytes; at < len(whole); at++ {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		overwrite(flipped)
		if _, err := b.Union(t.Context(), x.ID); !live.Damaged(err) || !strings.Contains(err.Error(), list) {
			t.Fatalf("byte %d: got %v", at, err)
		}
	}
	overwrite(whole)
	b.expect(x, 1)
}
