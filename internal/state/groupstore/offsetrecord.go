package groupstore

// The catalog log is written by one node, a few times a second, so commits cannot all wait for it.
// Instead each coordinator stores an offset record of what its groups have just committed, and a restore or a
// roll-forward applies those that are newer than the group it has. See docs/internals/formats/group.md.
// The ledger of transactions has its pages recorded in objects of the same kind.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// OffsetRecordFolder is where OffsetRecords live in the bucket, until the catalog log has overtaken them.
const OffsetRecordFolder = chain.OffsetRecordFolder

const (
	recordPattern = "%04x-%016x-"

	maxParallelRecordReads = 256
	// recordReadTries tells an object that is damaged from a read that went wrong.
	recordReadTries = 3
)

var recordsFormat = envelope.Format{Tag: "GN", Version: 2, Oldest: 1}

// HeadKeys is the part of Keys with one key for each group, which all its writes rewrite.
var HeadKeys = catalog.Prefix(headPrefix)

// An OffsetRecord has some of a group's offsets, and all that is staged for their partitions, as the catalog had them at a revision.
type OffsetRecord struct {
	Group string
	// Era tells which history Revision is of. A catalog that was rolled back gives out the same revisions again.
	Era      cluster.Era
	Revision catalog.Revision

	offsets []edit
}

// OffsetRecord returns one of some partitions, as they were last saved.
func (l *Group) OffsetRecord(era cluster.Era, partitions map[Partition]bool) OffsetRecord {
	offsetRecord := OffsetRecord{Group: l.name, Era: era, Revision: l.revision}
	for p := range partitions {
		if offset, has := l.Offsets.Get(p); has {
			offsetRecord.offsets = append(offsetRecord.offsets, edit{Partition: p, Offset: offset})
		}
		if l.Offsets.IsUnstable(p) {
			offsetRecord.offsets = append(offsetRecord.offsets, l.Offsets.stagingOf(p))
		}
	}
	return offsetRecord
}

func (n OffsetRecord) encode() []byte {
	b := envelope.AppendBytes(nil, n.Group)
	b = binary.AppendUvarint(b, uint64(n.Era))
	b = binary.AppendUvarint(b, uint64(n.Revision))
	return envelope.AppendBytes(b, record{offsets: n.offsets}.encode())
}

// sealRecords returns an object, given its encoded OffsetRecords. Version 2 begins with a txn.LedgerRecord.
func sealRecords(records []byte, ledger txn.LedgerRecord) []byte {
	pages := ledger.Encode()
	if pages == nil {
		return recordsFormat.At(1).Seal(records)
	}
	return recordsFormat.Seal(append(envelope.AppendBytes(nil, pages), records...))
}

func decodeRecords(data []byte) (records []OffsetRecord, pages []byte, _ error) {
	payload, version, err := recordsFormat.OpenVersion(data)
	if err != nil {
		return nil, nil, err
	}
	r := envelope.NewReader(payload)
	if version > 1 {
		pages = r.Bytes()
	}
	for r.Len() > 0 {
		offsetRecord := OffsetRecord{Group: string(r.Bytes()), Era: cluster.Era(r.Uvarint()), Revision: catalog.Revision(r.AtMost(math.MaxInt64))}
		rec, err := decode(r.Bytes())
		if err != nil {
			return nil, nil, err
		}
		offsetRecord.offsets = rec.offsets
		records = append(records, offsetRecord)
	}
	return records, pages, r.Close()
}

// Recorded has what the newest OffsetRecord of each partition says, in one group.
type Recorded map[Partition]notedPartition

type notedPartition struct {
	offset *Offset // nil if it has only staged ones
	staged []Staged
}

// Offset returns the committed one, if an OffsetRecord has that.
func (n Recorded) Offset(p Partition) (_ Offset, has bool) {
	if offset := n[p].offset; offset != nil {
		return *offset, true
	}
	return Offset{}, false
}

// News is what the bucket's OffsetRecords add to a catalog.
type News struct {
	Groups map[string]Recorded
	Ledger txn.Recorded
	// UnreadableUpTo is a revision that nothing in the damaged objects is above.
	UnreadableUpTo catalog.Revision
}

