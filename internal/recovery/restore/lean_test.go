package restore

// Lean entries, from a real sequencer through the real sweep to a takeover, a roll-forward, a restore or a repair.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// crowdSize producers make an entry lean by default.
const crowdSize = 600

// A crowd is producers that each send one batch a round to topic a.
type crowd struct {
	*world
	broker  *broker
	started uint64
	ids     []record.ProducerID
	offsets [][]record.Offset // by round and producer
}

func withCrowd(t *testing.T, test func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // a broker's last lease check outlives it
		c := &crowd{world: newWorld(t)}
		ids := cluster.NewProducerIDs(c.Cluster)
		for range crowdSize {
			c.ids = append(c.ids, must(ids.Next(c.ctx)))
		}
		c.takeOver()
		test(c)
	})
}

// takeOver starts a broker that has nothing in memory.
func (c *crowd) takeOver() {
	if c.broker != nil {
		c.broker.stop()
	}
	c.started++
	c.broker = startBroker(c.t, c.Catalog, c.Store, c.started)
}

func (c *crowd) send(round int) []ingest.Batch {
	request := new(ingest.Request)
	for i, id := range c.ids {
		builder := record.NewBuilder(nil, 0)
		builder.Add(&record.Record{Value: fmt.Appendf(nil, "%d.%d", i, round)})
		batch := must(record.Parse(builder.Finish(), 1<<20))
		batch.Producer, batch.Epoch, batch.Sequence = id, 0, int32(round)
		request.Batches = append(request.Batches, ingest.Batch{Topic: c.a, Batch: batch, Author: record.AuthorOf("ann"), WriteOnly: true})
	}
	done := make(chan struct{})
	request.Done = func() { close(done) }
	c.broker.writer.Submit(request)
	<-done
	return request.Batches
}

// produce sends more rounds, and returns the last one's entry.
func (c *crowd) produce(rounds int) *lane.BandEntry {
	c.t.Helper()
	for range rounds {
		var offsets []record.Offset
		for _, b := range c.send(len(c.offsets)) {
			c.Must(b.Err)
			offsets = append(offsets, b.Offset)
		}
		c.offsets = append(c.offsets, offsets)
	}
	e := c.newest(0)
	if e.Pointer == nil {
		c.t.Fatalf("entry %d is not lean", e.Position)
	}
	return e
}

func (c *crowd) end() record.Offset { return c.newest(0).Ends(0)[0] }

func (c *crowd) wantRetryGetsItsOffsets(round int) {
	c.t.Helper()
	end := c.end()
	for i, b := range c.send(round) {
		if b.Err != nil || b.Offset != c.offsets[round][i] {
			c.t.Fatalf("a retry of round %d got offset %d and %v, want %d", round, b.Offset, b.Err, c.offsets[round][i])
		}
	}
	if c.end() != end {
		c.t.Fatal("a retry was stored")
	}
}

func (c *crowd) wantRetryRefused(round int, why error) {
	c.t.Helper()
	end := c.end()
	for _, b := range c.send(round) {
		if !errors.Is(b.Err, why) {
			c.t.Fatalf("a retry got offset %d and %v, want %v", b.Offset, b.Err, why)
		}
	}
	if c.end() != end {
		c.t.Fatal("a retry was stored")
	}
}

// foldAndSweep stops the broker, and leaves no segment.
func (c *crowd) foldAndSweep() {
	c.t.Helper()
	c.broker.stop()
	c.fold(c.a)
	c.sweepLog()
	c.sweepLog() // this one finds the saved trailers
	if left := c.Store.Objects(segment.Folder); len(left) > 0 {
		c.t.Fatalf("events are left in %v", left)
	}
}

func (c *crowd) saved() (names []string) {
	for _, object := range c.Store.Objects(lane.Folder) {
		if strings.HasSuffix(object.Name, ".claims") {
			names = append(names, object.Name)
		}
	}
	return names
}

