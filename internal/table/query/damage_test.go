package query

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// A damageable is a table of one file, in which a test flips bits.
type damageable struct {
	t      *testing.T
	store  objstore.Store
	engine *Engine
	data   []byte
	groups []format.RowGroup
}

func newDamageable(t *testing.T, options tablefile.Options) *damageable {
	d := &damageable{t: t, store: objstore.NewMemory()}
	d.engine = tripsIn(t, d.store, options)()
	var err error
	d.data, err = d.store.Get(t.Context(), "trips.parquet", objstore.Whole)
	must(t, err)
	file, err := parquet.OpenFile(bytes.NewReader(d.data), int64(len(d.data)))
	must(t, err)
	d.groups = file.Metadata().RowGroups
	return d
}

func (d *damageable) chunk(group int, name string) *format.ColumnChunk {
	for i, c := range d.groups[group].Columns {
		if c.MetaData.PathInSchema[0] == name {
			return &d.groups[group].Columns[i]
		}
	}
	d.t.Fatalf("there is no column %s", name)
	return nil
}

// expectNoLie flips the bits of a mask, one at a time, in each byte of a span. The statement
// must then fail, or give the right answer.
func (d *damageable) expectNoLie(statement string, where span, mask byte) {
	d.t.Helper()
	run := func(data []byte) (string, error) {
		must(d.t, d.store.Put(d.t.Context(), "trips.parquet", data))
		d.engine.cache.forget(d.engine.cache.copies.Keys())
		var out text
		_, err := d.engine.Run(d.t.Context(), Request{SQL: statement}, &out)
		return out.String(), err
	}
	want, err := run(d.data)
	must(d.t, err)
	for at := where.start; at < where.end; at++ {
		for bit := byte(1); bit != 0; bit <<= 1 {
			if bit&mask == 0 {
				continue
			}
			damaged := bytes.Clone(d.data)
			damaged[at] ^= bit
			if got, err := run(damaged); err == nil && got != want {
				d.t.Errorf("%s\nwith bit %#x of byte %d (%d into the span) flipped: %s, not %s", statement, bit, at, at-where.start, got, want)
			}
		}
	}
}

func TestAFlippedBoundInParquetsFooterHidesNoRow(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Oldest, level.Newest} {
		d := newDamageable(t, tablefile.Options{FirstForm: at == level.Oldest})
		largest := int64(bytes.LastIndex(d.data, binary.LittleEndian.AppendUint64(nil, 2*(tripRows-1))))
		d.expectNoLie("SELECT count(*) FROM trips WHERE n > 4000", span{largest, largest + 2}, 0xff)
	}
}

// Nothing verifies a bound that is not the whole file's, so the manifest cannot tell.
func TestAFlippedInnerBoundOfALevelOneFileHidesNoRow(t *testing.T) {
	t.Parallel()
	d := newDamageable(t, tablefile.Options{FirstForm: true})
	bound := d.chunk(0, "n").MetaData.Statistics.MaxValue
	largest := binary.LittleEndian.Uint64(bound)
	damaged := bytes.Clone(d.data)
	binary.LittleEndian.PutUint64(damaged[bytes.LastIndex(damaged, bound):], largest&(largest-1)) // one bit less
	must(t, d.store.Put(t.Context(), "trips.parquet", damaged))

	var out text
	_, err := d.engine.Run(t.Context(), Request{SQL: fmt.Sprint("SELECT count(*) FROM trips WHERE n = ", largest)}, &out)
	if err == nil && out.String() != "1|" {
		t.Errorf("it counts %s rows of one", &out)
	}
}

