package interop

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"

	"github.com/bufbuild/protocompile"
	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/sr"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"
)

type row = map[string]any

// A format writes the same trips in one schema language. The second version
// of each schema adds "tip" and "stops.lon", and widens "seq" where it can.
type format struct {
	topic    string
	typ      sr.SchemaType
	versions [2]string
	// encoder returns a function that encodes a trip. That may add to the trip
	// the columns that only this format has, as engines should read them.
	encoder func(t *testing.T, schema string) func(i int, trip row) []byte
	extra   string // those columns
}

// trip returns event i as engine.py should report it.
func trip(i, version int) row {
	stops := []any{}
	for n := range i % 3 {
		stop := row{"lat": float64(i) + float64(n)/8}
		if stops = append(stops, stop); version > 0 {
			stop["lon"] = -float64(i)
		}
	}
	r := row{
		"seq": i + version<<32, "city": []string{"Oslo", "Zürich", "東京"}[i%3], "paid": i%3 == 0,
		"speed": float64(i*i) / 100, "seen": tripTime(i).Format("2006-01-02T15:04:05.000000Z"),
		"stops": stops, "tags": row{fmt.Sprint("k", i%2): "v"},
	}
	if i%4 > 0 {
		r["note"] = fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15)
	}
	if version > 0 {
		r["tip"] = i % 5
	}
	return r
}

func tripTime(i int) time.Time { return time.UnixMilli(1_800_000_000_000 + int64(i)*1001).UTC() }

func jsonSchema(stop, more string) string {
	return `{"type":"object","additionalProperties":false,"properties":{"seq":{"type":"integer"},"city":{"type":"string"},"paid":{"type":"boolean"},
		"speed":{"type":"number"},"seen":{"type":"string","format":"date-time"},"note":{"type":"string"},
		"stops":{"type":"array","items":{"type":"object","additionalProperties":false,"properties":{"lat":{"type":"number"}` + stop + `}}},
		"tags":{"type":"object","additionalProperties":{"type":"string"}}` + more + `}}`
}

func avroSchema(seq, ratio, stop, more string) string {
	return `{"type":"record","name":"Trip","fields":[{"name":"seq","type":"` + seq + `"},{"name":"city","type":"string"},
		{"name":"paid","type":"boolean"},{"name":"speed","type":"double"},{"name":"note","type":["null","string"],"default":null},
		{"name":"seen","type":{"type":"long","logicalType":"timestamp-millis"}},
		{"name":"stops","type":{"type":"array","items":{"type":"record","name":"Stop","fields":[{"name":"lat","type":"double"}` + stop + `]}}},
		{"name":"tags","type":{"type":"map","values":"string"}},{"name":"ratio","type":"` + ratio + `"},{"name":"token","type":"bytes"},
		{"name":"due","type":{"type":"int","logicalType":"date"}},
		{"name":"fee","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
		{"name":"fare","type":{"type":"bytes","logicalType":"decimal","precision":18,"scale":2}},
		{"name":"total","type":{"type":"bytes","logicalType":"decimal","precision":30,"scale":2}}` + more + `]}`
}

func protobufSchema(seq, stop, more string) string {
	return `syntax = "proto3"; import "google/protobuf/timestamp.proto";
		message Trip { ` + seq + ` seq = 1; string city = 2; bool paid = 3; double speed = 4; google.protobuf.Timestamp seen = 5;
			optional string note = 6; repeated Stop stops = 7; map<string, string> tags = 8; uint64 meters = 9; Mode mode = 10; ` + more + ` }
		message Stop { double lat = 1; ` + stop + ` }
		enum Mode { BIKE = 0; CAR = 1; }`
}

var formats = []format{{
	topic: "json_trips", typ: sr.TypeJSON,
	versions: [2]string{jsonSchema("", ""), jsonSchema(`,"lon":{"type":"number"}`, `,"tip":{"type":"integer"}`)},
	encoder: func(t *testing.T, _ string) func(int, row) []byte {
		return func(_ int, trip row) []byte { return marshal(t, trip) }
	},
}, {
	topic: "avro_trips", typ: sr.TypeAvro, extra: ",ratio,token,due,fee,fare,total",
	versions: [2]string{avroSchema("int", "float", "", ""),
		avroSchema("long", "float", `,{"name":"lon","type":["null","double"],"default":null}`, `,{"name":"tip","type":["null","int"],"default":null}`)},
	encoder: func(t *testing.T, text string) func(int, row) []byte {
		schema := avro.MustParse(text)
		return func(i int, trip row) []byte {
			seen, amount, token := trip["seen"], big.NewRat(int64(i*37-500), 100), []byte{byte(i), 0xff}
			due := tripTime(1000 * i).Truncate(24 * time.Hour)
			trip["seen"], trip["ratio"], trip["token"], trip["due"] = tripTime(i), float64(i)/4, token, due
			trip["fee"], trip["fare"], trip["total"] = amount, amount, amount
			body, err := schema.Encode(trip)
			harness.Must(t, err)
			digits := amount.FloatString(2)
			trip["seen"], trip["token"], trip["due"] = seen, hex.EncodeToString(token), due.Format(time.DateOnly)
			trip["fee"], trip["fare"], trip["total"] = digits, digits, digits
			return body
		}
	},
}, {
	topic: "protobuf_trips", typ: sr.TypeProtobuf, extra: ",meters,mode",
	versions: [2]string{protobufSchema("int32", "", ""), protobufSchema("int64", "optional double lon = 2;", "optional int32 tip = 11;")},
	encoder: func(t *testing.T, text string) func(int, row) []byte {
		source := &protocompile.SourceResolver{Accessor: protocompile.SourceAccessorFromMap(map[string]string{"trip.proto": text})}
		files, err := (&protocompile.Compiler{Resolver: protocompile.WithStandardImports(source)}).Compile(t.Context(), "trip.proto")
		harness.Must(t, err)
		return func(i int, trip row) []byte {
			trip["meters"], trip["mode"] = fmt.Sprint(-uint64(i)), []string{"BIKE", "CAR"}[i%2]
			m := dynamicpb.NewMessage(files[0].Messages().Get(0))
			harness.Must(t, protojson.Unmarshal(marshal(t, trip), m))
			body, err := proto.MarshalOptions{}.MarshalAppend([]byte{0}, m) // the first message
			harness.Must(t, err)
			return body
		}
	},
}}

func marshal(t *testing.T, v any) []byte {
	text, err := json.Marshal(v)
	harness.Must(t, err)
	return text
}
