package cataloglog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ErrNoBackup means that there is nothing to restore from.
var ErrNoBackup = errors.New("there is no backup in the bucket; give one as a file")

// horizonWitnesses is of how many log objects the lowest horizon counts. Below level 5 that value
// has no checksum, and one that is too high would hide lost events.
const horizonWitnesses = 8

// Found is the most that can be known of a lost catalog.
type Found struct {
	// Root is the newest log object that could be completed, with what could be carried over.
	// It has every recorded key but the entries, each with a value that has passed its check.
	Root *LogObject
	// Tail is the log object that Root's groups and checkpoints are from, if they were not
	// carried over: Root's own, unless that is a recovery root. It is nil if no log object has them.
	Tail *LogObject
	// Backup is the newest backup that can be read and is no newer than Root, or nil.
	Backup *LogObject
	// Level is the highest that any log object was written at.
	Level level.Level
	// Horizon is no higher than the catalog's was at any value of Root. So whatever
	// was committed later names only objects from this generation on.
	Horizon cluster.Generation
	// GivenIgnored says that a given backup is of an earlier epoch than Root.
	GivenIgnored bool
	// LacksNewest says that the bucket's newest log object of keys cannot be read, or that a given backup is newer than all of those.
	LacksNewest bool
	// WentBack are the keys that stand alone, and that Root has at an older value or not at all.
	WentBack []string
	// Damaged says what was passed over, and what took its place.
	Damaged []error
	// Undone are the keys of topics, schemas and the like that the newest readable log object
	// has at a later revision than Root has them.
	Undone []string
	// ShutOut are the principals whose newest ACLs are lost, and who are denied everything in their place.
	ShutOut []string
	// Settled is nil unless Root has fallen back, and then has its topics without those that were
	// carried over. A slot that was free in it, and has no topic in Root, may be of one that is lost.
	Settled *topic.Set
	// EarlierCheckpoints are from the same time. A table that was not carried over may need their spills.
	EarlierCheckpoints []catalog.Item

	store   objstore.Store
	sources []source // of Root's epoch
}

// Find puts together the newest state that the bucket's log objects and the given
// backups hold. All come from the last epoch that has any: an earlier one may
// know other events under the same offsets.
//
// It falls back past what is damaged or missing. A table, a checkpoint or a group
// goes back by itself, since nothing else depends on it. Other keys do depend on
// each other, so for want of one value all go back to before it was written.
// What is sound of later topics, tables, schemas and users is then carried over.
func Find(ctx context.Context, store objstore.Store, clusterID string, given ...*LogObject) (Found, error) {
	all, err := list(ctx, store)
	if err != nil {
		return Found{}, err
	}
	for _, obj := range given {
		if obj.OnlyEntries {
			return Found{}, errors.New("this file is no backup, but a log object that has only entries")
		}
		if obj.Cluster.ID != clusterID {
			return Found{}, fmt.Errorf("the backup is of cluster %s, but the bucket belongs to %s", obj.Cluster.ID, clusterID)
		}
		all = append(all, obj.source())
	}
	if len(all) == 0 {
		return Found{}, ErrNoBackup
	}
	slices.SortStableFunc(all, func(a, b source) int { return b.compare(a) })
	epoch := all[0].epoch
	found := Found{store: store, sources: slices.DeleteFunc(all, func(s source) bool { return s.epoch != epoch })}
	found.GivenIgnored = slices.ContainsFunc(given, func(obj *LogObject) bool { return obj.source().epoch != epoch })

	var newest *assembly
	for candidates := slices.DeleteFunc(slices.Clone(found.sources), source.hasOnlyEntries); len(candidates) > 0; {
		a := &assembly{found: &found, lacking: map[string]*want{}, items: map[string]catalog.Item{}, revisions: map[catalog.Revision]bool{}}
		if err := a.gather(ctx, candidates); err != nil {
			return Found{}, err
		}
		if a.first == nil {
			break
		}
		newest = cmp.Or(newest, a)
		unmet := a.unmet()
		if len(unmet) == 0 {
			a.finish()
			found.LacksNewest = newest.first.Revision != found.newestListed()
			if a != newest {
				found.carryOver(newest)
			}
			return found, nil
		}
		oldest := unmet[0]
		found.note(fmt.Errorf("no log object has a sound value of %s (revision %d), or of %d other keys; quotas and deletions of topics go back to before it, and so does whatever needs it",
			oldest.Key, oldest.Revision, len(unmet)-1))
		if candidates, err = found.passOver(ctx, candidates[1:], unmet); err != nil {
			return Found{}, err
		}
	}
	return Found{}, errors.Join(append(found.Damaged, ErrNoBackup)...)
}

// newestListed returns the revision of the bucket's newest log object of keys, or zero.
func (f *Found) newestListed() catalog.Revision {
	for _, s := range f.sources {
		if s.object != "" && !s.hasOnlyEntries() {
			return s.revision
		}
	}
	return 0
}

