package folding

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// twoBands is enough partitions for two compactors to share one table.
const twoBands = 340

var never = stage{}

// awaitTable waits until a table has all that was acknowledged before the call.
func awaitTable(t *testing.T, c *harness.Cluster, feed *harness.Feed, name string) (contents harness.Contents) {
	t.Helper()
	ends, _ := feed.Acked()
	tables := c.Tables()
	harness.Eventually(t, func() error {
		table, err := tables.Load(t.Context(), "tables."+name)
		if err != nil {
			return err
		}
		contents, err = tables.Scan(t.Context(), table.Metadata.Current())
		harness.Must(t, err)
		return contents.Covers(ends)
	})
	return contents
}

// checkHistory reads every snapshot that a table ever had. Each must be a prefix
// of every partition, and the last exactly what was acknowledged.
func checkHistory(t *testing.T, c *harness.Cluster, feed *harness.Feed, name string) {
	t.Helper()
	if _, acked := feed.Acked(); awaitTable(t, c, feed, name).Digest != acked {
		t.Fatal("the table's rows are not those that were acknowledged")
	}
	tables := c.Tables()
	table, err := tables.Load(t.Context(), "tables."+name)
	harness.Must(t, err)
	snapshots := table.Metadata.Snapshots
	if int64(len(snapshots)) != table.Metadata.Current().Sequence {
		t.Fatalf("only %d of %d snapshots are left to check", len(snapshots), table.Metadata.Current().Sequence)
	}
	contents := make([]harness.Contents, len(snapshots))
	var group errgroup.Group
	group.SetLimit(8)
	for i := range snapshots {
		group.Go(func() (err error) { contents[i], err = tables.Scan(t.Context(), &snapshots[i]); return err })
	}
	harness.Must(t, group.Wait())
	for i := 1; i < len(contents); i++ {
		harness.Must(t, contents[i].Covers(contents[i-1].Ends))
	}
}

func TestEverySnapshotIsAPrefixWhenCompactorsAreKilledAtEachStage(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	feed := c.Feed("orders", twoBands)
	stop := feed.Flow(50)
	for _, at := range slices.Concat(stages, stages) {
		p := startCompactor(t, c, "doomed", at)
		p.awaitStage()
		p.kill()
	}
	stop()
	startCompactor(t, c, "survivor", never)
	checkHistory(t, c, feed, "orders")
}

func TestCompactorThatResumesAfterAnotherDidItsWorkAddsNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	feed := c.Feed("orders", twoBands)
	stop := feed.Flow(50)
	for _, at := range []stage{uploading, proposing, staging, committing} {
		sleeper := startCompactor(t, c, "sleeper", at)
		sleeper.awaitStage()
		sleeper.pause()
		other := startCompactor(t, c, "other", never)
		harness.Must(t, feed.Send(50))
		awaitTable(t, c, feed, "orders")
		other.kill()

		sleeper.release()
		sleeper.resume()
		harness.Must(t, feed.Send(50))
		awaitTable(t, c, feed, "orders")
		sleeper.kill()
	}
	stop()
	startCompactor(t, c, "other", never)
	checkHistory(t, c, feed, "orders")
}

func TestCompactorsWithTheSameLanesCommitEachEventOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 3, Flags: map[up.Role][]string{up.Compactor: {"--name", "namesake"}}})
	feed := c.Feed("orders", twoBands)
	stop := feed.Flow(200)
	harness.Eventually(t, func() error {
		stale, commits := c.Sum(up.Compactor, "tarn_commit_proposals_total", "fate", "stale"), c.Sum(up.Compactor, "tarn_commit_attempts_total", "outcome", "applied")
		if stale == 0 || commits < 8 {
			return fmt.Errorf("%v commits have dropped %v duplicates", commits, stale)
		}
		return nil
	})
	stop()
	checkHistory(t, c, feed, "orders")
}

