package cataloglog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder is where log objects live in the bucket. Only this package deletes from it.
const Folder = chain.LogObjectFolder

const (
	// keptBackups allows for the newest to turn out damaged.
	keptBackups = 3

	namePattern       = "%04x-%016x-%016x-"
	generationPattern = "g%08x-"

	// leanTag is in the name of a backup without producers.
	leanTag = "lean-"

	// A log object can be stored under logObjectNames, so no one part of the store can hold it up. All but the first have copyTag.
	logObjectNames = 8
	copyTag        = "_"
	// secondCopyTimeout is how long a log object of keys waits for its second copy, once it has one.
	secondCopyTimeout = time.Second

	backupKind, catalogLogKind, entriesKind = "backup", "transcript", "entries"

	// maxParallelReads bounds the log objects that are fetched, and in memory, at once.
	maxParallelReads = 16
)

// A source is a log object in the bucket, or one at hand.
type source struct {
	object          string
	copies          []string // of object
	logObject       *LogObject
	epoch           uint16
	revision, since catalog.Revision
	// segments is the newest generation among the segments that its entries name.
	segments cluster.Generation
	// noParts is for a reader that needs none of the values that a backup's parts hold.
	noParts bool
}

// compare orders sources by age. Of two at one revision, the one with more
// values counts as the newer.
func (s source) compare(t source) int {
	return cmp.Or(cmp.Compare(s.epoch, t.epoch), cmp.Compare(s.revision, t.revision), cmp.Compare(t.since, s.since))
}

func (s source) isBackup() bool { return s.since == 0 }

func (s source) hasOnlyEntries() bool { return strings.HasSuffix(s.object, entriesKind) }

// objects returns all that hold s.
func (s source) objects() []string { return append([]string{s.object}, s.copies...) }

func (s source) isLean() bool { return strings.Contains(s.object, "-"+leanTag) }

func (s source) String() string { return cmp.Or(s.object, "the backup that was given") }

func (obj *LogObject) source() source {
	return source{logObject: obj, epoch: obj.Cluster.Epoch, revision: obj.Revision, since: obj.Since}
}

// Put stores a log object under a new name, and returns that.
func Put(ctx context.Context, store objstore.Store, obj *LogObject) (object string, size int, err error) {
	names, data := obj.newNames(), obj.Encode()
	chosen, err := objstore.PutAny(objstore.Foreground(ctx), store, names, data)
	return names[chosen], len(data), err
}

// putLeased is Put for a node. It returns nil only if any restore will find the log object.
func putLeased(ctx context.Context, c *cluster.Cluster, store objstore.Store, obj *LogObject) (size int, err error) {
	names := obj.newNames()
	// Nothing is confirmed by a log object of entries alone, and their segments are fenced.
	if obj.OnlyEntries {
		return putCopies(ctx, c, store, obj, names)
	}
	err = c.PutLogObject(ctx, obj.Revision, names, func(ctx context.Context) (err error) {
		size, err = putCopies(ctx, c, store, obj, names)
		return err
	})
	return size, err
}

// putCopies stores a log object under the lease.
//
// Nothing repeats a log object of entries, so that is stored twice. Nor does anything repeat
// the newest log object of keys, which may be all that says that a user is denied.
func putCopies(ctx context.Context, c *cluster.Cluster, store objstore.Store, obj *LogObject, all []string) (size int, _ error) {
	copies, data := 1, obj.Encode()
	if obj.OnlyEntries || obj.changesDefinitions() {
		copies = 2
	}
	ctx, cancel := context.WithCancel(objstore.Foreground(ctx))
	defer cancel()
	outcomes := make(chan error, copies)
	for names := range slices.Chunk(all, logObjectNames/copies) {
		go func() {
			outcomes <- c.Leased(ctx, func(ctx context.Context) error {
				_, err := objstore.CreateAny(ctx, store, names, data)
				return err
			})
		}()
	}

	var failure error
	for range copies {
		err := <-outcomes
		failure = cmp.Or(failure, err)
		if err == nil {
			size += len(data)
		}
		switch {
		case err != nil && (obj.OnlyEntries || IsFatal(err)):
			cancel()
		case err == nil && !obj.OnlyEntries:
			// Clients wait for this one, and all the other copy's names may be on a store node that is down.
			time.AfterFunc(secondCopyTimeout, cancel)
		}
	}
	if size > 0 && !obj.OnlyEntries && !IsFatal(failure) {
		return size, nil
	}
	return size, failure
}