// The first release gave manifests no checksum, and a flipped bit in one often decodes.
func TestAWrongBoundInAManifestWithoutAChecksumHidesNoRow(t *testing.T) {
	t.Parallel()
	const bucket iceberg.Bucket = "b"
	d := newDamageable(t, tablefile.Options{FirstForm: true})
	table, err := d.engine.catalog.load(t.Context(), live, "trips")
	must(t, err)
	info, err := tablefile.Describe(d.data[int64(len(d.data))-tablefile.FootersLength(d.data):], int64(len(d.data)))
	must(t, err)
	count := func() (string, error) {
		file := iceberg.DataFile{Object: "trips.parquet", Hour: iceberg.HourOf(info.MinCommit), Size: info.Size, Rows: info.Rows, Splits: info.Splits, Stats: info.Stats}
		manifest, line := bucket.EncodeManifest(iceberg.Manifest{Object: "manifest", SnapshotID: 1}, iceberg.Schema{Columns: table.columns}, []iceberg.Entry{{SnapshotID: 1, DataFile: file}})
		marker := manifest[len(manifest)-16:]
		must(t, d.store.Put(t.Context(), "manifest", bytes.ReplaceAll(manifest, marker, []byte("an arbitrary one"))))
		must(t, d.store.Put(t.Context(), "list", bucket.EncodeList(table.snapshot, []iceberg.Manifest{line})))
		d.engine.catalog.manifests.Purge()
		var out text
		_, err := d.engine.Run(t.Context(), Request{SQL: "SELECT count(*) FROM trips WHERE n > 4000"}, &out)
		return out.String(), err
	}
	want, err := count()
	must(t, err)

	largest := binary.LittleEndian.AppendUint64(nil, 2*(tripRows-1))
	i := slices.IndexFunc(info.Stats, func(s column.Stats) bool { return bytes.Equal(s.Upper, largest) })
	info.Stats[i].Upper = make([]byte, 8)
	if got, err := count(); err == nil && got != want {
		t.Errorf("it counts %s rows, not %s", got, want)
	}

	// A plan from the catalog chooses its files like this.
	lines, err := table.reader.List(t.Context(), "list")
	must(t, err)
	if _, err := table.reader.Select(t.Context(), lines[0], func([]column.Stats) bool { return false }); err == nil {
		t.Error("a plan takes the manifest at its word")
	}
}

func TestAFlippedPageIndexOrBloomFilterHidesNoRow(t *testing.T) {
	t.Parallel()
	d := newDamageable(t, tablefile.Options{Blooms: []string{"rare"}})
	d.expectNoLie("SELECT count(n) FROM trips WHERE _kafka_partition = 7", columnIndexSpan(d.chunk(0, "_kafka_partition")), 0x04)
	filter := bloomSpan(d.chunk(0, "rare"))
	d.expectNoLie("SELECT count(*) FROM trips WHERE rare = 1", span{filter.end - 8, filter.end}, 0xff)
}

// Parquet's checksum covers only what follows the header.
func TestAFlippedPageHeaderChangesNoValue(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const headerBytes = 28
	d := newDamageable(t, tablefile.Options{})
	for _, name := range []string{"n", "_kafka_key", "stops", "note"} {
		c := d.chunk(0, name)
		for _, page := range []int64{chunkSpan(c).start, c.MetaData.DataPageOffset} {
			d.expectNoLie("SELECT sum(hash("+name+")) FROM trips", span{page, page + headerBytes}, 0xff)
		}
	}
}

// A table is a view of one snapshot, so the only right answer about another time is an error.
func TestTimeTravelIsRefused(t *testing.T) {
	t.Parallel()
	d := newDamageable(t, tablefile.Options{})
	for _, name := range []string{"trips", "tables.trips"} {
		for _, at := range []string{"TIMESTAMP => now() - INTERVAL 1 MINUTE", "TIMESTAMP => TIMESTAMP '1960-01-01'", "VERSION => 1"} {
			var out text
			if _, err := d.engine.Run(t.Context(), Request{SQL: "SELECT count(*) FROM " + name + " AT (" + at + ")"}, &out); err == nil {
				t.Errorf("%s has %s rows at %s", name, &out, at)
			}
		}
	}
}

func TestAManifestListThatHasLostALineIsAnError(t *testing.T) {
	t.Parallel()
	d := newDamageable(t, tablefile.Options{})
	must(t, d.store.Put(t.Context(), "list", iceberg.Bucket("b").EncodeList(&iceberg.Snapshot{ID: 1}, nil)))
	var out text
	if _, err := d.engine.Run(t.Context(), Request{SQL: "SELECT count(*) FROM trips"}, &out); err == nil {
		t.Errorf("it counts %s rows", &out)
	}
}
