package interop

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAFieldThatComesLateAndAnIntegerThatTurnsOutAFractionAreSummed(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	c.CreateTopic("orders", 1)
	c.CreateTopic("described", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	schema := sr.Schema{Type: sr.TypeJSON, Schema: `{"properties":{"city":{"type":"string"},"total":{"type":"integer"}}}`}
	_, err = registry.RegisterSchema(t.Context(), "described-value", schema, -1, -1)
	harness.Must(t, err)
	engines, client := []*engine{startEngine(t, c, "DuckDB"), startEngine(t, c, "Spark")}, c.Client()
	for i, value := range []string{
		`{"city":"oslo","total":10}`, `{"city":"oslo","total":20,"tip":5}`, `{"city":"oslo","total":30,"tip":7}`, `{"city":"oslo","total":12.5,"tip":1}`,
	} {
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte(value)}, &kgo.Record{Topic: "described", Value: []byte(value)}).FirstErr())
		awaitSnapshot(t, c, "the event", func(s *iceberg.Snapshot) bool { return s.Summary.Rows > int64(i) })
	}
	for _, e := range engines {
		for _, table := range []string{"tables.orders", "live.orders"} {
			got := e.do("values", table, "count(*) AS n, sum(tip) AS tip, sum(total) AS total", "city = 'oslo'").Values
			if want := (map[string]any{"n": 4.0, "tip": 13.0, "total": 72.5}); !maps.Equal(got[0], want) {
				t.Errorf("%s: %s gives %v, want %v", e.name, table, got, want)
			}
		}
		// As docs/use/schemas.md has it.
		total := map[string]string{"DuckDB": "(_kafka_extra->>'$.total')::DOUBLE", "Spark": "double(get_json_object(_kafka_extra, '$.total'))"}[e.name]
		if got := e.do("values", "live.described", "sum(coalesce(total, "+total+")) AS total", "city = 'oslo'").Values; got[0]["total"] != 72.5 {
			t.Errorf("%s: with a schema that 12.5 does not fit, the total is %v", e.name, got)
		}
	}
}

const awkwardSet = "awkward"

// In most sets every path must get a column. These have more paths than a table infers,
// and must have got this many columns, or have names that can get none.
var leastColumns = map[string]int{
	"github": infer.MaxInferredColumns, "browsers": infer.MaxInferredColumns,
	"countries": infer.MaxInferredColumns * 3 / 4, // beyond that, names must repeat
	"mime":      0,                                // no key repeats
	awkwardSet:  25,
}

// awkwardEvents has names and values that engines are known to trip over.
func awkwardEvents() (events [][]byte) {
	for i := range 100 {
		events = append(events, fmt.Appendf(nil, `{"filename":"f%[1]d","file_row_number":%[1]d,"file_index":1,"rowid":%[1]d,"select":true,"a b":1,"a.b":2,"a":{"b":3,"c":4},`+
			`"ID":%[1]d,"id":"x","é":1,"É":2,"it's":1,"@t":"x","_metadata":{"x":1},"_file":"x","_kafka_offset":-1,"":1,"q\"":1,"wide":%[2]d,"n":%[3]s,`+
			`"l":[{"element":1,"list":[{"key":"k","value":%[1]d}]},null,{}],"m":{"10%[1]d":{"key":[]}},"s":"\u0000\ud83d\ude00"}`,
			i, 1<<62+int64(i), []string{"1", "2.5", "-1e300", "9007199254740993", `"x"`}[i%5]))
	}
	return events
}

// nameContested requires the names that those events have in two spellings to be withheld, and gives them to their columns.
func nameContested(t *testing.T, row map[string]any) {
	t.Helper()
	for name, shownAs := range map[string]string{"ID": "ID_long", "é": "é_double"} {
		if _, isShown := row[name]; isShown {
			t.Fatalf("a column has the name %s, which a query for another field would find", name)
		}
		row[name] = row[shownAs]
		delete(row, shownAs)
	}
	// Only text holds all of n's numbers. While that is backfilled, it has another name.
	if text, isShown := row["n_string"]; isShown {
		if _, isNamed := row["n"]; isNamed {
			t.Fatal("a column has the name n, though only text holds its numbers")
		}
		row["n"] = text
		delete(row, "n_string")
	}
}

// A jsonSet is JSON that others wrote, in a topic of its own. An event's key is its index.
type jsonSet struct {
	name   string
	events [][]byte
	sent   int
	acked  harness.Digest
}

