package tablefile

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// These use every form of the op that renders a value which its column shows otherwise.
func TestGoldenFilesOfRecodedValuesStillGiveTheirEvents(t *testing.T) {
	for name, c := range map[string]struct {
		schema shred.Schema
		value  string
	}{
		"avro": {
			shred.Schema{Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[
				{"name":"at","type":{"type":"long","logicalType":"timestamp-nanos"}},
				{"name":"opens","type":{"type":"int","connect.name":"io.debezium.time.Time"}},
				{"name":"closes","type":{"type":"long","connect.name":"io.debezium.time.NanoTime"}},
				{"name":"wide","type":{"type":"bytes","logicalType":"decimal","precision":78,"scale":2}},
				{"name":"padded","type":{"type":"fixed","name":"F","size":20,"logicalType":"decimal","precision":40,"scale":0}}]}`},
			"\xd0\x0f" + "\x96\x8c\x9c\x23" + "\x0d" + "\x04\xfb\x1e" + allOnes + allOnes + "\xff\xff\xff\x80",
		},
		"protobuf": {
			shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto3"; import "google/protobuf/struct.proto";
				message M { google.protobuf.Struct all = 1; google.protobuf.Value one = 2; google.protobuf.ListValue list = 3; }`},
			"\x00" + "\x0a\x1b" + "\x0a\x0e\x0a\x01z\x12\x09\x11" + onePt5 + "\x0a\x09\x0a\x01a\x12\x04\x1a\x02\n\"" +
				"\x12\x02\x08\x00" + "\x1a\x0c\x0a\x02\x20\x01\x0a\x02\x2a\x00\x0a\x02\x32\x00",
		},
		"json": {
			shred.Schema{Type: shred.JSON, Text: `{"properties":{
				"milli":{"type":"integer","title":"io.debezium.time.Timestamp"},"nano":{"type":"integer","title":"io.debezium.time.NanoTimestamp"}}}`},
			`{"milli":-1709288130123,"nano":1709288130123456000}`,
		},
	} {
		c.schema.ID = int(framed[len(framed)-1])
		events := []Event{{CommitMillis: 1_800_000_000_000, Record: record.Record{Value: []byte(framed + c.value)}}}
		fresh, info := write(t, layoutOf(t, c.schema), events, 50)
		if info.Counts != (Counts{Typed: 1}) {
			t.Fatalf("%s: %+v", name, info.Counts)
		}
		wantEvents(t, golden(t, name+"-recoded.parquet", fresh), nil, events)
	}
}
