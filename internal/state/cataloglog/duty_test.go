package cataloglog

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// busyPair returns a compactor that has both turns, and a broker. Each of their requests to the store first calls before.
func (s *scene) busyPair(before func(context.Context, objstore.Call) error) (compactor, broker *node) {
	compactor, broker = s.node(true), s.node(false)
	for _, n := range []*node{compactor, broker} {
		s.run(n)
		time.Sleep(time.Second)
	}
	for _, n := range []*node{compactor, broker} {
		n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if err := before(ctx, call); err != nil {
				return err
			}
			return do()
		})
	}
	return compactor, broker
}

// longestWait commits entries and changes for a minute, at all phases of the holder's pause, and waits for each change.
func (s *scene) longestWait(broker *node) (longest time.Duration) {
	for i, end := 0, time.Now().Add(time.Minute); time.Now().Before(end); i++ {
		s.Append(broker.member, 0)
		began := time.Now()
		must(0, broker.AwaitChange(timeout(s.T, time.Minute), s.Change(broker.member)))
		longest = max(longest, time.Since(began))
		time.Sleep(time.Duration(i%10) * keysEvery / 9)
	}
	return longest
}

func TestAChangeThatIsAwaitedWaitsForNoPauseAndForNoEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const put = 100 * time.Millisecond
		s := newScene(t)
		_, broker := s.busyPair(func(ctx context.Context, call objstore.Call) error {
			if strings.HasSuffix(call.Name, entriesKind) {
				return backoff.Sleep(ctx, 3*time.Second)
			}
			return backoff.Sleep(ctx, put)
		})
		if longest := s.longestWait(broker); longest > 2*put {
			t.Errorf("a change waited for %v", longest)
		}
	})
}

func TestTheCatalogLogGoesOnWhileListingsAndSomeReadsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_, broker := s.busyPair(func(ctx context.Context, call objstore.Call) error {
			// A PUT would take another name.
			onHungNode := call.Op == objstore.OpGet && crc32.ChecksumIEEE([]byte(call.Name))%20 == 0
			if call.Op == objstore.OpList || onHungNode {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if longest := s.longestWait(broker); longest > time.Second/2 {
			t.Errorf("a change waited for %v", longest)
		}
		if time.Sleep(2 * slowEntriesEvery); s.recorded(0) != s.Heads[0] {
			t.Errorf("the bucket has %d of %d entries", s.recorded(0), s.Heads[0])
		}
	})
}

func TestATrickleOfEventsCostsFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Minute
		s := newScene(t)
		var dear atomic.Int64 // a GET costs a twelfth of the others
		_, broker := s.busyPair(func(_ context.Context, call objstore.Call) error {
			if call.Op != objstore.OpGet {
				dear.Add(1)
			}
			return nil
		})
		for began := time.Now(); time.Since(began) < span; time.Sleep(100 * time.Millisecond) {
			s.Append(broker.member, 0)
		}
		if rate := float64(dear.Load()) / span.Seconds(); rate > 1.5 {
			t.Errorf("%.2f requests a second", rate)
		}
	})
}

func TestNoChangeIsConfirmedOnceARestoreHasBegun(t *testing.T) {
	t.Run("outside etcd", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { recordBesideARestore(t, newScene(t)) })
	})
	// A long silence does not make a node verify this one again, so only the lease can stop it.
	t.Run("bundled catalog", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			must(s.Catalog.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IncarnationKey, []byte("first"))}}))
			recordBesideARestore(t, s)
		})
	})
}

func recordBesideARestore(t *testing.T, s *scene) {
	n := s.node(false)
	must(0, n.Record(s.Ctx))
	changed := s.Change(n.member)
	n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if strings.HasSuffix(call.Name, catalogLogKind) {
			must(0, must(cluster.BeginEpoch(s.Ctx, s.Store, must(cluster.ReadNewestMark(s.Ctx, s.Store)))).AwaitLeases(s.Ctx, quiet))
		}
		return do()
	})
	if err := n.Record(s.Ctx); !errors.Is(err, cluster.ErrMismatch) {
		t.Errorf("the node goes on: %v", err)
	}
	if stored := must(decodeCursor(must(catalog.Get(s.Ctx, s.Catalog, cursorKey)).Value)); stored.through >= changed {
		t.Error("the cursor covers a log object that the restore may have missed")
	}
}

