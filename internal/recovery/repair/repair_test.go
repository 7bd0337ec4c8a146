package repair_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/tier"
)

// pageFiles is how many files make an index with a page, which has the first 17.
const pageFiles = 26

// A harm damages a scene, and returns the events that cannot be derived.
type harm struct {
	name string
	do   func(*scene) offsetSet
	slow bool
	// A typical harm is also played with an interruption at each of its repair's writes.
	typical bool
}

var harms = []harm{
	// Iceberg metadata.
	{name: "lost manifest", do: func(s *scene) offsetSet {
		s.grow(3)
		s.remove(s.objects("-m0.avro")[1])
		return nil
	}},
	{name: "damaged metadata.json", do: func(s *scene) offsetSet {
		s.grow(2)
		s.flip(s.Table(s.orders).Root.Iceberg.Metadata, 50)
		return nil
	}},
	{name: "lost input of a merge, which an older snapshot names", do: func(s *scene) offsetSet {
		files := s.grow(3)
		s.merge(0, 2)
		s.remove(files[0])
		return nil
	}},

	// The index.
	{name: "lost page", typical: true, do: func(s *scene) offsetSet {
		s.grow(pageFiles)
		s.remove(s.indexObject(".page"))
		return nil
	}},
	{name: "lost page with a merged file and a hole", slow: true, do: func(s *scene) offsetSet {
		s.grow(4)
		s.merge(1, 3)
		s.Skip(s.orders, 1, hole.LostCatalog)
		s.Skip(s.neighbour, 1, hole.LostCatalog)
		s.segments = append(s.segments, "")
		s.fold()
		s.grow(pageFiles)
		s.flip(s.indexObject(".page"), 30)
		s.holes = everywhere(4, 5, "orders", "neighbour")
		return nil
	}},
	{name: "lost index and Iceberg metadata", slow: true, do: func(s *scene) offsetSet {
		s.grow(pageFiles)
		s.merge(1, 14)
		s.Must(s.sweep())
		s.remove(slices.Concat(s.objects(".page"), s.objects(".avro"), s.objects(".json"))...)
		return nil
	}},
	{name: "lost index, metadata and merged file, whose inputs are on the sweep's list", slow: true, do: func(s *scene) offsetSet {
		s.grow(pageFiles)
		s.Must(s.sweep())
		s.Grace = 0
		merged := s.merge(1, 3)
		s.Pass(2)
		s.grow(1) // which expires the snapshots that had the inputs
		s.Pass(2)
		s.Must(s.sweeper().SweepTables(s.ctx))
		s.remove(slices.Concat(s.objects(".page"), s.objects(".avro"), []string{merged})...)
		return nil
	}},
	{name: "lost page and one of its files", slow: true, do: func(s *scene) offsetSet {
		files := s.grow(pageFiles)
		s.Must(s.sweep())
		s.remove(s.indexObject(".page"), files[5])
		return everywhere(5, 6, "orders")
	}},
	{name: "lost starts", typical: true, do: func(s *scene) offsetSet {
		s.grow(3)
		s.deleteRecords(1)
		s.remove(s.indexObject(".starts"))
		return nil
	}},

	// Table files.
	{name: "damaged Parquet footer", typical: true, do: func(s *scene) offsetSet {
		file := s.grow(3)[1]
		s.Must(s.sweep())
		s.flip(file, -9)
		return nil
	}},
	{name: "damaged footer of Tarn's", do: func(s *scene) offsetSet {
		file := s.grow(3)[1]
		s.Must(s.sweep())
		s.flip(file, int(s.nodes(s.orders)[1].Footer.Offset)+5)
		return nil
	}},
	{name: "file that has lost both footers", do: func(s *scene) offsetSet {
		file := s.grow(3)[1]
		s.Must(s.sweep())
		s.cut(file, s.nodes(s.orders)[1].Footer.Offset)
		return nil
	}},
	{name: "lost file whose segments are there", do: func(s *scene) offsetSet {
		s.grow(1)
		s.produce(3)
		s.remove(s.fold())
		return nil
	}},
	{name: "lost file whose segments only a backup names", do: func(s *scene) offsetSet {
		s.produce(3)
		_, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
		s.Must(err)
		file := s.fold()
		s.trim()
		s.remove(file)
		return nil
	}},
	{name: "damaged file whose inputs are there", typical: true, do: func(s *scene) offsetSet {
		s.grow(4)
		s.Must(s.sweep())
		s.flip(s.merge(1, 4), 30)
		return nil
	}},
	{name: "lost file, of whose inputs one is lost too", typical: true, do: func(s *scene) offsetSet {
		files := s.grow(4)
		s.Must(s.sweep())
		s.remove(s.merge(0, 4), files[2])
		return everywhere(2, 3, "orders")
	}},
	{name: "lost file", do: func(s *scene) offsetSet {
		file := s.grow(3)[1]
		s.Must(s.sweep())
		s.remove(file)
		return everywhere(1, 2, "orders")
	}},
	{name: "damaged rows", do: func(s *scene) offsetSet {
		file := s.grow(3)[2]
		s.Must(s.sweep())
		s.flip(file, 30)
		return everywhere(2, 3, "orders")
	}},

	// Proposals.
	{name: "lost proposed file", typical: true, do: func(s *scene) offsetSet {
		s.grow(1)
		s.produce(2)
		s.remove(s.Propose(s.orders)...)
		return nil
	}},
	{name: "damaged proposal", do: func(s *scene) offsetSet {
		s.produce(2)
		s.Propose(s.orders)
		s.write(catalog.Put(s.Table(s.orders).Proposals[0].Key, []byte("?")))
		return nil
	}},

	// Segments.
	{name: "lost segment", do: func(s *scene) offsetSet {
		s.grow(1)
		s.remove(s.produce(2))
		s.produce(1)
		return everywhere(2, 3, "orders", "neighbour")
	}},
	{name: "the only segment is lost", do: func(s *scene) offsetSet {
		s.remove(s.produce(1))
		return everywhere(0, 1, "orders", "neighbour")
	}},
	{name: "two damaged blocks, of which one table has proposed the first", typical: true, do: func(s *scene) offsetSet {
		first := s.produce(2)
		s.Propose(s.orders)
		s.flip(first, 30)
		s.cut(s.produce(2), 10)
		lost := everywhere(3, 4, "orders", "neighbour")
		maps.Copy(lost, everywhere(1, 2, "neighbour"))
		return lost
	}},
	{name: "lost segment that both tables have proposed", do: func(s *scene) offsetSet {
		segment := s.produce(2)
		s.Propose(s.orders)
		s.Propose(s.neighbour)
		s.remove(segment)
		return nil
	}},

	// Checkpoints.
	{name: "lost checkpoint with no producers", typical: true, do: func(s *scene) offsetSet {
		s.grow(2)
		s.remove(s.Checkpoint(0).Hot.Object)
		return nil
	}},
	{name: "lost spill that the tables have", do: func(s *scene) offsetSet {
		spill := s.spill()
		s.fold()
		s.remove(spill)
		return nil
	}},
	{name: "lost spill that a backup has", do: func(s *scene) offsetSet {
		spill := s.spill(func() {
			_, _, err := cataloglog.Save(s.ctx, s.Cluster, s.Store)
			s.Must(err)
		})
		s.flip(spill, -9)
		return nil
	}},
	{name: "lost spill that the claims have", typical: true, do: func(s *scene) offsetSet {
		s.remove(s.spill())
		return nil
	}},
	{name: "lost spill", typical: true, do: func(s *scene) offsetSet {
		s.loseSpillAndClaims()
		return everywhere(1, 3, "orders", "neighbour")
	}},

	// The catalog's keys.
	{name: "damaged layout", typical: true, do: func(s *scene) offsetSet {
		s.grow(2)
		s.write(catalog.Put(index.LayoutKey(s.orders.ID), []byte("?")))
		return nil
	}},
}

