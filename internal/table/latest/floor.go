package latest

// Remembering what the table cannot tell again.
//
// Within a partition, an event leaves no sooner than the earlier ones of its key. Across partitions it may, and the
// history then shows an older row as the last. So once a key has changed partitions, a floor is kept beside the extracts.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// floorPatience is how long a rebuild waits for the next of the events that its floor has seen. After that they count as lost.
const floorPatience = time.Minute

var (
	floorFormat = envelope.Format{Tag: "LF", Version: 1}

	errFloorLost = errors.New("its record of deleted rows is lost or damaged")
)

// A floor says which rows were the last of their keys, of all those before Ends. It has no keys, so no erasure concerns it.
type floor struct {
	Ends    index.Offsets `json:"ends"`
	Current erasure.Set   `json:"current"`
}

// A burial is what a rebuild needs to leave out the rows whose successors have left the table.
type burial struct {
	floor
	leftMs int64 // no event that has expired or been compacted away was committed later
}

// takes is false for a row later than leftMs. Only an erasure or a loss can have uncovered that, and then it is the last again.
func (b *burial) takes(row spot) bool {
	return row.commitMs() <= b.leftMs && row.offset < b.Ends.At(row.partition()) && !b.Current.Has(row.partition(), row.offset)
}

// awaits reports whether a rebuild must wait. A floor is made from proposals too, and a restore sets the table back.
func (v *view) awaits(b *burial) bool {
	var missing record.Offset
	for id, end := range b.Ends {
		missing += max(end-v.keys.end(int32(id)), 0)
	}
	if v.awaitedSince.IsZero() || missing < v.awaited {
		v.awaitedSince = time.Now()
	}
	v.awaited = missing
	return missing > 0 && time.Since(v.awaitedSince) <= floorPatience
}

// planBurial returns nil if no key has changed partitions.
func (v *view) planBurial(ctx context.Context) (*burial, error) {
	object := v.stored.Floor
	if object == "" { // the topic's key may have been lost
		for listed, err := range v.Store.List(ctx, index.FloorFolder(v.topic)) {
			if err != nil {
				return nil, err
			}
			if listed.Size > 0 {
				object = listed.Name
			}
		}
	}
	if object == "" {
		return nil, nil
	}
	leftMs, err := v.leftMs(ctx)
	if err != nil || leftMs == 0 {
		return new(burial), err
	}
	f, err := v.readFloor(ctx, object)
	// One that nothing names may just have been swept.
	if damage.Is(err) && (v.stored.Floor != "" || !errors.Is(err, objstore.ErrNotFound)) {
		return nil, fmt.Errorf("%w, and the history may show them (%s). To accept that, switch table.latest off until %s is empty",
			errFloorLost, object, index.ExtractFolder(v.topic))
	}
	return &burial{f, leftMs}, err
}

// leftMs returns a burial's, which is zero if nothing has left.
func (v *view) leftMs(ctx context.Context) (ms int64, _ error) {
	extents, err := v.extents(ctx)
	if err != nil {
		return 0, err
	}
	for _, e := range extents {
		if e.first > 0 && e.first == e.end {
			return math.MaxInt64, nil // nothing is left that would tell
		}
	}
	files, err := v.files(ctx, func(n *index.Node) bool {
		return slices.ContainsFunc(n.Runs, func(run index.Run) bool {
			e := extents[run.Partition]
			return run.Holes.Of(hole.Compacted) > 0 || e != nil && e.first > 0 && run.First == e.first
		})
	})
	for _, file := range files {
		ms = max(ms, file.MaxCommit)
	}
	return ms, err
}

func (v *view) readFloor(ctx context.Context, object string) (f floor, _ error) {
	data, err := v.Store.Get(ctx, object, objstore.Whole)
	if err == nil {
		err = floorFormat.Unmarshal(data, &f)
	}
	return f, err
}

// writeFloor uploads the floor of the keys as they are, and notes it in next.
func (v *view) writeFloor(ctx context.Context, next *index.Latest) error {
	var data []byte
	err := v.compute(ctx, func() error {
		offsets := make([][]record.Offset, len(next.Ends))
		for _, row := range v.keys.current {
			offsets[row.partition()] = append(offsets[row.partition()], row.offset)
		}
		f := floor{Ends: next.Ends}
		for id, some := range offsets {
			slices.Sort(some)
			for _, offset := range some {
				f.Current = f.Current.Append(erasure.Range{Partition: int32(id), First: offset, End: offset + 1})
			}
		}
		data = floorFormat.Marshal(f)
		return nil
	})
	if err != nil {
		return err
	}
	// The newest is listed last. Only generations go on rising through a restore.
	next.Floor = fmt.Sprintf("%s%08x-%016x-%s", index.FloorFolder(v.topic), uint32(v.Cluster.Generation()), uint64(v.revision), v.Cluster.NewName())
	next.FloorIsDue = false
	return v.Store.Put(ctx, next.Floor, data)
}

// auditFloor has one that is lost written again, while the extracts can still tell it.
func (v *view) auditFloor(ctx context.Context) error {
	_, err := v.readFloor(ctx, v.stored.Floor)
	if damage.Is(err) {
		v.keys.crossed = true
		return nil
	}
	return err
}