func TestTablesCatchUpAfterEveryCompactorWasStopped(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// Frequent checkpoints push the backlog out of the catalog, into spills.
	c := harness.Start(t, harness.Options{Compactors: 2, Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries", "8"}}})
	wide, small := c.Feed("wide", twoBands), c.Feed("small", 3)
	harness.Must(t, wide.Send(1000))
	awaitTable(t, c, wide, "wide")
	c.Kill("compactor-0")
	c.Kill("compactor-1")
	stop := small.Flow(20)
	for range 50 {
		harness.Must(t, wide.Send(200))
	}
	stop()
	c.Restart("compactor-0", "compactor-1")
	checkHistory(t, c, wide, "wide")
	checkHistory(t, c, small, "small")
}

func objects(t *testing.T, store objstore.Store, prefix, part string) (names []string) {
	t.Helper()
	for object, err := range store.List(t.Context(), prefix) {
		if harness.Must(t, err); strings.Contains(object.Name, part) {
			names = append(names, object.Name)
		}
	}
	return names
}

func TestCompactorPausedAcrossASweepCannotCommitWhatWasSwept(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for at, swept := range map[*stage]string{&proposing: "/data/", &committing: "/metadata/"} {
		t.Run(at.name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			feed, store := c.Feed("orders", 4), c.Store()
			harness.Must(t, feed.Send(500))
			sleeper := startCompactor(t, c, "sleeper", *at)
			sleeper.awaitStage()
			sleeper.pause()
			if len(objects(t, store, "tables/", swept)) == 0 {
				t.Fatal("nothing was uploaded")
			}

			// No other compactor folds, so the held write still continues the table.
			stop := sweepAlone(t, c)
			harness.Eventually(t, func() error {
				if left := objects(t, store, "tables/", swept); len(left) > 0 {
					return fmt.Errorf("not swept: %v", left)
				}
				return nil
			})
			stop()
			sleeper.release()
			sleeper.resume()
			checkHistory(t, c, feed, "orders")
		})
	}
}

func sweepAlone(t *testing.T, c *harness.Cluster) (stop func()) {
	cat, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Logger: slog.Default()})
	harness.Must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	member, err := cluster.Join(ctx, cat, c.Store())
	harness.Must(t, err)
	sweeper := gc.New(gc.Config{Catalog: cat, Store: c.Store(), Bucket: c.Info().S3.Bucket, Cluster: member, Grace: time.Second, Logger: slog.Default()})
	var group errgroup.Group
	group.Go(func() error { return member.Run(ctx) })
	group.Go(func() error { return sweeper.Run(ctx) })
	return func() { cancel(); harness.Must(t, group.Wait()); cat.Close() }
}

func TestDamagedSegmentIsLoudAndNeverSkipped(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"}) // so that no hedge lands after the damage
	store := c.Store()
	feeds, segments, saved := map[string]*harness.Feed{}, map[string]string{}, map[string][]byte{}
	before, middles := map[string]harness.Digest{}, map[string]int64{}
	for _, name := range []string{"missing", "corrupt"} {
		feed := c.Feed(name, 1)
		harness.Must(t, feed.Send(100))
		_, before[name] = feed.Acked()
		harness.Must(t, feed.Send(1))
		segment, middle := newestBlock(t, c)
		middles[name] = middle
		harness.Must(t, feed.Send(100))
		data, err := store.Get(t.Context(), segment, objstore.Whole)
		harness.Must(t, err)
		feeds[name], segments[name], saved[name] = feed, segment, data
	}
	healthy := c.Feed("healthy", 1)
	harness.Must(t, healthy.Send(100))
	spoilt := slices.Clone(saved["corrupt"])
	spoilt[middles["corrupt"]] ^= 1
	harness.Must(t, store.Put(t.Context(), segments["corrupt"], spoilt))
	harness.Must(t, store.Delete(t.Context(), segments["missing"]))
	for _, object := range segments {
		harness.Must(t, store.Delete(t.Context(), segment.OtherNames(object)...))
	}

	p := startCompactor(t, c, "reader", never)
	checkHistory(t, c, healthy, "healthy")
	for name, segment := range segments {
		harness.Eventually(t, func() error {
			contents, err := c.Tables().Read(t.Context(), "tables."+name)
			if harness.Must(t, err); !p.said(segment) || contents.Digest != before[name] {
				return fmt.Errorf("%s has %d rows; want an error about %s, and the 100 before it", name, contents.Rows, segment)
			}
			return nil
		})
		harness.Must(t, store.Put(t.Context(), segment, saved[name]))
		checkHistory(t, c, feeds[name], name)
	}
}

// newestBlock returns the object that the first band's last block is read from, and where that block's
// middle is. Damage to another copy of the segment, or to its trailer, would harm no event.
func newestBlock(t *testing.T, c *harness.Cluster) (object string, middle int64) {
	cat, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Logger: slog.Default()})
	harness.Must(t, err)
	defer cat.Close()
	band, err := lane.Log{Catalog: cat}.ReadBand(t.Context(), 0)
	harness.Must(t, err)
	for _, entry := range slices.Backward(band.Entries) {
		for _, id := range band.Band.Lanes() {
			if entry.Filled(id) != 0 {
				block := entry.Lane(id).Block
				return block.Segment, block.Offset + block.Length/2
			}
		}
	}
	t.Fatal("the band has no block")
	return "", 0
}
