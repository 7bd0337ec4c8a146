package cataloglog

// An object is in memory as a whole while it is stored, so a large backup has several.
//
// They cannot be read from the catalog at one revision: that is kept for only ten seconds,
// and a slow store would never take them all in time. So the parts come first, and hold
// whatever values the catalog has as each is read. Then the log object is read at one revision,
// with every key, but only with the values that no part has at that key's revision.

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	partsFolder = Folder + "parts/"
	partPattern = partsFolder + "%04x-%016x-%12s-%06x"

	partBytes = 8 << 20
	// maxParallelParts bounds those that are being stored, and in memory, at once.
	maxParallelParts = 3
	// pageValues are read at once. Each can have a MiB, and the catalog tells no sizes.
	pageValues = 32
	maxParts   = 1 << 20
)

var (
	partFormat = envelope.Format{Tag: "BP", Version: 1}
	// bulkRanges are the families that clients can make large, and that a backup need not look into.
	bulkRanges = without([]catalog.Range{groupstore.Keys, catalog.Prefix(index.LayoutPrefix), schema.Keys}, unrecorded)
)

// touches reports whether some keys overlap any of the families.
func touches(keys catalog.Range, families ...catalog.Range) bool {
	end := cmp.Or(keys.End, keys.Start+"\x00")
	return slices.ContainsFunc(families, func(r catalog.Range) bool { return keys.Start < r.End && r.Start < end })
}

// parts names those of one backup.
type parts struct {
	epoch uint16
	begun catalog.Revision
	token string // also in the backup's own name
	count int
}

func (p parts) name(i int) string { return fmt.Sprintf(partPattern, p.epoch, p.begun, p.token, i) }

func (p parts) names() (names []string) {
	for i := range p.count {
		names = append(names, p.name(i))
	}
	return names
}

