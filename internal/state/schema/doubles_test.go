package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func avroPrice(record, kind string) Draft {
	return Draft{Text: fmt.Sprintf(`{"type":"record","name":%q,"fields":[{"name":"price","type":%s}]}`, record, kind)}
}

func jsonPrice(kind string) Draft {
	return Draft{Type: shred.JSON, Text: `{"properties":{"price":` + kind + `}}`}
}

// ordersWith returns a registry whose topic has these versions, with ids from 1, and no layout yet.
func ordersWith(versions ...Draft) *Registry {
	r := registryWithOrders()
	must(r.SetLevel(ctx, "orders-value", None))
	for _, d := range versions {
		must(r.Register(ctx, "orders-value", d))
	}
	return r
}

// typesOf spells out columns with their types.
func typesOf(columns []column.Column) string {
	var all []string
	for _, c := range columns {
		if len(c.Children) > 0 {
			all = append(all, c.Name+"<"+typesOf(c.Children)+">")
		} else {
			all = append(all, c.Name+":"+string(c.Kind))
		}
	}
	return strings.Join(all, " ")
}

const avroFiveAndAHalf = "\x00\x00\x00\x00\x00\x00\x16\x40"

func TestANewTableHasEveryNumberInTheColumnOfItsFieldsName(t *testing.T) {
	protobuf := func(kind string) Draft {
		return Draft{Type: shred.Protobuf, Text: `syntax = "proto3"; message R { ` + kind + ` price = 1; }`}
	}
	within := func(kind string) Draft {
		return avroPrice("R", avroPrice("Inner", kind).Text)
	}
	for name, c := range map[string]struct {
		versions []Draft
		columns  string
		filled   map[string]string // by a value that begins with its schema's id
	}{
		"Avro": {
			[]Draft{avroPrice("R", `"int"`), avroPrice("R", `["null","double"]`)}, "price:double price_int:int",
			map[string]string{"\x01\x0e": "price price_int", "\x02\x02" + avroFiveAndAHalf: "price"},
		},
		"Avro, by way of a long": {
			[]Draft{avroPrice("R", `"int"`), avroPrice("R", `"long"`), avroPrice("R", `"double"`)}, "price:double price_long:long",
			map[string]string{"\x01\x0e": "price price_long", "\x02\x0e": "price price_long", "\x03" + avroFiveAndAHalf: "price"},
		},
		"Avro, in a record": {
			[]Draft{within(`"long"`), within(`"double"`)}, "price<price:double price_long:long>",
			map[string]string{"\x01\x0e": "price price_long", "\x02" + avroFiveAndAHalf: "price"},
		},
		"Avro, in a list": {
			[]Draft{avroPrice("R", `{"type":"array","items":"int"}`), avroPrice("R", `{"type":"array","items":"double"}`)},
			"price<element:double> price_list<element:int>", map[string]string{"\x01\x02\x0e\x00": "element element"},
		},
		"Protobuf": {
			[]Draft{protobuf("int64"), protobuf("double")}, "price:double price_long:long",
			map[string]string{"\x01\x00\x08\x07": "price price_long", "\x02\x00\x09" + avroFiveAndAHalf: "price"},
		},
		"JSON": {
			[]Draft{jsonPrice(`{"type":"integer"}`), jsonPrice(`{"type":"number"}`)}, "price:double price_long:long",
			map[string]string{"\x01" + `{"price":7}`: "price price_long", "\x01" + `{"price":9007199254740993}`: "price_long", "\x02" + `{"price":5.5}`: "price"},
		},
		"JSON, in a list": {
			[]Draft{jsonPrice(`{"type":"array","items":{"type":"integer"}}`), jsonPrice(`{"type":"array","items":{"type":"number"}}`)},
			"price<element:double> price_list<element:long>", map[string]string{"\x01" + `{"price":[7]}`: "element element"},
		},
	} {
		r := ordersWith(c.versions...)
		for value, want := range c.filled {
			framed := []byte("\x00\x00\x00\x00" + value)
			layout, filled := foldOrders(r, shred.Layout{Extra: true}, framed)
			shown, _ := layout.Shown(shred.Naming{})
			if got := typesOf(shown); got != c.columns || strings.Join(filled, " ") != want {
				t.Errorf("%s: %q is in %v of %s; want %s of %s", name, value, filled, got, want, c.columns)
			}

			// A repair has only the columns of the files.
			_, filled = foldOrders(r, shred.Layout{Extra: true, Typed: layout.Typed}, framed)
			if !strings.HasPrefix(strings.Join(filled, " "), want) {
				t.Errorf("%s: after a repair %q is in %v; want %s", name, value, filled, want)
			}
		}
	}
}

func TestADoubleTakesAFieldsNameWithTheIntegersOfAllItsRecords(t *testing.T) {
	integer, double := avroPrice("R", `"int"`), avroPrice("R", `"double"`)
	const moved = "price:double price_int:int"
	want := func(why string, r *Registry, old shred.Layout, columns string) shred.Layout {
		t.Helper()
		layout, filled := foldOrders(r, old, []byte{0, 0, 0, 0, 1, 14})
		shown, _ := layout.Shown(shred.Naming{})
		if got := typesOf(shown); got != columns || len(filled) == 0 || filled[0] != "price" {
			t.Errorf("%s: an integer is in %v of %s", why, filled, got)
		}
		return layout
	}
	empty := shred.Layout{Extra: true}

	want("the double is another record's", ordersWith(integer, avroPrice("Refund", `"double"`)), empty, moved)
	want("another record has integers too", ordersWith(integer, double, avroPrice("Refund", `"int"`)), empty, moved)
	want("the double is JSON's", ordersWith(integer, jsonPrice(`{"type":"number"}`)), empty, moved)

	hasTheName := Draft{Text: `{"type":"record","name":"R","fields":[{"name":"price","type":"double"},{"name":"PRICE_INT","type":"string"}]}`}
	want("the other name is taken", ordersWith(integer, hasTheName), empty, "price:double price_int_2:int PRICE_INT:string")

	r := ordersWith(integer, double)
	must(r.DeleteVersion(ctx, "orders-value", 2, false))
	want("the double was rolled back, and events may name it", r, empty, moved)

	r = ordersWith(integer)
	shown := want("there is one version", r, empty, "price:int")
	must(r.Register(ctx, "orders-value", double))
	want("the column has been shown", r, shown, moved)
}
