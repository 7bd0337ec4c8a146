package verify

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/apache/iceberg-go"
	"github.com/parquet-go/parquet-go"
)

type plantedHeader struct {
	Key   string `parquet:"key"`
	Value []byte `parquet:"value"`
}

type plantedRow struct {
	Partition   int32           `parquet:"_kafka_partition"`
	Offset      int64           `parquet:"_kafka_offset"`
	TimestampUs int64           `parquet:"_kafka_timestamp"`
	Key         []byte          `parquet:"_kafka_key"`
	Headers     []plantedHeader `parquet:"_kafka_headers,list"`
	Raw         *string         `parquet:"_kafka_value"`
	Driver      *string         `parquet:"driver_id"`
}

// lake is a planted REST catalog and bucket, written with stock libraries.
type lake struct {
	*history
	t        *testing.T
	tables   *Tables
	objects  map[string][]byte
	sequence int64
	summary  string // the fields of the current snapshot's
}

// newLake starts with events 0 to 9 acknowledged at those offsets.
func newLake(t *testing.T, retention time.Duration) *lake {
	l := &lake{history: newHistory(retention), t: t, objects: map[string][]byte{}}
	l.tables = l.Tables(TablesConfig{HTTP: &http.Client{Transport: l}, Get: l.get, RowShare: 1})
	l.ack(0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	return l
}

func (l *lake) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	fmt.Fprintf(w, `{"metadata": {"current-snapshot-id": %[1]d, "snapshots": [
		{"snapshot-id": %[1]d, "sequence-number": %[1]d, "manifest-list": "list-%[1]d", "summary": {%[2]s}}]}}`, l.sequence, l.summary)
	return w.Result(), nil
}

func (l *lake) get(_ context.Context, url string) ([]byte, error) {
	if data, found := l.objects[url]; found {
		return data, nil
	}
	return nil, ErrMissing
}

func (l *lake) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lake) rows(first, end uint32) (rows []plantedRow) {
	for n := first; n < end; n++ {
		e := l.event(n)
		r := plantedRow{Offset: int64(n), TimestampUs: e.TimestampMs * 1000, Key: e.Key, Driver: new(string(e.Key))}
		if n%2 == 1 {
			r.Raw = new(string(e.Value))
		}
		for _, h := range e.Headers {
			r.Headers = append(r.Headers, plantedHeader{string(h.Key), h.Value})
		}
		rows = append(rows, r)
	}
	return rows
}

// publish makes a snapshot of the files current. They are called file-SEQUENCE-INDEX.
func (l *lake) publish(files ...[]plantedRow) {
	l.sequence++
	var entries []iceberg.ManifestEntry
	for i, rows := range files {
		var data bytes.Buffer
		l.must(parquet.Write(&data, rows, parquet.MaxRowsPerRowGroup(4)))
		path := fmt.Sprintf("file-%d-%d", l.sequence, i)
		l.objects[path] = data.Bytes()
		file, err := iceberg.NewDataFileBuilder(*iceberg.UnpartitionedSpec, iceberg.EntryContentData, path, iceberg.ParquetFile,
			nil, nil, nil, int64(len(rows)), int64(data.Len()))
		l.must(err)
		entries = append(entries, iceberg.NewManifestEntry(iceberg.EntryStatusADDED, &l.sequence, nil, nil, file.Build()))
	}
	var manifest, list bytes.Buffer
	path := fmt.Sprintf("manifest-%d", l.sequence)
	var manifests []iceberg.ManifestFile
	if len(entries) > 0 {
		written, err := iceberg.WriteManifest(path, &manifest, 2, *iceberg.UnpartitionedSpec, iceberg.NewSchema(0), l.sequence, entries)
		l.must(err)
		manifests = append(manifests, written)
	}
	l.must(iceberg.WriteManifestList(2, &list, l.sequence, nil, &l.sequence, 0, manifests))
	l.objects[path], l.objects[fmt.Sprintf("list-%d", l.sequence)] = manifest.Bytes(), list.Bytes()
}

// check returns a nil Coverage for a snapshot that cannot be read.
func (l *lake) check(namespace string) (*Snapshot, *Coverage) {
	snapshot, err := l.tables.Load(l.t.Context(), "http://catalog", namespace, l.Topics[0])
	l.must(err)
	coverage, err := l.tables.Check(l.t.Context(), snapshot)
	if err != nil {
		l.t.Log(err)
	}
	return snapshot, coverage
}

