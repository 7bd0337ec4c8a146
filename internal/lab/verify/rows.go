package verify

import (
	"bytes"
	"errors"

	"github.com/parquet-go/parquet-go"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// row is a table row as an analyst sees it.
type row struct {
	timestampUs        int64
	key, raw, keyField []byte
	headers            []larkfield.Header
}

// compareRows makes each row's event anew from its ID, and requires the row to agree with it.
func (t *Tables) compareRows(topic *Topic, path string, group parquet.RowGroup, partitions []int32, offsets []int64) error {
	rows, err := readRows(group, topic.Feed.Topic.KeyField)
	if err != nil {
		return err
	}
	var source larkfield.Source
	var compared int64
	for i := range rows {
		r, p := &rows[i], topic.Partitions[partitions[i]]
		if !p.judgedHere() {
			continue
		}
		compared++
		if r.raw != nil && topic.Feed.Topic.Schema != "" {
			t.rawRows.Add(1)
		}
		var id larkfield.ID
		named := len(r.headers) > 0
		if named {
			id, named = larkfield.ReadID(r.headers[0].Value)
		}
		if !named {
			t.checker.Violate(SameBytes, "%s: offset %d of %v has headers %q", path, offsets[i], p, r.headers)
			continue
		}
		if column := r.differsFrom(source.Make(topic.Feed, id, r.timestampUs/1000), p.Index); column != "" {
			t.checker.Violate(SameBytes, "%s: offset %d of %v has the wrong %s", path, offsets[i], p, column)
			continue
		}
		p.mu.Lock()
		agrees := p.place(offsets[i], id)
		p.mu.Unlock()
		if !agrees {
			t.checker.Violate(OneValue, "%s: offset %d of %v holds %v, but the stream has another event", path, offsets[i], p, id)
		}
	}
	t.comparedRows.Add(compared)
	return nil
}

// differsFrom names the first thing in which the row is not the event.
func (r *row) differsFrom(e *larkfield.Event, partition int32) string {
	sameHeaders := len(r.headers) == len(e.Headers)
	for i := 0; sameHeaders && i < len(e.Headers); i++ {
		sameHeaders = bytes.Equal(r.headers[i].Key, e.Headers[i].Key) && bytes.Equal(r.headers[i].Value, e.Headers[i].Value)
	}
	switch {
	case !sameHeaders || r.timestampUs%1000 != 0:
		return "headers or timestamp" // the first header's seal covers the timestamp
	case partition != e.Partition:
		return "partition"
	case !bytes.Equal(r.key, e.Key):
		return "key"
	case r.raw != nil && !bytes.Equal(r.raw, e.Value):
		return "raw value"
	case (r.raw == nil || r.keyField != nil) && !bytes.Equal(r.keyField, e.Key):
		return "typed column"
	}
	return ""
}

func readRows(group parquet.RowGroup, keyField string) ([]row, error) {
	rows := make([]row, group.NumRows())
	// scan tells visit each value's row, and its place in that row.
	scan := func(name, leaf string, visit func(r *row, nth int, v parquet.Value)) error {
		at, nth := -1, 0
		return scanColumn(group, name, leaf, func(v parquet.Value) {
			if nth++; v.RepetitionLevel() == 0 {
				at, nth = at+1, 0
			}
			if !v.IsNull() && at >= 0 {
				visit(&rows[at], nth, v)
			}
		})
	}
	const arenaBytes, usualHeaders = 64 << 10, 3
	arena := []byte{}
	own := func(v parquet.Value) []byte {
		b := v.ByteArray()
		if len(b) > cap(arena)-len(arena) {
			arena = make([]byte, 0, max(len(b), arenaBytes))
		}
		arena = append(arena, b...)
		return arena[len(arena)-len(b) : len(arena) : len(arena)]
	}
	headers := make([]larkfield.Header, usualHeaders*len(rows))
	for i := range rows {
		rows[i].headers = headers[usualHeaders*i:][:0:usualHeaders]
	}

	// A file from before its topic had a schema has no typed columns.
	err := scan(keyField, "", func(r *row, _ int, v parquet.Value) { r.keyField = own(v) })
	if errors.Is(err, errNoColumn) {
		err = nil
	}
	return rows, errors.Join(err,
		scan("_kafka_timestamp", "", func(r *row, _ int, v parquet.Value) { r.timestampUs = v.Int64() }),
		scan("_kafka_key", "", func(r *row, _ int, v parquet.Value) { r.key = own(v) }),
		scan("_kafka_value", "", func(r *row, _ int, v parquet.Value) { r.raw = own(v) }),
		scan("_kafka_headers", "key", func(r *row, _ int, v parquet.Value) {
			r.headers = append(r.headers, larkfield.Header{Key: own(v)})
		}),
		scan("_kafka_headers", "value", func(r *row, nth int, v parquet.Value) {
			if nth < len(r.headers) {
				r.headers[nth].Value = own(v)
			}
		}))
}
