package read

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Fetches use starts that may be a few seconds old. Starts only rise, so the
// worst that can follow is that a consumer gets an event that has just expired.
const (
	// startsFresh is the age at which starts are read again, behind the fetch.
	startsFresh = 2 * time.Second
	// startsStale is the age at which the fetch waits for that, for startsWait.
	startsStale = 10 * time.Second
	startsWait  = time.Second

	tableLife        = time.Minute
	maxParallelReads = 64
)

// A table is what a broker remembers of one topic's table.
type table struct {
	root *catalog.Fresh[*index.Root]

	// Guarded by archive.mu.
	starts   index.Offsets
	revision catalog.Revision // of the Root that starts came from
	asked    time.Time
}

func (a *archive) table(id topic.ID) *table {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tables[id] == nil {
		a.tables[id] = &table{root: catalog.NewFresh(func(ctx context.Context) (*index.Root, error) {
			roots, _, err := index.ReadRoots(ctx, a.r.cfg.Catalog, catalog.Latest, id)
			if err != nil {
				return nil, err
			}
			return roots[0], nil
		})}
	}
	return a.tables[id]
}

// starts returns root's starts, and keeps them for fetches.
func (a *archive) starts(ctx context.Context, t *table, root *index.Root) (index.Offsets, error) {
	starts, err := a.index.Starts(ctx, root)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && root.Revision >= t.revision {
		t.starts, t.revision = starts, root.Revision
	}
	return starts, err
}

// fillStarts sets each want's Start.
func (a *archive) fillStarts(ctx context.Context, wants []Want) {
	tables := map[*topic.Topic]*table{}
	var last *topic.Topic
	for i := range wants {
		if w := &wants[i]; w.Err == nil && w.Topic != last {
			last, tables[w.Topic] = w.Topic, a.table(w.Topic.ID)
		}
	}
	a.refreshStarts(ctx, tables)

	a.mu.Lock()
	defer a.mu.Unlock()
	var starts index.Offsets
	last = nil
	for i := range wants {
		if w := &wants[i]; w.Err == nil {
			if w.Topic != last {
				last, starts = w.Topic, tables[w.Topic].starts
			}
			w.Start = starts.At(w.Partition)
		}
	}
}

func (a *archive) refreshStarts(ctx context.Context, tables map[*topic.Topic]*table) {
	var ids []topic.ID
	var due []*table
	wait, now := false, time.Now()
	a.mu.Lock()
	for topic, t := range tables {
		if age := now.Sub(t.asked); age > startsFresh {
			ids, due, wait, t.asked = append(ids, topic.ID), append(due, t), wait || age > startsStale, now
		}
	}
	a.mu.Unlock()
	if len(due) == 0 {
		return
	}

	done := make(chan struct{})
	a.r.spawn(func(ctx context.Context) {
		defer close(done)
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		defer cancel()
		roots, _, _ := index.ReadRoots(ctx, a.r.cfg.Catalog, catalog.Latest, ids...)
		var reads errgroup.Group
		reads.SetLimit(maxParallelReads)
		for i, root := range roots {
			reads.Go(func() error {
				_, err := a.starts(ctx, due[i], root)
				return err
			})
		}
		_ = reads.Wait() // the old starts will do until the next try
	})
	if wait {
		select {
		case <-done:
		case <-time.After(startsWait):
		case <-ctx.Done():
		}
	}
}

func (a *archive) tidy(now time.Time) {
	a.footers.tidy(now.Add(-tableLife))
	a.pages.tidy(now.Add(-planLife))
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, t := range a.tables {
		if now.Sub(t.asked) > tableLife {
			delete(a.tables, id)
		}
	}
}
