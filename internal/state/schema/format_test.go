package schema

import (
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

func pin[T any](t *testing.T, name string, format envelope.Format, value T) {
	golden.Equal(t, name, format.Marshal(value))
	var back T
	if err := format.Unmarshal(golden.File(t, name, format.Marshal(value)), &back); err != nil || !reflect.DeepEqual(back, value) {
		t.Errorf("%s reads as %+v, %v", name, back, err)
	}
}

// The schemas pin their GUIDs too: if one changed, a known schema would get a new id.
func TestStoredFormatsDoNotChange(t *testing.T) {
	r := New(newConfig())
	must(r.Register(ctx, "part", record("a")))
	for name, d := range map[string]Draft{
		"avro":     {Text: `["null", "R"]`, References: []Reference{{Name: "R", Subject: "part", Version: 1}}},
		"json":     {Type: shred.JSON, Text: `{"type": "object", "properties": {"a": {"maximum": 1.50}}}`},
		"protobuf": {Type: shred.Protobuf, Text: `syntax = "proto3"; message M { map<string, M> m = 1; }`},
	} {
		schema := *must(r.Register(ctx, name, d)).Schema
		schema.ID = 2
		if name == "protobuf" {
			schema.Verified = true // as format levels 4 and 5 stored it
			pin(t, "verified.bin", schemaFormat, schema)
			golden.Equal(t, "verified.bin", schema.encode())
			schema.Verified = false
		}
		pin(t, name+".bin", schemaFormat.At(1), schema)
		golden.Equal(t, name+".bin", schema.encode())
	}
	tagged := Draft{Text: `"int"`, Metadata: &Metadata{Tags: map[string][]string{"a": {"PII"}}, Properties: map[string]string{"p": "q"}, Sensitive: []string{"p"}}}
	schema := *must(r.Register(ctx, "tagged", tagged)).Schema
	pin(t, "metadata.bin", schemaFormat.At(2), schema)
	golden.Equal(t, "metadata.bin", schema.encode())
	subject := Subject{
		Name: "orders-value", Versions: []Version{{1, 7, Purged}, {2, 8, Deleted}, {3, 9, Live}},
		Level: Full, Mode: ReadOnly, Retired: []ID{7, 8}, Topic: topic.ID{1},
	}
	pin(t, "subject.bin", subjectFormat.At(1), subject)
	golden.Equal(t, "subject.bin", subject.encode())
	subject.Erased = []Version{{1, 6, Purged}}
	pin(t, "erased.bin", subjectFormat.At(2), subject)
	golden.Equal(t, "erased.bin", subject.encode())
	subject.Mended = map[ID]ID{8: 9}
	pin(t, "mended.bin", subjectFormat, subject)
	golden.Equal(t, "mended.bin", subject.encode())
	pin(t, "head.bin", headFormat.At(1), head{Changes: 2, Recent: []uint64{1 << 63, 5}})
	pin(t, "head-after-a-purge.bin", headFormat, head{Changes: 2, Recent: []uint64{1 << 63, 5}, Skipped: 9, FreedObjects: 3})
	pin(t, "freed.bin", freedFormat, Freed{&schema, []Holder{{Subject: "orders-value", Topic: topic.ID{1}}, {Subject: "shop.Order"}}})
}

func FuzzASetThatDecodesCanBeUsed(f *testing.F) {
	f.Add(`{"id":1,"type":"AVRO","text":"\"int\"","references":[{"id":1},{"id":5}]}`, `{"name":"s","versions":[{"number":1,"id":1}],"retired":[3]}`)
	f.Fuzz(func(t *testing.T, schema, subject string) {
		s := new(Set).next([]catalog.Item{
			{Key: idKey(1), Value: schemaFormat.Seal([]byte(schema))},
			{Key: subjectPrefix + "s", Value: subjectFormat.Seal([]byte(subject))},
		})
		if s.Damage() != nil {
			return
		}
		_, _ = grow(shred.Layout{}, s.tableSchemas("s", topic.ID{}), func(shred.Schema, error) {})
		_, _, _ = s.register(t.Context(), "s", Draft{}, must(s.resolve(record("a"), Live)))
		_, _, _ = s.deleteSubject("s", false, topic.ID{})
	})
}

func FuzzAFreedSchemaThatDecodesCanBeUsed(f *testing.F) {
	f.Add([]byte(`{"schema":{"id":1,"type":"AVRO","text":"\"int\"","references":[{"id":1}]},"holders":[{"subject":"s"}]}`))
	f.Add([]byte(`{"schema":null}`))
	r := New(newConfig())
	f.Fuzz(func(t *testing.T, payload []byte) {
		freed, err := decodeFreed(1, freedFormat.End(append(freedFormat.Begin(nil), payload...), 0))
		if err != nil {
			return
		}
		if around, err := r.Around(ctx, new(Set), freed.Schema); err == nil {
			_, _ = around.Parse(freed.Schema)
		}
	})
}