// spill leaves offsets 1 and 2 in a spill, and returns its object.
func (s *scene) spill(before ...func()) string {
	s.grow(1)
	s.produce(2)
	s.Checkpoint(0)
	s.produce(2)
	for _, do := range before {
		do()
	}
	return s.oldSpills()[0].Object
}

// loseSpillAndClaims leaves the blocks of offsets 1 and 2, and nothing that tells their offsets.
func (s *scene) loseSpillAndClaims() {
	s.remove(s.spill())
	for _, name := range s.segments[1:3] {
		s.flip(name, -1)
	}
}

// oldSpills checkpoints the lane, and removes the trimmed entries, as the sweep does after a while.
func (s *scene) oldSpills() []lane.Spill {
	c := s.Checkpoint(0)
	s.remove(c.Trimmed)
	return c.Spills
}

// trim takes the lane's folded entries out of the catalog, but for the newest.
func (s *scene) trim() {
	_, entries, err := lane.Log{Catalog: s.Catalog}.Read(s.ctx, 0)
	s.Must(err)
	s.Checkpoint(0)
	s.write(catalog.Delete(catalog.Range{Start: lane.Band(0).Key(0), End: lane.Band(0).Key(entries[len(entries)-1].Position)}))
}

func (s *scene) deleteRecords(before record.Offset) {
	deleter := expire.Deleter{Catalog: s.Catalog, Cluster: s.Cluster, Topics: s.Topics, Index: s.reader()}
	must(deleter.DeleteRecords(s.ctx, s.orders.ID, map[int32]record.Offset{0: before}))
}

