package idl

import (
	"encoding/base64"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Anybody who may read one topic can have a broker parse, compare and plan a schema.
// Without its bound, each of these takes gigabytes, or from minutes to years.

// series joins format for 1 to n. %[1]d is the number.
func series(n int, format, separator string) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = strings.ReplaceAll(format, "%[1]d", fmt.Sprint(i+1))
	}
	return strings.Join(parts, separator)
}

// withinMemory fails if do allocates more than a broker can spare four times over.
func withinMemory(t *testing.T, what string, do func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; mib > 256 {
		t.Errorf("%s allocated %d MiB", what, mib)
	}
}

func TestSchemasThatMultiplyInTheParserAreRefused(t *testing.T) {
	doubling := `{"type":"record","name":"r0","fields":[{"name":"a","type":"int","default":1}]}`
	for i := 1; i < 40; i++ {
		doubling = fmt.Sprintf(`{"type":"record","name":"r%d","fields":[{"name":"a","type":%s,"default":{}},{"name":"b","type":"r%d","default":{}}]}`, i, doubling, i-1)
	}
	nested := strings.Repeat(`{"b":null,"a":`, 40) + "null" + strings.Repeat("}", 40)
	long := strings.Repeat("n", 100_000)
	for name, c := range map[string]struct {
		language shred.Type
		text     string
		want     error
	}{
		"defaults that fill each other in": {shred.Avro, doubling, errDearDefaults},
		"unions in a default": {
			shred.Avro, `{"type":"record","name":"r","fields":[{"name":"a","type":["r","null"]},{"name":"b","type":["r","null"],"default":` + nested + `}]}`, errDearDefaults,
		},
		"a long namespace": {
			shred.Avro, `{"type":"record","name":"r","namespace":"` + long + `","fields":[` + series(4000, `{"name":"a%[1]d","type":"r"}`, ",") + `]}`, errLongName,
		},
		"a long message name": {shred.Protobuf, `syntax="proto3";message ` + long + "{" + series(8000, "int32 f%[1]d=%[1]d;", "") + "}", errLongName},
	} {
		withinMemory(t, name, func() {
			if _, err := Parse(c.language, c.text, nil); !errors.Is(err, evolve.ErrInvalid) || !strings.Contains(err.Error(), c.want.Error()) {
				t.Errorf("%s gave %.100v", name, err)
			}
		})
	}
}

func TestManySmallAvroReferencesAreRefused(t *testing.T) {
	var references []shred.Reference
	for i := range 250 {
		name := fmt.Sprint("X", i)
		references = append(references, shred.Reference{
			Name: name, Text: `{"type":"record","name":"` + name + `","fields":[` + series(250, `{"name":"a%[1]d","type":"int"}`, ",") + `]}`,
		})
	}
	withinMemory(t, "parsing", func() {
		if _, err := Parse(shred.Avro, `"X0"`, references); err == nil || !strings.Contains(err.Error(), errManyFields.Error()) {
			t.Errorf("got %v", err)
		}
	})
}

func TestPathsOfPublicImportsAreCountedBeforeTheyAreWalked(t *testing.T) {
	const header = `syntax="proto3";`
	// layered returns levels of two files, each of which imports both of the level below.
	layered := func(levels int) (top string, references []shred.Reference) {
		for i := range levels {
			a, b := fmt.Sprint("a", i), fmt.Sprint("b", i)
			references = append(references, shred.Reference{Name: a, Text: header + top}, shred.Reference{Name: b, Text: header + top})
			top = fmt.Sprintf(`import public %q; import public %q;`, a, b)
		}
		return top, references
	}
	imports, references := layered(40)
	user := header + imports + "message M{Missing x=1;}"
	descriptor, _ := proto.Marshal(&descriptorpb.FileDescriptorProto{
		Dependency: []string{"a39"}, Extension: []*descriptorpb.FieldDescriptorProto{{Name: new("x"), Number: new(int32(1)), Extendee: new("Missing")}},
	})
	references = append(references, shred.Reference{Name: "user", Text: user})
	for _, text := range []string{user, header + `import "user";`, base64.StdEncoding.EncodeToString(descriptor)} {
		if _, err := Parse(shred.Protobuf, text, references); err == nil || !strings.Contains(err.Error(), errDearImports.Error()) {
			t.Errorf("%s gave %v", text, err)
		}
	}
	if CheckCost(shred.Schema{Type: shred.Protobuf, Text: user, References: references}) == nil {
		t.Error("it would be parsed if it was stored")
	}

	imports, references = layered(5)
	if _, err := Parse(shred.Protobuf, header+"package com.example.orders;"+imports+"message M{"+series(5000, "M f%[1]d=%[1]d;", "")+"}", references); err != nil {
		t.Errorf("a large schema with a few public imports gave %v", err)
	}
}