func loadSets(t *testing.T) (sets []*jsonSet) {
	files, _ := filepath.Glob(filepath.Join(harness.Root(t), ".tools/json-sets/*.jsonl"))
	if len(files) == 0 {
		t.Fatal("there are no sets of JSON; run `make tools`")
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		harness.Must(t, err)
		sets = append(sets, &jsonSet{name: strings.TrimSuffix(filepath.Base(file), ".jsonl"), events: bytes.Split(bytes.TrimSpace(text), []byte("\n"))})
	}
	return append(sets, &jsonSet{name: awkwardSet, events: awkwardEvents()})
}

func TestEnginesSeeEveryValueOfJSONThatOthersWrote(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	sets := loadSets(t)
	c := harness.Start(t, harness.Options{Compactors: 2, Grace: 20 * time.Second})
	c.CreateTopic("orders", 1)
	duck, spark := startEngine(t, c, "DuckDB"), startEngine(t, c, "Spark")
	// The first set spans two bands, so that compactors race to grow its layout.
	for i, set := range sets {
		c.CreateTopic(set.name, 3+350*int32(max(1-i, 0)))
	}

	client := c.Client()
	send := func(percent int) {
		var records []*kgo.Record
		for i, set := range sets {
			for ; set.sent < len(set.events)*percent/100; set.sent++ {
				records = append(records, &kgo.Record{
					Topic: set.name, Partition: int32(set.sent%3) * (1 + 175*int32(max(1-i, 0))), Key: fmt.Append(nil, set.sent), Value: set.events[set.sent],
				})
			}
		}
		harness.Must(t, client.ProduceSync(t.Context(), records...).FirstErr())
		for _, r := range records {
			sets[slices.IndexFunc(sets, func(s *jsonSet) bool { return s.name == r.Topic })].acked.Add(r)
		}
	}
	await := func(what string, reached func(*jsonSet, harness.Contents) bool) {
		tables := c.Tables()
		for _, set := range sets {
			harness.Eventually(t, func() error {
				contents, err := tables.Read(t.Context(), "tables."+set.name)
				if err == nil && !reached(set, contents) {
					err = fmt.Errorf("%s is not %s: it has %d rows in %d files", set.name, what, contents.Rows, len(contents.Files))
				}
				return err
			})
		}
	}
	folded := func(set *jsonSet, contents harness.Contents) bool { return contents.Digest == set.acked }

	// The first columns come from a few events, and must hold for all the rest.
	send(2)
	await("folded", folded)
	allFolded := []time.Time{time.Now()}
	send(10)
	c.Pause("compactor-0")
	c.Kill("compactor-1")
	send(30)
	for _, set := range sets { // the brokers infer these by themselves
		set.compareRows(t, duck, "live")
	}
	c.Restart("compactor-1")
	c.Resume("compactor-0")
	c.SetStoreProfile("storm")
	send(50)
	c.Kill("broker-1")
	c.Restart("compactor-0", "broker-1")
	send(70)
	c.Restart("catalog-0")
	c.SetStoreProfile("standard")
	await("folded", folded)
	allFolded = append(allFolded, time.Now()) // in case the hour turned at the first
	send(100)
	await("folded", folded)
	await("merged", func(_ *jsonSet, contents harness.Contents) bool {
		return slices.ContainsFunc(contents.Files, func(f iceberg.DataFile) bool { return straddles(f, allFolded) })
	})

	c.SetStoreProfile("none")
	for _, set := range sets {
		harness.Eventually(t, func() error { return set.backfilled(t, c) })
	}
	t.Run("engines", func(t *testing.T) {
		for _, e := range []*engine{duck, spark, startEngine(t, c, "PyIceberg")} {
			t.Run(e.name, func(t *testing.T) {
				t.Parallel()
				e.t = t
				for _, set := range sets {
					rows := set.compareRows(t, e, "tables")
					set.explainLeftovers(t, c, e, rows)
					if e.name != "PyIceberg" { // which has no SQL
						set.compareAggregates(t, c, e, rows)
					}
				}
			})
		}
	})
	c.Restart("broker-0", "broker-1")
	for _, set := range sets {
		var got harness.Digest
		if c.Stream(set.name, got.Add); got != set.acked {
			t.Errorf("the stream of %s holds %+v, want %+v", set.name, got, set.acked)
		}
	}
}

