package shred_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func withKeys(t failer, l shred.Layout, schemas ...shred.Schema) shred.Layout {
	for _, s := range schemas {
		var err error
		l, err = evolve.WithKey(l, s, l.Version+1, s.GUID)
		check(t, err)
	}
	return l
}

func TestAKeyThatNamesASchemaIsShownAsText(t *testing.T) {
	guid := uuid.New()
	keyed := withKeys(t, shred.Layout{Extra: true},
		shred.Schema{ID: 2, Type: shred.Avro, GUID: guid, Text: `{"type":"record","name":"Key","fields":[{"name":"id","type":"int"}]}`},
		shred.Schema{ID: 3, Type: shred.Avro, Text: `["null","string"]`},
		shred.Schema{ID: 4, Type: shred.Avro, Text: `{"type":"record","name":"Key","fields":[{"name":"value","type":` + variableScale + `}]}`},
		protobufFile(5, `message Key { string city = 1; int64 id = 2; } message Other { bool odd = 1; }`),
		shred.Schema{ID: 6, Type: shred.JSON, Text: `{}`},
		shred.Schema{ID: 7, Type: shred.Avro, Text: `"long"`},
		protobufFile(8, `message Order { OrderId id = 1; } message OrderId { int32 id = 1; }`),
	)
	tb := evolvedTable(t, keyed, shred.Schema{ID: 1, Text: `{"type":"record","name":"R","fields":[{"name":"city","type":"string"}]}`})
	for _, c := range []struct {
		key, header []byte
		want        any
	}{
		{key: frame(2, 0xa4, 0x10), want: `{"id":1042}`},
		{key: []byte{0xa4, 0x10}, header: append([]byte{shred.NamedByGUID}, guid[:]...), want: `{"id":1042}`},
		{key: frame(3, []byte("\x02"+avroSized(`drv "<17>"`))...), want: `drv "<17>"`},
		{key: frame(3, 2, 0), want: ""},
		{key: frame(3, 0)},
		{key: frame(4, 2, 2, 15), want: `{"value":"1.5"}`},
		{key: frame(5, 0, 0x10, 7), want: `{"city":"","id":7}`},
		{key: frame(6, []byte(`{"id": 1}`)...), want: `{"id": 1}`},
		{key: frame(6, []byte(`"a\n"`)...), want: "a\n"},
		{key: frame(6, '{')},
		{key: frame(7, 3), want: "-2"},
		{key: frame(8, 2, 2, 8, 7), want: `{"id":7}`},
		{key: frame(8, 0, 0x0a, 2, 8, 7), want: `{"id":{"id":7}}`},
		{key: frame(2, 0xa4)},
		{key: frame(9, 2)},
		{key: []byte("plain")},
		{header: frame(2)},
	} {
		tb.shredder.SetKey(c.key, c.header)
		example{string(c.key), string(frame(1)) + avroSized("Oslo"), "typed", row{"city": "Oslo", shred.KeyColumn: c.want}}.run(t, tb)
		_, tombstone := tb.shred(t, nil)
		wantColumns(t, c.key, tombstone[shred.KeyColumn], c.want)
	}
}

func TestKeysAloneLeaveValuesWhole(t *testing.T) {
	keyed := withKeys(t, shred.Layout{Extra: true}, shred.Schema{ID: 2, Type: shred.Avro, Text: `"int"`})
	survey, tb := new(shred.Survey), evolvedTable(t, keyed)
	tb.shredder.SetKey(frame(2, 2), nil)
	for _, v := range []*shred.Survey{nil, survey} {
		tb.shredder.Survey(v)
		example{"an object", `{"qty":2}`, "raw", row{shred.KeyColumn: "1", "_kafka_extra": nil}}.run(t, tb)
		example{"text", "hello", "raw", row{shred.KeyColumn: "1"}}.run(t, tb)
	}

	tb = evolvedTable(t, infer.Infer(keyed, survey))
	tb.shredder.SetKey(frame(2, 2), nil)
	example{"once inferred", `{"qty":2}`, "typed", row{shred.KeyColumn: "1", "qty": 2.0}}.run(t, tb)
}

func TestAKeyWhoseMessageFindsNoRoomGivesItsRowAnError(t *testing.T) {
	var fields strings.Builder
	for number := 1; number <= 400; number++ {
		fmt.Fprintf(&fields, "int32 field_%d = %d; ", number, number)
	}
	keyed := withKeys(t, shred.Layout{Extra: true},
		protobufFile(2, "message All { Small a = 1; Large b = 2; } message Small { int32 id = 1; } message Large { "+fields.String()+"}"))
	tb := evolvedTable(t, keyed, shred.Schema{ID: 1, Text: `"int"`})
	tb.shredder.SetKey(frame(2, 2, 2, 8, 7), nil)
	example{"with room", string(frame(1, 2)), "typed", row{"value": int64(1), shred.KeyColumn: `{"id":7}`}}.run(t, tb)
	tb.shredder.SetKey(frame(2, 2, 4, 8, 7), nil)
	example{"without", string(frame(1, 2)), shred.KeyColumn + ": the table has no room to describe this key's message", row{"value": int64(1)}}.run(t, tb)
}
