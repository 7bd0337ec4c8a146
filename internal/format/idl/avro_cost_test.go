package idl

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// ring is a cycle of records that differ only in their namespace, each with a field that leads to the next.
// Two rings whose lengths have no common factor meet in every pair of their records.
func ring(length int, field string) string {
	var definitions []string
	link := func(to int) string { return fmt.Sprintf(`{"name":%q,"type":["null","n%d.R"]}`, field, to) }
	for i := 1; i < length; i++ {
		definitions = append(definitions, fmt.Sprintf(`{"name":"d%d","type":{"type":"record","name":"n%[1]d.R","fields":[%s]}}`, i, link(i-1)))
	}
	return fmt.Sprintf(`{"type":"record","name":"n0.R","fields":[
		{"name":"definitions%d","default":null,"type":["null",{"type":"record","name":"Definitions","fields":[%s]}]},%s]}`,
		length, strings.Join(definitions, ","), link(length-1))
}

func FuzzComparingCyclicAvroSchemasTakesBoundedWork(f *testing.F) {
	f.Add(uint16(1800), uint16(1799), uint8(1))
	f.Add(uint16(1800), uint16(1800), uint8(1))
	f.Add(uint16(101), uint16(100), uint8(200))
	f.Add(uint16(3), uint16(2), uint8(1))
	f.Fuzz(func(t *testing.T, readers, writers uint16, nameBytes uint8) {
		const longest = 1800
		field := strings.Repeat("x", max(1, int(nameBytes)))
		lengths := [2]int{min(max(1, int(readers)), longest), min(max(1, int(writers)), longest)}
		var types [2]*avroschema.Type
		for i, length := range lengths {
			schema, err := Parse(shred.Avro, ring(length, field), nil)
			if err != nil {
				t.Fatal(err)
			}
			types[i] = schema.parsed.(*avroschema.Type)
		}

		var err error
		withinMemory(t, "the comparison", func() { err = types[0].CanRead(types[1]) })
		// Any ring can read any other, so the only possible refusal is for the cost.
		mustPass := lengths[0] == lengths[1] || lengths[0]*lengths[1] < 15_000
		if err != nil && (mustPass || !strings.Contains(err.Error(), "too intricate")) {
			t.Errorf("rings of %v: %.200s", lengths, err)
		}
	})
}

func TestAliasesInManyUnionsTakeBoundedWork(t *testing.T) {
	writer := `{"type":"record","name":"R","fields":[` + series(1500, `{"name":"f%[1]d","type":"null"}`, ",") + `]}`
	aliased := `{"type":"record","name":"B","aliases":[` + series(10_000, `"a%[1]d"`, ",") + `],"fields":[]}`
	reader := `{"type":"record","name":"R","fields":[{"name":"b","default":null,"type":["null",` + aliased + `]},` +
		series(1500, `{"name":"f%[1]d","type":["null","B"]}`, ",") + `]}`
	var types []*avroschema.Type
	for _, text := range []string{reader, writer} {
		schema, err := Parse(shred.Avro, text, nil)
		if err != nil {
			t.Fatal(err)
		}
		types = append(types, schema.parsed.(*avroschema.Type))
	}
	withinMemory(t, "the comparison", func() {
		if err := types[0].CanRead(types[1]); err != nil && !strings.Contains(err.Error(), "too intricate") {
			t.Error(err)
		}
	})
}