// damageTrailer spoils every copy, and returns a function that puts them back.
func (c *crowd) damageTrailer(e *lane.BandEntry) (putBack func()) {
	flipAll := func() {
		first, _, _ := segment.ParseName(e.Pointer.Trailer.Object)
		for _, object := range c.Store.Objects(strings.TrimSuffix(first, "0")) {
			c.replace(object.Name, func(data []byte) []byte {
				data[len(data)-20] ^= 1
				return data
			})
		}
	}
	flipAll()
	return flipAll
}

func (c *crowd) repair(acceptLoss bool) *repair.Report {
	return must(repair.Run(c.ctx, repair.Config{Catalog: c.Catalog, Store: c.Store, Bucket: tabletest.Bucket, AcceptLoss: acceptLoss}))
}

func TestTheSweepKeepsTheClaimsOfLeanEntries(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.produce(2)
		c.foldAndSweep()
		c.takeOver()
		c.wantRetryGetsItsOffsets(1)

		// Once a checkpoint covers the entries their trailers go too, though the newest stays in the catalog.
		early := c.saved()
		c.produce(3)
		time.Sleep(20 * time.Second)
		c.foldAndSweep()
		if len(early) != 2 || len(c.saved()) > 0 {
			c.t.Errorf("%v were saved, and %v are left", early, c.saved())
		}
		c.takeOver()
		c.wantRetryGetsItsOffsets(4)
		c.produce(20) // later checkpoints trim those entries without their claims
	})
}

func TestACheckKnowsThatASavedTrailerIsNeeded(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		audit := func() *check.Report {
			return must(check.Run(c.ctx, check.Config{Catalog: c.Catalog, Store: c.Store, Bucket: tabletest.Bucket, Depth: check.Files}))
		}
		e := c.produce(2)
		c.foldAndSweep()
		with := audit()
		c.Must(c.Store.Delete(c.ctx, e.Pointer.Saved()))
		if without := audit(); with.Violations > 0 || without.Violations == 0 || without.UnnamedObjects < with.UnnamedObjects {
			c.t.Errorf("with it:\n%swithout:\n%s", with.Summary(), without.Summary())
		}
	})
}

func TestASegmentStaysWhileItsTrailerIsYoungOrCannotBeSaved(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(2)
		c.broker.stop()
		c.fold(c.a)
		store := objstore.NewFaulty(c.Store, 1)
		sweep := func(generations int) {
			c.Pass(generations)
			c.Must(gc.New(gc.Config{Catalog: c.Catalog, Store: store, Cluster: c.Cluster, Grace: time.Hour, Logger: quiet}).SweepLog(c.ctx))
		}
		if sweep(2); len(c.saved()) > 0 || len(c.Store.Objects(e.Object())) == 0 {
			c.t.Fatal("the trailer was not left in its segment")
		}

		store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && call.Name == e.Pointer.Saved() {
				return objstore.ErrInjected
			}
			return do()
		})
		if sweep(200); len(c.Store.Objects(e.Object())) == 0 {
			c.t.Fatal("the segment went though its trailer was not saved")
		}
		store.SetHook(nil)
		if sweep(1); len(c.saved()) != 2 || len(c.Store.Objects(segment.Folder)) > 0 {
			c.t.Fatal("the segment outlasted its time")
		}
	})
}

func TestALeanEntryPointsAtItsLateClaim(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.produce(10) // the next broker must load a checkpoint, so its first claim misses its segment
		c.takeOver()
		e := c.produce(1)
		if !segment.IsLate(e.Pointer.Trailer.Object) {
			c.t.Fatalf("the claim is said to be in %s", e.Pointer.Trailer.Object)
		}
		c.foldAndSweep()
		c.takeOver()
		c.wantRetryGetsItsOffsets(10)
	})
}

