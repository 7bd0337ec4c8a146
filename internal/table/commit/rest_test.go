package commit_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

const foldEvery = 7500 * time.Millisecond

// A crowd is a cluster with many tables, of which one gets events.
type crowd struct {
	*tabletest.World
	t         *testing.T
	topic     *topic.Topic
	committer *commit.Committer
	loader    *live.Loader
	stop      func()
	sent      []time.Time // when each event was
}

func inCrowd(t *testing.T, config topic.Config, test func(*crowd)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{World: tabletest.New(t, time.Hour), t: t}
		var err error
		c.topic, err = c.Topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1, Config: config})
		c.Must(err)
		for i := range index.ManyTables {
			c.Create(fmt.Sprint("idle", i), 1)
		}
		c.loader = live.New(live.Config{
			Catalog: c.Catalog, Store: c.Store, Bucket: tabletest.Bucket, Cluster: c.Cluster, Topics: c.Topics, MemoryBytes: 256 << 20, Logger: c.Logger,
		})
		c.committer, c.stop = startCommitter(t, c.World, c.topic)
		c.fold(1)
		test(c)
	})
}

// startCommitter runs one for a single table, until the test ends at the latest.
func startCommitter(t *testing.T, w *tabletest.World, owned *topic.Topic) (_ *commit.Committer, stop func()) {
	committer := commit.New(commit.Config{
		Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics,
		Index: index.NewReader(w.Store, 1<<20), Grace: w.Grace, Now: time.Now, Past: time.Now, Logger: w.Logger,
		Owns: func(t *topic.Topic) bool { return t.ID == owned.ID },
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { committer.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return committer, stop
}

func (c *crowd) propose() {
	c.sent = append(c.sent, time.Now())
	c.Produce(c.topic)
	c.Propose(c.topic)
	c.committer.Folded(c.topic.ID)
}

// fold adds files at a folder's pace, and returns how many commits there were meanwhile.
func (c *crowd) fold(files int) int {
	before := c.Table(c.topic).Root.Commits
	for range files {
		c.propose()
		time.Sleep(foldEvery)
	}
	return int(c.Table(c.topic).Root.Commits - before)
}

func (c *crowd) waiting() int { return len(c.Table(c.topic).Proposals) }

func (c *crowd) foldUntilFilesWait() {
	for range 20 {
		if c.waiting() == 4 {
			return
		}
		c.fold(1)
	}
	c.t.Fatal("no files wait")
}

// load requires the table to have so many events, and returns how long it took.
func (c *crowd) load(events int) (iceberg.Metadata, time.Duration) {
	c.t.Helper()
	began := time.Now()
	table, err := c.loader.Committed(c.t.Context(), c.topic.ID)
	c.Must(err)
	c.Must(c.Query(table.Metadata, c.topic, events))
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	c.Must(err)
	return metadata, time.Since(began)
}

func (c *crowd) sentBy(at time.Time) (events int64) {
	for _, sent := range c.sent {
		if sent.UnixMilli() <= at.UnixMilli() {
			events++
		}
	}
	return events
}

func TestAmongManyTablesOneThatNobodyLoadsCommitsSeldom(t *testing.T) {
	inCrowd(t, nil, func(c *crowd) {
		if commits := c.fold(80); commits > 11 {
			c.t.Errorf("80 files took %d commits", commits)
		}
		c.foldUntilFilesWait()
		time.Sleep(index.MaxRest)
		if c.waiting() > 0 {
			c.t.Errorf("%d files still wait", c.waiting())
		}
	})
}

func TestALoadGetsTheFilesThatWereLeftWaiting(t *testing.T) {
	tier.Slow(t)
	inCrowd(t, nil, func(c *crowd) {
		c.foldUntilFilesWait()
		if _, took := c.load(len(c.sent)); took > commit.Spacing+2*time.Second {
			c.t.Errorf("the first load took %v", took)
		}
		// This outlasts two times awake.
		waits := 0
		for range 200 {
			c.fold(1)
			if _, took := c.load(len(c.sent)); took > time.Second/10 {
				waits++
			}
		}
		if waits > 2 {
			c.t.Errorf("%d loads of a table in use had to wait", waits)
		}
		c.fold(85)
		if commits := c.fold(80); commits > 11 {
			c.t.Errorf("long after the last load, 80 files took %d commits", commits)
		}
	})
}

// DuckDB takes the snapshot of when its transaction began, which may be up to ten seconds before its load.
func TestSnapshotsOfWaitingFilesAreFreshAndHaveNoRowsFromAfterTheirDates(t *testing.T) {
	tier.Slow(t)
	for files := range 9 { // so at each stage of a turn
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			inCrowd(t, nil, func(c *crowd) {
				c.fold(8 + files)
				c.propose()
				asked := time.Now()
				metadata, _ := c.load(len(c.sent))
				for _, s := range metadata.Snapshots {
					if date := time.UnixMilli(s.TimeMs); s.Summary.Rows > c.sentBy(date) {
						c.t.Errorf("the snapshot of %v has %d rows, of %d that were sent by then", date, s.Summary.Rows, c.sentBy(date))
					}
				}
				for began := asked.Add(-9 * time.Second); !began.After(asked); began = began.Add(time.Second) {
					later := slices.IndexFunc(metadata.Snapshots, func(s iceberg.Snapshot) bool { return s.TimeMs > began.UnixMilli() })
					if later > 0 && metadata.Snapshots[later-1].Summary.Rows < c.sentBy(began.Add(-foldEvery)) {
						c.t.Errorf("a transaction from %v before its load gets only %d rows", asked.Sub(began), metadata.Snapshots[later-1].Summary.Rows)
					}
				}
			})
		})
	}
}

func TestWithoutACompactorOnlyOneLoadWaitsForFiles(t *testing.T) {
	inCrowd(t, nil, func(c *crowd) {
		c.foldUntilFilesWait()
		c.stop()
		committed := len(c.sent) - c.waiting()
		c.load(committed)
		if _, took := c.load(committed); took > time.Second/10 {
			c.t.Errorf("the second load took %v", took)
		}

		c.committer, c.stop = startCommitter(c.t, c.World, c.topic)
		time.Sleep(2 * commit.Spacing)
		c.load(len(c.sent))
	})
}

// Loads then no longer wait, so a Committer that had not heard would leave them behind.
func TestNoFileWaitsOnceAnotherCompactorHasEndedTheRest(t *testing.T) {
	tier.Slow(t)
	inCrowd(t, nil, func(c *crowd) {
		c.foldUntilFilesWait()
		_, err := c.Catalog.Commit(c.t.Context(), catalog.Txn{Then: index.EndRest(c.topic.ID)})
		c.Must(err)
		c.fold(1)
		if c.waiting() > 0 {
			c.t.Errorf("%d files wait", c.waiting())
		}
	})
}

func TestALoadGetsWaitingFilesThoughTablesHaveBecomeFew(t *testing.T) {
	tier.Slow(t)
	inCrowd(t, nil, func(c *crowd) {
		c.foldUntilFilesWait()
		c.Must(c.Topics.Delete(c.t.Context(), c.Topics.Current().ByName("idle0").ID))
		c.load(len(c.sent))
		c.fold(85)
		if commits := c.fold(10); commits < 10 {
			c.t.Errorf("10 files took %d commits", commits)
		}
	})
}

func TestFilesThatComeQuicklyAreCommittedBeforeFoldingWouldStop(t *testing.T) {
	tier.Slow(t)
	const foldingStopsAt = 16
	inCrowd(t, nil, func(c *crowd) {
		for range 100 {
			c.propose()
			time.Sleep(2500 * time.Millisecond)
			if c.waiting() >= foldingStopsAt {
				c.t.Fatalf("%d files wait", c.waiting())
			}
		}
	})
}

func TestATableDoesNotRestIfConsumersWouldNotice(t *testing.T) {
	tier.Slow(t)
	for name, config := range map[string]topic.Config{
		"short retention": {topic.RetentionMs: "200000"},
		"retention.bytes": {topic.RetentionBytes: "1000000"},
	} {
		t.Run(name, func(t *testing.T) {
			inCrowd(t, config, func(c *crowd) {
				if commits := c.fold(10); commits < 10 {
					c.t.Errorf("10 files took %d commits", commits)
				}
			})
		})
	}
}

func TestARestingTablesEventsExpireWithinAMinute(t *testing.T) {
	tier.Slow(t)
	const retention = 10 * time.Minute
	inCrowd(t, topic.Config{topic.RetentionMs: "600000"}, func(c *crowd) {
		reader := index.NewReader(c.Store, 1<<20)
		for range 120 {
			c.fold(1)
			starts, err := reader.Starts(c.t.Context(), c.Table(c.topic).Root)
			c.Must(err)
			if age := time.Since(c.sent[starts.At(0)]); age > retention+40*time.Second {
				c.t.Fatalf("the stream still has an event that is %v old", age)
			}
		}
	})
}
