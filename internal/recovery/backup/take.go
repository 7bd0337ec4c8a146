package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxWholeBytes bounds the entries of one Image that keep their producers. The others
	// shrink to a tenth as they are copied, so a backlog is never in memory as it is stored.
	maxWholeBytes = 32 << 20
	// pageEntries bounds what one read returns of one lane.
	pageEntries = 64
	// maxParallelPages bounds the requests for entries that are under way at once.
	maxParallelPages = 4
	// maxOwed bounds the keys that a cursor remembers. Beyond it no Image is written.
	maxOwed = 1024
)

// Take reads a backup: all recorded keys, but of entries only those that a restore
// can use. If a value fails its check, the error
// wraps envelope.ErrCorrupt.
//
// The backup's Revision is the last that wrote one of its keys. Unlike the catalog's
// own, that stands still once a catalog takes no more of the cluster's writes.
func Take(ctx context.Context, cat catalog.Reader) (*Image, error) {
	im, _, err := takeBackup(ctx, cat, false, nil)
	return im, err
}

// TakeRemains is Take for a catalog that may have been put back. A node can have written to it before
// it noticed, at a revision beyond that of Images which know more. So the backup counts as no newer than
// the catalog's stamp. That is newer than every Image whose changes the catalog has, and than no other.
func TakeRemains(ctx context.Context, cat catalog.Reader) (*Image, error) {
	im, err := Take(ctx, cat)
	if err != nil {
		return im, err
	}
	reached, err := cluster.Reached(ctx, cat, im.Level)
	if err != nil {
		return nil, err
	}
	im.Revision = min(im.Revision, reached)
	for i := range im.Items {
		im.Items[i].Revision = min(im.Items[i].Revision, reached)
	}
	return im, nil
}

// takeBackup also returns the revision that it read at. It leaves out the values that are stored already.
func takeBackup(ctx context.Context, cat catalog.Reader, lean bool, stored storedValues) (*Image, catalog.Revision, error) {
	view, err := stored.readRest(ctx, cat, append(slices.Clone(imageRanges), groupstore.LogKeys))
	if err != nil {
		return nil, 0, err
	}
	im := &Image{Items: slices.Concat(view.Ranges...), TakenMs: nowMs(), lean: lean}
	var damaged []error
	for _, item := range im.Items {
		if !stored.has(item) {
			damaged = append(damaged, check(item))
		}
	}
	if err := errors.Join(damaged...); err != nil {
		return nil, 0, err
	}
	identity := im.In(catalog.Key(cluster.IdentityKey))
	if len(identity) == 0 {
		return nil, 0, errors.New("this catalog holds no cluster")
	}
	if im.Cluster, im.Level, err = decodeIdentity(identity[0]); err != nil {
		return nil, 0, err
	}
	if im.Level < firstWithDrains {
		im.Items = slices.DeleteFunc(im.Items, func(item catalog.Item) bool { return isDrain(item.Key) })
	}
	if err := im.addEntries(ctx, cat, view.Revision); err != nil {
		return nil, 0, err
	}
	for _, item := range im.Items {
		im.Revision = max(im.Revision, item.Revision)
	}
	return im, view.Revision, nil
}

// addEntries adds those that a restore can use:
//
//   - Those that the backup's tables lack.
//   - Each lane's newest, which tells where its tables end if their index is lost too.
//   - Whole, all since a lane's checkpoint, which tell of its producers. See chooseWhole.
func (im *Image) addEntries(ctx context.Context, cat catalog.Reader, at catalog.Revision) error {
	topics, tables, err := im.Tables()
	if err != nil {
		return err
	}
	lanes := topics.LanesInUse()
	newest, err := im.readNewest(ctx, cat, at, lanes)
	if err != nil {
		return err
	}
	type wanted struct {
		folded     lane.Folded
		newest     lane.Position
		wholeAfter lane.Position
	}
	wants, checkpointOf := map[lane.ID]*wanted{}, lane.CheckpointPositions(im.In(checkpointKeys))
	whole := im.chooseWhole(newest, checkpointOf)
	var ranges []catalog.Range
	for _, id := range lanes {
		w := &wanted{folded: index.FoldedIn(topics, tables, id), wholeAfter: lane.AllFolded}
		after := slices.Min(w.folded[:])
		if last, has := newest[id]; has {
			w.newest = last.position
			if whole[id] {
				w.wholeAfter = checkpointOf(id)
			}
			after = min(after, w.newest-1, w.wholeAfter)
		}
		wants[id] = w
		ranges = append(ranges, id.After(after))
	}
	// chooseWhole only estimates, and a lane of which one entry does not fit has no use for the others.
	room := wholeRoom{spare: maxWholeBytes}
	return readPages(ctx, cat, at, ranges, func(item catalog.Item) error {
		e, err := decodeEntry(item)
		if err != nil {
			// A backup is better without an entry that every table has than not taken.
			if id, position, _ := lane.ParseEntryKey(item.Key); wants[id] != nil && position <= slices.Min(wants[id].folded[:]) {
				return nil
			}
			return err
		}
		switch w := wants[e.Lane]; {
		case e.Position > w.wholeAfter:
			item.Value = room.encode(e)
		case e.Position == w.newest, w.folded.Lacks(e):
			item.Value = e.ForReading().Encode()
		default:
			return nil
		}
		im.Items = append(im.Items, item)
		return nil
	})
}

