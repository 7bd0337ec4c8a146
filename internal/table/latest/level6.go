package latest

// Taking over a floor of format level 6, which listed the current rows and not the buried ones.
// A view does it when it first meets one, since a restore can bring one back at any time.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var level6FloorFormat = envelope.Format{Tag: "LF", Version: 1}

// A level6Floor says which rows were the last of their keys, of all those before Ends.
type level6Floor struct {
	Ends    index.Offsets `json:"ends"`
	Current erasure.Set   `json:"current"`
}

// isOfLevel6 goes by a floor's name, which then began with a generation of eight digits.
func isOfLevel6(name string) bool { return len(name) > 8 && name[8] == '-' }

// convertFloor publishes the floor that buries what one of level 6 kept away.
func (v *view) convertFloor(ctx context.Context, name string) error {
	var old level6Floor
	data, err := v.Store.Get(ctx, index.FloorFolder(v.topic)+name, objstore.Whole)
	if err == nil {
		err = level6FloorFormat.Unmarshal(data, &old)
	}
	if damage.Is(err) {
		return v.replaceLostFloor(ctx, "")
	} else if err != nil {
		return err
	}

	f, err := v.floorAt(ctx, v.rules, nil, v.table.Root)
	if err != nil {
		return err
	}
	if hasRisen(nil, f.Left) {
		orphans, err := v.findOrphans(ctx, old)
		if err != nil {
			return unaccounted(err)
		}
		f.Buried = erasure.NewSet(slices.Concat(orphans, f.Buried)...)
	}
	if err := v.publishFloor(ctx, "", f); err != nil {
		return err
	}
	return v.openFloor(ctx)
}

// findOrphans returns the rows of the keys whose last event has left. That shows in a
// key's last row in the table, which was not current although no tombstone follows it.
func (v *view) findOrphans(ctx context.Context, old level6Floor) (orphans []erasure.Range, _ error) {
	files, err := v.filesOf(ctx, v.table.Root)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(n *index.Node) bool {
		return !n.HasObject() || !slices.ContainsFunc(n.Runs, func(run index.Run) bool { return run.First < old.Ends.At(run.Partition) })
	})
	isKnown := func(s sighting) bool { return s.offset < old.Ends.At(s.partition()) }

	type lastEvent struct {
		spot
		isOrphan bool
	}
	last := map[keyHash]lastEvent{}
	_, err = v.scan(ctx, v.rules, files, func(s sighting) {
		if other, found := last[s.key]; isKnown(s) && (!found || s.isAfter(other.spot)) {
			last[s.key] = lastEvent{s.spot, !s.tombstone && !old.Current.Has(s.partition(), s.offset)}
		}
	})
	if err != nil {
		return nil, err
	}
	_, err = v.scan(ctx, v.rules, files, func(s sighting) {
		if isKnown(s) && !s.tombstone && last[s.key].isOrphan {
			orphans = append(orphans, erasure.Range{Partition: s.partition(), First: s.offset, End: s.offset + 1})
		}
	})
	return orphans, err
}
