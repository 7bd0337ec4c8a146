package cataloglog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/klauspost/compress/zstd"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxLogObjectBytes is the largest catalog that etcd recommends.
const maxLogObjectBytes = 8 << 30

var logObjectFormat = envelope.Format{Tag: "BK", Version: 4, Oldest: 1}

// The sections of version 2, the one that version 3 adds, and those of version 4.
const (
	levelSection = iota + 1
	logSection
	partsSection
	anchorSection
	onlyEntriesSection
)

// emptyCatalog is the revision before any write, so a log object since then has all values.
const emptyCatalog catalog.Revision = 1

// A LogObject is one object of the catalog log: a backup, the changes since an earlier one, or a recovery root of level 1.
type LogObject struct {
	Cluster cluster.Identity
	Level   level.Level
	// Revision is one at which the catalog held just what the log object says.
	Revision catalog.Revision
	// Since is zero in a backup. The others leave out the values written up to it.
	Since   catalog.Revision
	TakenMs int64 // by the writer's clock; only ever shown to people

	// Items has an empty value where the catalog's failed its check.
	Items []catalog.Item

	// Follows is the Revision of the catalog log's previous log object.
	Follows catalog.Revision
	// Log is what the catalog log has besides Items, each with its value: new entries,
	// new chunks of groups' logs, and values that earlier log objects had to leave out.
	Log []catalog.Item

	// Anchor is nil below level 4, in a log object of keys, and in one of entries that has not caught up.
	Anchor *claims.Anchor
	// OnlyEntries marks a log object of entries. It has no Items.
	OnlyEntries bool

	newestSegment cluster.Generation // among those that Log's entries name; only the log object's own name tells of it
	lean          bool               // a backup that leaves the producers to another; only its name says so
	beginsTerm    bool               // Log has an entry that is no claim; only the writer knows
	// parts hold those values of a large backup that Items has empty. Only the code
	// that stores and fetches it sees such a log object.
	parts parts
}

// IsBackup tells a backup from the other kinds.
func (obj *LogObject) IsBackup() bool { return obj.Since == 0 }

// hasOnlyClaims reports whether a roll-forward finds all that the log object has in the segments too.
func (obj *LogObject) hasOnlyClaims() bool { return obj.OnlyEntries && !obj.beginsTerm }

// isWhole reports whether the log object needs no older one.
func (obj *LogObject) isWhole() bool { return obj.Since <= emptyCatalog }

// kind is what object names and metrics call the log object.
func (obj *LogObject) kind() string {
	if obj.IsBackup() {
		return backupKind
	}
	if obj.OnlyEntries {
		return entriesKind
	}
	return catalogLogKind
}

// Encode returns the log object's stored form.
func (obj *LogObject) Encode() []byte {
	// A backup can have hundreds of MiB, and growing a buffer would copy it again and again.
	b := make([]byte, 0, obj.maxEncodedBytes())
	b = envelope.AppendBytes(envelope.AppendBytes(b, obj.Cluster.ID), obj.Cluster.Restore)
	for _, n := range []int64{int64(obj.Cluster.Epoch), int64(obj.Revision), int64(obj.Since), obj.TakenMs} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = appendItems(b, obj.Items, obj.Since)

	// Even a backup that needs nothing new is of version 2 from that level on. A
	// program of level 1 must refuse it, or it would restore what it cannot read.
	format := logObjectFormat.At(1)
	if obj.Level >= firstWithCatalogLog {
		format = logObjectFormat.At(2)
		b = envelope.AppendSection(b, levelSection, binary.AppendUvarint(nil, uint64(obj.Level)))
		b = envelope.AppendSection(b, logSection, appendItems(binary.AppendUvarint(nil, uint64(obj.Follows)), obj.Log, 0))
	}
	if obj.parts.count > 0 {
		format = logObjectFormat.At(3)
		b = envelope.AppendSection(b, partsSection, obj.parts.encode())
	}
	if obj.Anchor != nil {
		format = logObjectFormat
		b = envelope.AppendSection(b, anchorSection, appendAnchor(nil, obj.Anchor))
	}
	if obj.OnlyEntries {
		format = logObjectFormat
		b = envelope.AppendSection(b, onlyEntriesSection, nil)
	}
	return compress(format, b)
}

func compress(format envelope.Format, b []byte) []byte {
	stored := format.Begin(make([]byte, 0, len(b)+len(b)/1000+headerBytes)) // zstd adds a little to what does not compress
	return format.End(envelope.AppendCompressed(stored, b), 0)
}

// headerBytes is more than a log object needs besides its items.
const headerBytes = 384