// play runs a test in virtual time, on a scene that has been harmed.
func play(t *testing.T, h harm, test func(s *scene, lost offsetSet)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		test(s, h.do(s))
	})
}

func eachHarm(t *testing.T, test func(t *testing.T, h harm)) {
	for _, h := range harms {
		t.Run(h.name, func(t *testing.T) {
			if h.slow {
				tier.Slow(t)
			}
			t.Parallel()
			test(t, h)
		})
	}
}

func (s *scene) expectLost(report *repair.Report, want offsetSet) {
	s.t.Helper()
	if !maps.Equal(lostIn(report), want) {
		s.t.Fatalf("want %v to be lost:\n%s", slices.Sorted(maps.Keys(want)), report.Summary())
	}
}

func TestAllThatCanBeDerivedIsRepairedAndTheRestIsNamedAndWaitsToBeAccepted(t *testing.T) {
	tier.Slow(t)
	eachHarm(t, func(t *testing.T, h harm) {
		play(t, h, func(s *scene, lost offsetSet) {
			if s.check().Violations == 0 {
				s.t.Fatal("the check finds no damage")
			}
			before := s.state()
			for _, report := range []*repair.Report{s.repair(dryRun), s.repair(dryRun, acceptLoss)} {
				s.expectLost(report, lost)
				if report.Violations == 0 || s.state() != before {
					s.t.Fatalf("a dry run changed something, or found nothing:\n%s", report.Summary())
				}
			}

			report := s.repair()
			s.expectLost(report, lost)
			if fixedAll := report.Violations == 0 && len(report.Repaired) > 0; fixedAll != (len(lost) == 0) {
				s.t.Fatalf("with %d events lost:\n%s", len(lost), report.Summary())
			}
			if len(lost) > 0 {
				s.expectLost(s.repair(), lost)
				if audit := s.check(); audit.Violations == 0 || audit.Holes.Of(hole.LostObject) > 0 {
					s.t.Fatalf("a loss was accepted unasked:\n%s", audit.Summary())
				}
				report = s.repair(acceptLoss)
				s.expectLost(report, lost)
				if report.Violations > 0 || len(report.Accounts) == 0 {
					s.t.Fatal(report.Summary())
				}
			}
			if again := s.repair(acceptLoss); again.Violations+len(again.Repaired)+len(again.Lost) > 0 {
				s.t.Errorf("a second repair:\n%s", again.Summary())
			}
			s.expectWhole(lost)
			s.expectAccounted(lost)
		})
	})
}

// expectAccounted fails unless the bucket has an account of each lost event.
func (s *scene) expectAccounted(lost offsetSet) {
	s.t.Helper()
	accounted := offsetSet{}
	for _, o := range s.Store.Objects(repair.Folder) {
		for line := range strings.Lines(string(s.get(o.Name))) {
			var l repair.Loss
			if _, err := fmt.Sscanf(line, "topic %s partition %d: offsets %d to %d", &l.Topic, &l.Partition, &l.First, &l.End); err == nil {
				accounted.add(strings.TrimSuffix(l.Topic, ","), l.Partition, l.First, l.End+1)
			}
		}
	}
	if !maps.Equal(accounted, lost) {
		s.t.Errorf("the accounts have %v, not %v", accounted, lost)
	}
}

