// Package scanplan chooses the files that a query needs, for an engine that asks the
// REST catalog to do so. See docs/use/tables.md#planning-in-the-catalog.
//
// An engine must read every manifest of a table to filter on _kafka_timestamp. Tarn
// need not, because its manifest lists say which hours of that each manifest has.
package scanplan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/fair"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

// These bound what planning takes from a broker.
const (
	plansAtOnce     = 4  // one user gets half
	maxWaitingPlans = 32 // of one user
	manifestsAtOnce = 4  // for one plan
	// smallFilterBytes is the memory that a filter may take without waiting for larger ones.
	smallFilterBytes = 1 << 20
)

// The failures that are the request's fault.
var (
	ErrNoSnapshot    = errors.New("the table has no such snapshot")
	ErrUnknownFilter = errors.New("the catalog cannot plan this filter on _kafka_commit_time exactly; compare the column with constants, or let the engine plan it")
	ErrLargeFilter   = errors.New("the filter has too many values to be planned by the catalog; shorten it, or let the engine plan it")
	ErrTooLarge      = errors.New("the query needs too many files to be planned by the catalog; narrow it, or let the engine plan it")
)

// A Request is a scan of one snapshot.
type Request struct {
	User       string
	SnapshotID int64 // zero for the current one
	// UseSnapshotSchema says that the filter has the names of the snapshot's time, and not the present ones.
	UseSnapshotSchema bool
	Filter            *Expression
	IgnoreCase        bool // in the filter's names
	MaxFiles          int
	// Cursor, if set, makes the plan one page of about MaxFiles files, where it would else fail with ErrTooLarge.
	Cursor *Cursor
}

// A Cursor is where the next page of one snapshot's plan begins. Plan moves it on. The zero value is the start.
type Cursor struct {
	Manifest int // an index in the snapshot's list, or zero after the last page
}

// nextPage takes whole manifests, and at least one that may match, so every page makes progress.
func (c *Cursor) nextPage(manifests []iceberg.Manifest, mayMatch test, maxFiles int) []iceberg.Manifest {
	from := min(max(c.Manifest, 0), len(manifests))
	files := 0
	for i := from; i < len(manifests); i++ {
		if !mayMatch(manifests[i].TimeStats()) {
			continue
		}
		more := manifests[i].Live()
		if files > 0 && files+more > maxFiles {
			c.Manifest = i
			return manifests[from:i]
		}
		files += more
	}
	c.Manifest = 0
	return manifests[from:]
}

// A Planner is safe for concurrent use.
type Planner struct {
	reader snapshot.Reader
	plans  *fair.Slots

	filterBytes int64
	filters     *semaphore.Weighted // of filterBytes
}

// New returns a Planner whose large filters take at most filterBytes together.
func New(reader snapshot.Reader, filterBytes int64) *Planner {
	return &Planner{
		reader: reader, plans: fair.NewSlots(plansAtOnce, maxWaitingPlans),
		filterBytes: filterBytes, filters: semaphore.NewWeighted(filterBytes),
	}
}

// URL returns the address under which engines know a file.
func (p *Planner) URL(f *iceberg.DataFile) string { return p.reader.Bucket.URL(f.Object) }

// Plan returns the files that may have a row which passes the filter, without their Stats.
// It fails with fair.ErrGreedy if the user has too many plans waiting.
func (p *Planner) Plan(ctx context.Context, metadataJSON []byte, r Request) ([]iceberg.DataFile, error) {
	if err := p.plans.Enter(ctx, r.User); err != nil {
		return nil, err
	}
	defer p.plans.Leave(r.User)
	if bytes := r.Filter.memory(); bytes > smallFilterBytes {
		if bytes > p.filterBytes {
			return nil, ErrLargeFilter
		}
		if err := p.filters.Acquire(ctx, bytes); err != nil {
			return nil, err
		}
		defer p.filters.Release(bytes)
	}
	filter, err := r.Filter.decode()
	if err != nil {
		return nil, err
	}

	metadata, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return nil, err
	}
	s := metadata.Current()
	if r.SnapshotID != 0 {
		i := slices.IndexFunc(metadata.Snapshots, func(s iceberg.Snapshot) bool { return s.ID == r.SnapshotID })
		if i < 0 {
			return nil, fmt.Errorf("%w: %d", ErrNoSnapshot, r.SnapshotID)
		}
		if !r.UseSnapshotSchema && i < metadata.CountBefore(metadata.Properties.WholeFrom) {
			return nil, fmt.Errorf("%w under its present names: %d is from before a backfill", ErrNoSnapshot, r.SnapshotID)
		}
		s = &metadata.Snapshots[i]
	}
	if s == nil {
		return nil, nil
	}
	// A name can move from one column to another.
	if r.UseSnapshotSchema {
		metadata.SchemaID = s.SchemaID
	}
	schema, err := metadata.CurrentSchema()
	if err != nil {
		return nil, err
	}
	judge, err := filter.bindHours(schema.Columns, r.IgnoreCase)
	if err != nil {
		return nil, err
	}
	list, err := p.reader.Bucket.Object(s.ListURL)
	if err != nil {
		return nil, err
	}
	manifests, err := p.reader.CheckedList(ctx, list)
	if err != nil {
		return nil, err
	}
	inHour := func(hour int32) bool { return hour == iceberg.AnyHour || judge(int64(hour)).some }
	mayMatch := filter.bind(schema.Columns, r.IgnoreCase)
	if r.Cursor != nil {
		return p.search(ctx, r.Cursor.nextPage(manifests, mayMatch, r.MaxFiles), mayMatch, inHour, math.MaxInt)
	}
	return p.search(ctx, manifests, mayMatch, inHour, r.MaxFiles)
}

func (p *Planner) search(ctx context.Context, manifests []iceberg.Manifest, mayMatch test, inHour func(int32) bool, maxFiles int) ([]iceberg.DataFile, error) {
	files := make([][]iceberg.DataFile, len(manifests))
	var found atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(manifestsAtOnce)
	for i, m := range manifests {
		if m.Live() == 0 || !mayMatch(m.TimeStats()) {
			continue
		}
		group.Go(func() (err error) {
			if groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			files[i], err = p.reader.Select(groupCtx, m, mayMatch)
			files[i] = slices.DeleteFunc(files[i], func(f iceberg.DataFile) bool { return !inHour(f.Hour) })
			if found.Add(int64(len(files[i]))) > int64(maxFiles) {
				return ErrTooLarge
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(files...), nil
}
