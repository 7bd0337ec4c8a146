package schema

import (
	"strings"
	"testing"

	kafka "github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func TestTheFirstEventsVersionHasTheColumnOfItsFieldsName(t *testing.T) {
	avro := func(kinds ...string) (versions []Draft) {
		for _, kind := range kinds {
			versions = append(versions, avroPrice("R", kind))
		}
		return versions
	}
	protobuf := func(kind string) Draft {
		return Draft{Type: shred.Protobuf, Text: `syntax = "proto3"; message R { ` + kind + ` price = 1; }`}
	}
	within := func(kind string) string { return avroPrice("Inner", kind).Text }
	list := func(kind string) string { return `{"type":"array","items":` + kind + `}` }
	const integer, text, double = `"int"`, `"string"`, `"double"`
	for _, c := range []struct {
		versions               []Draft
		value, columns, filled string // the value begins with its schema's id
	}{
		{avro(integer, text), "\x01\x0e", "price:int price_string:string", "price"},
		{avro(integer, text), "\x02\x02a", "price:string price_int:int", "price"},
		{avro(integer, text, `"boolean"`), "\x03\x01", "price:boolean price_string:string price_int:int", "price"},
		{avro(integer, double, text), "\x01\x0e", "price:double price_int:int price_string:string", "price price_int"},
		{avro(integer, double, text), "\x03\x02a", "price:string price_int:int price_double:double", "price"},
		{avro(within(integer), within(text)), "\x02\x02a", "price<price:string price_int:int>", "price"},
		{avro(within(integer), text), "\x02\x02a", "price:string price_struct<price:int>", "price"},
		{avro(list(integer), list(text)), "\x02\x02\x02a\x00", "price<element:string> price_list<element:int>", "element"},
		{[]Draft{protobuf("int64"), protobuf("string")}, "\x02\x00\x0a\x01a", "price:string price_long:long", "price"},
		{[]Draft{jsonPrice(`{"type":"string"}`), jsonPrice(`{"type":"integer"}`)}, "\x02" + `{"price":7}`, "price:long price_string:string", "price"},
		// Other binary values can begin as if they named a schema.
		{avro(integer, text), "\x02\x7f", "price:int price_string:string", ""},
	} {
		r, framed := ordersWith(c.versions...), []byte("\x00\x00\x00\x00"+c.value)
		survey := new(shred.Survey)
		writer := must(tablefile.NewWriter(shred.Layout{Extra: true}))
		writer.Survey(survey)
		must(0, writer.Add(0, 0, 0, &kafka.Record{Value: framed}))
		must(0, r.Sync(ctx))
		first := must(r.Evolve("orders", shred.Layout{Extra: true}, survey.Schemas()))

		// A repair has only the columns of the files.
		for _, old := range []shred.Layout{first, {Extra: true, Typed: first.Typed}} {
			layout, filled := foldOrders(r, old, framed)
			if got := typesOf(layout.Typed); got != c.columns || strings.Join(filled, " ") != c.filled {
				t.Errorf("with %d plans, %q is in %v of %s; want %s of %s", len(old.Plans), c.value, filled, got, c.filled, c.columns)
			}
		}
	}
}
