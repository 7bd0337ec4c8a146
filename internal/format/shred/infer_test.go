package shred_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// surveyOf shreds one batch of values.
func surveyOf(t failer, l shred.Layout, values ...string) *shred.Survey {
	t.Helper()
	tb, survey := evolvedTable(t, l), new(shred.Survey)
	tb.shredder.Survey(survey)
	for _, value := range values {
		tb.shred(t, []byte(value))
	}
	return survey
}

// inferred returns the layout after each of some batches was folded in turn.
func inferred(t failer, batches ...[]string) shred.Layout {
	t.Helper()
	l := shred.Layout{Extra: true}
	for _, values := range batches {
		l = infer.Infer(l, surveyOf(t, l, values...))
		check(t, checkNames(l.Typed, "", map[string]string{}))
	}
	return l
}

func oneByOne(values ...string) (batches [][]string) {
	for _, value := range values {
		batches = append(batches, []string{value})
	}
	return batches
}

func many(n int, value func(i int) string) (values []string) {
	for i := range n {
		values = append(values, value(i))
	}
	return values
}

// word returns a name for i that has no digits.
func word(i int) string {
	return strings.Map(func(r rune) rune { return r - '0' + 'a' }, strconv.Itoa(i))
}

func spell(columns []column.Column) string {
	var parts []string
	for _, c := range columns {
		switch c.Kind {
		case column.Struct, column.List, column.Map:
			parts = append(parts, fmt.Sprintf("%s:%s<%s>", c.Name, c.Kind, spell(c.Children)))
		default:
			parts = append(parts, c.Name+":"+c.Type())
		}
	}
	return strings.Join(parts, " ")
}

