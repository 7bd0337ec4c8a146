package cataloglog

import (
	"maps"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// carryOver brings a Root that has fallen back forward again, as far as the newest log object could be
// completed: its topics with their tables, its schemas, users, checkpoints, groups and drains. Events, offset commits,
// new topics and new schemas are confirmed even beside a damaged value, which must not stop them all.
//
// Taking each key from the newest log object that has it would be simpler. But keys depend on each
// other, and one that seems to be deleted may only have a damaged name.
func (f *Found) carryOver(newest *assembly) {
	items := map[string]catalog.Item{}
	put := func(more []catalog.Item) {
		for _, item := range more {
			items[item.Key] = item
		}
	}
	put(f.Root.Items)

	maps.DeleteFunc(items, func(key string, _ catalog.Item) bool {
		return schema.Keys.Contains(key) || groupstore.Keys.Contains(key)
	})
	put(newest.registryAfter(f.Root))
	put(newest.sound(groupstore.Keys, 0))

	maps.DeleteFunc(items, func(key string, _ catalog.Item) bool { return isDrain(key) })
	for _, drains := range health.DrainKeys {
		put(newest.sound(drains, 0))
	}

	maps.DeleteFunc(items, func(key string, _ catalog.Item) bool { return access.Keys.Contains(key) })
	rights, shutOut := newest.rightsAfter(f.Root)
	put(rights)
	f.ShutOut = shutOut

	// The ledger of transactions makes sense only as a whole.
	if !slices.ContainsFunc(newest.unmet(), func(item catalog.Item) bool { return txn.Keys.Contains(item.Key) }) {
		maps.DeleteFunc(items, func(key string, _ catalog.Item) bool { return txn.Keys.Contains(key) })
		put(newest.sound(txn.Keys, 0))
	}

	f.EarlierCheckpoints = f.Root.In(checkpointKeys)
	put(newest.sound(checkpointKeys, f.Root.Revision))

	// Whoever uses a Root whose topics cannot be read finds that out.
	if topics, err := topic.NewSet(f.Root.In(topic.Keys)); err == nil {
		f.Settled = topics
		carried, theirItems := topics.CarryOver(newest.sound(topic.Keys, f.Root.Revision))
		put(theirItems)
		for _, t := range carried {
			put(newest.tableOf(t))
		}
	}
	f.Root.Items = slices.SortedFunc(maps.Values(items), byKey)

	for _, item := range newest.first.Items {
		isLater := item.Revision > f.Root.Revision && item.Revision != items[item.Key].Revision
		if isLater && within(listedRanges, item.Key) && !standsAlone(item.Key) {
			f.Undone = append(f.Undone, item.Key)
		}
	}
}

// sound returns the newest sound value of each key in a range, in key order. In place of
// a lacking one it takes only one from after a revision, by which an earlier one may have been deleted.
func (a *assembly) sound(keys catalog.Range, after catalog.Revision) (items []catalog.Item) {
	for key, item := range a.items {
		if keys.Contains(key) {
			items = append(items, item)
		}
	}
	for key, w := range a.lacking {
		if keys.Contains(key) && w.older.Revision > after {
			items = append(items, w.older)
		}
	}
	slices.SortFunc(items, byKey)
	return items
}

// registryAfter returns the schema registry that takes the place of root's.
func (a *assembly) registryAfter(root *LogObject) []catalog.Item {
	later := a.sound(schema.Keys, root.Revision)
	isWhole := !slices.ContainsFunc(a.unmet(), func(item catalog.Item) bool { return schema.Keys.Contains(item.Key) })
	if isWhole && schema.Verify(later) == nil {
		return later
	}
	return schema.Merge(root.In(schema.Keys), later)
}

// tableOf returns a topic's layout and root. A root may name columns and partitions that only the newest layout
// and topic have. Without those the table stays as it was, or begins anew, and goes on with the entries that log objects have.
func (a *assembly) tableOf(t *topic.Topic) (items []catalog.Item) {
	layoutKey := index.LayoutKey(t.ID)
	if a.lacking[topic.Key(t.Name).Start] != nil || a.lacking[layoutKey] != nil {
		return nil
	}
	for _, key := range []string{layoutKey, index.RootKey(t.ID)} {
		if item, found := a.items[key]; found {
			items = append(items, item)
		}
	}
	return items
}

// rightsAfter returns the users and ACLs that take the place of root's. They fail closed, since a
// right that was withdrawn must not come back with a restore.
func (a *assembly) rightsAfter(root *LogObject) (items []catalog.Item, shutOut []string) {
	earlier := root.In(access.Keys)
	var lost []catalog.Item
	for _, item := range a.unmet() {
		// This may be an account whose name is damaged, and which so seems to be deleted with all its denials.
		for _, before := range earlier {
			_, listed := a.items[before.Key]
			seemsDeleted := !listed && a.lacking[before.Key] == nil
			if seemsDeleted && before.Revision == item.Revision {
				lost = append(lost, before)
			}
		}
		if access.Keys.Contains(item.Key) {
			lost = append(lost, item)
		}
	}
	return access.CarryOver(earlier, a.sound(access.Keys, math.MaxInt64), lost)
}