func (obj *LogObject) maxEncodedBytes() int {
	size := headerBytes
	if obj.Anchor != nil {
		size += len(obj.Anchor.Heads) * 3 * binary.MaxVarintLen64
	}
	for _, items := range [][]catalog.Item{obj.Items, obj.Log} {
		for _, item := range items {
			size += len(item.Key) + len(item.Value) + 3*binary.MaxVarintLen64
		}
	}
	return size
}

func appendItems(b []byte, items []catalog.Item, since catalog.Revision) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	for _, item := range items {
		b = envelope.AppendBytes(b, item.Key)
		b = binary.AppendUvarint(b, uint64(item.Revision))
		if item.Revision > since {
			b = envelope.AppendBytes(b, item.Value)
		}
	}
	return b
}

// Decode reverses Encode, for a log object that is one object or file.
func Decode(data []byte) (*LogObject, error) {
	obj, err := decode(data)
	if err == nil && obj.parts.count > 0 {
		return nil, errors.New("this backup has further parts in its bucket; `tarn backup --to` writes one that is whole")
	}
	return obj, err
}

func decode(data []byte) (*LogObject, error) {
	payload, version, err := decompress(logObjectFormat, data)
	if err != nil {
		return nil, err
	}
	return decodePayload(payload, version)
}

func decompress(format envelope.Format, data []byte) (payload []byte, version byte, _ error) {
	packed, version, err := format.OpenVersion(data)
	if err != nil {
		return nil, 0, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxLogObjectBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, 0, err
	}
	defer decoder.Close()
	if payload, err = decoder.DecodeAll(packed, nil); err != nil {
		return nil, 0, fmt.Errorf("%w: %v", envelope.ErrCorrupt, err)
	}
	return payload, version, nil
}

func decodePayload(payload []byte, version byte) (*LogObject, error) {
	r := envelope.NewReader(payload)
	obj := &LogObject{
		Cluster:  cluster.Identity{ID: string(r.Bytes()), Restore: string(r.Bytes()), Epoch: uint16(r.AtMost(math.MaxUint16)), Bound: true},
		Level:    level.Oldest,
		Revision: catalog.Revision(r.AtMost(math.MaxInt64)),
		Since:    catalog.Revision(r.AtMost(math.MaxInt64)),
		TakenMs:  r.AtMost(math.MaxInt64),
	}
	obj.Items = readItems(r, obj.Since, obj.Revision)
	if version == 1 {
		if r.Len() > 0 {
			r.Fail()
		}
		return obj, r.Close()
	}
	for tag, section := range r.Sections() {
		switch tag {
		case levelSection:
			obj.Level = level.Level(section.AtMost(math.MaxUint8))
		case logSection:
			obj.Follows = catalog.Revision(section.AtMost(int64(obj.Revision)))
			obj.Log = readItems(section, 0, obj.Revision)
		case partsSection:
			obj.parts = readParts(section)
		case anchorSection:
			obj.Anchor = decodeAnchor(section)
		case onlyEntriesSection:
			obj.OnlyEntries = true
		}
	}
	needsFourth := obj.Anchor != nil || obj.OnlyEntries
	needsThird := !needsFourth && obj.parts.count > 0
	if obj.Level < firstWithCatalogLog || (version == 3) != needsThird || (version == 4) != needsFourth {
		r.Fail()
	}
	return obj, r.Close()
}

func readItems(r *envelope.Reader, since, newest catalog.Revision) (items []catalog.Item) {
	for range r.Count() {
		item := catalog.Item{Key: string(r.Bytes()), Revision: catalog.Revision(r.AtMost(int64(newest)))}
		if item.Revision > since {
			item.Value = r.Bytes()
		}
		items = append(items, item)
	}
	return items
}

// values yields the items that come with a value, which may yet fail its check.
func (obj *LogObject) values() iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		for _, item := range obj.Items {
			if item.Revision > obj.Since && !yield(item) {
				return
			}
		}
		for _, item := range obj.Log {
			if !yield(item) {
				return
			}
		}
	}
}

// In returns the items of a range.
func (obj *LogObject) In(r catalog.Range) (items []catalog.Item) {
	for _, item := range obj.Items {
		if r.Contains(item.Key) {
			items = append(items, item)
		}
	}
	return items
}

// Tables decodes the topics and tables of a log object that has all its values.
// Every topic has a table, which may be empty.
func (obj *LogObject) Tables() (*topic.Set, map[topic.ID]*index.Table, error) {
	topics, err := topic.NewSet(obj.In(topic.Keys))
	if err != nil {
		return nil, nil, err
	}
	tables, err := index.DecodeTables([][]catalog.Item{obj.In(tableKeys)})
	if err != nil {
		return nil, nil, err
	}
	for _, t := range topics.All() {
		if tables[t.ID] == nil {
			tables[t.ID] = &index.Table{ID: t.ID, Root: new(index.Root)}
		}
	}
	return topics, tables, nil
}