// ReadOffsetRecords returns what the bucket's OffsetRecords add to a catalog, which is in an era and has some
// items of HeadKeys. A group that it lacks was deleted, since none is confirmed before the catalog log has it.
func ReadOffsetRecords(ctx context.Context, store objstore.Store, era cluster.Era, heads []catalog.Item) (all News, unreadable []error, _ error) {
	var listed []objstore.Object
	for object, err := range store.List(ctx, OffsetRecordFolder) {
		if err != nil {
			return all, nil, err
		}
		listed = append(listed, object)
	}
	return ReadOffsetRecordsIn(ctx, store, listed, era, heads)
}

// ReadOffsetRecordsIn is ReadOffsetRecords for objects that have been found already.
func ReadOffsetRecordsIn(ctx context.Context, store objstore.Store, found []objstore.Object, era cluster.Era, heads []catalog.Item) (all News, unreadable []error, _ error) {
	objects := map[string]bool{}
	for _, object := range found {
		if epoch, _, ok := ParseRecordName(object.Name); ok && epoch == era.Epoch() && !chain.IsFence(object) {
			objects[object.Name] = true
		}
	}
	written := map[string]catalog.Revision{}
	for _, head := range heads {
		written[head.Key] = head.Revision
	}
	isKnown := func(n OffsetRecord) bool {
		revision, exists := written[headKey(n.Group)]
		return !exists || n.Era < era || n.Revision <= revision
	}

	var mu sync.Mutex
	var news []OffsetRecord
	reads, ctx := errgroup.WithContext(objstore.Foreground(ctx))
	reads.SetLimit(maxParallelRecordReads)
	for object := range objects {
		reads.Go(func() error {
			records, pages, err := readRecordObject(ctx, store, object)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				err = all.Ledger.Add(pages, era)
			}
			switch {
			case err == nil:
				news = append(news, slices.DeleteFunc(records, isKnown)...)
			case errors.Is(err, objstore.ErrNotFound):
				// The catalog log has overtaken it since the listing.
			case damage.Is(err):
				_, ceiling, _ := ParseRecordName(object)
				all.UnreadableUpTo = max(all.UnreadableUpTo, ceiling)
				unreadable = append(unreadable, fmt.Errorf("%s: %w", object, err))
			default:
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return all, nil, err
	}
	all.Groups = newestOf(news)
	return all, unreadable, nil
}

func readRecordObject(ctx context.Context, store objstore.Store, object string) (records []OffsetRecord, pages []byte, _ error) {
	for try := 1; ; try++ {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			records, pages, err = decodeRecords(data)
		}
		if !damage.Is(err) || try == recordReadTries {
			return records, pages, err
		}
	}
}

func newestOf(records []OffsetRecord) map[string]Recorded {
	slices.SortFunc(records, func(a, b OffsetRecord) int {
		return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Revision, b.Revision))
	})
	groups := map[string]Recorded{}
	for _, offsetRecord := range records {
		if groups[offsetRecord.Group] == nil {
			groups[offsetRecord.Group] = Recorded{}
		}
		maps.Copy(groups[offsetRecord.Group], offsetRecord.partitions())
	}
	return groups
}

func (n OffsetRecord) partitions() Recorded {
	recorded := Recorded{}
	for _, e := range n.offsets {
		p := recorded[e.Partition]
		if e.staged != nil {
			p.staged = *e.staged
		} else {
			p.offset = new(e.Offset)
		}
		recorded[e.Partition] = p
	}
	return recorded
}

// ParseRecordName returns the epoch of an object's OffsetRecords, and a revision that none of them is above.
func ParseRecordName(object string) (epoch uint16, newest catalog.Revision, ok bool) {
	// At level 5 the names were not spread.
	_, err := fmt.Sscanf(path.Base(object), recordPattern, &epoch, &newest)
	return epoch, newest, err == nil && strings.HasPrefix(object, OffsetRecordFolder)
}

// SetRecorded commits and stages what OffsetRecords have. An offset whose metadata has no room, as when others' has yet to shrink, does without.
func (o *Offsets) SetRecorded(recorded Recorded) {
	for p, n := range recorded {
		if offset, has := recorded.Offset(p); has && o.Set(p, offset) != nil {
			offset.Metadata = ""
			_ = o.Set(p, offset) // fails only for metadata
		}
		if len(n.staged) > 0 {
			o.restage(p, n.staged)
		}
	}
}
