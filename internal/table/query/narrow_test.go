package query

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	tripPartitions = 8
	partitionRows  = 300
	tripRows       = tripPartitions * partitionRows
	// A partition's events fill about half a page group, with a header that compresses to nothing.
	paddingBytes = 10 << 10

	tripSchema = `{"properties": {"id": {"type": "string"}, "n": {"type": "integer"}, "note": {"type": "string"}, "rare": {"type": "integer"},
		"at": {"properties": {"x": {"type": "integer"}, "trace": {"type": "string"}}}, "stops": {"items": {"type": "integer"}}}}`
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tripFile has ten keys in each partition, and a key "both" in partitions 2 and 3. No hash would put them there.
func tripFile(t *testing.T, layout shred.Layout, options tablefile.Options) ([]byte, tablefile.Info) {
	w, err := tablefile.NewWriter(layout)
	must(t, err)
	w.SetOptions(options)
	random := rand.New(rand.NewPCG(1, 2))
	noise := func() string {
		return fmt.Sprintf("%x%x%x%x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
	}
	var padding record.Headers
	padding.Add([]byte("padding"), make([]byte, paddingBytes))
	for n := range tripRows {
		partition, offset := n/partitionRows, n%partitionRows
		key := fmt.Sprintf("\xff\\%d-%d", partition, offset%10)
		if offset == 7 && (partition == 2 || partition == 3) {
			key = "both"
		}
		rare := "null"
		if partition == 6 {
			rare = "1"
		}
		value := fmt.Sprintf(`{"id":"%x","n":%d,"note":%q,"rare":%s,"at":{"x":%d,"trace":%q},"stops":[%s]}`,
			uint32(n)*2654435761, 2*n, noise(), rare, -n, noise(), []string{"", "1", "2,3,4"}[n%3])
		must(t, w.Add(int32(partition), record.Offset(offset), 0, &record.Record{Key: []byte(key), Value: []byte(value), Headers: padding}))
	}
	data, info, err := w.Finish()
	must(t, err)
	return data, info
}

// trips returns a way to open sessions on a table "trips" of one file. In each, DuckDB
// reads that file by itself as "plain".
func trips(t *testing.T, options tablefile.Options) (open func() *Engine) {
	return tripsIn(t, objstore.NewMemory(), options)
}

func tripsIn(t *testing.T, store objstore.Store, options tablefile.Options) (open func() *Engine) {
	const bucket iceberg.Bucket = "b"
	layout, err := evolve.Evolve(shred.Layout{}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: tripSchema}})
	must(t, err)
	data, info := tripFile(t, layout, options)
	plain := filepath.Join(t.TempDir(), "plain.parquet")
	must(t, os.WriteFile(plain, data, 0o600))

	schema := iceberg.Schema{Columns: layout.Columns()}
	file := iceberg.DataFile{Object: "trips.parquet", Size: info.Size, Rows: info.Rows, Splits: info.Splits, Stats: info.Stats}
	manifest, line := bucket.EncodeManifest(iceberg.Manifest{Object: "manifest", SnapshotID: 1}, schema, []iceberg.Entry{{SnapshotID: 1, DataFile: file}})
	snapshot := iceberg.Snapshot{ID: 1, ListURL: bucket.URL("list"), Summary: iceberg.Summary{Files: 1}}
	must(t, store.Put(t.Context(), file.Object, data))
	must(t, store.Put(t.Context(), "manifest", manifest))
	must(t, store.Put(t.Context(), "list", bucket.EncodeList(&snapshot, []iceberg.Manifest{line})))

	metadata := iceberg.Metadata{Location: bucket.URL("trips"), Snapshots: []iceberg.Snapshot{snapshot}}
	metadata.SetSchema(schema)
	catalog := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"metadata": metadata})
	}))
	t.Cleanup(catalog.Close)
	return func() *Engine {
		e, err := Open(t.Context(), Config{Catalog: catalog.URL, Dir: t.TempDir(), Threads: 2})
		must(t, err)
		t.Cleanup(func() { must(t, e.Close()) })
		e.catalog.stores.Add(storeID{bucket: string(bucket)}, store)
		ask(t, e, "CREATE VIEW plain AS FROM read_parquet("+literal(plain)+")")
		return e
	}
}

type text struct{ strings.Builder }

func (*text) Columns([]string) error { return nil }

func (x *text) Row(values []sql.NullString) error {
	for _, v := range values {
		x.WriteString(v.String + "|")
	}
	return nil
}

func ask(t *testing.T, e *Engine, statement string) (string, Work) {
	t.Helper()
	var out text
	work, err := e.Run(t.Context(), Request{SQL: statement}, &out)
	if err != nil {
		t.Fatalf("%s\n%v", statement, err)
	}
	return out.String(), work
}

// askBoth fails unless trips gives the same answer as plain.
func askBoth(t *testing.T, e *Engine, statement string) Work {
	t.Helper()
	want, _ := ask(t, e, strings.NewReplacer("tables.trips", "plain", "trips", "plain").Replace(statement))
	got, work := ask(t, e, statement)
	if got != want {
		t.Errorf("%s\n got: %s\nwant: %s", statement, got, want)
	}
	return work
}