// straddles reports whether a file has rows from before and after one of some moments.
func straddles(f iceberg.DataFile, moments []time.Time) bool {
	times := f.Stats[slices.IndexFunc(f.Stats, func(s column.Stats) bool { return s.ID == column.CommitTimeID })]
	at := func(micros []byte) time.Time { return time.UnixMicro(int64(binary.LittleEndian.Uint64(micros))) }
	return slices.ContainsFunc(moments, func(m time.Time) bool { return at(times.Lower).Before(m) && at(times.Upper).After(m) })
}

// exactly reads a whole table, and keeps all the digits of its numbers.
func (e *engine) exactly(table string) (rows []map[string]any) {
	e.t.Helper()
	var reply struct {
		Values json.RawMessage
		Error  string
	}
	if e.call(&reply, "values", table, "*", "true"); reply.Error != "" {
		e.t.Fatalf("%s: %s: %s", e.name, table, reply.Error)
	}
	decode(e.t, reply.Values, &rows)
	return rows
}

func decode(t *testing.T, text []byte, into any) {
	t.Helper()
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	harness.Must(t, d.Decode(into))
}

// values holds each of an event's values that is not null under its path: a
// string, a bool, a number, or for an object or an array its opening bracket.
type values map[string]any

type (
	number  string // as an exact fraction
	bracket byte
)

func numberOf(n json.Number) number {
	r, _ := new(big.Rat).SetString(string(n))
	if strings.ContainsAny(string(n), ".eE") {
		f, _ := n.Float64()
		r.SetFloat64(f)
	}
	return number(r.RatString())
}

func (n number) float() float64 {
	r, _ := new(big.Rat).SetString(string(n))
	f, _ := r.Float64()
	return f
}

func (vs values) add(path string, v any) values {
	switch v := v.(type) {
	case map[string]any:
		vs[path] = bracket('{')
		for name, member := range v {
			vs.add(path+"."+strconv.Quote(name), member)
		}
	case []any:
		vs[path] = bracket('[')
		for i, element := range v {
			vs.add(fmt.Sprintf("%s[%d]", path, i), element)
		}
	case json.Number:
		vs[path] = numberOf(v)
	case string, bool:
		vs[path] = v
	}
	return vs
}

// A comparedRow is where an engine found the values of one event.
type comparedRow struct {
	cells values // as the engine has them
	typed int    // how many of the event's scalars are in the columns of their names
	rest  any    // those that are not, nested as the event is
	unfit bool
}

// madeUp matches the name of a column that another has taken the field's name from, or that awaits it.
var madeUp = regexp.MustCompile(`^(.*)_(incomplete|struct|list|map|long|double|boolean)(_\d+)?$`)

// asInEvent undoes what a column may do to a value: text stands for any other, and a number or
// a boolean for itself in quotes. It leaves out a field's further columns.
func asInEvent(t *testing.T, cell, event any) any {
	switch c := cell.(type) {
	case map[string]any:
		members, _ := event.(map[string]any)
		read := map[string]any{}
		for name, member := range c {
			_, isMember := members[name]
			if match := madeUp.FindStringSubmatch(name); isMember || match == nil || members[match[1]] == nil {
				read[name] = asInEvent(t, member, members[name])
			}
		}
		return read
	case []any:
		elements, _ := event.([]any)
		read := slices.Clone(c)
		for i := range min(len(c), len(elements)) {
			read[i] = asInEvent(t, c[i], elements[i])
		}
		return read
	case string:
		if _, isString := event.(string); !isString && event != nil {
			decode(t, []byte(c), &cell)
		}
	case json.Number, bool:
		if text, isString := event.(string); isString && json.Valid([]byte(text)) {
			var unquoted any
			decode(t, []byte(text), &unquoted)
			if maps.Equal(values{}.add("", unquoted), values{}.add("", cell)) {
				return text
			}
		}
	}
	return cell
}

// without returns v with null for each scalar that columns has.
func without(columns values, path string, v any) any {
	switch v := v.(type) {
	case map[string]any:
		for name, member := range v {
			v[name] = without(columns, path+"."+strconv.Quote(name), member)
		}
	case []any:
		for i, element := range v {
			v[i] = without(columns, fmt.Sprintf("%s[%d]", path, i), element)
		}
	default:
		if columns[path] != nil {
			return nil
		}
	}
	return v
}

// unavailableIn returns what tells whether a path is at or under a field that some rows show as incomplete.
func unavailableIn(rows []map[string]any) func(path string) bool {
	element := regexp.MustCompile(`\[\d+\]`)
	unavailable := map[string]bool{}
	for _, row := range rows {
		for path := range (values{}).add("", row) {
			if field, isIncomplete := strings.CutSuffix(path, `_incomplete"`); isIncomplete {
				unavailable[element.ReplaceAllString(field, "[]")+`"`] = true
			}
		}
	}
	return func(path string) bool {
		path = element.ReplaceAllString(path, "[]")
		return slices.ContainsFunc(slices.Collect(maps.Keys(unavailable)), func(field string) bool { return strings.HasPrefix(path, field) })
	}
}

