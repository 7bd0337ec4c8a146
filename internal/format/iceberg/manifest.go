package iceberg

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	ice "github.com/apache/iceberg-go"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Status says what the snapshot that wrote a manifest did with a file.
type Status int8

// The statuses, numbered as in Iceberg.
const (
	Existing Status = iota
	Added
	Deleted
)

// An Entry is one line of a manifest.
type Entry struct {
	Status     Status
	SnapshotID int64 // that added the file, or for Deleted that removed it
	Sequence   int64 // of the snapshot that added the file
	DataFile
}

var partitionSpec = ice.NewPartitionSpec(ice.PartitionField{
	SourceIDs: []int{column.CommitTimeID}, FieldID: partitionFieldID, Name: partitionName, Transform: ice.HourTransform{},
})

// EncodeManifest returns a manifest of at least one entry, and the line that
// describes it in a manifest list. Of m, the caller gives Object, SnapshotID
// and Sequence.
func (b Bucket) EncodeManifest(m Manifest, schema Schema, entries []Entry) ([]byte, Manifest, error) {
	var iceSchema ice.Schema
	if err := json.Unmarshal(schema.JSON(), &iceSchema); err != nil {
		return nil, m, err
	}
	var out bytes.Buffer
	w, err := ice.NewManifestWriter(formatVersion, &out, partitionSpec, &iceSchema, m.SnapshotID)
	if err != nil {
		return nil, m, err
	}
	write := [...]func(ice.ManifestEntry) error{Existing: w.Existing, Added: w.Add, Deleted: w.Delete}
	kinds := scalars(map[int]column.Kind{}, schema.Columns)
	m.MinSequence, m.MinHour, m.MaxHour = m.Sequence, math.MaxInt32, math.MinInt32
	for _, e := range entries {
		file, err := b.toIceberg(&e.DataFile, kinds)
		if err == nil {
			err = write[e.Status](ice.NewManifestEntry(ice.ManifestEntryStatus(e.Status), &e.SnapshotID, &e.Sequence, &e.Sequence, file))
		}
		if err != nil {
			return nil, m, fmt.Errorf("%s: %w", e.Object, err)
		}
		m.Files[e.Status]++
		m.Rows[e.Status] += e.Rows
		m.MinHour, m.MaxHour = min(m.MinHour, e.Hour), max(m.MaxHour, e.Hour)
		if e.Status != Deleted {
			m.MinSequence = min(m.MinSequence, e.Sequence)
		}
	}
	err = w.Close()
	m.Size = int64(out.Len())
	return out.Bytes(), m, err
}

func (b Bucket) toIceberg(f *DataFile, kinds map[int]column.Kind) (ice.DataFile, error) {
	builder, err := ice.NewDataFileBuilder(partitionSpec, ice.EntryContentData, b.URL(f.Object), ice.ParquetFile,
		map[int]any{partitionFieldID: f.Hour}, nil, nil, f.Rows, f.Size)
	if err != nil {
		return nil, err
	}
	n := len(f.Stats)
	sizes, values, nulls, nans := make(map[int]int64, n), make(map[int]int64, n), make(map[int]int64, n), map[int]int64{}
	lower, upper := make(map[int][]byte, n), make(map[int][]byte, n)
	for _, s := range f.Stats {
		sizes[s.ID] = s.Bytes
		kind, scalar := kinds[s.ID]
		if !scalar {
			continue
		}
		values[s.ID], nulls[s.ID] = s.Values, s.Nulls
		if kind == column.Float || kind == column.Double {
			nans[s.ID] = s.NaNs
		}
		if s.Lower != nil {
			lower[s.ID] = s.Lower
		}
		if s.Upper != nil {
			upper[s.ID] = s.Upper
		}
	}
	if len(f.Splits) > 0 {
		builder.SplitOffsets(f.Splits)
	}
	return builder.ColumnSizes(sizes).ValueCounts(values).NullValueCounts(nulls).NaNValueCounts(nans).
		LowerBoundValues(lower).UpperBoundValues(upper).SortOrderID(sortOrderID).Build(), nil
}

// DecodeManifest reverses EncodeManifest.
func (b Bucket) DecodeManifest(data []byte) ([]Entry, error) {
	r, err := ice.NewManifestReader(anyManifest(), bytes.NewReader(data))
	if err != nil {
		return nil, corrupt("manifest", err)
	}
	return b.readEntries(r)
}

// DecodeManifestLean is DecodeManifest without the Stats, and much faster.
func (b Bucket) DecodeManifestLean(data []byte) ([]Entry, error) {
	r, err := ice.NewManifestReaderWithProjection(anyManifest(), bytes.NewReader(data), ice.ManifestEntryProjection{})
	if err != nil {
		return nil, corrupt("manifest", err)
	}
	return b.readEntries(r)
}

// anyManifest stands for the list's line, from which entries would inherit.
// Tarn's entries inherit nothing.
func anyManifest() ice.ManifestFile { return ice.NewManifestFile(formatVersion, "", 0, 0, 0).Build() }

func (b Bucket) readEntries(r *ice.ManifestReader) (entries []Entry, _ error) {
	defer r.Close()
	for {
		e, err := r.ReadEntry()
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, corrupt("manifest", err)
		}
		file, err := b.fromIceberg(e.DataFile())
		if err != nil {
			return nil, err
		}
		entries = append(entries, Entry{Status(e.Status()), e.SnapshotID(), e.SequenceNum(), file})
	}
}

func (b Bucket) fromIceberg(file ice.DataFile) (f DataFile, err error) {
	f = DataFile{Size: file.FileSizeBytes(), Rows: file.Count(), Splits: file.SplitOffsets()}
	if f.Object, err = b.Object(file.FilePath()); err != nil {
		return f, err
	}
	switch hour := file.Partition()[partitionFieldID].(type) {
	case int32:
		f.Hour = hour
	case int:
		f.Hour = int32(hour)
	default:
		return f, corrupt("manifest", fmt.Errorf("%s has the hour %v", f.Object, hour))
	}
	values, nulls, nans := file.ValueCounts(), file.NullValueCounts(), file.NaNValueCounts()
	lower, upper := file.LowerBoundValues(), file.UpperBoundValues()
	for id, size := range file.ColumnSizes() {
		f.Stats = append(f.Stats, column.Stats{
			ID: id, Bytes: size, Values: values[id], Nulls: nulls[id], NaNs: nans[id], Lower: lower[id], Upper: upper[id],
		})
	}
	slices.SortFunc(f.Stats, func(a, b column.Stats) int { return cmp.Compare(a.ID, b.ID) })
	return f, nil
}
