package index

// A consumer commits no offset for a hole, so one that has read everything may stand before a partition's last
// holes for ever. Once those have expired, only the starts can still tell that it has missed no event.

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// lastHolesTimeout bounds how long a commit waits for table files, of which it reads maxLastHoleFiles at once.
	lastHolesTimeout = 5 * time.Second
	maxLastHoleFiles = 4
)

// HolesBeforeStarts returns how many offsets right before each partition's start are known to have been holes.
// They are counted only if no event followed them in the table when the start was raised.
func (r *Reader) HolesBeforeStarts(ctx context.Context, root *Root) (Offsets, error) {
	p, err := r.startsPage(ctx, root)
	if err != nil {
		return nil, err
	}
	return p.holesBefore, nil
}

// holesBefore returns HolesBeforeStarts for the starts that are to follow root's.
// It counts none where it cannot read what it needs, since that must not stop expiry.
func (r *Reader) holesBefore(ctx context.Context, root *Root, starts Offsets) (counts Offsets) {
	ctx, cancel := context.WithTimeout(ctx, lastHolesTimeout)
	defer cancel()
	old, err := r.startsPage(ctx, root)
	if err != nil {
		return nil
	}
	note := func(partition int32, holes record.Offset) {
		if holes > 0 {
			counts = counts.Raised(partition, holes)
		}
	}

	mixed := map[string][]Piece{} // by object: those in which only the file tells where the last event is
	for i, start := range starts {
		partition := int32(i)
		from := old.ends.At(partition)
		if start == from {
			note(partition, old.holesBefore.At(partition))
		}
		if start <= from {
			continue
		}
		switch pieces, known := r.lastEvents(ctx, root, partition, from, start); {
		case !known:
		case len(pieces) == 0:
			note(partition, old.holesBefore.At(partition)+start-from)
		default:
			last := pieces[len(pieces)-1]
			note(partition, start-last.End)
			if !last.Holes.IsZero() {
				mixed[last.Object] = append(mixed[last.Object], last)
			}
		}
	}

	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(maxLastHoleFiles)
	for _, pieces := range mixed {
		reads.Go(func() error {
			ends, err := r.eventEnds(ctx, pieces)
			mu.Lock()
			defer mu.Unlock()
			for partition, end := range ends {
				note(partition, starts.At(partition)-end)
			}
			return err
		})
	}
	_ = reads.Wait()
	return counts
}

// lastEvents returns the files with a partition's events from one start up to the next.
// It reports false unless there are holes among those, and no event follows in the table.
func (r *Reader) lastEvents(ctx context.Context, root *Root, partition int32, from, start record.Offset) (_ []Piece, known bool) {
	first, hasHoles, _ := r.LocateHole(ctx, root, partition, from)
	if !hasHoles || first.First >= start {
		return nil, false
	}
	_, goesOn, err := r.LocateTime(ctx, root, partition, start, math.MinInt64)
	if goesOn || err != nil {
		return nil, false
	}
	// After DeleteRecords, a start can lie beyond events that are not folded yet.
	if end, err := r.End(ctx, root, partition); end < start || err != nil {
		return nil, false
	}
	pieces, err := r.find(ctx, root, partition, math.MaxInt, func(run Run) bool { return run.End > from && run.Rows() > 0 })
	return pieces, err == nil
}

// eventEnds returns the offset after the last event of each of one file's pieces, by partition.
func (r *Reader) eventEnds(ctx context.Context, pieces []Piece) (map[int32]record.Offset, error) {
	object := pieces[0].Object
	data, err := r.store.Get(ctx, object, pieces[0].Footer)
	if err != nil {
		return nil, err
	}
	footer, err := tablefile.ParseFooter(data)
	if err != nil {
		return nil, err
	}
	sought := map[int32]bool{}
	for _, piece := range pieces {
		sought[piece.Partition] = true
	}
	wanted := func(run tablefile.Run) bool { return sought[run.Partition] && run.Rows() > 0 }

	ends := map[int32]record.Offset{}
	for i, group := range slices.Backward(footer.Groups) {
		if !slices.ContainsFunc(group.Runs, wanted) {
			continue
		}
		data, err := objstore.GetAll(ctx, r.store, object, group.Ranges())
		if err != nil {
			return nil, err
		}
		err = footer.Decode(i, data, wanted, func(e *tablefile.Event) error {
			ends[e.Partition] = max(ends[e.Partition], e.Offset+1)
			return nil
		})
		if err != nil {
			return nil, err
		}
		for partition := range ends {
			delete(sought, partition)
		}
	}
	return ends, nil
}
