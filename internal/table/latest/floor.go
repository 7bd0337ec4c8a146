package latest

// Remembering what the table cannot tell again.
//
// An event that expires, or a tombstone that compaction removes, takes its key's earlier rows with it. Within a
// partition the table sees to that. Those in other partitions stay in the table, so a floor lists them as buried.
//
// Invariants:
//
//   - A floor has all that was buried by the time of its root.
//   - Rows leave only from files that a floor's root has: see index.Clearance. So whatever
//     has left since is in those files, which are kept for the grace period.
//   - The table's root names a floor, so the loss of all floors is not taken for a fresh start.
//
// Where one of these fails, so do loads, for as long as a row from before that is current. Nothing is guessed.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var (
	floorFormat = envelope.Format{Tag: "LF", Version: 2}

	errCannotTell = errors.New("it cannot tell whether events that have left the table deleted or replaced rows in other partitions")
)

func cannotTell(why string) error { return fmt.Errorf("%w: %s", errCannotTell, why) }

// A floor has no keys, so no erasure concerns it. It does not change once it is shared.
type floor struct {
	name string

	// Moved says that a key has been in two partitions, or may have. Until then nothing can be buried, and there is no Root.
	Moved  bool        `json:"moved,omitempty"`
	Root   []byte      `json:"root,omitempty"`
	Buried erasure.Set `json:"buried,omitempty"`
	// Events before Settled have nothing more to bury. A restore can bring them back, in files that have been swept.
	Settled index.Offsets `json:"settled,omitempty"`
	// Left counts, for each partition, the offsets that had expired or been compacted away.
	Left index.Offsets `json:"left,omitempty"`
	// AheadMs is the commit time up to which rows may leave, though Root lacks earlier events: see ahead.go.
	AheadMs int64 `json:"ahead_ms,omitempty"`
	// Truncations are the topic's. They end rows in all partitions, though they leave with one.
	Truncations []index.Truncation `json:"truncations,omitempty"`
	// Kinds are the topic's too. The last event of one may leave before the rows that it has put in doubt.
	Kinds []index.KeyKind `json:"kinds,omitempty"`
	// Overtakings has the events that count as never sent: see overtake.go.
	Overtakings []overtaking `json:"overtakings,omitempty"`
	// Rows that were committed up to UnsureMs may be buried without being listed. Unsure says why.
	UnsureMs int64  `json:"unsure_ms,omitempty"`
	Unsure   string `json:"unsure,omitempty"`
	// Lapsed is set once rows may leave without a clearance, and says why they did.
	Lapsed string `json:"lapsed,omitempty"`
}

const maxFloorCopyBytes = 32 << 10

// A floor's name begins with its term and its serial number, so a later one sorts after it.
const (
	rankFormat = "%016x-%016x-"
	rankLength = 34
)

func rankOf(name string) string { return name[:min(len(name), rankLength)] }

func (v *view) isBuried(row spot) bool {
	return v.floor != nil && v.floor.Buried.Has(row.partition(), row.offset)
}

// followFloor is for when somebody else has changed the topic's key, or it is lost.
func (v *view) followFloor() {
	if v.floor != nil && v.floor.name != v.stored.Floor {
		v.stopAdvance()
		v.floor = nil
	}
	if v.stored.Floor < v.clearance.Load().Floor {
		v.clearance.Store(new(index.Clearance))
	}
}

// findFloor returns the name of this term's newest, which may be lost. It is empty if there has been none.
func (v *view) findFloor(ctx context.Context) (string, error) {
	name := v.stored.Floor
	if name != "" {
		return name, nil
	}
	name = v.table.Root.Floor
	if t := v.Topics.Current().ByID(v.topic); name == "" && (t == nil || !index.NeedsFloor(t)) {
		return "", nil
	}
	folder := index.FloorFolder(v.topic)
	var ofLevel6 string
	for listed, err := range v.Store.List(ctx, folder) {
		if err != nil {
			return "", err
		}
		switch other := listed.Name[len(folder):]; {
		case listed.Size == 0:
		case isOfLevel6(other):
			ofLevel6 = other
		case rankOf(other) > rankOf(name):
			// One of the same rank as the root's was written by a view that then failed to publish it.
			name = other
		}
	}
	if name == "" && v.term == 0 {
		return ofLevel6, nil
	}
	if name < fmt.Sprintf(rankFormat, v.term, 0) {
		return "", nil
	}
	return name, nil
}

// openFloor reads the floor, unless it knows it. It fails if rows have left that the floor cannot account for.
func (v *view) openFloor(ctx context.Context) error {
	if v.clearance.Load().All { // latest may be about to catch up
		v.clearance.Store(new(index.Clearance))
	}
	if v.floor == nil {
		name, err := v.findFloor(ctx)
		if err != nil || name == "" {
			return err
		}
		if isOfLevel6(name) {
			return v.convertFloor(ctx, name)
		}
		f, err := v.readFloor(ctx, name)
		// One that nothing names may just have been swept.
		justSwept := errors.Is(err, objstore.ErrNotFound) && name != v.stored.Floor && name != v.table.Root.Floor
		if damage.Is(err) && !justSwept {
			return v.replaceLostFloor(ctx, name)
		}
		if err != nil {
			return err
		}
		v.floor = f
		// A rebuild cannot read a swept file, and must not keep it from expiring.
		v.grant(nil)
	}
	if v.floor.Lapsed == "" {
		return nil
	}
	left, err := v.left(ctx, v.table.Root)
	if err == nil && hasRisen(v.floor.Left, left) {
		return cannotTell(v.floor.Lapsed)
	}
	return err
}