// interrupted returns a Config whose every write, to the store or the catalog, goes through step.
func (s *scene) interrupted(step func(do func() error) error) repair.Config {
	store := objstore.NewFaulty(s.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut {
			return step(do)
		}
		return do()
	})
	cat := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
	cat.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (result catalog.Result, err error) {
		if stepErr := step(func() error { result, err = send(); return nil }); stepErr != nil {
			return catalog.Result{}, fmt.Errorf("%w: %v", catalog.ErrUnknown, stepErr)
		}
		return result, err
	})
	s.t.Cleanup(cat.Close)
	cfg := s.config()
	cfg.Store, cfg.Catalog, cfg.AcceptLoss = store, cat, true
	return cfg
}

// eachWrite plays a harm once for each write of its repair, with interrupt in the
// place of that write. Once after has run, the cluster must be whole.
func eachWrite(t *testing.T, h harm, interrupt func(s *scene, kill func(), do func() error) error, after func(s *scene, lost offsetSet, report *repair.Report, err error)) {
	if !h.typical {
		return
	}
	for point, reached := int64(1), true; reached; point++ {
		play(t, h, func(s *scene, lost offsetSet) {
			ctx, kill := context.WithCancel(s.ctx)
			defer kill()
			foreseen := s.repair(dryRun, acceptLoss)
			var writes atomic.Int64
			turn := make(chan struct{}, 1) // a World is for one goroutine at a time
			report, err := repair.Run(ctx, s.interrupted(func(do func() error) error {
				turn <- struct{}{}
				defer func() { <-turn }()
				if writes.Add(1) == point {
					return interrupt(s, kill, do)
				}
				if ctx.Err() != nil {
					return ctx.Err()
				}
				return do()
			}))
			reached = writes.Load() >= point
			// Or it could do damage, and hide that by repairing it.
			for _, m := range report.Repaired {
				if !strings.Contains(foreseen.Summary(), m.Object) {
					s.t.Errorf("it had to repair %v", m)
				}
			}
			after(s, lost, report, err)
			s.expectWhole(lost)
			s.expectAccounted(lost)
		})
		if t.Failed() {
			t.Fatalf("at write %d", point)
		}
	}
}

func TestARepairThatIsKilledAtAnyWriteCanBeRunAgain(t *testing.T) {
	tier.Slow(t)
	eachHarm(t, func(t *testing.T, h harm) {
		for _, lands := range []bool{false, true} {
			die := func(_ *scene, kill func(), do func() error) error {
				if lands {
					_ = do()
				}
				kill()
				return errors.New("killed")
			}
			eachWrite(t, h, die, func(s *scene, _ offsetSet, _ *repair.Report, _ error) {
				if report := s.repair(acceptLoss); report.Violations > 0 {
					s.t.Fatal(report.Summary())
				}
			})
		}
	})
}

func TestAWriteWhoseReplyIsLostIsStillReported(t *testing.T) {
	tier.Slow(t)
	eachHarm(t, func(t *testing.T, h harm) {
		loseReply := func(_ *scene, _ func(), do func() error) error { return errors.Join(do(), errors.New("timed out")) }
		eachWrite(t, h, loseReply, func(s *scene, lost offsetSet, report *repair.Report, err error) {
			s.Must(err)
			s.expectLost(report, lost)
		})
	})
}

// While a repair stalls, an hour of generations passes and the sweep runs.
func TestARepairThatStallsBeforeAnyWriteNamesNothingThatWasSwept(t *testing.T) {
	tier.Slow(t)
	eachHarm(t, func(t *testing.T, h harm) {
		stall := func(s *scene, _ func(), do func() error) error {
			s.Pass(100)
			_ = s.sweep()
			return do()
		}
		eachWrite(t, h, stall, func(s *scene, _ offsetSet, report *repair.Report, err error) {
			s.Must(err)
			if report.Violations > 0 {
				s.t.Fatal(report.Summary())
			}
		})
	})
}

// While a repair stalls, another does its work, and the cluster goes on.
func TestARepairThatIsOvertakenBeforeAnyWriteDoesNoHarm(t *testing.T) {
	tier.Slow(t)
	eachHarm(t, func(t *testing.T, h harm) {
		overtake := func(s *scene, _ func(), do func() error) error {
			s.repair(acceptLoss)
			s.grow(2)
			s.Must(s.sweep())
			return do()
		}
		eachWrite(t, h, overtake, func(s *scene, _ offsetSet, report *repair.Report, err error) {
			s.Must(err)
			if report.Violations > 0 {
				s.t.Fatal(report.Summary())
			}
		})
	})
}