// passOver returns sources from the first that needs none of the unmet values. Their
// revisions cannot tell which that is, since a key may itself be what is damaged.
func (f *Found) passOver(ctx context.Context, sources []source, unmet []catalog.Item) ([]source, error) {
	revisions := map[string]catalog.Revision{}
	for _, item := range unmet {
		revisions[item.Key] = item.Revision
	}
	isUnmet := func(item catalog.Item) bool { return revisions[item.Key] == item.Revision }
	for from := range fetch(ctx, f.store, sources) {
		switch {
		case from.isLost():
			f.note(from.err)
		case from.err != nil:
			return nil, from.err
		case !slices.ContainsFunc(from.logObject.Items, isUnmet):
			return sources, nil
		}
		sources = sources[1:]
	}
	return nil, nil
}

// note adds to Damaged. Log objects may be read more than once.
func (f *Found) note(damage error) {
	if !slices.ContainsFunc(f.Damaged, func(noted error) bool { return noted.Error() == damage.Error() }) {
		f.Damaged = append(f.Damaged, damage)
	}
}

// An assembly completes one log object from those before it.
type assembly struct {
	found *Found

	first, tail, backup *LogObject
	whole               *LogObject // the newest that needs no older one
	items               map[string]catalog.Item
	lacking             map[string]*want

	horizons []cluster.Generation // of the newest log objects that have one

	// These show a gap in the catalog log.
	revisions map[catalog.Revision]bool
	follows   []catalog.Revision
}

// A want is a key whose value is still being looked for.
type want struct {
	catalog.Item
	older   catalog.Item       // the newest sound value before the one that is wanted
	horizon cluster.Generation // of the log object that older is from, or else of the last one read
}

// gather reads log objects, newest first, until the first of them is complete.
func (a *assembly) gather(ctx context.Context, sources []source) error {
	for f := range fetch(ctx, a.found.store, sources) {
		if f.isLost() {
			a.found.note(f.err)
			continue
		} else if f.err != nil {
			return f.err
		}
		a.add(f.source)
		if a.whole != nil && a.tail != nil && len(a.lacking) == 0 {
			break
		}
	}
	return nil
}

func (a *assembly) add(s source) {
	obj := s.logObject
	a.found.Level = max(a.found.Level, obj.Level)
	a.list(obj)
	for item := range obj.values() {
		a.offer(s, item)
	}
	for _, w := range a.lacking {
		if w.older.Revision == 0 {
			w.horizon = obj.horizon()
		}
	}
	if len(a.horizons) < horizonWitnesses && obj.hasFence() {
		a.horizons = append(a.horizons, obj.horizon())
	}
	if a.backup == nil && obj.IsBackup() {
		a.backup = obj
	}
	a.revisions[obj.Revision] = true
	if a.whole == nil && obj.isWhole() {
		a.whole = obj
	}
	if a.whole == nil {
		a.follows = append(a.follows, obj.Follows)
	}
}

// list takes from a log object which keys there are, if no newer log object has said so.
func (a *assembly) list(obj *LogObject) {
	isFirst, isTail := a.first == nil, a.tail == nil && !obj.isRoot()
	if !isFirst && !isTail {
		return
	}
	for _, item := range obj.Items {
		covered := !isFirst && within(rootRanges, item.Key)
		if !covered && within(listedRanges, item.Key) {
			a.lacking[item.Key] = &want{Item: item}
		}
		if isFirst && isDrain(item.Key) {
			a.items[item.Key] = catalog.Item{Key: item.Key, Revision: item.Revision}
		}
	}
	a.first = cmp.Or(a.first, obj)
	if isTail {
		a.tail = obj
	}
}

// offer takes a value if it is wanted and sound.
func (a *assembly) offer(s source, item catalog.Item) {
	w := a.lacking[item.Key]
	_, have := a.items[item.Key]
	isChunk := !have && groupstore.LogKeys.Contains(item.Key)
	isExact := w != nil && item.Revision == w.Revision
	isOlder := w != nil && item.Revision < w.Revision && item.Revision > w.older.Revision
	if !isChunk && !isExact && !isOlder {
		return
	}
	if err := check(item); err != nil {
		a.found.note(fmt.Errorf("%v: %w", s, err))
		return
	}
	// A copy, or each value would keep its whole log object in memory.
	item.Value = slices.Clone(item.Value)
	if isOlder {
		w.older, w.horizon = item, s.logObject.horizon()
		return
	}
	a.items[item.Key] = item
	delete(a.lacking, item.Key)
}

func (obj *LogObject) hasFence() bool {
	return cluster.DecodeFence(obj.In(cluster.Keys)).Generation > 0
}

// horizon returns the log object's, or zero if it lacks a sound one.
func (obj *LogObject) horizon() cluster.Generation {
	fence := cluster.DecodeFence(obj.In(cluster.Keys))
	if fence.Horizon > fence.Generation {
		return 0
	}
	return fence.Horizon
}

