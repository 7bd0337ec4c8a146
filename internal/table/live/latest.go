package live

// The namespace "latest". Compactors keep its files: see package latest. An answer is made
// like a union read's, with those files for a tail and no committed ones.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ErrNoLatest means that a topic has no table in the namespace "latest".
var ErrNoLatest = errors.New("its topic does not have " + topic.TableLatest + "=true")

var errLatestBehind = errors.New("this table of latest is still catching up with its topic; try again, and check that compactors are running")

const (
	// latestPatience is how long a load waits for compactors.
	latestPatience = 10 * time.Second
	// prefetchPatience is how long it waits for files that engines can also get from the store.
	prefetchPatience = 300 * time.Millisecond
)

// Latest returns a table with the last row of each key. It is no older than
// what Committed would have returned at the time of the call.
func (l *Loader) Latest(ctx context.Context, id topic.ID) (Table, error) {
	v := l.open(id)
	defer l.shelf.close(v)
	start := time.Now()
	table, err := v.latest.Get(ctx)
	l.observe("latest", start, err)
	return table, err
}

// latest loads one table of that namespace, one call at a time.
type latest struct {
	*Loader
	id   topic.ID
	last answer
	held *holding
}

func (x *latest) load(ctx context.Context) (Table, error) {
	m, bands, err := x.await(ctx)
	if err != nil {
		return Table{}, err
	}
	grower, err := x.layout(ctx, m.topic, m.Table)
	if err != nil {
		return Table{}, err
	}
	c := x.contentsOf(m, bands, contents{layout: grower.Layout()})

	var prefetches errgroup.Group
	linkable := fitsLinks(c.tail)
	if linkable {
		x.prefetch(ctx, &prefetches, c.tail)
	}
	c.prefetched = linkable
	err = x.publish(ctx, &x.last, m, c)
	_ = prefetches.Wait() // they only save time
	if err != nil {
		return Table{}, err
	}
	x.held.set(int64(2*len(x.last.Metadata) + bytesPerTailFile*len(c.tail)))
	return x.last.Table, x.confirmFrom(ctx, min(m.fence.Generation, x.last.generation))
}

// await returns a moment at which the bands have all that the table had at the time of the call.
func (x *latest) await(ctx context.Context) (*moment, []*index.Latest, error) {
	var goal *index.Root
	for deadline := time.Now().Add(latestPatience); ; {
		m, err := x.now(ctx, x.id)
		if err != nil {
			return nil, nil, err
		}
		if !m.topic.Config.KeepsLatest() {
			return nil, nil, ErrNoLatest
		}
		bands, err := index.ReadLatest(ctx, x.cfg.Catalog, m.revision, m.topic)
		if err != nil {
			return nil, nil, err
		}
		if goal == nil {
			goal = m.Root
		}
		behind := slices.IndexFunc(bands, func(l *index.Latest) bool { return l.Problem != "" || !l.Covers(goal) })
		switch {
		case behind < 0:
			return m, bands, nil
		case bands[behind].Problem != "":
			return nil, nil, fmt.Errorf("this table of latest is not kept up, because %s", bands[behind].Problem)
		case time.Now().After(deadline):
			return nil, nil, errLatestBehind
		}
		if err := backoff.Sleep(ctx, commitPoll); err != nil {
			return nil, nil, err
		}
	}
}

// contentsOf completes c, which has its layout.
func (x *latest) contentsOf(m *moment, bands []*index.Latest, c contents) contents {
	committed := m.Root.Iceberg
	c.union = true
	c.uuid = uuid.NewSHA1(x.id, []byte("latest"))
	c.base = snapshot.State{Sequence: committed.Sequence, SchemaID: committed.SchemaID, Outgrown: committed.Outgrown}
	for _, band := range bands {
		c.base.Outgrown = max(c.base.Outgrown, band.Outgrown)
		for _, e := range band.Extracts {
			// It has no statistics, so no manifest keeps a value of a row that is later erased.
			c.tail = append(c.tail, iceberg.DataFile{Object: index.ExtractObject(x.id, e.Name), Hour: iceberg.AnyHour, Size: e.Size, Rows: e.Rows})
			c.backfill = c.backfill.Plus(band.Typing(e).Backfill(e.Rows, c.layout))
		}
	}
	return c
}

// prefetch reads files while their answer is uploaded. An engine that then gets them
// from this broker saves two trips to the store, for the footers and for the columns.
func (x *latest) prefetch(ctx context.Context, group *errgroup.Group, files []iceberg.DataFile) {
	for _, f := range files {
		if f.Size > maxRecentBytes || x.Recent(f.Object) != nil || !x.prefetching.TryAcquire(f.Size) {
			continue
		}
		group.Go(func() error {
			defer x.prefetching.Release(f.Size)
			ctx, cancel := context.WithTimeout(ctx, prefetchPatience)
			defer cancel()
			data, err := x.cfg.Store.Get(ctx, f.Object, objstore.Range{Length: f.Size})
			if err == nil {
				x.recent.add(f.Object, data)
			}
			return err
		})
	}
}

// ObjectNamed returns the object of an answer whose path ends with name.
func ObjectNamed(id topic.ID, name string) string {
	if strings.HasSuffix(name, index.ExtractSuffix) {
		return index.ExtractFolder(id) + name
	}
	return Folder(id) + name
}
