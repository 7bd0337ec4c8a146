package restore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var leanRounds = flag.Int("lean-rounds", 1, "how often the tests of lean entries go through their faults")

// A leanTrial has stampers write lean entries while the sweep follows closely.
type leanTrial struct {
	*stampers
	members, brokers []string
	catalog          catalog.Catalog
}

func newLeanTrial(t *testing.T, o harness.Options) *leanTrial {
	o.Brokers, o.Compactors, o.Grace = 3, 1, 2*time.Second
	c := harness.Start(t, o)
	l := &leanTrial{stampers: newStampers(t, c)}
	for _, node := range c.Info().Role(up.Catalog) {
		l.members = append(l.members, node.Name)
	}
	for _, node := range c.Info().Role(up.Broker) {
		l.brokers = append(l.brokers, node.Name)
	}
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Prefix: "/tarn/"}))
	t.Cleanup(func() { cat.Close() })
	l.catalog = cat
	return l
}

// pointers returns those of the first band's entries that no checkpoint covers.
func (l *leanTrial) pointers() (uncovered []*lane.Pointer) {
	harness.Eventually(l.t, func() error {
		band, err := lane.Log{Catalog: l.catalog}.ReadBand(l.t.Context(), 0)
		if err != nil {
			return err
		}
		for _, e := range band.Entries {
			if e.Pointer != nil && e.Position > band.Checkpoints[0].Position {
				uncovered = append(uncovered, e.Pointer)
			}
		}
		return nil
	})
	return uncovered
}

// addLean adds quiet stampers until some lean entry lacks a checkpoint.
func (l *leanTrial) addLean() {
	harness.Eventually(l.t, func() error {
		if l.addQuiet(); len(l.pointers()) == 0 {
			return errors.New("no lean entry lacks a checkpoint")
		}
		return nil
	})
}

// strike has each fault follow a quiet stamper's last batches, which must get their offsets again afterwards.
func (l *leanTrial) strike(faults ...func()) {
	stop := l.flow(3)
	for range *leanRounds {
		for i, fault := range faults {
			l.addLean()
			began := time.Now()
			fault()
			l.retryQuiet()
			l.t.Logf("fault %d took %.1f s", i, time.Since(began).Seconds())
		}
	}
	stop()
	l.awaitReady()
	l.check()
	l.c.Run("check")
}

func (l *leanTrial) kill(names ...string) {
	for _, name := range names {
		l.c.Kill(name)
	}
}

func (l *leanTrial) release(names ...string) {
	for _, name := range names {
		harness.Must(l.t, l.c.Up.Release(name))
	}
}

func (l *leanTrial) awaitReady(names ...string) { outage{t: l.t, c: l.c}.awaitReady(names...) }

func (l *leanTrial) sequencer() string {
	var name string
	harness.Eventually(l.t, func() error {
		band, err := lane.Log{Catalog: l.catalog}.ReadBand(l.t.Context(), 0)
		if err == nil {
			name = fmt.Sprint("broker-", band.Newest().Broker)
		}
		return err
	})
	return name
}

// sweepAway kills all brokers, and waits until the sweep has left only the trailers of their last lean entries.
func (l *leanTrial) sweepAway() {
	l.kill(l.brokers...)
	harness.Eventually(l.t, func() error {
		segments := objects(l.c, segment.Folder)
		for _, p := range l.pointers() {
			if segments[p.Trailer.Object] {
				return fmt.Errorf("%s is not swept", p.Trailer.Object)
			}
		}
		return nil
	})
	l.t.Logf("%d entries point at swept segments", len(l.pointers()))
}

func (l *leanTrial) loseTheCatalog(args ...string) {
	l.kill(l.members...)
	for _, member := range l.members {
		harness.Must(l.t, os.RemoveAll(l.c.Node(member).Dir))
	}
	l.c.Restart(l.members...)
	l.release(l.brokers...)
	account, accept := restore(l.t, l.c, args...)
	if strings.Contains(account, "DAMAGE") {
		l.t.Error(account)
	}
	accept()
}

func TestRetriesOfLeanEntriesGetTheirOffsetsAfterBrokersFail(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{})
	amidTransfers(t, l.c, func() {
		l.strike(
			func() { l.c.Restart(l.sequencer()) },
			func() {
				paused := l.sequencer()
				l.c.Pause(paused)
				l.retryQuiet()
				l.c.Resume(paused)
			},
			func() { l.c.Restart(l.brokers...) },
		)
	})
}

func TestRetriesOfLeanEntriesGetTheirOffsetsAfterTheirSegmentsAreSwept(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{})
	l.strike(
		func() { l.sweepAway(); l.c.Restart(l.brokers...) },
		func() { l.sweepAway(); l.loseTheCatalog() },
	)
}

func TestRetriesOfLeanEntriesGetTheirOffsetsAfterARestore(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{})
	file := filepath.Join(t.TempDir(), "backup")
	l.strike(
		func() { l.loseTheCatalog() },
		func() { l.kill(l.brokers...); l.loseTheCatalog() },
		func() {
			harness.Must(t, os.RemoveAll(file))
			harness.Output(t, tool(l.c, "backup", "--to", file))
			l.addQuiet()
			awaitSweep(t, l.c)
		},
		func() { l.loseTheCatalog("--from", file) },
	)
}