// chooseWhole returns the lanes whose entries since their checkpoints a backup keeps whole. If
// not all fit, those come first that have gone longest without a checkpoint. The transcript of their
// entries is the first to be deleted, and a busy lane checkpoints far more often than that happens.
func (im *Image) chooseWhole(newest map[lane.ID]newestEntry, checkpointOf func(lane.ID) lane.Position) map[lane.ID]bool {
	if im.lean {
		return nil
	}
	checkpointed := map[lane.ID]catalog.Revision{}
	for _, item := range im.In(checkpointKeys) {
		if id, _, err := lane.CheckpointIn(item); err == nil {
			checkpointed[id] = item.Revision
		}
	}
	lanes := slices.Sorted(maps.Keys(newest))
	slices.SortStableFunc(lanes, func(a, b lane.ID) int { return cmp.Compare(checkpointed[a], checkpointed[b]) })

	whole, left := map[lane.ID]bool{}, maxWholeBytes
	for _, id := range lanes {
		last := newest[id]
		count := int(last.position - min(checkpointOf(id), last.position))
		if bytes := count * last.bytes; bytes <= left {
			whole[id] = true
			left -= bytes
		}
	}
	return whole
}

type newestEntry struct {
	position lane.Position
	bytes    int
}

// readNewest finds nothing at level 1, whose backups stay as its programs made them.
func (im *Image) readNewest(ctx context.Context, cat catalog.Reader, at catalog.Revision, lanes []lane.ID) (map[lane.ID]newestEntry, error) {
	if im.Level < firstWithTranscript {
		return nil, nil
	}
	ranges := make([]catalog.Range, len(lanes))
	for i, id := range lanes {
		ranges[i] = id.After(0)
		ranges[i].Reverse, ranges[i].Limit = true, 1
	}
	view, err := cat.Read(ctx, at, ranges...)
	if err != nil {
		return nil, err
	}
	newest := map[lane.ID]newestEntry{}
	for _, item := range slices.Concat(view.Ranges...) {
		if id, position, err := lane.ParseEntryKey(item.Key); err == nil {
			newest[id] = newestEntry{position, len(item.Value)}
		}
	}
	return newest, nil
}

// A wholeRoom counts the bytes of the entries that an Image has with their producers.
type wholeRoom struct{ used, spare int }

// encode leaves out an entry's producers once the room is used up. A restore then does
// without those of its lane, unless that has had another checkpoint by then.
func (r *wholeRoom) encode(e *lane.Entry) []byte {
	if r.used >= maxWholeBytes+r.spare {
		return e.ForReading().Encode()
	}
	whole := e.Encode()
	r.used += len(whole)
	return whole
}

func decodeIdentity(item catalog.Item) (cluster.Identity, level.Level, error) {
	id, err := cluster.DecodeIdentity(item)
	if err != nil {
		return id, 0, err
	}
	l, err := cluster.DecodeLevel(item)
	return id, l, err
}

func nowMs() int64 { return max(0, time.Now().UnixMilli()) }

