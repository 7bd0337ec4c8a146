package tablefile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/knownbug"
)

// firstTyped returns the first typed column, as an engine finds it in Parquet's footer.
func firstTyped(data []byte) *parquet.Column {
	columns := must(parquet.OpenFile(bytes.NewReader(data), int64(len(data)))).Root().Columns()
	return columns[slices.IndexFunc(columns, func(c *parquet.Column) bool { return c.ID() == column.FirstTypedID })]
}

// Every release takes a file for damaged unless Parquet's footer is just what it would write itself.
func TestParquetsFooterKeepsANameThatPyArrowRefuses(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"file":{"type":"string"}}}`})
	// An earlier release gave such a field a column.
	layout.Typed[0].Name = "__filename"
	layout.Plans[0].Root.Fields[0].Name = "__filename"
	events := eventsOf(`{"__filename":"a.txt"}`)
	data, info := write(t, layout, events, 1)

	if name := firstTyped(data).Name(); name != "__filename" || info.Counts.Typed != 1 {
		t.Errorf("Parquet's footer has %s, and the rows are %+v", name, info.Counts)
	}
	wantEvents(t, data, nil, events)
	clear(info.Footer.Of(data))
	if got := scavenged(t, data, layout, nil); len(got) != 1 || !isPrefix(got, events) {
		t.Errorf("without Tarn's footer the file gives %v", got)
	}
}

// A streaming read of Spark or Flink keeps the schema with which it began, and casts each file's values to that.
func TestARunningStreamCanReadAColumnThatHasBeenWidened(t *testing.T) {
	narrow, wide := avroVersion(`{"name":"n","type":"int"}`), avroVersion(`{"name":"n","type":"long"}`)
	began := related(Layout{Extra: true}, narrow)
	before, _ := write(t, began, eventsOf("\x00\x00\x00\x00\x01\x02"), 1)
	after, _ := write(t, related(began, narrow, wide), eventsOf("\x00\x00\x00\x00\x02\x80\x80\x80\x80\x20"), 1)

	var verdict error
	if was, is := firstTyped(before).Type().Kind(), firstTyped(after).Type().Kind(); was != is {
		verdict = fmt.Errorf("a stream that began with %v meets %v", was, is)
	}
	knownbug.Shows(t, verdict)
}