// compareRows requires each value of each event to be at its path in the typed columns, or else
// in _kafka_extra or _kafka_value. That does not go for a field whose name is unavailable.
func (set *jsonSet) compareRows(t *testing.T, e *engine, namespace string) (compared []comparedRow) {
	t.Helper()
	rows := e.exactly(namespace + "." + set.name)
	isUnavailable := unavailableIn(rows)
	if len(rows) != set.sent {
		t.Fatalf("%s: %s has %d rows, want %d", e.name, set.name, len(rows), set.sent)
	}
	for _, row := range rows {
		key, _ := hex.DecodeString(row["_kafka_key"].(string))
		index, _ := strconv.Atoi(string(key))
		var event, beside any
		decode(t, set.events[index], &event)
		if whole, ok := row["_kafka_value"].(string); ok {
			text, _ := hex.DecodeString(whole)
			decode(t, text, &beside)
		} else if extra, ok := row["_kafka_extra"].(string); ok {
			decode(t, []byte(extra), &beside)
		}
		want, rest := values{}.add("", event), values{}.add("", beside)
		unfit := row["_kafka_error"] != nil
		maps.DeleteFunc(row, func(name string, _ any) bool { return strings.HasPrefix(name, column.OwnPrefix) })
		cells := values{}.add("", row)
		if set.name == awkwardSet {
			nameContested(t, row)
		}
		columns := values{}.add("", asInEvent(t, row, event))

		typed := 0
		for path, v := range want {
			_, container := v.(bracket)
			switch {
			case container && (columns[path] == v || rest[path] == v):
			case columns[path] == v && (rest[path] == nil || rest[path] == v):
				typed++
			case columns[path] == nil && (rest[path] == v || isUnavailable(path)):
			default:
				t.Fatalf("%s: %s, event %d: %s is %#v, but %#v in the columns and %#v beside them", e.name, set.name, index, path, v, columns[path], rest[path])
			}
		}
		for _, shown := range []values{columns, rest} {
			for path, v := range shown {
				// PyIceberg turns a null list of structs into an empty one.
				if want[path] == nil && !(e.name == "PyIceberg" && v == bracket('[')) {
					t.Fatalf("%s: %s, event %d has no %s, but its row has %v", e.name, set.name, index, path, v)
				}
			}
		}
		compared = append(compared, comparedRow{cells, typed, without(columns, "", event), unfit})
	}
	return compared
}

func (set *jsonSet) columns(t *testing.T, c *harness.Cluster) []column.Column {
	table, err := c.Tables().Load(t.Context(), "tables."+set.name)
	harness.Must(t, err)
	schema, err := table.Metadata.CurrentSchema()
	harness.Must(t, err)
	return slices.DeleteFunc(schema.Columns, func(c column.Column) bool { return c.ID < column.FirstTypedID })
}

// backfilled returns an error while rows may lack a column that came after them.
func (set *jsonSet) backfilled(t *testing.T, c *harness.Cluster) error {
	table, err := c.Tables().Load(t.Context(), "tables."+set.name)
	if pending := table.Metadata.Properties.PendingRows; err == nil && (pending == nil || *pending > 0) {
		return fmt.Errorf("%s has rows to backfill, in the columns %s", set.name, table.Metadata.Properties.Incomplete)
	}
	return err
}

// leftovers counts the values that are not in columns, by the reason.
type leftovers struct{ noColumn, otherType, none int }

// add counts those in v, whose path has the given column, or none.
func (l *leftovers) add(col *column.Column, v any) {
	is := func(kinds ...column.Kind) bool { return col != nil && slices.Contains(kinds, col.Kind) }
	// All under a container of the wrong type has that for its reason.
	child := func(name string) *column.Column {
		switch {
		case col == nil:
			return nil
		case is(column.List) && name == "[", is(column.Map) && name != "[":
			return &col.Children[len(col.Children)-1]
		case is(column.Struct) && name != "[":
			if i := slices.IndexFunc(col.Children, func(c column.Column) bool { return c.Name == name }); i >= 0 {
				return &col.Children[i]
			}
			return nil
		}
		return new(column.Column)
	}
	fits := false
	switch v := v.(type) {
	case nil:
		return
	case map[string]any:
		for name, member := range v {
			l.add(child(name), member)
		}
		return
	case []any:
		for _, element := range v {
			l.add(child("["), element)
		}
		return
	case string:
		fits = is(column.String)
	case bool:
		fits = is(column.Boolean)
	case json.Number:
		n, err := v.Int64()
		fits = is(column.Long) && err == nil || is(column.Double) && (err != nil || int64(float64(n)) == n)
	}
	switch {
	case col == nil:
		l.noColumn++
	case fits:
		l.none++
	default:
		l.otherType++
	}
}

