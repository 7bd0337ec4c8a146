package commit_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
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
	events    int
}

func inCrowd(t *testing.T, test func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{World: tabletest.New(t, time.Hour), t: t}
		c.topic = c.Create("orders", 1)
		for i := range index.ManyTables {
			c.Create(fmt.Sprint("idle", i), 1)
		}
		c.committer = commit.New(commit.Config{
			Catalog: c.Catalog, Store: c.Store, Bucket: tabletest.Bucket, Cluster: c.Cluster, Topics: c.Topics,
			Index: index.NewReader(c.Store, 1<<20), Grace: c.Grace, Now: time.Now, Past: time.Now, Logger: c.Logger,
			Owns: func(t *topic.Topic) bool { return t.ID == c.topic.ID },
		})
		c.loader = live.New(live.Config{
			Catalog: c.Catalog, Store: c.Store, Bucket: tabletest.Bucket, Cluster: c.Cluster, Topics: c.Topics, MemoryBytes: 256 << 20, Logger: c.Logger,
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { c.committer.Run(ctx) })
		c.stop = func() {
			cancel()
			running.Wait()
		}
		defer c.stop()
		c.fold(1)
		test(c)
	})
}

// fold adds files at a folder's pace, and returns how many commits there were meanwhile.
func (c *crowd) fold(files int) int {
	before := c.Table(c.topic).Root.Commits
	for range files {
		c.Produce(c.topic)
		c.Propose(c.topic)
		c.committer.Nudge(c.topic.ID)
		c.events++
		time.Sleep(foldEvery)
	}
	return int(c.Table(c.topic).Root.Commits - before)
}

func (c *crowd) foldUntilFilesWait() {
	for range 20 {
		if len(c.Table(c.topic).Proposals) == 3 {
			return
		}
		c.fold(1)
	}
	c.t.Fatal("no files wait")
}

// load requires the table to have so many events, and returns how long it took.
func (c *crowd) load(events int) time.Duration {
	c.t.Helper()
	began := time.Now()
	table, err := c.loader.Committed(c.t.Context(), c.topic.ID)
	c.Must(err)
	c.Must(c.Query(table.Metadata, c.topic, events))
	return time.Since(began)
}

func TestAmongManyTablesOneThatNobodyLoadsCommitsSeldom(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		if commits := c.fold(100); commits > 11 {
			c.t.Errorf("100 files took %d commits", commits)
		}
		c.foldUntilFilesWait()
		time.Sleep(index.MaxUnwatchedWait)
		if waiting := len(c.Table(c.topic).Proposals); waiting > 0 {
			c.t.Errorf("%d files still wait", waiting)
		}
	})
}

func TestALoadGetsTheFilesThatWereLeftWaiting(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		c.foldUntilFilesWait()
		if took := c.load(c.events); took > time.Second {
			c.t.Errorf("the first load took %v", took)
		}
		// This outlasts two watches.
		waits := 0
		for range 200 {
			c.fold(1)
			if c.load(c.events) > 0 {
				waits++
			}
		}
		if waits > 2 {
			c.t.Errorf("%d loads of a table in use had to wait", waits)
		}
		c.fold(100)
		if commits := c.fold(100); commits > 11 {
			c.t.Errorf("long after the last load, 100 files took %d commits", commits)
		}
	})
}

func TestWithoutACompactorOnlyOneLoadWaitsForFiles(t *testing.T) {
	inCrowd(t, func(c *crowd) {
		c.foldUntilFilesWait()
		c.stop()
		c.load(c.events - 3)
		if took := c.load(c.events - 3); took > 0 {
			c.t.Errorf("the second load took %v", took)
		}
	})
}
