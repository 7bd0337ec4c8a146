package tablefile

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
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

// The golden file is from a release that gave such a field a column, and wrote its name as it is.
func TestAFileWithANameThatPyArrowRefusesIsSoundAndIsReplaced(t *testing.T) {
	schema := shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"file":{"type":"string"}}}`}
	old := withExtra(layoutOf(t, schema))
	old.Typed[0].Name = "__filename"
	old.Plans[0].Root.Fields[0].Name = "__filename"
	schema.Text = strings.Replace(schema.Text, "file", "__filename", 1)
	layout := related(old, schema)

	events := eventsOf(`{"__filename":"a.txt"}`)
	before := must(os.ReadFile("testdata/reserved-v2.parquet"))
	after, info, gained := rewrite(t, layout, before, RewriteOptions{Refill: true})
	if was, is := firstTyped(before).Name(), firstTyped(after).Name(); was != "__filename" || is != "filename_32" || gained == 0 {
		t.Errorf("Parquet's footer had %s, and has %s; %d rows gained", was, is, gained)
	}
	if shown, _ := layout.Shown(shred.Naming{}); shown[0].Name != "filename_32" || column.Filled(info.Stats, shown[0].ID) != 1 {
		t.Errorf("the table has %+v, and the file %+v", shown, info.Stats)
	}
	for _, data := range [][]byte{before, after} {
		wantEvents(t, data, nil, events)
		clear(must(Describe(data, int64(len(data)))).Footer.Of(data))
		if got := scavenged(t, data, layout, nil); len(got) != 1 || !isPrefix(got, events) {
			t.Errorf("without Tarn's footer the file gives %v", got)
		}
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