func TestAComparisonCountsWhatItsStepsLookAt(t *testing.T) {
	tuple := `{"items":[` + series(50_000, "{}", ",") + `]}`
	patterns := `{"properties":{` + series(5000, `"p%[1]d":true`, ",") + `},"patternProperties":{"` + strings.Repeat("x{1000}", 3000) + `":true}}`
	included := `{"allOf":[` + series(80_000, "{}", ",") + `]}`
	for name, pair := range map[string][2]string{
		"an enum for each alternative": {`{"enum":[` + series(40_000, "%[1]d", ",") + `]}`, `{"anyOf":[` + series(20_000, `{"const":1}`, ",") + `]}`},
		"a long tuple":                 {tuple, tuple},
		"a pattern for each name":      {patterns, patterns},
		"a long allOf":                 {included, included},
	} {
		reader, writer := parse(t, shred.JSON, pair[0]), parse(t, shred.JSON, pair[1])
		withinMemory(t, name, func() {
			if reasons := reader.CannotRead(writer); len(reasons) != 1 || !strings.Contains(reasons[0], "too intricate") {
				t.Errorf("%s gave %.100q", name, reasons)
			}
		})
	}
}

func TestALargePlainSchemaStillCompares(t *testing.T) {
	properties := series(2000, `"p%[1]d":{"type":"string","maxLength":9,"description":"words"}`, ",") + "," + series(50, `"c%[1]d":{"$ref":"#/$defs/code"}`, ",")
	s := parse(t, shred.JSON, `{"type":"object","additionalProperties":false,"patternProperties":{"^x-[a-z]+$":true},"required":[`+series(2000, `"p%[1]d"`, ",")+
		`],"properties":{`+properties+`},"$defs":{"code":{"enum":[`+series(5000, `"c%[1]d"`, ",")+`]}}}`)
	if reasons := s.CannotRead(s); len(reasons) > 0 {
		t.Errorf("it cannot read itself: %q", reasons)
	}
}

func TestPlanningATableIsBoundedWhereTypesAreUsedOften(t *testing.T) {
	uses := `"allOf":[` + series(4000, `{"$ref":"#/definitions/d"}`, ",") + `]`
	for name, c := range map[string]struct {
		language shred.Type
		text     string
		want     error
	}{
		"properties": {shred.JSON, `{"definitions":{"d":{"properties":{` + series(9000, `"p%[1]d":true`, ",") + `}}},` + uses + `}`, evolve.ErrNotTable},
		"required names": {
			shred.JSON, `{"definitions":{"d":{"required":[` + series(25_000, `"a"`, ",") + `],"properties":{` + series(900, `"p%[1]d":true`, ",") + `}}},` + uses + `}`, evolve.ErrNotTable,
		},
		"a message in every plan": {
			shred.Protobuf, `syntax="proto3";message B{B b=9000;` + series(5000, "int32 f%[1]d=%[1]d;", "") + "}" + series(6000, "message M%[1]d{B b=1;}", ""), evolve.ErrNotTable,
		},
		"branches of one name": {shred.Avro, "[" + series(3000, `{"type":"fixed","size":1,"name":"n%[1]d.x"}`, ",") + "]", nil},
		"an enum in every field": {
			shred.Protobuf, `syntax="proto3";enum E{e=0;` + series(6000, "e%[1]d=%[1]d;", "") + "}message M{" + series(1000, "E f%[1]d=%[1]d;", "") + "}", nil,
		},
	} {
		withinMemory(t, name, func() {
			layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: 1, Type: c.language, Text: c.text}})
			if !errors.Is(err, c.want) {
				t.Errorf("%s gave %.100v", name, err)
			}
			tree, err := column.NewTree(layout.Columns())
			if err == nil {
				_, err = shred.NewShredder(layout, tree, column.NewVectors(tree))
			}
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