func (l *leanTrial) copyOf(member string) string { return filepath.Join(l.c.Dir, "copy-"+member) }

// copyDisks takes what a snapshot of the members' volumes would, and returns once more has been acknowledged.
func (l *leanTrial) copyDisks(members ...string) {
	for _, member := range members {
		l.c.Pause(member)
	}
	for _, member := range members {
		harness.Must(l.t, os.RemoveAll(l.copyOf(member)), os.CopyFS(l.copyOf(member), os.DirFS(l.c.Node(member).Dir)))
		l.c.Resume(member)
	}
	l.addQuiet()
}

func (l *leanTrial) rollBack(members ...string) {
	for _, member := range members {
		dir := l.c.Node(member).Dir
		harness.Must(l.t, os.RemoveAll(dir), os.Rename(l.copyOf(member), dir))
	}
}

// flicker starts the members and kills them again at some point of their recovery, or of the roll-forward after it.
func (l *leanTrial) flicker() {
	l.release(l.members...)
	if rand.N(2) == 0 {
		l.awaitReady(l.members...)
	}
	time.Sleep(rand.N(700 * time.Millisecond))
	l.kill(l.members...)
}

// goOnOrRestore waits until all nodes are ready, or else have refused the catalog. Either is right after a rollback.
func (l *leanTrial) goOnOrRestore() {
	var refused bool
	harness.Eventually(l.t, func() error {
		seal, _ := catalog.Get(l.t.Context(), l.catalog, cluster.SealKey)
		refuses := func(name string) bool { return isRefusing(l.c, name) }
		if refused = string(seal.Value) == cluster.SealLost || slices.ContainsFunc(workers(l.c), refuses); refused {
			return nil
		}
		ctx, cancel := context.WithTimeout(l.t.Context(), 2*time.Second)
		defer cancel()
		return l.quiet[0].send(ctx, len(l.quiet[0].offsets)-1)
	})
	l.t.Logf("needs a restore: %v", refused)
	if refused {
		_, accept := restore(l.t, l.c)
		accept()
	}
}

func TestLeanEntriesOutliveMembersWithOldAndEmptyDisks(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{Catalogs: 3})
	anyMember := func() string { return l.members[rand.N(len(l.members))] }
	l.strike(
		func() {
			member := anyMember()
			l.copyDisks(member)
			l.kill(l.members...)
			l.rollBack(member)
			l.flicker()
			l.c.Restart(l.members...)
		},
		func() {
			paused := l.sequencer()
			l.c.Pause(paused)
			l.kill(l.members...)
			harness.Must(t, os.RemoveAll(l.c.Node(anyMember()).Dir))
			l.flicker()
			l.flicker()
			l.c.Restart(l.members...)
			l.retryQuiet()
			l.c.Resume(paused)
		},
	)
}

func TestLeanEntriesOutliveARollbackThatLosesPowerAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dam := &logObjectDam{t: t}
	l := newLeanTrial(t, harness.Options{Catalogs: 3, Detour: dam.detour})
	rollBack := func(members []string, killed ...string) func() {
		return func() {
			l.awaitReady()
			openDam := dam.shutUntil(l.catalog)
			l.copyDisks(members...)
			l.kill(slices.Concat(l.members, killed)...)
			openDam()
			l.rollBack(members...)
			l.release(killed...)
			l.flicker()
			l.c.Restart(l.members...)
			l.goOnOrRestore()
		}
	}
	l.strike(rollBack(l.members, workers(l.c)...), rollBack(l.members[:2]), rollBack(l.members))
}

func TestLeanEntriesOutliveALogBucket(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{LogStoreProfile: "fast", Zones: []string{"a", "b", "c"}})
	l.strike(
		func() {
			l.kill(l.brokers...)
			emptyLogStore(t, l.c, "log-store-1")
			l.c.Restart(l.brokers...)
		},
		func() { l.sweepAway(); l.c.Restart(l.brokers...) },
		func() {
			l.kill(l.brokers...)
			l.kill("log-store-0")
			l.c.Restart(l.brokers...)
			l.retryQuiet()
			l.c.Restart("log-store-0")
		},
	)
}

// Producers need the last segments' trailers, so the compactor must outlast the brokers until it has saved those.
func TestLogBucketsAreGivenUpOnceTheClaimsOfLeanEntriesAreSaved(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	l := newLeanTrial(t, harness.Options{LogStoreProfile: "fast"})
	l.addLean()
	l.sweepAway()
	harness.Eventually(t, func() error {
		if left := objects(l.c, segment.Folder); len(left) > 0 {
			return fmt.Errorf("%d segments are left", len(left))
		}
		return nil
	})
	l.c.Drain("compactor-0")
	if len(l.pointers()) == 0 {
		t.Fatal("no entry needs its claim")
	}
	harness.Output(t, withoutLogBuckets(l.c, "move", "--old-bucket-gone"))
	harness.Output(t, withoutLogBuckets(l.c, "check", "--depth", "files"))
}