// The cluster folds, merges, checkpoints and sweeps before each of the repair's
// reads in turn, so whatever it was about to read is gone.
func TestASoundClusterThatMovesOnAtAnyPointIsLeftAlone(t *testing.T) {
	tier.Slow(t)
	for point, reached := int64(1), true; reached; point++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.Grace = 0
			s.spill()
			s.Propose(s.orders)
			var requests atomic.Int64
			store := objstore.NewFaulty(s.Store, 1)
			store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if call.Op == objstore.OpPut {
					t.Errorf("it writes %s", call.Name)
				}
				if requests.Add(1) == point {
					s.fold()
					s.merge(0, 2)
					s.Pass(2)
					s.grow(1)
					s.Checkpoint(0)
					s.Must(s.sweep())
				}
				return do()
			})
			report := s.repair(acceptLoss, func(cfg *repair.Config) { cfg.Store = store })
			if report.Violations+len(report.Repaired)+len(report.Lost) > 0 {
				t.Fatalf("with a sweep before request %d:\n%s", point, report.Summary())
			}
			reached = requests.Load() >= point
		})
	}
}

// fickle is a store that answers wrongly the first two times that it is asked anything.
type fickle struct {
	objstore.Store
	wrong func(data []byte) ([]byte, error)

	mu    sync.Mutex
	asked map[string]int
}

func (f *fickle) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := f.Store.Get(ctx, name, r)
	f.mu.Lock()
	defer f.mu.Unlock()
	key := fmt.Sprint(name, r)
	f.asked[key]++
	if err != nil || f.asked[key] > 2 || strings.HasPrefix(name, cluster.Folder) {
		return data, err
	}
	return f.wrong(data)
}

func TestBadReadsAreNeverTakenForALoss(t *testing.T) {
	tier.Slow(t)
	wrongs := map[string]func([]byte) ([]byte, error){
		"a flipped bit": func(data []byte) ([]byte, error) { data[len(data)/3] ^= 1; return data, nil },
		"not found":     func([]byte) ([]byte, error) { return nil, objstore.ErrNotFound },
	}
	eachHarm(t, func(t *testing.T, h harm) {
		for _, wrong := range wrongs {
			play(t, h, func(s *scene, lost offsetSet) {
				report := s.repair(acceptLoss, func(cfg *repair.Config) { cfg.Store = &fickle{Store: s.Store, wrong: wrong, asked: map[string]int{}} })
				s.expectLost(report, lost)
				s.expectWhole(lost)
			})
		}
	})
}

func TestAStoreThatFailsIsAnErrorAndNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(2)
		s.produce(1)
		before := s.state()
		for _, failing := range []string{".parquet", "log/", ".avro"} {
			store := objstore.NewFaulty(s.Store, 1)
			store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if strings.Contains(call.Name, failing) {
					return errors.New("503")
				}
				return do()
			})
			cfg := s.config()
			cfg.Store, cfg.AcceptLoss = store, true
			report, err := repair.Run(s.ctx, cfg)
			if err == nil || report.Violations+len(report.Lost) > 0 || s.state() != before {
				t.Errorf("without %s: error %v and\n%s", failing, err, report.Summary())
			}
		}
	})
}

// A row group lies by column, so one that is cut short has none of its page groups whole.
func TestOnlyTheDamagedGroupIsLostAndItsBytesAreKept(t *testing.T) {
	tier.Slow(t)
	flip := func(s *scene, file string, second tablefile.Range) { s.flip(file, int(second.Offset)+40) }
	cut := func(s *scene, file string, second tablefile.Range) { s.cut(file, second.Offset+40) }
	for name, c := range map[string]struct {
		layout    level.Level
		damage    func(s *scene, file string, second tablefile.Range)
		firstLost int
	}{
		"a flipped bit":           {level.Oldest, flip, 1},
		"cut short":               {level.Oldest, cut, 1},
		"a flipped bit in a page": {level.Newest, flip, 1},
		"cut short between pages": {level.Newest, cut, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.FileLevel = c.layout
			s.Padding = 1 << 20
			s.produce(3)
			s.Padding = 0
			file := s.fold()
			s.Must(s.sweep())
			groups := must(tablefile.Open(s.get(file))).Groups
			if len(groups) != 2 {
				t.Fatalf("%d row groups", len(groups))
			}
			lost := offsetSet{}
			for _, g := range groups[c.firstLost:] {
				for _, run := range g.Runs {
					lost.add("orders", run.Partition, run.First, run.End)
				}
			}
			c.damage(s, file, slices.MaxFunc(groups[1].Ranges(), func(a, b tablefile.Range) int { return cmp.Compare(a.Length, b.Length) }))
			damaged := s.get(file)

			s.expectLost(s.repair(acceptLoss), lost)
			s.expectWhole(lost)
			if !slices.Equal(s.get(repair.Folder+"kept/"+file), damaged) {
				t.Errorf("%s: the damaged file is not kept", name)
			}
		})
	}
}