func TestCheckerJudgesPlantedSnapshots(t *testing.T) {
	changed := func(change func(r *plantedRow)) func(*lake) {
		return func(l *lake) {
			rows := l.rows(0, 10)
			change(&rows[6])
			l.publish(rows)
		}
	}
	for name, test := range map[string]struct {
		namespace string
		plant     func(l *lake)
		want      []Promise
	}{
		"a prefix":            {Committed, func(l *lake) { l.publish(l.rows(3, 7), l.rows(0, 3)) }, nil},
		"a whole union read":  {Live, func(l *lake) { l.publish(l.rows(0, 7), l.rows(7, 10)) }, nil},
		"live without a tail": {Live, func(l *lake) { l.publish(l.rows(0, 9)) }, []Promise{UnionRead}},
		"a skipped range":     {Committed, func(l *lake) { l.publish(l.rows(0, 3), l.rows(4, 7)) }, []Promise{ExactTable}},
		"a repeated range":    {Committed, func(l *lake) { l.publish(l.rows(0, 5), l.rows(4, 7)) }, []Promise{ExactTable}},
		"a hole in a file":    {Committed, func(l *lake) { l.publish(append(l.rows(0, 3), l.rows(4, 7)...)) }, []Promise{ExactTable}},
		"a missing start":     {Committed, func(l *lake) { l.publish(l.rows(1, 7)) }, []Promise{ExactTable}},
		"a table that shrinks": {Committed, func(l *lake) {
			l.publish(l.rows(0, 7))
			l.check(Committed)
			l.publish(l.rows(0, 6))
		}, []Promise{ExactTable}},
		"a swept file":      {Committed, func(l *lake) { l.publish(l.rows(0, 7)); delete(l.objects, "file-1-0") }, []Promise{FilesKept}},
		"a truncated file":  {Committed, func(l *lake) { l.publish(l.rows(0, 7)); l.objects["file-1-0"] = []byte("PAR1") }, []Promise{WellFormed}},
		"a wrong key":       {Committed, changed(func(r *plantedRow) { r.Key = []byte("other") }), []Promise{SameBytes}},
		"a wrong timestamp": {Committed, changed(func(r *plantedRow) { r.TimestampUs += 1000 }), []Promise{SameBytes}},
		"a lost header":     {Committed, changed(func(r *plantedRow) { r.Headers = r.Headers[:2] }), []Promise{SameBytes}},
		"a wrong raw value": {Committed, changed(func(r *plantedRow) { r.Raw = new("{}") }), []Promise{SameBytes}},
		"a wrong column":    {Committed, changed(func(r *plantedRow) { r.Driver = new("other") }), []Promise{SameBytes}},
		"no value at all":   {Committed, changed(func(r *plantedRow) { r.Driver = nil }), []Promise{SameBytes}},
		"swapped rows": {Committed, func(l *lake) {
			rows := l.rows(0, 10)
			rows[2].Offset, rows[3].Offset = 3, 2
			l.publish(rows)
		}, []Promise{OneValue}},
		"rows that the stream lacks": {Committed, func(l *lake) { l.publish(l.rows(0, 11)) }, []Promise{EndOffset}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLake(t, 0)
			l.read(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			test.plant(l)
			if _, coverage := l.check(test.namespace); coverage == nil && test.want == nil {
				t.Error("the snapshot could not be read")
			}
			l.RequireAllRead()
			l.requireBroken(t, test.want...)
		})
	}
}

func TestLagIsTheAgeOfTheOldestMissingEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLake(t, 0)
		time.Sleep(20 * time.Second)
		l.ack(11, 11) // before the acknowledgement of offset 10
		l.ack(10, 10)
		time.Sleep(3 * time.Second)
		for _, step := range []struct {
			end uint32
			lag time.Duration
		}{{9, 23 * time.Second}, {10, 3 * time.Second}, {12, 0}} {
			l.publish(l.rows(0, step.end))
			snapshot, coverage := l.check(Committed)
			if lag, behind := snapshot.Lag(coverage); lag != step.lag || behind != (lag > 0) {
				t.Errorf("with %d rows: lag %v, behind %v; want %v", step.end, lag, behind, step.lag)
			}
		}
		l.requireBroken(t)
	})
}

func TestASnapshotMayStartLateOnlyAfterRetention(t *testing.T) {
	for wait, want := range map[time.Duration][]Promise{time.Second: {ExactTable}, time.Minute: nil} {
		synctest.Test(t, func(t *testing.T) {
			l := newLake(t, time.Minute)
			time.Sleep(wait)
			l.publish(l.rows(5, 10))
			l.check(Committed)
			l.requireBroken(t, want...)
		})
	}
}

func TestAnEmptiedTableIsBehindUnlessAllThatItLacksMayHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLake(t, time.Minute)
		wantBehind := func(want bool, why string) {
			t.Helper()
			snapshot, coverage := l.check(Committed)
			if _, behind := snapshot.Lag(coverage); behind != want {
				t.Errorf("behind is %v, though %s", behind, why)
			}
		}
		l.publish(l.rows(0, 5))
		time.Sleep(2 * time.Minute)
		wantBehind(true, "it keeps old rows and lacks newer ones")
		l.publish()
		wantBehind(false, "everything has expired")
		for n := uint32(10); n < 12; n++ {
			l.ack(int64(n), n)
			time.Sleep(time.Second)
		}
		wantBehind(true, "new events have come")
		l.requireBroken(t)
	})
}