func TestInferredColumns(t *testing.T) {
	for name, c := range map[string]struct {
		batches [][]string
		want    string
	}{
		"every type": {oneByOne(`{"s":"2027-01-05","n":1,"ok":true,"o":{"l":[[1.5]],"p":[{"a":"x"},{"b":false}]}}`),
			"s:string n:double ok:boolean o:struct<l:list<element:list<element:double>> p:list<element:struct<a:string b:boolean>>>"},
		"ids and times": {oneByOne(`{"id":1,"userId":2,"tag_ids":[3],"paid":4,"VALID":5,"at":1800000000000,"x_id":1.5}`),
			"id:long userId:long tag_ids:list<element:long> paid:double VALID:double at:long x_id:double"},
		"too wide for a double": {[][]string{{`{"hash":1}`, `{"hash":9007199254740993}`}}, "hash:long"},
		"growth at any depth": {oneByOne(`{"a":[{"x":1}],"m":{"1":{"x":1}}}`, `{"a":[{},{"y":"s"}],"m":{"2":{"y":1}},"b":true}`),
			"a:list<element:struct<x:double y:string>> m:map<key:string value:struct<x:double y:double>> b:boolean"},
		"no type yet":             {oneByOne(`{"a":null,"b":[],"c":{},"d":[null],"e":{"f":null}}`), ""},
		"a type at last":          {oneByOne(`{"a":null,"b":[]}`, `{"a":"x","b":{"c":1}}`), "a:string b:struct<c:double>"},
		"the usual type":          {[][]string{{`{"t":1941}`, `{"t":"Up"}`, `{"t":"It"}`}, {`{"t":300}`}}, "t:string"},
		"not objects":             {oneByOne(`[{"a":1}]`, `"a"`, `{"a":1`, "\x00\x00\x00\x00\x01{\"a\":1}", ``), ""},
		"case":                    {oneByOne(`{"ID":null,"id":1,"Id":2}`, `{"ID":3}`), "id:long"},
		"case, as Java has it":    {oneByOne(`{"İ":1,"i̇":1,"ΑΣ":1,"ας":1,"s":1,"ſ":1}`), "İ:double ΑΣ:double s:double"},
		"a field late in a flood": {[][]string{append(many(3*shred.MaxSightings, func(i int) string { return `{"k` + word(i) + `":1}` }), `{"tip":1}`, `{"tip":2}`)}, "tip:double"},
		"dots":                    {oneByOne(`{"a.b":1,"a":{"b":2,"c":3},"l":[1],"l.element":1}`), "a.b:double a:struct<c:double> l:list<element:double>"},
		"unusable names":          {oneByOne(`{"_KAFKA_key":1,"_file":1,"":1,"a\"":1,"a\n":1,"\ud800":1,"o":{"_file":1}}`), "o:struct<_file:double>"},
		"names of engines":        {oneByOne(`{"$path":1,"$Partition":1,"$file_modified_time":1,"__filename":1,"__batch_index":1,"$os":{"$path":1}}`), "$os:struct<$path:double>"},
		"blank names":             {oneByOne(`{" ":1,"o":{"  ":1,"a b":1}}`), "o:struct<a b:double>"},
		"ids for keys":            {oneByOne(`{"m":{"user83921":1},"83921":1,"sha256":"x"}`), "m:map<key:string value:double> sha256:string"},
		"years as fields":         {[][]string{many(shred.SteadyRows, func(int) string { return `{"1999":1}` })}, "1999:double"},
		"keys that never repeat": {[][]string{many(100, func(i int) string { return fmt.Sprintf(`{"k%s":1,"m":{"%[1]s":"x"},"n":1}`, word(i)) })},
			"m:map<key:string value:string> n:double"},
	} {
		if got := spell(inferred(t, c.batches...).Typed); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestInferredRows(t *testing.T) {
	tb := evolvedTable(t, inferred(t, oneByOne(`{"id":1,"total":10,"city":"oslo","items":[{"n":1}]}`)...))
	for _, e := range []example{
		{"an integer turns out to be a fraction", `{"total":12.5}`, "typed", row{"total": 12.5, extra: nil}},
		{"a wide integer that a double keeps", `{"total":9007199254740994}`, "typed", row{"total": 9007199254740994.0, extra: nil}},
		{"one that it would round", `{"total":9007199254740993}`, "total: not a number that fits a double", row{"total": nil, extra: `{"total":9007199254740993}`}},
		{"the last long", `{"total":9223372036854775807}`, "total: not a number that fits a double", row{"total": nil}},
		{"JavaScript's 1e20", `{"total":100000000000000000000}`, "typed", row{"total": 1e20}},
		{"a wide integer that looks like a double", `{"total":12345678901234567000}`, "typed", row{"total": 12345678901234567000.0, extra: `{"total":12345678901234567000}`}},
		{"a round amount", `{"total":-10000000000000000000000000}`, "typed", row{"total": -1e25, extra: `{"total":-10000000000000000000000000}`}},
		{"a round amount that a double keeps", `{"total":10000000000000000000000}`, "typed", row{"total": 1e22, extra: nil}},
		{"mixed types", `{"id":1.5,"city":7,"total":1}`, "id: not a 64-bit integer", row{"total": 1.0, "city": "7", extra: `{"id":1.5}`}},
		{"another case", `{"City":"x"}`, "typed", row{"city": "x", extra: nil}},
		{"a stray in another case", `{"Total":"n/a"}`, "total: not a number that fits a double", row{"total": nil, extra: `{"Total":"n/a"}`}},
		{"not an object", `[1]`, "raw", nil},
		{"not JSON", "\xff", "raw", nil},
		{"broken", `{"id":1,`, shred.NotJSON, row{"id": int64(1)}},
	} {
		e.run(t, tb)
	}
	if result, _ := tb.shred(t, nil); string(result.Unfit) != "the value is null" || result.Shape != nil {
		t.Errorf("a null value: %+v", result)
	}
}

func TestAWholeLayoutFillsNoColumn(t *testing.T) {
	l := inferred(t, oneByOne(`{"a":1}`)...)
	l.Whole = true
	example{"whole", `{"a":1,"b":2}`, "raw", row{"a": nil, extra: nil}}.run(t, evolvedTable(t, l))
	if !surveyOf(t, l, `{"b":2}`).Empty() {
		t.Error("it was surveyed")
	}
}

func TestASurveyOfAnOlderLayoutAddsOnlyWhatARivalDidNot(t *testing.T) {
	survey := surveyOf(t, shred.Layout{Extra: true}, `{"a":"x","o":{"p":1},"m":{"k":{"q":1}}}`)
	rival := inferred(t, oneByOne(`{"a":1,"o":{"r":1},"m":{"7":{"s":1}}}`)...)
	stored, _ := json.Marshal(rival)
	grown := infer.Infer(rival, survey)
	if got, want := spell(grown.Typed), "a:double o:struct<r:double p:double> m:map<key:string value:struct<s:double q:double>>"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if after, _ := json.Marshal(rival); !bytes.Equal(after, stored) {
		t.Error("the rival's layout was changed")
	}
	if again := infer.Infer(grown, survey); again.Version != grown.Version {
		t.Error("the same survey grew the layout twice")
	}
}

func TestASchemaGoesOnFillingInferredColumns(t *testing.T) {
	l := inferred(t, oneByOne(`{"total":10,"tip":1,"at":"2027-01-05T00:00:00Z","meta":{"a":"x"},"code":1,"items":[{"n":1}]}`)...)
	schema := shred.Schema{ID: 1, Type: shred.JSON, Text: `{"required":["total"],"properties":{"total":{"type":"integer"},"at":{"type":"string","format":"date-time"},
		"meta":{"type":"object"},"code":{"type":"string"},"items":{"items":{"properties":{"sku":{"type":"string"}}}},"count":{"type":"integer"}}}`}
	tb := evolvedTable(t, l, schema)
	const value = `{"total":12.5,"tip":5,"at":"2027-01-05T00:00:00Z","meta":{"a":"y"},"code":"A","items":[{"n":2,"sku":"s"}],"count":3,"new":1}`
	want := row{
		"total": 12.5, "tip": 5.0, "at": "2027-01-05T00:00:00Z", "meta": row{"a": "y"}, "code": nil, "code_string": "A",
		"items": []any{row{"n": 2.0, "sku": "s"}}, "count": int64(3), extra: `{"new":1}`,
	}
	example{"plain", value, "typed", want}.run(t, tb)
	example{"framed", string(frame(1)) + value, "typed", want}.run(t, tb)
	example{"required", `{}`, "total: missing", nil}.run(t, tb)

	evolved, err := evolve.Evolve(l, []shred.Schema{schema})
	check(t, err)
	if infer.Infer(evolved, surveyOf(t, l, value)).Version != evolved.Version {
		t.Error("columns were inferred beside a schema")
	}
}

func TestNoProducerCanBlowATableUp(t *testing.T) {
	object := func(from, to int, value string) string {
		return "{" + strings.Join(many(to-from, func(i int) string { return fmt.Sprintf(`"%s":%s`, word(from+i), value) }), ",") + "}"
	}
	twice := func(value string) []string { return []string{value, value} }
	for name, batches := range map[string][][]string{
		"wide":       {twice(object(0, 5000, "1"))},
		"bushy":      {twice(object(0, 200, object(0, 200, "[1]")))},
		"deep":       {twice(strings.Repeat(`{"a":`, 90) + "1" + strings.Repeat("}", 90))},
		"long names": {twice(strings.ReplaceAll(object(0, 1000, "1"), `":`, strings.Repeat("<", 200)+`":`))},
	} {
		l := inferred(t, append(batches, batches...)...)
		stored, _ := json.Marshal(l)
		if columns := column.LastID(l.Typed) - column.FirstTypedID + 1; columns > infer.MaxInferredColumns || len(stored) > 600<<10 || l.Version > 2 {
			t.Errorf("%s: %d columns in %d bytes, after %d layouts", name, columns, len(stored), l.Version)
		}
		if result, _ := evolvedTable(t, l).shred(t, []byte(batches[0][0])); result.Shape == nil && len(l.Typed) > 0 {
			t.Errorf("%s is not typed: %s", name, result.Unfit)
		}
	}

	t.Run("a trickle of keys leaves room for fields that repeat", func(t *testing.T) {
		junk := many(60, func(i int) string { return `{"o":` + object(20*i, 20*i+20, "1") + "," + object(20*i, 20*i+20, "1")[1:] })
		l := inferred(t, append(oneByOne(junk...), twice(`{"real":1,"o":{"real":1}}`))...)
		example{"late", `{"real":1,"o":{"real":2}}`, "typed", row{"real": 1.0, "o": row{"real": 2.0}}}.run(t, evolvedTable(t, l))
	})
	t.Run("a value's work is bounded by its bytes", func(t *testing.T) {
		tb := evolvedTable(t, inferred(t, twice(`{"l":[`+object(0, 250, "1")+`]}`)))
		value := []byte(`{"l":[{}` + strings.Repeat(",{}", 3000) + `]}`)
		if result, _ := tb.shred(t, value); result.Unfit == nil || result.Entries > (shred.InferredEntriesPerByte+1)*len(value) {
			t.Errorf("%d bytes gave %d entries", len(value), result.Entries)
		}
	})
}

// drawJSON uses few names, so that the same path gets values of many types.
func drawJSON(t *rapid.T, depth int) string {
	var parts []string
	switch kind := rapid.IntRange(0, 5).Draw(t, "kind"); {
	case depth == 0 || depth < 4 && kind < 2:
		name := rapid.SampledFrom([]string{"a", "b", "c", "A", "id", "a.b", "12", "34", "", "_pos", "key", "element", `q\"`})
		for _, name := range rapid.SliceOfNDistinct(name, 0, 4, rapid.ID).Draw(t, "names") {
			parts = append(parts, `"`+name+`":`+drawJSON(t, depth+1))
		}
		return "{" + strings.Join(parts, ",") + "}"
	case depth < 4 && kind == 2:
		for range rapid.IntRange(0, 3).Draw(t, "length") {
			parts = append(parts, drawJSON(t, depth+1))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	}
	return rapid.SampledFrom([]string{"null", "true", `"x"`, `"\n}"`, "1", "-7", "12.5", "1e3", "1800000000000", "9007199254740993"}).Draw(t, "scalar")
}

// addValues puts every value that is not null, and every container, under its path.
func addValues(t failer, into map[string]string, path string, v any) {
	var text string
	switch v := v.(type) {
	case nil:
		return
	case row:
		text = "object"
		for name, member := range v {
			addValues(t, into, path+"/"+name, member)
		}
	case []any:
		text = "array"
		for i, element := range v {
			addValues(t, into, fmt.Sprint(path, "#", i), element)
		}
	case float64:
		text = new(big.Rat).SetFloat64(v).String()
	case int64, json.Number:
		n, _ := new(big.Rat).SetString(fmt.Sprint(v))
		text = n.String()
	default:
		text = fmt.Sprintf("%#v", v)
	}
	if other, again := into[path]; again && (other != text || text != "object" && text != "array") {
		t.Fatalf("%s is stored as %s and as %s", path, other, text)
	}
	into[path] = text
}

func decodeJSON(t failer, text []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	check(t, d.Decode(&v))
	return v
}

// textsAsJSON returns cells with each text decoded that stands for a value which is no string.
func textsAsJSON(t failer, value, cells any) any {
	switch c := cells.(type) {
	case string:
		if _, isString := value.(string); !isString {
			return decodeJSON(t, []byte(c))
		}
	case row:
		members, _ := value.(row)
		for name := range c {
			c[name] = textsAsJSON(t, members[name], c[name])
		}
	case []any:
		elements, _ := value.([]any)
		for i := range min(len(c), len(elements)) {
			c[i] = textsAsJSON(t, elements[i], c[i])
		}
	}
	return cells
}

// spellAsIn gives each cell the name that a value has for it, if that has only another spelling of the column's.
func spellAsIn(value, cells any) {
	switch c := cells.(type) {
	case row:
		members, _ := value.(row)
		for _, name := range slices.Sorted(maps.Keys(c)) {
			_, hasOwn := members[name]
			for spelling := range members {
				if !hasOwn && shred.SameInSQL(spelling, name) {
					c[spelling] = c[name]
					delete(c, name)
				}
			}
		}
		for name := range c {
			spellAsIn(members[name], c[name])
		}
	case []any:
		elements, _ := value.([]any)
		for i := range min(len(c), len(elements)) {
			spellAsIn(elements[i], c[i])
		}
	}
}

func TestEveryValueIsOnceInAColumnOrInExtra(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := inferred(t, oneByOne(`{"z":1}`)...)
		for range rapid.IntRange(1, 4).Draw(t, "batches") {
			values := many(rapid.IntRange(1, 4).Draw(t, "rows"), func(int) string { return drawJSON(t, 0) })
			if rapid.Bool().Draw(t, "grow") {
				l = infer.Infer(l, surveyOf(t, l, values...))
				check(t, checkNames(l.Typed, "", map[string]string{}))
			}
			l.Contested = l.Outgrow(surveyOf(t, l, values...)).Contested
			tb := evolvedTable(t, l)
			for _, value := range values {
				result, columns := tb.shred(t, []byte(value))
				spellAsIn(decodeJSON(t, []byte(value)), columns)
				got, want := map[string]string{}, map[string]string{}
				addValues(t, want, "", decodeJSON(t, []byte(value)))
				addValues(t, got, "", textsAsJSON(t, decodeJSON(t, []byte(value)), columns))
				if result.Extra != nil {
					addValues(t, got, "", decodeJSON(t, result.Extra))
				}
				if result.Shape == nil && !result.Lacks || !reflect.DeepEqual(got, want) {
					t.Fatalf("%s has the columns %v and the extra %s (unfit: %q)", value, columns, result.Extra, result.Unfit)
				}
			}
		}
	})
}

func FuzzInfer(f *testing.F) {
	for _, e := range jsonExtraExamples {
		f.Add(`{"id":1,"m":{"12":[{"a":1}]}}`, e.value[:min(len(e.value), 500)])
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		tb := evolvedTable(t, inferred(t, oneByOne(first, second)...))
		tb.shred(t, []byte(first))
		tb.shred(t, []byte(second))
	})
}

func TestAWideEventKeepsNoFieldOfItsFoldFromAColumn(t *testing.T) {
	object := func(prefix string, members int, value string) string {
		return "{" + strings.Join(many(members, func(i int) string { return `"` + prefix + word(i) + `":` + value }), ",") + "}"
	}
	frequent := many(10, func(int) string { return `{"real":1,"place":{"stops":[2]}}` })
	for name, wide := range map[string][]string{
		"wide":    {object("k", 5000, "1")},
		"twice":   {object("k", 5000, "1"), object("k", 5000, "1")},
		"several": many(10, func(i int) string { return object(word(i)+"_", 5000, "1") }),
		"bushy":   {object("k", 200, object("k", 200, "1"))},
	} {
		l := inferred(t, append(wide, frequent...))
		if got := spell(l.Typed); !strings.HasSuffix(got, "real:double place:struct<stops:list<element:double>>") {
			t.Errorf("%s: the last columns are %s", name, got[max(0, len(got)-80):])
		}
	}
}
