package shred_test

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestAnAvroSchemaWithAHarmlessMistakeTypesItsRows(t *testing.T) {
	for _, rest := range []string{
		`"fields":[{"name":"größe","type":"string","default":null}]`,
		`"namespace":"team.order-service","fields":[{"name":"größe","type":"string"}]`,
		`"namespace":null,"fields":[{"name":"größe","aliases":["größe"],"type":{"type":"string","name":"S"}}]`,
		`"fields":[{"name":"größe","type":{"type":"bytes","logicalType":"decimal","precision":2,"scale":5}}]`,
	} {
		tb := evolvedTable(t, shred.Layout{Extra: true}, shred.Schema{ID: 1, Text: `{"type":"record","name":"R",` + rest + `}`})
		example{rest, string(frame(1)) + avroSized("XL"), "typed", row{"größe": "XL"}}.run(t, tb)
	}
}

func TestAValidDefaultBesideAnInvalidOneIsInOlderRows(t *testing.T) {
	const record = `{"type":"record","name":"R","namespace":"order-service","fields":[{"name":"id","type":"int"}`
	schemas := []shred.Schema{
		{ID: 1, Version: 1, Text: record + `]}`},
		{ID: 2, Version: 2, Text: record + `,{"name":"note","type":"string","default":null},{"name":"größe","type":"int","default":7}]}`},
	}
	l, err := evolve.Evolve(shred.Layout{Extra: true}, schemas)
	check(t, err)
	tb := evolvedTable(t, evolve.Relate(shred.Layout{Extra: true}, l, map[int]shred.Schema{1: schemas[0], 2: schemas[1]}))
	example{"an older row", string(frame(1, 2)), "typed", row{"note": nil, "größe": int64(7)}}.run(t, tb)
}

func TestAJSONSchemasRefGivesColumnsWhereverItPoints(t *testing.T) {
	for name, s := range map[string]shred.Schema{
		"under another keyword": {Text: `{"properties":{"v":{"$ref":"#/components/schemas/A"}},"components":{"schemas":{"A":{"type":"integer"}}}}`},
		"relative to an $id": {Text: `{"$id":"https://example.com/schemas/order","properties":{"v":{"$ref":"/schemas/a"}},
			"$defs":{"a":{"$id":"a","type":"integer"}}}`},
		"within a bundled schema": {Text: `{"$id":"https://example.com/order","properties":{"v":{"$ref":"a"}},
			"$defs":{"n":{"type":"string"},"a":{"$id":"https://example.com/a","$ref":"#/$defs/n","$defs":{"n":{"type":"integer"}}}}}`},
		"up to a reference": {
			Text:       `{"$id":"https://example.com/shop/order.json","properties":{"v":{"$ref":"../b.json"}}}`,
			References: []shred.Reference{{Name: "b", Text: `{"$id":"https://example.com/b.json","type":"integer"}`}},
		},
	} {
		s.ID, s.Type = 1, shred.JSON
		example{name, `{"v":5}`, "typed", row{"v": int64(5)}}.run(t, evolvedTable(t, shred.Layout{Extra: true}, s))
	}
}