// changesDefinitions reports whether a log object of the catalog log is the first to have some change to topics, schemas, users or quotas.
func (obj *LogObject) changesDefinitions() bool {
	definitions := []catalog.Range{topic.Keys, schema.Keys, access.Keys, quotaKeys}
	return !obj.IsBackup() && slices.ContainsFunc(obj.Items, func(item catalog.Item) bool {
		return item.Revision > obj.Follows && within(definitions, item.Key)
	})
}

// newNames returns logObjectNames, any of which may hold the log object.
func (obj *LogObject) newNames() []string {
	stem := Folder + fmt.Sprintf(namePattern, obj.Cluster.Epoch, obj.Revision, obj.Since)
	if !obj.IsBackup() {
		stem += fmt.Sprintf(generationPattern, obj.newestSegment)
	}
	if obj.lean {
		stem += leanTag
	}
	stem += cmp.Or(obj.parts.token, newToken())
	names := []string{stem + "." + obj.kind()}
	for number := 1; number < logObjectNames; number++ {
		names = append(names, fmt.Sprintf("%s%s%d.%s", stem, copyTag, number, obj.kind()))
	}
	return names
}

// newToken returns the random part of a name.
func newToken() string { return strings.ToLower(rand.Text()[:12]) }

// Save takes a backup of a cluster's catalog, and stores it. It refuses while a restore
// waits to be accepted: a log object of that epoch would hide all earlier ones from the next restore.
func Save(ctx context.Context, c *cluster.Cluster, store objstore.Store) (obj *LogObject, object string, err error) {
	if c.ReadOnly() {
		return nil, "", cluster.ErrReadOnly
	}
	return save(ctx, c, store)
}

// SaveAccepted stores the first backup of a restored epoch. No later restore goes back to the one before.
func SaveAccepted(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	_, _, err := save(ctx, c, store)
	return err
}

func save(ctx context.Context, c *cluster.Cluster, store objstore.Store) (obj *LogObject, object string, err error) {
	if obj, err = Take(ctx, c.Catalog()); err != nil {
		return nil, "", err
	}
	if err := stampFor(ctx, c, obj); err != nil {
		return nil, "", err
	}
	object, _, err = Put(ctx, store, obj)
	return obj, object, err
}

// stampFor comes before a log object is stored. With a stamp or a mark that is no older, a
// catalog from before the log object can never again add to its epoch's history.
func stampFor(ctx context.Context, c *cluster.Cluster, obj *LogObject) error {
	if obj.Cluster != c.Identity() {
		return cluster.ErrReplaced
	}
	if !obj.IsBackup() {
		return c.Stamp(ctx)
	}
	return c.Mark(ctx)
}

// ReadNewestMark is cluster.ReadNewestMark by the bucket's log objects, for when its marks are lost.
// The newest one's name tells the revision, and any of its epoch the rest.
func ReadNewestMark(ctx context.Context, store objstore.Store) (cluster.NewestMark, error) {
	all, err := list(ctx, store)
	if err != nil {
		return cluster.NewestMark{}, err
	}
	for _, s := range all {
		if s.epoch != all[0].epoch {
			break
		}
		obj, err := s.read(ctx, store)
		if errors.Is(err, envelope.ErrCorrupt) || errors.Is(err, objstore.ErrNotFound) {
			continue
		} else if err != nil {
			return cluster.NewestMark{}, err
		}
		return cluster.NewestMark{Identity: obj.Cluster, Revision: all[0].revision, Level: obj.Level}, nil
	}
	return cluster.NewestMark{}, ErrNoBackup
}

// StemOf returns what the names of all copies of a log object have in common.
func StemOf(object string) string {
	stem, _, _ := strings.Cut(strings.TrimSuffix(object, path.Ext(object)), copyTag)
	return stem
}

// listWithoutFences returns the objects of Folder, but for those with which a restore has taken a log object's names.
func listWithoutFences(ctx context.Context, store objstore.Store) (objects []objstore.Object, _ error) {
	small := map[string][]objstore.Object{} // those of a fence's size, by StemOf
	for object, err := range store.List(ctx, Folder) {
		if err != nil {
			return nil, err
		}
		if stem := StemOf(object.Name); chain.IsFence(object) {
			small[stem] = append(small[stem], object)
		} else {
			objects = append(objects, object)
		}
	}

	for _, stem := range slices.Sorted(maps.Keys(small)) {
		// As a rule a restore takes all the names. Fewer may be a damaged log object, whose name still tells its revision.
		if len(small[stem]) == logObjectNames {
			continue
		}
		for _, object := range small[stem] {
			data, err := store.Get(ctx, object.Name, objstore.Whole)
			if err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
			if err == nil && !chain.IsFenceContent(data) {
				objects = append(objects, object)
			}
		}
	}
	return objects, nil
}