// The lane remembers five batches, and a producer that may only write cannot have its events compared.
func TestAnOldRetryIsTracedThroughLeanEntriesAndTheirTrail(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.produce(30)
		time.Sleep(20 * time.Second) // a checkpoint covers all, and leaves those in the catalog that are not folded
		c.broker.stop()
		c.fold(c.a)
		c.Pass(200)
		// Trails last for the grace period, and segments less than that.
		c.Must(gc.New(gc.Config{Catalog: c.Catalog, Store: c.Store, Cluster: c.Cluster, Grace: time.Hour, Logger: quiet}).SweepLog(c.ctx))
		c.takeOver()
		for _, round := range []int{24, 0} {
			c.wantRetryGetsItsOffsets(round)
		}
	})
}

func TestAnotherCopyStandsInForADamagedTrailer(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(2)
		c.Duplicate(e.Segment)
		c.replace(e.Object(), func(data []byte) []byte { return data[:len(data)-1] })
		c.takeOver()
		c.wantRetryGetsItsOffsets(1)
	})
}

func TestProducersAreRefusedWhileAClaimIsLostAndGoOnOnceItIsBack(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		putBack := c.damageTrailer(c.produce(2))
		c.takeOver()
		// Checkpoints are due meanwhile, and must not give the claim up.
		for range 20 {
			c.wantRetryRefused(1, ingest.ErrRefused)
		}
		time.Sleep(time.Minute)
		putBack()
		c.wantRetryGetsItsOffsets(1)
		c.produce(1)
	})
}

func TestARepairHoldsTheProducersOfALostClaim(t *testing.T) {
	for _, rounds := range []int{2, 11} { // before the first checkpoint, and after
		withCrowd(t, func(c *crowd) {
			e := c.produce(rounds)
			c.broker.stop()
			c.damageTrailer(e)
			if report := c.repair(false); len(report.LostProducers) != 1 || report.LostProducers[0].Object != e.Pointer.Trailer.Object {
				c.t.Fatalf("%+v", report)
			}
			c.takeOver()
			c.wantRetryRefused(rounds-1, lane.ErrHeld)
			time.Sleep(2 * cluster.IDBlockLife)
			if _, got := c.broker.produce(c.a, 0, must(cluster.NewProducerIDs(c.Cluster).Next(c.ctx)), 0); got.Err != nil {
				c.t.Errorf("a new producer got %v", got.Err)
			}
		})
	}
}

func TestARepairNamesTheSavedTrailerOfAClaimWhoseSegmentWasSwept(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(2)
		c.foldAndSweep()
		c.Must(c.Store.Delete(c.ctx, e.Pointer.Saved()))
		if summary := c.repair(false).Summary(); !strings.Contains(summary, e.Pointer.Saved()) {
			c.t.Errorf("it does not name %s:\n%s", e.Pointer.Saved(), summary)
		}
	})
}

func TestARepairHoldsThemThoughTheHorizonPassesWhileItLooks(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(2)
		c.broker.stop()
		c.damageTrailer(e)
		slow := objstore.NewFaulty(c.Store, 1)
		var passing sync.Mutex
		slow.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Name == e.Pointer.Saved() && passing.TryLock() {
				c.Pass(2)
				passing.Unlock()
			}
			return do()
		})
		report, err := repair.Run(c.ctx, repair.Config{Catalog: c.Catalog, Store: slow, Bucket: tabletest.Bucket})
		if err != nil || len(report.LostProducers) != 1 {
			c.t.Fatalf("%+v, %v", report, err)
		}
	})
}

func TestARepairGetsTheProducersOfALostClaimFromTheSequencer(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.damageTrailer(c.produce(2))
		if report := c.repair(false); len(report.LostProducers) > 0 || len(report.Repaired) != 1 {
			c.t.Fatalf("%+v", report)
		}
		c.takeOver()
		c.wantRetryGetsItsOffsets(1)
	})
}

func TestAQuietBandSoonDoesWithoutItsClaims(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(1)
		time.Sleep(20 * time.Second)
		c.damageTrailer(e)
		c.takeOver()
		c.wantRetryGetsItsOffsets(0)
	})
}

