package iceberg_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	ice "github.com/apache/iceberg-go"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/golden"
)

const bucket iceberg.Bucket = "b"

var (
	schema = iceberg.Schema{ID: 3, Columns: append(column.Own(),
		column.Column{ID: 32, Name: "price", Kind: column.Decimal, Precision: 9, Scale: 2},
		column.Column{ID: 33, Name: "at", Kind: column.Struct, Children: []column.Column{{ID: 34, Name: "lat", Kind: column.Double}}},
		column.Column{ID: 35, Name: "tags", Kind: column.Map, Children: []column.Column{
			{ID: 36, Name: "key", Kind: column.String, Required: true}, {ID: 37, Name: "value", Kind: column.Long},
		}},
	)}
	entries = []iceberg.Entry{
		{Status: iceberg.Added, SnapshotID: 1 << 62, Sequence: 9, DataFile: iceberg.DataFile{
			Object: "t/a", Hour: 500_000, Size: 1 << 33, Rows: 10, Splits: []int64{4, 700},
			Stats: []column.Stats{
				{ID: column.PartitionID, Bytes: 5, Values: 10, Lower: []byte{0, 0, 0, 0}, Upper: []byte{7, 0, 0, 0}},
				{ID: 34, Bytes: 80, Values: 10, Nulls: 2, NaNs: 1},
				{ID: 37, Bytes: 9},
			},
		}},
		{Status: iceberg.Existing, SnapshotID: 11, Sequence: 2, DataFile: iceberg.DataFile{Object: "t/b", Hour: 499_998, Size: 1, Rows: 20}},
		{Status: iceberg.Deleted, SnapshotID: 1 << 62, Sequence: 1, DataFile: iceberg.DataFile{Object: "t/c", Hour: 499_999, Size: 2, Rows: 30}},
	}
	snapshot = iceberg.Snapshot{
		ID: 1 << 62, ParentID: 11, Sequence: 9, TimeMs: 1_800_000_000_000, SchemaID: 3, ListURL: bucket.URL("t/list"),
		Summary: iceberg.Summary{Operation: iceberg.Append, AddedFiles: 1, AddedRows: 10, Files: 2, Rows: 30, Manifests: 1, Generation: 7},
	}
)

func same(t *testing.T, got, want any, err error) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("error %v\n got %+v\nwant %+v", err, got, want)
	}
}

func encode() (manifest, list []byte, line iceberg.Manifest) {
	manifest, line = bucket.EncodeManifest(iceberg.Manifest{Object: "t/m", SnapshotID: snapshot.ID, Sequence: snapshot.Sequence}, schema, entries)
	return manifest, bucket.EncodeList(&snapshot, []iceberg.Manifest{line}), line
}

// Avro files have a random marker, so the golden ones are read and not compared.
func TestManifestsAndListsReadBack(t *testing.T) {
	manifest, list, line := encode()
	want := iceberg.Manifest{
		Object: "t/m", SnapshotID: snapshot.ID, Sequence: 9, Size: int64(len(manifest)), MinSequence: 2,
		MinHour: 499_998, MaxHour: 500_000, Files: [3]int32{1, 1, 1}, Rows: [3]int64{20, 10, 30},
	}
	same(t, line, want, nil)
	for _, files := range [][2][]byte{{manifest, list}, {golden.File(t, "manifest.avro", manifest), golden.File(t, "list.avro", list)}} {
		got, err := bucket.DecodeManifest(files[0])
		same(t, got, entries, err)
		want.Size = int64(len(files[0]))
		lines, err := bucket.DecodeList(files[1])
		same(t, lines, []iceberg.Manifest{want}, err)
	}
}

func TestManifestOfManyBlocksReadsBack(t *testing.T) {
	many := slices.Repeat(entries, 20_000)
	manifest, _ := bucket.EncodeManifest(iceberg.Manifest{Object: "t/m", SnapshotID: snapshot.ID, Sequence: snapshot.Sequence}, schema, many)
	if got, err := bucket.DecodeManifest(manifest); err != nil || !reflect.DeepEqual(got, many) {
		t.Errorf("got %d entries of %d, or other ones; error %v", len(got), len(many), err)
	}
}

// A table's history grows at its end, expires at its front, and loses commits
// that the catalog refused.
func TestPackedMetadataIsTheMetadataWhateverWasPackedBefore(t *testing.T) {
	random, packer := rand.New(rand.NewPCG(1, 0)), new(iceberg.Packer)
	m := iceberg.Metadata{UUID: "u"}
	m.SetSchema(iceberg.Schema{Columns: []column.Column{{ID: 1, Name: `"snapshots":[`, Kind: column.Long}}})
	for i := range 600 {
		got, err := iceberg.Unpack(packer.Pack(m))
		if err != nil || string(got) != string(m.Encode()) {
			t.Fatalf("step %d: error %v\n got %s\nwant %s", i, err, got, m.Encode())
		}
		switch n := random.IntN(min(len(m.Snapshots), 40) + 1); random.IntN(40) {
		case 0:
			m.Snapshots, m.Log = m.Snapshots[n:], m.Log[n:]
		case 1:
			m.Snapshots, m.Log = m.Snapshots[:len(m.Log)-n], m.Log[:len(m.Log)-n]
		}
		for range 1 + random.IntN(2) {
			s := snapshot
			s.ID, s.TimeMs = random.Int64(), int64(i)
			m.Snapshots, m.Log = append(m.Snapshots, s), append(m.Log, iceberg.LogEntry{URL: fmt.Sprint(s.ID), TimeMs: s.TimeMs})
		}
	}
}