// list returns the log objects in the bucket, newest first.
func list(ctx context.Context, store objstore.Store) (all []source, _ error) {
	objects, err := listWithoutFences(ctx, store)
	if err != nil {
		return nil, err
	}
	indexOf := map[string]int{} // in all, by StemOf
	for _, object := range objects {
		stem := StemOf(object.Name)
		if i, isCopy := indexOf[stem]; isCopy {
			all[i].copies = append(all[i].copies, object.Name)
			continue
		}
		s := source{object: object.Name}
		pattern, fields := namePattern, []any{&s.epoch, &s.revision, &s.since}
		if strings.HasSuffix(s.object, catalogLogKind) || s.hasOnlyEntries() {
			pattern, fields = pattern+generationPattern, append(fields, &s.segments)
		}
		if _, err := fmt.Sscanf(strings.TrimPrefix(s.object, Folder), pattern, fields...); err == nil {
			indexOf[stem] = len(all)
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b source) int { return b.compare(a) })
	return all, nil
}

// A Listed is a log object as a listing of the bucket shows it.
type Listed struct {
	Revision catalog.Revision
	Objects  []string // the names of its copies
}

// Newest returns the last log object that one listing shows. It is zero if there is none.
func Newest(ctx context.Context, store objstore.Store) (Listed, error) {
	all, err := list(ctx, store)
	if err != nil || len(all) == 0 {
		return Listed{}, err
	}
	return Listed{Revision: all[0].revision, Objects: all[0].objects()}, nil
}

// needless returns those of all, which is newest first, that can be deleted: the
// backups beyond keptBackups, and other log objects once two backups have followed them.
//
// But entries stay until the horizon has passed their segments, even if they are
// folded. A restore that finds damage takes any block from the horizon on that no entry names for lost.
func needless(all []source, horizon cluster.Generation) (objects []string) {
	backups := 0
	for _, s := range all {
		switch {
		case s.isBackup():
			backups++
			if backups > keptBackups {
				objects = append(objects, s.objects()...)
			}
		case backups >= 2 && (s.segments == 0 || s.segments < horizon):
			objects = append(objects, s.objects()...)
		}
	}
	return objects
}

// A fetched is a source's log object, or why it cannot be had.
type fetched struct {
	source
	err error
}

// isLost tells a log object that can be passed over from a store that does not answer.
func (f fetched) isLost() bool {
	return damage.Is(f.err)
}

// fetch yields the sources in order, with their log objects. It reads further ahead
// as it goes, since most callers need only the first few.
func fetch(ctx context.Context, store objstore.Store, sources []source) iter.Seq[fetched] {
	return func(yield func(fetched) bool) {
		for width := 1; len(sources) > 0; width = min(2*width, maxParallelReads) {
			batch := make([]fetched, min(width, len(sources)))
			var reads sync.WaitGroup
			for i := range batch {
				batch[i].source = sources[i]
				if batch[i].logObject == nil {
					reads.Go(func() { batch[i].logObject, batch[i].err = batch[i].read(ctx, store) })
				}
			}
			reads.Wait()
			sources = sources[len(batch):]
			for _, f := range batch {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// read takes the first copy that is sound.
func (s source) read(ctx context.Context, store objstore.Store) (obj *LogObject, err error) {
	for _, object := range s.objects() {
		if obj, err = s.readCopy(ctx, store, object); !damage.Is(err) {
			break
		}
	}
	if err == nil && !s.noParts {
		err = obj.fetchParts(ctx, store)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.object, err)
	}
	return obj, nil
}

func (s source) readCopy(ctx context.Context, store objstore.Store, object string) (obj *LogObject, err error) {
	err = damage.Insist(ctx, func() error {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err != nil {
			return err
		}
		obj, err = decode(data)
		if err == nil && obj.source().compare(s) != 0 {
			err = fmt.Errorf("%w: it holds revision %d of epoch %d", envelope.ErrCorrupt, obj.Revision, obj.Cluster.Epoch)
		}
		return err
	})
	return obj, err
}
