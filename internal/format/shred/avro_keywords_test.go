package shred_test

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// usingTwice returns schemas whose fields a and b have a record of some name. One defines it, and the other has it from a reference.
func usingTwice(name, namespace string) map[string]shred.Schema {
	definition := fmt.Sprintf(`{"type":"record","name":%q,"namespace":%q,"fields":[{"name":"x","type":"int"}]}`, name, namespace)
	order := func(first string) string {
		return fmt.Sprintf(`{"type":"record","name":"Order","namespace":%q,"fields":[
			{"name":"a","type":%s},{"name":"b","type":%q},{"name":"c","type":["null",%[3]q]},{"name":"d","type":"int"}]}`, namespace, first, name)
	}
	holder := `{"type":"record","name":"Holder","fields":[{"name":"h","type":{"type":"array","items":` + definition + `}}]}`
	return map[string]shred.Schema{
		"defined":  {ID: 1, Text: order(definition)},
		"referred": {ID: 1, Text: order(`"` + name + `"`), References: []shred.Reference{{Name: "Holder", Text: holder}}},
	}
}

func TestAnAvroTypeMayBeNamedLikeAKeyword(t *testing.T) {
	for _, name := range []string{"Item", "array", "map", "record", "error", "enum", "fixed", "union"} {
		for _, namespace := range []string{"", "shop"} {
			for how, s := range usingTwice(name, namespace) {
				t.Run(namespace+"."+name+" "+how, func(t *testing.T) {
					want := row{"a": row{"x": int64(1)}, "b": row{"x": int64(2)}, "c": row{"x": int64(3)}, "d": int64(4)}
					example{"its value", string(frame(1)) + "\x02\x04\x02\x06\x08", "typed", want}.run(t, newTable(t, s))

					check(t, evolve.Check(s))
				})
			}
		}
	}
}

func TestAnAvroTypeThatIsNamedLikeAKeywordMayContainItself(t *testing.T) {
	const list = `{"type":"record","name":"array","fields":[{"name":"x","type":"int"},{"name":"next","type":["null","array"]}]}`
	for _, s := range []shred.Schema{{ID: 1, Text: list}, {ID: 1, Text: `"array"`, References: []shred.Reference{{Name: "array", Text: list}}}} {
		tb := evolvedTable(t, shred.Layout{Extra: true}, s)
		example{"its value", string(frame(1)) + "\x02\x00", "typed", row{"x": int64(1)}}.run(t, tb)
	}
}

func TestAReferredTypeThatIsNamedLikeAKeywordMayUseAnother(t *testing.T) {
	const holder = `{"type":"record","name":"Holder","fields":[
		{"name":"a","type":{"type":"enum","name":"Code","symbols":["A","B"]}},
		{"name":"b","type":{"type":"record","name":"error","fields":[{"name":"code","type":"Code"}]}}]}`
	s := shred.Schema{ID: 1, Text: `{"type":"record","name":"R","fields":[{"name":"e","type":"error"}]}`, References: []shred.Reference{{Name: "Holder", Text: holder}}}
	example{"its value", string(frame(1)) + "\x02", "typed", row{"e": row{"code": "B"}}}.run(t, newTable(t, s))
}

func TestAValueSubjectTakesATypeThatIsNamedArray(t *testing.T) {
	check(t, evolve.Check(usingTwice("array", "")["defined"]))
}

// An earlier release planned a use of the type "error" as a record without fields.
func TestAnEarlierReleasesPlanForATypeThatIsNamedLikeAKeywordIsRepaired(t *testing.T) {
	const order = `{"type":"record","name":"Order","fields":[
		{"name":"a","type":{"type":"record","name":"error","fields":[{"name":"x","type":"int"}]}},{"name":"b","type":%s}]}`
	old, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: 1, Text: fmt.Sprintf(order, `{"type":"record","name":"Empty","fields":[]}`)}})
	check(t, err)
	old.Edition = 0
	s := shred.Schema{ID: 1, Text: fmt.Sprintf(order, `"error"`)}

	l := evolve.Relate(old, old, map[int]shred.Schema{1: s})
	if b := l.Plans[0].Root.Fields[1]; len(b.Fields) == 0 || l.Refilled() != l.Version {
		t.Errorf("b is still read as a record without fields, or old rows stay as they are: %+v", l)
	}
	if shown, _ := l.Shown(shred.Naming{}); describe(shown) != "a struct<x int>, b struct<x int>" {
		t.Errorf("after the backfill the table has %s", describe(shown))
	}
	if _, unavailable := l.Shown(l.Naming(shred.Progress{Settled: old.Version})); len(unavailable) != 2 {
		t.Errorf("until then only %v are unavailable", unavailable)
	}
}
