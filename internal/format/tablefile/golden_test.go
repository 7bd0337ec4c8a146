package tablefile

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A golden file stands for those in users' buckets, so this flag only writes
// the ones that are missing.
// -create writes a new version's golden files; there is no measured gain. Off because a missing one must fail the
// test. Turn it on when you add a version. No journal entry covers it.
var create = flag.Bool("create", false, "write missing golden files")

func goldenSchemas(t failer) map[string]shred.Schema {
	text := func(name string) string {
		data, err := os.ReadFile("../shred/testdata/" + name)
		check(t, err)
		return string(data)
	}
	return map[string]shred.Schema{
		"json":     {ID: 1, Type: shred.JSON, Text: text("all.json")},
		"avro":     {ID: 1, Type: shred.Avro, Text: text("all.avsc")},
		"protobuf": {ID: 1, Type: shred.Protobuf, Text: text("all.proto")},
	}
}

const (
	framed  = "\x00\x00\x00\x00\x01"
	onePt5  = "\x00\x00\x00\x00\x00\x00\xf8\x3f"
	allOnes = "\xff\xff\xff\xff\xff\xff\xff\xff"
)

// Together these use every op and prefix of a shape.
var goldenValues = map[string][]string{
	"json": {
		`{"id":-12,"name":"plain é","price":12.50,"ok":true,"at":"2027-01-04T15:04:05.123456789+05:30","day":"2027-01-04",` +
			`"place":{"lat":0.10000000000000001,"tags":["a","b"]},"stops":[null,{"lat":1e-7}],"grid":[[1,2.0],[]],"scores":{"k":-0.0},"extra":[1, {}]}`,
		framed + `{"name": "\u00E9\uD83D\uDE00\n\u003C\/\u2028\u007F\u003D\"", "unknown": {"a": [1]}, "at": "1969-12-31 23:59:59.5Z", "grid": [[3, 4]]}`,
		"{\n  \"name\" : null,\n  \"ok\" : false,\n  \"price\" : 123456789.12345679\n}\n",
	},
	"avro": {
		framed + "\x17\x04\x02\x04hi\x01\x00\x00\xc0\x3f" + onePt5 + "\x02\xff\xab\xcd\x04\x02\xd0\x0f\x02" +
			"\x04\xfb\x2e" + "\x00\x00\x00\x00\x00\x00\x00\x30\x39" + "\x14\x80\x00\x00\x00\x00\x00\x00\x00\x00\x01" +
			"\x00" + onePt5 + "\x04\x02a\x02b\x00" + "\x01\x02\x00\x00" + "\x02\x02k" + onePt5 + "\x00" + "\x04\x02w" + "\x02",
	},
	"protobuf": {
		framed + "\x00" + "\x08\x07\x10" + allOnes + "\xff\x01\x1a\x02hi\x20\x01\x2d\x00\x00\xc0\x3f\x31" + onePt5 + "\x3a\x01\xff\x40\x01" +
			"\x4a\x05\x08\x01\x10\xcf\x0f\x52\x85\x01\x12\x82\x01" + fmt.Sprintf("%0130d", 0) + "\x62\x02\x01\x04\x6a\x0c\x0a\x01k\x11" + onePt5 +
			"\x90\x01" + allOnes + "\xff\x01\xa5\x01\xff\xff\xff\xff\xa9\x01" + allOnes + "\xc2\x01\x00\xf8\x07\x01",
		framed + "\x00",
	},
}

// goldenEvents has enough rows for dictionaries and deltas. Its last is unfit.
func goldenEvents(name string) (events []Event) {
	values := goldenValues[name]
	for i := range 61 {
		e := Event{Partition: int32(i / 40), Offset: record.Offset(100 + i), CommitMillis: 1_800_000_000_000}
		e.Timestamp, e.Key, e.Value = int64(i*i-1), fmt.Appendf(nil, "key %d", i), []byte(values[i%len(values)])
		if i == 60 {
			e.Timestamp, e.Key, e.Value = 1<<62, nil, []byte("?")
			e.Headers.Add([]byte("h\xff"), nil)
			e.Headers.Add([]byte("h"), []byte{})
		}
		events = append(events, e)
	}
	return events
}

func golden(t failer, name string, fresh []byte) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if errors.Is(err, os.ErrNotExist) && *create {
		data, err = fresh, os.WriteFile("testdata/"+name, fresh, 0o644)
	}
	check(t, err)
	return data
}

func TestGoldenFilesStillGiveTheirEvents(t *testing.T) {
	for name, schema := range goldenSchemas(t) {
		events := goldenEvents(name)
		fresh, info := write(t, layoutOf(t, schema), events, 50)
		if info.Counts != (Counts{Typed: 60, Unfit: 1}) {
			t.Fatalf("%s: %+v", name, info.Counts)
		}
		stored := golden(t, name+"-v1.parquet", fresh)
		wantEvents(t, stored, nil, events)

		// A layout stored with those files must still fold, and merge them.
		var layout Layout
		check(t, json.Unmarshal(golden(t, name+"-v1.layout", must(json.Marshal(layoutOf(t, schema)))), &layout))
		if _, got := write(t, layout, events, 50); !reflect.DeepEqual(got, info) {
			t.Errorf("%s: the stored layout writes %+v", name, got)
		}
		merged, _, err := merge(t, layout, [][]byte{stored}, maxWindowMemory)
		check(t, err)
		wantEvents(t, merged, nil, events)
	}
}

// FuzzFooter repairs the checksum, to reach the parser behind it.
func FuzzFooter(f *testing.F) {
	data, info := writeAt(f, level.Oldest, Layout{}, goldenEvents("json"), 30)
	footer := info.Footer.Of(data)
	f.Add(must(footerFormat.Open(footer[:len(footer)-lengthBytes])))
	holey, holeyInfo := writeWithHoles(f, Layout{}, goldenEvents("json"), goldenCause, 30)
	footer = holeyInfo.Footer.Of(holey)
	f.Add(must(footerFormat.Open(footer[:len(footer)-lengthBytes])))
	f.Fuzz(func(t *testing.T, payload []byte) {
		Open(payload)
		sealed := footerFormat.Seal(payload)
		footer, err := ParseFooter(le.AppendUint32(sealed, uint32(len(sealed)+lengthBytes)))
		if err != nil {
			return
		}
		for i, g := range footer.Groups {
			if found, ok := footer.Find(g.Runs[0].Partition, g.Runs[0].First); !ok || found != i {
				t.Fatalf("group %d found at %d", i, found)
			}
			if !g.SharesRowGroup() && g.Offset+g.Length <= int64(len(data)) {
				footer.Groups[i].checksum = crc32.Checksum(g.Of(data), castagnoli)
				if err := footer.Decode(i, g.Of(data), nil, func(*Event) error { return nil }); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
					t.Fatal(err)
				}
			}
		}
	})
}