// manyProducers returns batches that make an entry of about eleven bytes for each.
func manyProducers(count int) []lane.Batch {
	batches := make([]lane.Batch, count)
	for i := range batches {
		batches[i] = lane.Batch{Producer: record.ProducerID(i + 1), Count: 1, Fingerprint: record.Fingerprint(crc32.ChecksumIEEE(logtest.Value(i)))}
	}
	return batches
}

func TestABacklogOfAnySizeGoesIntoBoundedLogObjectsWithItsProducers(t *testing.T) {
	s := newScene(t)
	batches := manyProducers(15000)
	for bytes := 0; bytes < 2*maxEntriesBytes+1<<20; bytes += s.Newest[0].Size() {
		s.AppendBatches(s.Member, 0, batches)
	}
	must(0, s.node(false).Record(s.Ctx))

	var anchors, entries int
	for from := range fetch(s.Ctx, s.Store, must(list(s.Ctx, s.Store))) {
		obj := must(from.logObject, from.err)
		if obj.maxEncodedBytes() > maxEntriesBytes+catalog.MaxBytes {
			t.Errorf("%s has %d bytes", from.object, obj.maxEncodedBytes())
		}
		if obj.Anchor != nil {
			anchors++
		}
		for _, item := range obj.Log {
			if must(decodeBandEntry(item)).Lane(0).CanBeApplied() {
				entries++
			}
		}
	}
	if anchors != 1 || entries != int(s.Heads[0]) {
		t.Errorf("%d log objects say that they have caught up, and %d of %d entries are whole", anchors, entries, s.Heads[0])
	}
}

func (s *scene) anchoredHorizon() cluster.Generation {
	found := s.find()
	anchor, _, err := found.Entries(s.Ctx, EntryVisitor{OfBand: func(*lane.BandEntry) {}, HasAll: func() bool { return false }})
	return must(anchor, err).Horizon
}

func TestNoAnchorPassesAHorizonOrAnEntryThatIsDamaged(t *testing.T) {
	for _, key := range []string{cluster.CheckedHorizonKey, lane.Band(0).Key(3)} {
		s := newScene(t)
		n := s.node(false)
		s.Append(s.Member, 0)
		must(0, n.Record(s.Ctx))
		s.Rot(key, true)
		s.Append(s.Member, 0)
		s.Append(s.Member, 1)
		for range 3 {
			s.Tick(0)
		}
		if err := n.RecordHorizon(s.Ctx, 2); !errors.Is(err, envelope.ErrCorrupt) || s.anchoredHorizon() != 0 {
			t.Errorf("beside %s the anchor is at %d, and the sweep is told: %v", key, s.anchoredHorizon(), err)
		}
		s.Rot(key, false)
		if must(0, n.RecordHorizon(s.Ctx, 2)); s.anchoredHorizon() != must(s.Member.Fence(s.Ctx)).Horizon {
			t.Errorf("once %s is sound, the anchor is at %d", key, s.anchoredHorizon())
		}
	}
}

// At the peak 63 bands commit 1,900 entries and 12 MB a second. The catalog and the store are in memory.
func BenchmarkASecondOfThePeaksEntries(b *testing.B) {
	const bands, entries = 63, 1900
	s := newScene(b)
	n, batches := s.node(false), manyProducers(570)
	for b.Loop() {
		b.StopTimer()
		for i := range entries {
			for j := range batches {
				batches[j].Fingerprint = record.Fingerprint(rand.Uint32())
			}
			s.AppendBatches(s.Member, lane.Band(i%bands), batches)
		}
		b.SetBytes(int64(entries * s.Newest[0].Size()))
		b.StartTimer()
		must(n.copyEntries(s.Ctx, 0))
	}
}

func TestEntriesAreCopiedWhateverBecomesOfTheHolder(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"it is cut off":   func(n *node) { n.catalog.CutOff(true) },
		"its store fails": func(n *node) { n.store.SetFaults(objstore.Faults{FailBefore: 1}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			compactor, broker := s.node(true), s.node(false)
			for _, n := range []*node{compactor, broker} {
				s.run(n)
				time.Sleep(time.Second)
			}
			harm(compactor)
			var heads []lane.Position
			for second := range 120 {
				s.Append(broker.member, 0)
				heads = append(heads, s.Heads[0])
				time.Sleep(time.Second)
				if old := second - int((entriesTimeout+slowEntriesEvery)/time.Second); old >= 0 && s.recorded(0) < heads[old] {
					t.Fatalf("%s: after %d s the bucket has %d entries, and after %d s there were %d", name, second, s.recorded(0), old, heads[old])
				}
			}
		})
	}
}