func TestATakeoverDoesNotWaitForASegmentThatHangs(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(2)
		c.takeOver()
		c.broker.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if call.Name == e.Object() {
				<-ctx.Done()
				return ctx.Err()
			}
			return do()
		})
		_, got := c.broker.produce(c.a, 0, c.ids[0], 2)
		knownbug.Shows(t, got.Err)
	})
}

func TestARestoreKeepsTheProducersOfLeanEntries(t *testing.T) {
	for name, meanwhile := range map[string]func(*crowd){
		"at once":            func(c *crowd) { c.broker.stop() },
		"after a log object": func(c *crowd) { c.broker.stop(); c.record() },
		"after the sweep":    (*crowd).foldAndSweep,
		"from a backup": func(c *crowd) {
			c.foldAndSweep()
			c.Must(c.Store.Delete(c.ctx, c.logObjects()...))
			c.backUp()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCrowd(t, func(c *crowd) {
				c.produce(11)
				meanwhile(c)
				c.restore()
				c.takeOver()
				c.wantRetryGetsItsOffsets(10)
				c.produce(1)
			})
		})
	}
}

func TestARestoreDoesNotGuessTheProducersOfALostClaim(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		e := c.produce(11)
		c.foldAndSweep()
		c.Must(c.Store.Delete(c.ctx, e.Pointer.Saved()))
		before := c.consume()

		if account := c.restoreDespiteDamage(); !strings.Contains(account, "PRODUCERS ARE HELD") || !strings.Contains(account, e.Pointer.Trailer.Object) {
			c.t.Error(account)
		}
		after := c.consume()
		if lost := after.lost(c.t, before.events); len(lost) > 0 {
			c.t.Errorf("%v are lost", lost)
		}
		c.takeOver()
		c.wantRetryRefused(10, lane.ErrHeld)
	})
}

// The newest checkpoint is lost, so the restore goes back to the start. The sweep has had the first claims.
func TestARestoreFindsSweptClaimsInTheTrails(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		for range 30 {
			c.produce(1)
			c.record()
		}
		c.broker.stop()
		c.fold(c.a)
		c.Pass(2)
		cfg := gc.Config{Catalog: c.Catalog, Store: c.Store, Cluster: c.Cluster, Record: c.recorder.Record, RecordHorizon: c.recorder.RecordHorizon, Grace: time.Hour, Logger: quiet}
		c.Must(gc.New(cfg).SweepLog(c.ctx))
		for _, object := range c.Store.Objects(lane.Folder) {
			if !lane.IsTrail(object.Name) {
				c.Must(c.Store.Delete(c.ctx, object.Name))
			}
		}

		c.restoreDespiteDamage()
		c.takeOver()
		c.wantRetryGetsItsOffsets(29)
	})
}

func TestADamagedLeanEntryIsPutBackAsItWas(t *testing.T) {
	for _, logged := range []bool{false, true} {
		for _, rounds := range []int{1, 2} { // the first claim of a takeover is late
			withCrowd(t, func(c *crowd) {
				c.produce(10)
				c.takeOver()
				e := c.produce(rounds)
				c.broker.stop()
				if logged {
					c.foldAndSweep()
				}
				key, spoilt := e.Band.Key(e.Position), e.Encode()
				spoilt[len(spoilt)-1] ^= 1
				must(c.Catalog.Commit(c.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(key, spoilt)}}))

				// The sweep cannot tell what it points at.
				c.Pass(2)
				if gc.New(gc.Config{Catalog: c.Catalog, Store: c.Store, Cluster: c.Cluster, Logger: quiet}).SweepLog(c.ctx) == nil {
					c.t.Error("the sweep went on")
				}
				damaged := must(cataloglog.FindDamage(c.ctx, c.Catalog, catalog.Key(key)))
				if original := must(cataloglog.Originals(c.ctx, c.Cluster, c.Store, damaged))[key]; !slices.Equal(original, e.Encode()) {
					c.t.Errorf("logged: %v, rounds: %d: its original has %d bytes", logged, rounds, len(original))
				}
			})
		}
	}
}