// replaceLostFloor writes it again from the topic's key. Without a copy there, it fails unless the lost one can only have been empty.
func (v *view) replaceLostFloor(ctx context.Context, name string) error {
	var f floor
	hasCopy := floorFormat.Unmarshal(v.stored.FloorCopy, &f) == nil
	if !hasCopy {
		f = floor{}
	}
	// A copy has no root, so it holds only if no row has left since.
	neverMoved := len(v.stored.Folded) > 0 && !v.stored.Moved
	if f.Lapsed == "" && (f.Moved || !hasCopy && !neverMoved) {
		f.Lapsed = "its record of them was lost or damaged"
	}
	if err := v.publishFloor(ctx, name, f); err != nil {
		return err
	}
	return v.openFloor(ctx)
}

func (v *view) readFloor(ctx context.Context, name string) (*floor, error) {
	data, err := v.Store.Get(ctx, index.FloorFolder(v.topic)+name, objstore.Whole)
	if err != nil {
		return nil, err
	}
	f := &floor{name: name}
	return f, floorFormat.Unmarshal(data, f)
}

// publishFloor has f follow the one with some name, which is empty for a term's first.
func (v *view) publishFloor(ctx context.Context, after string, f floor) error {
	term, serial := v.term, int64(0)
	if after != "" {
		// Its term is later than the topic's if a restore has set that back.
		if _, err := fmt.Sscanf(after, rankFormat, &term, &serial); err != nil {
			return fmt.Errorf("the name of floor %s: %w", after, err)
		}
	}
	f.Truncations = withTruncations(v.truncations(), f.Truncations...)
	f.Kinds = kinds(f.Kinds).with(v.storedKinds()...)
	if v.floor != nil && v.floor.UnsureMs > f.UnsureMs {
		f.UnsureMs = v.floor.UnsureMs
		f.Unsure = v.floor.Unsure
	}
	if f.Overtakings == nil && v.floor != nil {
		f.Overtakings = v.floor.Overtakings
	}
	generation := v.Cluster.Generation()
	f.name = fmt.Sprintf(rankFormat, term, serial+1) + v.Cluster.NewName()
	if err := v.Store.Put(ctx, index.FloorFolder(v.topic)+f.name, floorFormat.Marshal(f)); err != nil {
		return err
	}
	next := *v.stored
	next.Floor = f.name
	next.FloorCopy = copyOf(f)
	next.Moved = next.Moved || f.Moved
	if err := v.publish(ctx, next, v.served, generation); err != nil {
		return err
	}
	v.floor = &f
	return nil
}

// copyOf returns a floor for the topic's key. That is written at each commit, so it has neither a root nor a long list.
func copyOf(f floor) []byte {
	f.Root = nil
	if data := floorFormat.Marshal(f); len(data) <= maxFloorCopyBytes {
		return data
	}
	return nil
}

// beginUnsure has the floor begin again at the table's root, since the events that have left cannot be accounted for.
func (v *view) beginUnsure(ctx context.Context, why error) error {
	v.stopAdvance()
	v.clearance.Store(new(index.Clearance))
	f, err := v.floorAt(ctx, v.rules, nil, v.table.Root)
	if err != nil {
		return err
	}
	if v.floor != nil {
		f.Buried = erasure.NewSet(slices.Concat(f.Buried, v.floor.Buried)...)
	}
	// The margin is for the rows that a lost truncation would have ended, and for other machines' clocks.
	f.UnsureMs = time.Now().Add(maxReordering).UnixMilli()
	f.Unsure = why.Error()
	return v.publishFloor(ctx, v.floorName(), f)
}

// doubtOfFloor returns why loads must fail, or "".
func (v *view) doubtOfFloor() string {
	if v.floor == nil || v.floor.UnsureMs == 0 || !v.keys.hasRowUpTo(v.floor.UnsureMs) {
		return ""
	}
	return fmt.Sprintf("%s. It returns once every row from %s or earlier has expired, or been replaced or deleted. "+
		"To start again from the rows that the table has now, switch table.latest off and on",
		v.floor.Unsure, time.UnixMilli(v.floor.UnsureMs).UTC().Format(time.RFC3339))
}

// lapse lets retention and compaction go on while latest is not kept up, and has the floor say so.
func (v *view) lapse(ctx context.Context) error {
	v.stopAdvance()
	if v.floor != nil && v.floor.Lapsed == "" {
		lapsed := *v.floor
		lapsed.Lapsed = "they left while it could not read them"
		if !lapsed.Moved { // what has left so far has buried nothing
			var err error
			if lapsed.Left, err = v.left(ctx, v.table.Root); err != nil {
				return err
			}
		}
		if err := v.publishFloor(ctx, lapsed.name, lapsed); err != nil {
			return err
		}
	}
	v.clearance.Store(&index.Clearance{Floor: v.stored.Floor, All: true})
	return nil
}

// auditFloor writes one that is lost again, from memory.
func (v *view) auditFloor(ctx context.Context) error {
	_, err := v.readFloor(ctx, v.floor.name)
	if damage.Is(err) {
		return v.publishFloor(ctx, v.floor.name, *v.floor)
	}
	return err
}
