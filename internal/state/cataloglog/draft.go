package cataloglog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxOwed bounds the keys that a cursor remembers. Beyond it no log object is written.
const maxOwed = 1024

// A draft is the log object of keys that follows a cursor, while it is being read.
type draft struct {
	catalog catalog.Reader
	after   cursor

	logObject *LogObject
	next      cursor
	// news says that the log object has something that the bucket lacks.
	news    bool
	damaged []error
}

func newDraft(cat catalog.Reader, id cluster.Identity, after cursor) *draft {
	return &draft{
		catalog: cat,
		after:   after,
		// The catalog log has each value in two log objects, so that one can be lost.
		logObject: &LogObject{Cluster: id, Level: after.level, Since: after.previous},
		next:      cursor{level: after.level, newest: after.newest, previous: after.previous},
	}
}

// take completes the draft, at one revision. Without news it leaves out the values.
func (d *draft) take(ctx context.Context) error {
	view, err := d.catalog.Read(ctx, catalog.Latest, slices.Concat(standingRanges, keysOnly(logObjectRanges))...)
	if err != nil {
		return err
	}
	if err := checkStanding(view, d.logObject.Cluster); err != nil {
		return err
	}
	obj := d.logObject
	obj.Items = slices.Concat(view.Ranges[len(standingRanges):]...)
	obj.Revision = view.Revision
	obj.TakenMs = nowMs()
	d.next.through = view.Revision
	d.next.listed = len(obj.Items)

	changed := func(item catalog.Item) bool {
		return item.Revision > d.after.through && !slices.Contains(cluster.GenerationKeys, item.Key)
	}
	d.news = d.next.listed != d.after.listed || slices.ContainsFunc(obj.Items, changed)
	if err := d.readGraves(ctx); err != nil {
		return err
	}
	defer d.noteSound()
	if err := d.readOwed(ctx); err != nil || !d.news {
		return err
	}
	if err := d.readValues(ctx, obj.Items); err != nil {
		return err
	}
	if err := d.readGroupLogs(ctx); err != nil {
		return err
	}
	return d.finish()
}

// readGraves takes the deletion of a group for news. One that has come and gone since the cursor
// leaves no other trace, but a backup or a log object that was never confirmed may have it.
func (d *draft) readGraves(ctx context.Context) error {
	if d.news {
		return nil
	}
	view, err := d.catalog.Read(ctx, d.logObject.Revision, keysOnly([]catalog.Range{groupstore.TombstoneKeys})...)
	if err != nil {
		return err
	}
	d.news = slices.ContainsFunc(view.Ranges[0], func(grave catalog.Item) bool { return grave.Revision > d.after.through })
	return nil
}

func (d *draft) noteSound() {
	d.next.sound = d.next.through
	if slices.ContainsFunc(d.next.owed, holdsBackRestore) {
		d.next.sound = d.after.sound
	}
}

func (d *draft) finish() error {
	obj := d.logObject
	if len(d.next.owed) > maxOwed {
		return errors.Join(d.damaged...)
	}
	obj.Follows = d.after.newest
	d.next.newest, d.next.previous = obj.Revision, d.after.newest
	if obj.isWhole() {
		d.next.previous = obj.Revision // a backup repeats its values
	}
	return nil
}

func keysOnly(ranges []catalog.Range) []catalog.Range {
	ranges = slices.Clone(ranges)
	for i := range ranges {
		ranges[i].KeysOnly = true
	}
	return ranges
}

// readValues gives their values to those items that are newer than the log object's Since.
func (d *draft) readValues(ctx context.Context, items []catalog.Item) error {
	var keys []catalog.Range
	var wanted []*catalog.Item
	for i, item := range items {
		if item.Revision > d.logObject.Since {
			keys = append(keys, catalog.Key(item.Key))
			wanted = append(wanted, &items[i])
		}
	}
	view, err := d.catalog.Read(ctx, d.logObject.Revision, keys...)
	if err != nil {
		return err
	}
	for i, item := range wanted {
		item.Value = view.First(i).Value
		if !d.passes(*item) {
			item.Value = nil
		}
	}
	return nil
}

// passes checks a value. One that fails is owed, unless the previous log object has it.
func (d *draft) passes(item catalog.Item) bool {
	err := check(item)
	if err == nil || slices.Contains(d.next.owed, item.Key) {
		return err == nil
	}
	d.damaged = append(d.damaged, err)
	if item.Revision > d.after.newest || slices.Contains(d.after.owed, item.Key) {
		d.next.owed = append(d.next.owed, item.Key)
	}
	return false
}

// readOwed tries again the values that were damaged. Another member of the catalog
// may answer now, or the damage may have been healed.
func (d *draft) readOwed(ctx context.Context) error {
	keys := make([]catalog.Range, len(d.after.owed))
	for i, key := range d.after.owed {
		keys[i] = catalog.Key(key)
	}
	view, err := d.catalog.Read(ctx, d.logObject.Revision, keys...)
	if err != nil {
		return err
	}
	for _, item := range slices.Concat(view.Ranges...) {
		if d.passes(item) {
			d.logObject.Log = append(d.logObject.Log, item)
			d.news = true
		}
	}
	return nil
}

// readGroupLogs adds the new chunks of the groups whose heads have changed.
func (d *draft) readGroupLogs(ctx context.Context) error {
	var logs []catalog.Range
	for _, item := range d.logObject.Items {
		if item.Revision <= d.logObject.Since {
			continue
		}
		if log, isHead := groupstore.LogOf(item.Key); isHead {
			logs = append(logs, log)
		}
	}
	view, err := d.catalog.Read(ctx, d.logObject.Revision, keysOnly(logs)...)
	if err != nil {
		return err
	}
	chunks := slices.Concat(view.Ranges...)
	if err := d.readValues(ctx, chunks); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if len(chunk.Value) > 0 {
			d.logObject.Log = append(d.logObject.Log, chunk)
		}
	}
	return nil
}

var standingRanges = []catalog.Range{catalog.Key(cluster.IdentityKey), catalog.Key(cluster.SealKey)}

// checkStanding fails unless the catalog may be recorded as a cluster's. view begins with standingRanges.
func checkStanding(view catalog.View, want cluster.Identity) error {
	identity, seal := view.First(0), view.First(1)
	if identity.Revision == 0 {
		return cluster.ErrReplaced
	}
	id, l, err := decodeIdentity(identity)
	switch {
	case err != nil:
		return err
	case id != want:
		return cluster.ErrReplaced
	case l != level.Newest:
		return fmt.Errorf("the cluster is at format level %d: %w", l, cluster.ErrNeedsUpgrade)
	case seal.Revision != 0:
		// An epoch has log objects only once it is accepted. Until then a restore can be done
		// again, from those of the epoch before.
		return cluster.ErrReadOnly
	}
	return nil
}