func TestMetadataIsStable(t *testing.T) {
	m := iceberg.Metadata{UUID: "8c9e6d5e-0000-4000-8000-000000000000", Location: bucket.URL("t"), UpdatedMs: snapshot.TimeMs}
	m.SetSchema(schema)
	golden.Equal(t, "empty.metadata.json", m.Encode())
	m.Snapshots, m.Log = []iceberg.Snapshot{snapshot}, []iceberg.LogEntry{{URL: bucket.URL("t/old"), TimeMs: 5}}
	golden.Equal(t, "metadata.json", m.Encode())
	got, err := iceberg.DecodeMetadata(m.Encode())
	same(t, got, m, err)
}

func TestMetadataAfterABackfillIsStable(t *testing.T) {
	m := iceberg.Metadata{UUID: "8c9e6d5e-0000-4000-8000-000000000000", Location: bucket.URL("t"), UpdatedMs: snapshot.TimeMs}
	m.SetSchema(schema)
	m.Snapshots, m.Log = []iceberg.Snapshot{snapshot}, []iceberg.LogEntry{{URL: bucket.URL("t/old"), TimeMs: 5}}
	m.Snapshots[0].Summary.Backfill = true
	m.Properties.WholeFrom = snapshot.Sequence
	m.Properties.Nested = `{"40":"price_double"}`
	m.Properties.CaseSensitive = true
	golden.Equal(t, "backfilled.metadata.json", m.Encode())
	got, err := iceberg.DecodeMetadata(m.Encode())
	same(t, got, m, err)
}

func TestSchemaStaysForAsLongAsASnapshotHasIt(t *testing.T) {
	var m iceberg.Metadata
	m.SetSchema(schema)
	m.Snapshots = []iceberg.Snapshot{snapshot}
	for _, id := range []int{4, 5, 5} {
		m.SetSchema(iceberg.Schema{ID: id, Columns: schema.Columns})
	}
	var ids []int
	for _, raw := range m.Schemas {
		var s ice.Schema
		err := json.Unmarshal(raw, &s)
		same(t, s.HighestFieldID(), m.LastColumnID, err)
		ids = append(ids, s.ID)
	}
	same(t, ids, []int{3, 5}, nil)
}

func TestCurrentSchemaReadsBack(t *testing.T) {
	m := iceberg.Metadata{Snapshots: []iceberg.Snapshot{{SchemaID: 1}}}
	m.SetSchema(iceberg.Schema{ID: 1, Columns: column.Own()})
	m.SetSchema(schema)
	got, err := m.CurrentSchema()
	same(t, got, schema, err)
}

func TestHourOfRoundsDown(t *testing.T) {
	same(t, []int32{iceberg.HourOf(-1), iceberg.HourOf(0), iceberg.HourOf(3_599_999), iceberg.HourOf(3_600_000)}, []int32{-1, 0, 0, 1}, nil)
}

func FuzzDecodersNeverPanic(f *testing.F) {
	manifest, list, _ := encode()
	f.Add(manifest)
	f.Add(list)
	f.Add(listWithEventHours())
	f.Add(iceberg.Metadata{UUID: "u", Snapshots: []iceberg.Snapshot{snapshot}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = bucket.DecodeManifest(data)
		_, _ = bucket.DecodeManifestLean(data)
		_, _ = bucket.DecodeList(data)
		_, _ = iceberg.DecodeMetadata(data)
		_, _ = iceberg.Unpack(data)
	})
}

func TestAManifestLeavesOutABoundThatMayHaveTheWrongSign(t *testing.T) {
	const lat = 34
	double := func(f float64) []byte { return binary.LittleEndian.AppendUint64(nil, math.Float64bits(f)) }
	for _, c := range []struct{ lower, upper, wantLower, wantUpper []byte }{
		{double(math.Copysign(0, -1)), double(12.5), nil, double(12.5)},
		{double(-1), double(0), double(-1), nil},
		{double(-2), double(2), double(-2), double(2)},
	} {
		entry := entries[1]
		entry.Stats = []column.Stats{{ID: lat, Bytes: 16, Values: 2, Lower: c.lower, Upper: c.upper}}
		manifest, _ := bucket.EncodeManifest(iceberg.Manifest{Object: "t/m", SnapshotID: snapshot.ID, Sequence: snapshot.Sequence}, schema, []iceberg.Entry{entry})
		got, err := bucket.DecodeManifest(manifest)
		entry.Stats[0].Lower, entry.Stats[0].Upper = c.wantLower, c.wantUpper
		same(t, got, []iceberg.Entry{entry}, err)
	}
}

func TestTheCountsOfAColumnOfOnlyNaNReadBack(t *testing.T) {
	const lat = 34
	entry := entries[1]
	entry.Stats = []column.Stats{{ID: lat, Bytes: 16, Values: 2, NaNs: 2}}
	manifest, _ := bucket.EncodeManifest(iceberg.Manifest{Object: "t/m", SnapshotID: snapshot.ID, Sequence: snapshot.Sequence}, schema, []iceberg.Entry{entry})
	got, err := bucket.DecodeManifest(manifest)
	same(t, got, []iceberg.Entry{entry}, err)
}