// explainLeftovers requires a reason for each value that is not in a column, so that
// the test cannot pass with everything in _kafka_extra.
func (set *jsonSet) explainLeftovers(t *testing.T, c *harness.Cluster, e *engine, rows []comparedRow) {
	t.Helper()
	root := &column.Column{Kind: column.Struct, Children: set.columns(t, c)}
	var left leftovers
	typed := 0
	for _, row := range rows {
		before := left.otherType
		left.add(root, row.rest)
		if left.otherType > before && !row.unfit {
			t.Errorf("%s: a row of %s has no error, though its columns lack some of %v", e.name, set.name, row.rest)
		}
		typed += row.typed
	}
	columns := max(column.LastID(root.Children)-column.FirstTypedID+1, 0)
	t.Logf("%s: %s has %d rows, %d values in %d columns, %d of another type, and %d without a column",
		e.name, set.name, len(rows), typed, columns, left.otherType, left.noColumn)
	least, excused := leastColumns[set.name]
	if left.none > 0 || left.noColumn > 0 && (!excused || columns < least) {
		t.Errorf("%s: %s has values outside its columns without a reason: %+v", e.name, set.name, left)
	}
	// Or columns of the wrong types would be reason enough. The coordinates of shapes nest to different depths.
	mostOfOtherType := typed / 5
	if set.name == "shapes" {
		mostOfOtherType = typed
	}
	if left.otherType > mostOfOtherType {
		t.Errorf("%s: %s has %d values that do not fit their columns, and %d that do", e.name, set.name, left.otherType, typed)
	}
}

// compareAggregates has the engine itself count each column that lies in no list or
// map, and sum it or count its distinct values.
func (set *jsonSet) compareAggregates(t *testing.T, c *harness.Cluster, e *engine, rows []comparedRow) {
	t.Helper()
	quote, distinct := `"`, "count(DISTINCT %s)"
	if e.name == "Spark" { // which would copy each row for each DISTINCT
		quote, distinct = "`", "size(collect_set(%s))"
	}

	var selected []string
	var wanted []float64
	var visit func(columns []column.Column, path, sql string)
	visit = func(columns []column.Column, parentPath, parentSQL string) {
		for _, col := range columns {
			path, sql := parentPath+"."+strconv.Quote(col.Name), parentSQL+quote+col.Name+quote
			if col.Kind == column.Struct {
				visit(col.Children, path, sql+".")
			}
			if col.Nested() || col.ID < column.FirstTypedID {
				continue
			}
			count, sum, seen := 0.0, 0.0, map[any]bool{}
			for _, row := range rows {
				event := row.cells
				if n, ok := event[path].(number); ok {
					sum += n.float()
				}
				if event[path] != nil {
					count++
					seen[event[path]] = true
				}
			}
			selected, wanted = append(selected, "count("+sql+")"), append(wanted, count)
			if col.Kind == column.Long || col.Kind == column.Double {
				selected, wanted = append(selected, "coalesce(sum(CAST("+sql+" AS DOUBLE)), 0)"), append(wanted, sum)
			} else {
				selected, wanted = append(selected, fmt.Sprintf(distinct, sql)), append(wanted, float64(len(seen)))
			}
		}
	}
	visit(set.columns(t, c), "", "")

	const perQuery = 400
	for first := 0; first < len(selected); first += perQuery {
		var named []string
		for i := first; i < min(first+perQuery, len(selected)); i++ {
			named = append(named, fmt.Sprint(selected[i], " AS c", i))
		}
		row := e.do("values", "tables."+set.name, strings.Join(named, ", "), "true").Values[0]
		for i := first; i < first+len(named); i++ {
			// Sums of doubles depend on their order.
			if got, _ := row[fmt.Sprint("c", i)].(float64); math.Abs(got-wanted[i]) > 1e-9*max(math.Abs(wanted[i]), 1) {
				t.Errorf("%s: %s of %s is %v, want %v", e.name, selected[i], set.name, got, wanted[i])
			}
		}
	}
}