// All page groups need those bytes, but the file has them twice.
func TestDamageToTheSharedDictionariesLosesNothing(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Padding = 256 << 10
		s.produce(16)
		s.Padding = 0
		file := s.fold()
		s.Must(s.sweep())
		group := must(tablefile.Open(s.get(file))).Groups[0]
		if slices.Equal(group.Ranges(), group.SpareRanges()) {
			t.Fatal("the file shares no dictionary")
		}
		s.flip(file, int(group.Ranges()[0].Offset))
		s.expectLost(s.repair(acceptLoss), offsetSet{})
		s.expectWhole(offsetSet{})
	})
}

func TestTheBlocksOfALostSpillAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.loseSpillAndClaims()
		block, _, err := segment.Cut(s.get(s.segments[2]))
		s.Must(err)
		s.expectWhole(lostIn(s.repair(acceptLoss)))
		if !slices.Equal(s.get(repair.Folder+"kept/"+s.segments[2]+".lane-0"), block) {
			t.Error("another block was kept")
		}
	})
}

func TestALostHeadIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		wide := s.Create("wide", 20*lane.Slots) // two bands, and too large a head for the root
		for range 4 {
			s.Produce(wide)
			s.Propose(wide)
			s.Commit(wide)
		}
		s.Produce(wide)
		before, head := s.nodes(wide), s.Table(wide).Root.Objects()[0]
		s.remove(head)
		if report := s.repair(); report.Violations > 0 || len(report.Repaired) != 1 || report.Repaired[0].Object != head {
			t.Fatal(report.Summary())
		}
		names := func(nodes []*index.Node) (names []string) {
			for _, n := range nodes {
				names = append(names, n.Object)
			}
			return slices.Sorted(slices.Values(names))
		}
		if !slices.Equal(names(s.nodes(wide)), names(before)) {
			t.Error("the table has other files")
		}
		s.Propose(wide)
		s.Commit(wide)
		s.Must(s.Query(must(s.snapshots().MetadataJSON(s.ctx, s.Table(wide).Root.Iceberg)), wide, 5))
		s.expectWhole(nil)
	})
}

// Only a file's footer says where its holes are. The index still knows how many it had.
func TestALostFilesEarlierHolesAreNotCountedAsLostEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.produce(3)
		s.remove(s.fold(), s.segments[1])
		s.repair(acceptLoss)
		s.remove(s.segments...)
		var rows, holes int64
		for _, n := range s.nodes(s.orders) {
			if n.HasObject() {
				s.remove(n.Object)
				rows += n.Rows()
				holes += n.Holes().Total()
			}
		}
		if holes == 0 {
			t.Fatal("no file has both rows and holes")
		}
		for _, flag := range []func(*repair.Config){dryRun, acceptLoss} {
			if report := s.repair(flag); report.LostEvents != rows || report.EarlierHoles != holes {
				t.Errorf("want %d lost events and %d earlier holes:\n%s", rows, holes, report.Summary())
			}
		}
	})
}