func (p parts) encode() []byte {
	b := envelope.AppendBytes(nil, p.token)
	for _, n := range []uint64{uint64(p.epoch), uint64(p.begun), uint64(p.count)} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func readParts(r *envelope.Reader) parts {
	p := parts{
		token: string(r.Bytes()),
		epoch: uint16(r.AtMost(math.MaxUint16)),
		begun: catalog.Revision(r.AtMost(math.MaxInt64)),
		count: int(r.AtMost(maxParts)),
	}
	if p.count == 0 {
		r.Fail()
	}
	return p
}

// EncodePart returns the stored form of some items, as one part of a backup has them.
func EncodePart(items []catalog.Item) []byte {
	room := (&LogObject{Items: items}).maxEncodedBytes()
	return compress(partFormat, appendItems(make([]byte, 0, room), items, 0))
}

// DecodePart reverses EncodePart.
func DecodePart(data []byte) ([]catalog.Item, error) {
	payload, _, err := decompress(partFormat, data)
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	items := readItems(r, 0, math.MaxInt64)
	return items, r.Close()
}

// fetchParts gives a backup the values that it left to its parts.
func (obj *LogObject) fetchParts(ctx context.Context, store objstore.Store) error {
	if obj.parts.count == 0 {
		return nil
	}
	lacking := map[string]*catalog.Item{}
	for i, item := range obj.Items {
		if len(item.Value) == 0 && within(bulkRanges, item.Key) {
			lacking[item.Key] = &obj.Items[i]
		}
	}
	for _, name := range obj.parts.names() {
		var items []catalog.Item
		err := damage.Insist(ctx, func() error {
			data, err := store.Get(ctx, name, objstore.Whole)
			if err == nil {
				items, err = DecodePart(data)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for _, item := range items {
			if wanted := lacking[item.Key]; wanted != nil && wanted.Revision == item.Revision {
				wanted.Value = item.Value
				delete(lacking, item.Key)
			}
		}
	}
	if len(lacking) > 0 {
		return fmt.Errorf("%w: its parts lack %d values", envelope.ErrCorrupt, len(lacking))
	}
	obj.parts = parts{}
	return nil
}

// storedValues has the revision of each value that is in a part.
type storedValues map[string]catalog.Revision

func (s storedValues) has(item catalog.Item) bool { return s[item.Key] == item.Revision }

// readRest reads ranges at one revision, without the values that s has.
func (s storedValues) readRest(ctx context.Context, cat catalog.Reader, ranges []catalog.Range) (catalog.View, error) {
	if len(s) == 0 {
		return cat.Read(ctx, catalog.Latest, ranges...)
	}
	for i, r := range ranges {
		ranges[i].KeysOnly = within(bulkRanges, r.Start)
	}
	view, err := cat.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return view, err
	}
	var keys []catalog.Range
	var wanted []*catalog.Item
	for i, items := range view.Ranges {
		for j, item := range items {
			if ranges[i].KeysOnly && !s.has(item) {
				keys = append(keys, catalog.Key(item.Key))
				wanted = append(wanted, &items[j])
			}
		}
	}
	values, err := cat.Read(ctx, view.Revision, keys...)
	if err != nil {
		return view, err
	}
	for i, item := range wanted {
		item.Value = values.First(i).Value
	}
	return view, nil
}

// A partWriter stores the parts of one backup.
type partWriter struct {
	catalog catalog.Reader
	store   objstore.Store

	parts       parts
	stored      storedValues
	storedBytes int
}

// storeBulk stores the values of bulkRanges, but for a last few that fill no part.
// So a small catalog's backup has none. Each request has its own time limit.
func (w *partWriter) storeBulk(ctx context.Context, epoch uint16) error {
	keys, err := w.read(ctx, keysOnly(bulkRanges)...)
	if err != nil {
		return err
	}
	w.parts = parts{epoch: epoch, begun: keys.Revision, token: newToken()}
	w.stored = storedValues{}

	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(maxParallelParts)
	var gathered []catalog.Item
	var gatheredBytes int
	for _, page := range pagesOf(keys.Ranges) {
		values, err := w.read(ctx, page)
		if err != nil {
			// If a PUT has failed, that is why.
			return cmp.Or(puts.Wait(), err)
		}
		for _, item := range values.Ranges[0] {
			// It is read again with the log object, which fails if it is still damaged.
			if check(item) != nil {
				continue
			}
			gathered = append(gathered, item)
			gatheredBytes += len(item.Key) + len(item.Value)
			if gatheredBytes >= partBytes {
				puts.Go(w.prepare(ctx, gathered))
				gathered, gatheredBytes = nil, 0
			}
		}
	}
	return puts.Wait()
}

// pagesOf returns ranges that cover pageValues each of the given keys. Those that have come between them are few, or left to the log object.
func pagesOf(keys [][]catalog.Item) (pages []catalog.Range) {
	for _, family := range keys {
		for page := range slices.Chunk(family, pageValues) {
			pages = append(pages, catalog.Range{Start: page[0].Key, End: page[len(page)-1].Key + "\x00", Limit: 2 * pageValues})
		}
	}
	return pages
}

func (w *partWriter) read(ctx context.Context, ranges ...catalog.Range) (catalog.View, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return w.catalog.Read(ctx, catalog.Latest, ranges...)
}

// prepare encodes the next part, and returns what stores it.
func (w *partWriter) prepare(ctx context.Context, items []catalog.Item) (put func() error) {
	name, data := w.parts.name(w.parts.count), EncodePart(items)
	w.parts.count++
	w.storedBytes += len(data)
	for _, item := range items {
		w.stored[item.Key] = item.Revision
	}
	return func() error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return w.store.Put(ctx, name, data)
	}
}

// handOver returns the parts for a log object that has been read, which from now on may name them.
// A writer that was paused may find that others have taken them for leftovers.
func (w *partWriter) handOver(ctx context.Context) (parts, error) {
	if w.parts.count == 0 {
		return parts{}, nil
	}
	missing := w.parts.names()
	for object, err := range w.store.List(ctx, partsFolder) {
		if err != nil {
			return parts{}, err
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == object.Name })
	}
	if len(missing) > 0 {
		return parts{}, fmt.Errorf("%s was deleted before its backup was complete", missing[0])
	}
	handed := w.parts
	w.parts = parts{}
	return handed, nil
}

// discard deletes the parts unless they were handed over, so that failed backups do not fill the store.
func (w *partWriter) discard(ctx context.Context) {
	if w.parts.count == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_ = w.store.Delete(ctx, w.parts.names()...) // or a later backup does
}

// deleteNeedlessParts deletes those that no kept backup names, if they were begun before
// all of those. A later one may belong to a backup that is under way. all is newest first.
func deleteNeedlessParts(ctx context.Context, store objstore.Store, all []source) error {
	kept := slices.DeleteFunc(slices.Clone(all), func(s source) bool { return !s.isBackup() })
	if len(kept) < keptBackups {
		return nil
	}
	kept = kept[:keptBackups]
	var names []string
	for object, err := range store.List(ctx, partsFolder) {
		if err != nil {
			return err
		}
		var p parts
		if _, err := fmt.Sscanf(object.Name, partPattern, &p.epoch, &p.begun, &p.token, new(int)); err != nil {
			continue
		}
		isOlder := source{epoch: p.epoch, revision: p.begun}.compare(kept[keptBackups-1]) < 0
		isNamed := slices.ContainsFunc(kept, func(s source) bool { return strings.Contains(s.object, p.token) })
		if isOlder && !isNamed {
			names = append(names, object.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return store.Delete(ctx, names...)
}