const summary = "SELECT count(*), count(rare), sum(hash(n, note, stops, _kafka_key, \"at\".x)) FROM trips WHERE "

func TestOnlyTheRowsThatMayMatchAreFetched(t *testing.T) {
	for name, options := range map[string]tablefile.Options{
		"many row groups":             {FirstForm: true},
		"one row group of many pages": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			open := trips(t, options)
			// One session keeps what it has fetched, so it meets every mixture of held and missing bytes.
			kept := open()
			for _, statement := range []string{
				summary + "_kafka_partition = 0",
				summary + "_kafka_partition >= 7",
				summary + "_kafka_partition IN (5, 6)",
				summary + "_kafka_partition = 6 AND rare IS NULL",
				summary + `_kafka_key = '\xFF\x5C4-9'`,
				summary + `_kafka_key = 'both'`,
				summary + `_kafka_key = 'nobody'`,
				summary + `_kafka_key IN ('both', '\xFF\x5C3-0')`,
				summary + "id = '9e3779b1'",
				summary + "n = 4798 OR n = 4000",
				summary + `"at".x = -1000`,
				summary + "rare = 1",
				"SELECT count(rare), min(n), max(n) FROM trips WHERE _kafka_partition = 1",
				"SELECT count(note) FROM (FROM trips LIMIT 5)",
			} {
				if work := askBoth(t, kept, statement); work.Rows > tripRows*6/10 {
					t.Errorf("%s\nfetched %d rows of %d", statement, work.Rows, tripRows)
				}
			}
			for _, statement := range []string{
				"SELECT count(*) FROM trips",
				summary + "_kafka_partition IN (0, 7)",
				summary + "_kafka_key <> 'both'",
				summary + "id = '9e3779b1' OR n = 4000",
				summary + "id IN ('9e3779b1', NULL) IS NULL",
				`SELECT count("at"), sum("at".x) FROM trips`,
				"SELECT sum(a.n), sum(hash(b.note)) FROM trips a, trips b WHERE a._kafka_partition = 0 AND b._kafka_key = 'both'",
				"SELECT sum(a.n), sum(hash(b.note)) FROM trips a, tables.trips b WHERE a._kafka_partition = 0 AND b._kafka_partition = 7",
			} {
				askBoth(t, kept, statement)
			}

			whole := askBoth(t, open(), `SELECT sum(hash("at")) FROM trips`)
			field := askBoth(t, open(), `SELECT sum("at".x) FROM trips`)
			if field.Bytes > whole.Bytes/2 {
				t.Errorf("a small field took %d bytes, and its struct %d", field.Bytes, whole.Bytes)
			}
			original, _ := ask(t, open(), "SELECT decode(_kafka_original)::JSON->>'n' FROM trips WHERE _kafka_key = 'both' ORDER BY 1")
			if original != "1214|1814|" {
				t.Errorf("the original values have %s", original)
			}
		})
	}
}

func TestABloomFilterSavesReadingItsColumn(t *testing.T) {
	t.Parallel()
	e := trips(t, tablefile.Options{Blooms: []string{"id", "n", "_kafka_key"}})()
	// Only the filtered column is read, so nothing but a bloom filter can skip these.
	for _, absent := range []string{"id = '9e3779b2'", "n = 1001", "_kafka_key IN ('a', 'b')"} {
		if work := askBoth(t, e, "SELECT count(*) FROM trips WHERE "+absent); work.SkippedRowGroups != 1 {
			t.Errorf("where %s: %+v", absent, work)
		}
	}
	askBoth(t, e, summary+"_kafka_key IN ('a', 'both')")
	for n := 0; n < tripRows; n += 240 {
		askBoth(t, e, fmt.Sprintf("SELECT count(*) FROM trips WHERE n = %d AND id = '%x'", 2*n, uint32(n)*2654435761))
	}
}

func TestKafkaPartitionIsJavasPartitionerAndTheDocumentedOne(t *testing.T) {
	e, err := Open(t.Context(), Config{Dir: t.TempDir(), Sandbox: true})
	must(t, err)
	defer e.Close()
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic("")
	for _, key := range []string{"", "a", "åä", "abc", "drv_17", "a much longer key, with spaces é"} {
		want := fmt.Sprint(partitioner.Partition(&kgo.Record{Key: []byte(key)}, 4000), "|")
		if got, _ := ask(t, e, "SELECT kafka_partition("+literal(key)+", 4000)"); got != want {
			t.Errorf("%q is in partition %s, want %s", key, got, want)
		}
	}
	page, err := os.ReadFile("../../../docs/use/lookups.md")
	must(t, err)
	if !strings.Contains(string(page), strings.ReplaceAll(partitionerMacros, "TEMPORARY ", "")) {
		t.Error("docs/use/lookups.md has other macros than partitioner.sql")
	}
}