// The rows that come back fill the old holes, so counting alone misses as many of those that go.
func TestASegmentPutBackAfterItsLossDoesNotHideAnotherLoss(t *testing.T) {
	for _, lostSegments := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.produce(2 + lostSegments)
			file := s.fold()
			saved := s.get(s.segments[1])
			s.remove(file, s.segments[1])
			s.repair(acceptLoss)

			s.Must(s.Store.Put(s.ctx, s.segments[1], saved))
			s.remove(s.segments[2:]...)
			for _, n := range s.nodes(s.orders) {
				if n.HasObject() {
					s.remove(n.Object)
				}
			}
			before := s.state()
			want := int64(lostSegments) * int64(s.orders.Partitions)
			if report := s.repair(); report.Violations == 0 || report.LostEvents != want || s.state() != before {
				t.Errorf("want %d lost events and nothing changed:\n%s", want, report.Summary())
			}
		})
	}
}

// A hole that is all of a file has no object, so no footer tells of it.
func TestAHoleOutlastsTheIndexAndTheSnapshotAndKeepsItsAge(t *testing.T) {
	tier.Slow(t)
	for name, files := range map[string]int{".page": pageFiles, ".head": 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			wide := s.orders
			if name == ".head" {
				wide = s.Create("wide", 20*lane.Slots)
			}
			began := time.Now().UnixMilli()
			s.Skip(wide, 1, hole.LostObject)
			for range 1 + files {
				s.Propose(wide)
				s.Commit(wide)
				s.Produce(wide)
			}
			for _, o := range s.Store.Objects(snapshot.Folder(wide.ID)) {
				if !strings.Contains(o.Name, "/data/") {
					s.remove(o.Name)
				}
			}
			if report := s.repair(); report.Violations > 0 || !strings.Contains(report.Summary(), name) {
				t.Fatal(report.Summary())
			}
			if first := s.nodes(wide)[0]; first.HasObject() || first.MinCommit < began {
				t.Errorf("the hole has become %+v", first)
			}
			if report := s.check(); report.Violations > 0 {
				t.Error(report.Summary())
			}
		})
	}
}

func TestDamagedStartsBringNoDeletedEventBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(3)
		s.deleteRecords(2)
		s.Must(s.sweep())
		s.flip(s.indexObject(".starts"), 4)
		report := s.repair()
		if starts := must(s.reader().Starts(s.ctx, s.Table(s.orders).Root)); starts.At(0) != 2 || report.Violations > 0 {
			t.Errorf("the partitions start at %v:\n%s", starts, report.Summary())
		}
	})
}

func TestLostStartsFallBackToTheLastEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.grow(4)
		s.deleteRecords(2)
		s.Pass(1)
		s.deleteRecords(3)
		s.forgetStartsInRoot()
		s.remove(s.indexObject(".starts"), s.Table(s.orders).Root.SpareStarts())
		if before, report := s.state(), s.repair(); report.Violations == 0 || s.state() != before {
			t.Fatalf("earlier starts were taken unasked:\n%s", report.Summary())
		}
		s.repair(acceptLoss)
		if starts := must(s.reader().Starts(s.ctx, s.Table(s.orders).Root)); starts.At(0) != 2 || starts.At(1) != 0 {
			t.Errorf("the partitions start at %v", starts)
		}
	})
}

// loseBothStarts deletes events, loses both objects that say so, and repairs.
func (s *scene) loseBothStarts(options ...func(*repair.Config)) (verdict error) {
	s.grow(4)
	s.deleteRecords(3)
	s.remove(s.indexObject(".starts"), s.Table(s.orders).Root.SpareStarts())
	s.repair(options...)
	if start := must(s.reader().Starts(s.ctx, s.Table(s.orders).Root)).At(0); start != 3 {
		return fmt.Errorf("the partition starts at %d", start)
	}
	return nil
}

func TestDeletedEventsStayDeletedThoughBothCopiesOfTheStartsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Must(s.loseBothStarts(acceptLoss))
	})
}

func TestAPlainRepairTakesLostStartsFromTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Must(s.loseBothStarts())
	})
}

// The table commits before each of the repair's commits, for as long as it is not paused.
func TestABusyTableIsPausedUntilItIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		file := s.grow(3)[1]
		s.flip(file, -9)
		paused := func() bool { return must(catalog.Get(s.ctx, s.Catalog, index.PauseKey(s.orders.ID))).Revision != 0 }
		cat := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
		defer cat.Close()
		cat.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if !paused() {
				s.grow(1)
			}
			return send()
		})
		s.repair(func(cfg *repair.Config) { cfg.Catalog = cat })
		time.Sleep(time.Second)
		if paused() {
			t.Error("the table stays paused")
		}
		s.expectWhole(nil)
	})
}