// readPages visits every item of ranges, each range's in order.
func readPages(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges []catalog.Range, visit func(catalog.Item) error) error {
	for len(ranges) > 0 {
		pages := slices.Clone(ranges[:min(len(ranges), maxParallelPages*catalog.MaxOps)])
		ranges = ranges[len(pages):]
		for i := range pages {
			pages[i].Limit = pageEntries
		}
		read, err := readTogether(ctx, cat, at, pages)
		if err != nil {
			return err
		}
		for i, items := range read {
			for _, item := range items {
				if err := visit(item); err != nil {
					return err
				}
			}
			if len(items) == pageEntries {
				ranges = append(ranges, catalog.Range{Start: items[len(items)-1].Key + "\x00", End: pages[i].End})
			}
		}
	}
	return nil
}

// readTogether overlaps the requests that Read would send one after the other.
func readTogether(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges []catalog.Range) ([][]catalog.Item, error) {
	read := make([][]catalog.Item, len(ranges))
	requests, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(ranges); first += catalog.MaxOps {
		requests.Go(func() error {
			view, err := cat.Read(ctx, at, ranges[first:min(first+catalog.MaxOps, len(ranges))]...)
			copy(read[first:], view.Ranges)
			return err
		})
	}
	return read, requests.Wait()
}

// A draft is the Image that follows a cursor, while it is being read.
type draft struct {
	catalog catalog.Reader
	after   cursor

	image *Image
	next  cursor
	// news says that the Image has something that the bucket lacks.
	news bool
	// entries are those that are new to the transcript.
	entries []catalog.Item
	room    wholeRoom
	// read is how far each lane has been read. That is further than next says if
	// the lane has a damaged entry.
	read    map[lane.ID]lane.Position
	stuck   map[lane.ID]bool
	damaged []error
}

func newDraft(cat catalog.Reader, id cluster.Identity, after cursor) *draft {
	return &draft{
		catalog: cat,
		after:   after,
		// The transcript has each value in two Images, so that one can be lost.
		image: &Image{Cluster: id, Level: after.level, Since: after.previous},
		next:  cursor{level: after.level, newest: after.newest, previous: after.previous, lanes: maps.Clone(after.lanes)},
		read:  maps.Clone(after.lanes),
		stuck: map[lane.ID]bool{},
	}
}

// take completes the draft, at one revision. Without news it leaves out the values.
func (d *draft) take(ctx context.Context) error {
	ranges := append(keysOnly(imageRanges), catalog.Key(cluster.IdentityKey), catalog.Key(cluster.SealKey))
	view, err := d.catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return err
	}
	listed := len(ranges) - 2
	if err := d.checkIdentity(view.First(listed)); err != nil {
		return err
	}
	// An epoch has Images only once it is accepted. Until then a restore can be done
	// again, from those of the epoch before.
	if seal := view.First(listed + 1); seal.Revision != 0 {
		return cluster.ErrReadOnly
	}
	im := d.image
	im.Items = slices.Concat(view.Ranges[:listed]...)
	im.Revision = view.Revision
	im.TakenMs = nowMs()
	d.next.through = view.Revision
	d.next.listed = len(im.Items)

	changed := func(item catalog.Item) bool {
		return item.Revision > d.after.through && !slices.Contains(cluster.GenerationKeys, item.Key)
	}
	d.news = d.news || d.next.listed != d.after.listed || slices.ContainsFunc(im.Items, changed)
	if err := d.readEntries(ctx, view.Revision); err != nil {
		return err
	}
	if err := d.readGraves(ctx); err != nil {
		return err
	}
	defer d.noteSound()
	if err := d.readOwed(ctx); err != nil || !d.news {
		return err
	}
	if err := d.readValues(ctx, im.Items); err != nil {
		return err
	}
	if err := d.readGroupLogs(ctx); err != nil {
		return err
	}
	return d.finish()
}