// standsAlone reports whether a key may go back while all others stay.
func standsAlone(key string) bool {
	return tableKeys.Contains(key) || checkpointKeys.Contains(key) || groupstore.Keys.Contains(key) ||
		ForkKeys.Contains(key) || slices.Contains(cluster.GenerationKeys, key)
}

// unmet returns the lacking values that the first log object cannot do without, oldest first.
func (a *assembly) unmet() (items []catalog.Item) {
	for key, w := range a.lacking {
		if !standsAlone(key) {
			items = append(items, w.Item)
		}
	}
	slices.SortFunc(items, func(a, b catalog.Item) int { return cmp.Or(cmp.Compare(a.Revision, b.Revision), byKey(a, b)) })
	return items
}

func (a *assembly) finish() {
	f := a.found
	root := *a.first
	root.Since, root.Log = 0, nil
	root.Items = slices.Collect(maps.Values(a.items))
	f.Root, f.Tail, f.Backup, f.Horizon = &root, a.tail, a.backup, slices.Min(append(a.horizons, root.horizon()))

	for _, key := range slices.Sorted(maps.Keys(a.lacking)) {
		w := a.lacking[key]
		f.WentBack = append(f.WentBack, key)
		if w.older.Revision == 0 {
			f.note(fmt.Errorf("no log object has a sound value of %s, so it is left out", key))
		} else {
			f.note(fmt.Errorf("no log object has a sound value of %s at revision %d, so it goes back to %d", key, w.Revision, w.older.Revision))
			root.Items = append(root.Items, w.older)
		}
		if tableKeys.Contains(key) {
			f.Horizon = min(f.Horizon, w.horizon)
		}
	}
	slices.SortFunc(root.Items, byKey)

	covered := emptyCatalog
	if a.whole != nil {
		covered = a.whole.Revision
	}
	for _, revision := range a.follows {
		if revision > covered && !a.revisions[revision] {
			f.note(fmt.Errorf("the catalog log lacks its log object of revision %d", revision))
		}
	}
}

func byKey(a, b catalog.Item) int { return cmp.Compare(a.Key, b.Key) }

// Checkpoints visits the sound checkpoints of all log objects of Root's epoch, some more than once.
func (f *Found) Checkpoints(ctx context.Context, visit func(lane.ID, *lane.Checkpoint)) error {
	return f.walk(ctx, checkpointKeys, func(item catalog.Item) error {
		id, c, err := lane.CheckpointIn(item)
		if err == nil {
			visit(id, c)
		}
		return err
	})
}

// walk visits the values in a range. It notes those that visit finds damaged.
func (f *Found) walk(ctx context.Context, keys catalog.Range, visit func(catalog.Item) error) error {
	for from := range fetch(ctx, f.store, f.sourcesOf(keys)) {
		if from.isLost() {
			f.note(from.err)
			continue
		} else if from.err != nil {
			return from.err
		}
		if err := f.walkLogObject(from.source, keys, visit); err != nil {
			return err
		}
	}
	return nil
}

func (f *Found) walkLogObject(from source, keys catalog.Range, visit func(catalog.Item) error) error {
	for item := range from.logObject.values() {
		if !keys.Contains(item.Key) {
			continue
		}
		if err := visit(item); errors.Is(err, envelope.ErrCorrupt) {
			f.note(fmt.Errorf("%v: %w", from, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// sourcesOf returns those that may have values in a range, newest first.
func (f *Found) sourcesOf(keys catalog.Range) (sources []source) {
	for _, s := range f.sources {
		s.noParts = !touches(keys, bulkRanges...)
		if !s.hasOnlyEntries() || touches(keys, entryKeys) {
			sources = append(sources, s)
		}
	}
	return sources
}

// Search returns the newest sound value that any log object of a cluster's epoch has of
// each key in a range, in key order. Some may have been changed or deleted since.
// Entries may say nothing of their producers.
func Search(ctx context.Context, store objstore.Store, id cluster.Identity, keys catalog.Range) ([]catalog.Item, error) {
	all, err := list(ctx, store)
	if err != nil {
		return nil, err
	}
	found := Found{store: store, sources: slices.DeleteFunc(all, func(s source) bool { return s.epoch != id.Epoch })}
	newest := map[string]catalog.Item{}
	err = found.walk(ctx, keys, func(item catalog.Item) error {
		err := check(item)
		if err == nil && item.Revision > newest[item.Key].Revision {
			item.Value = slices.Clone(item.Value)
			newest[item.Key] = item
		}
		return err
	})
	return slices.SortedFunc(maps.Values(newest), byKey), err
}

// EverHad returns the topics that any log object of Root's epoch has.
func (f *Found) EverHad(ctx context.Context) (map[topic.ID]bool, error) {
	had := map[topic.ID]bool{}
	err := f.walk(ctx, topic.Keys, func(item catalog.Item) error {
		// A value that is damaged has been noted already, and tells of no topic.
		if one, err := topic.NewSet([]catalog.Item{item}); err == nil && len(one.All()) > 0 {
			had[one.All()[0].ID] = true
		}
		return nil
	})
	return had, err
}