// readGraves takes the deletion of a group for news. One that has come and gone since the cursor
// leaves no other trace, but a backup or an Image that was never confirmed may have it.
func (d *draft) readGraves(ctx context.Context) error {
	if d.news {
		return nil
	}
	view, err := d.catalog.Read(ctx, d.image.Revision, keysOnly([]catalog.Range{groupstore.TombstoneKeys})...)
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

func (d *draft) checkIdentity(item catalog.Item) error {
	if item.Revision == 0 {
		return cluster.ErrReplaced
	}
	id, l, err := decodeIdentity(item)
	switch {
	case err != nil:
		return err
	case id != d.image.Cluster:
		return cluster.ErrReplaced
	case l != d.after.level:
		return fmt.Errorf("the cluster is at format level %d: %w", l, cluster.ErrNeedsUpgrade)
	}
	return nil
}

func (d *draft) finish() error {
	im := d.image
	if len(d.next.owed) > maxOwed {
		return errors.Join(d.damaged...)
	}
	im.Follows = d.after.newest
	im.Log = append(im.Log, d.entries...)
	d.next.newest, d.next.previous = im.Revision, d.after.newest
	if im.isWhole() {
		d.next.previous = im.Revision // a backup repeats its values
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

// readValues gives their values to those items that are newer than the Image's Since.
func (d *draft) readValues(ctx context.Context, items []catalog.Item) error {
	var keys []catalog.Range
	var wanted []*catalog.Item
	for i, item := range items {
		if item.Revision > d.image.Since {
			keys = append(keys, catalog.Key(item.Key))
			wanted = append(wanted, &items[i])
		}
	}
	view, err := d.catalog.Read(ctx, d.image.Revision, keys...)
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

// passes checks a value. One that fails is owed, unless the previous Image has it.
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
	view, err := d.catalog.Read(ctx, d.image.Revision, keys...)
	if err != nil {
		return err
	}
	for _, item := range slices.Concat(view.Ranges...) {
		if d.passes(item) {
			d.image.Log = append(d.image.Log, item)
			d.news = true
		}
	}
	return nil
}

// readGroupLogs adds the new chunks of the groups whose heads have changed.
func (d *draft) readGroupLogs(ctx context.Context) error {
	var logs []catalog.Range
	for _, item := range d.image.Items {
		if item.Revision <= d.image.Since {
			continue
		}
		if log, isHead := groupstore.LogOf(item.Key); isHead {
			logs = append(logs, log)
		}
	}
	view, err := d.catalog.Read(ctx, d.image.Revision, keysOnly(logs)...)
	if err != nil {
		return err
	}
	chunks := slices.Concat(view.Ranges...)
	if err := d.readValues(ctx, chunks); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if len(chunk.Value) > 0 {
			d.image.Log = append(d.image.Log, chunk)
		}
	}
	return nil
}

// readEntries adds each lane's entries after those that were read before.
//
// Entries never change, so a long way may be read at catalog.Latest before take,
// however long that lasts. One that is trimmed meanwhile is by then in a table or
// a spill, which take will see.
func (d *draft) readEntries(ctx context.Context, at catalog.Revision) error {
	// Each range runs on to the next known lane, and so covers any new lanes.
	var known []catalog.Range
	for id, position := range d.read {
		known = append(known, catalog.Range{Start: id.After(0).Start, End: id.After(position).Start})
	}
	return readPages(ctx, d.catalog, at, without([]catalog.Range{entryKeys}, known), d.addEntry)
}

func (d *draft) addEntry(item catalog.Item) error {
	e, err := decodeEntry(item)
	if errors.Is(err, envelope.ErrCorrupt) {
		d.damaged = append(d.damaged, err)
		if id, _, err := lane.ParseEntryKey(item.Key); err == nil {
			d.stuck[id] = true
		}
		return nil
	} else if err != nil {
		return err
	}
	item.Value = d.room.encode(e)
	d.entries = append(d.entries, item)
	d.read[e.Lane] = e.Position
	if !d.stuck[e.Lane] {
		d.next.lanes[e.Lane] = e.Position
	}
	// The entries after a damaged one are read every time, but are news only once.
	d.news = d.news || !d.stuck[e.Lane] || item.Revision > d.after.through
	return nil
}

// forgetDropped takes the lanes that the sweep has removed out of the next cursor.
func (d *draft) forgetDropped(ctx context.Context) error {
	ids := slices.Collect(maps.Keys(d.next.lanes))
	probes := make([]catalog.Range, len(ids))
	for i, id := range ids {
		probes[i] = id.After(d.next.lanes[id] - 1)
		probes[i].Limit, probes[i].KeysOnly = 1, true
	}
	view, err := d.catalog.Read(ctx, d.image.Revision, probes...)
	if err != nil {
		return err
	}
	for i, id := range ids {
		if len(view.Ranges[i]) == 0 {
			delete(d.next.lanes, id)
		}
	}
	return nil
}
