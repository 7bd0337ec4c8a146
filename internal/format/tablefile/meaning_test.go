package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/tier"
)

// A story is one topic whose random schema changes in ways that the registry would take.
// Its rows are read as `live` shows them, again when they are folded under a later layout,
// and after each merge and backfill. Each time:
//
//   - every cell holds a scalar of its event, from the place that its column stands for;
//   - a column always stands for the same field, spelled the same way;
//   - a cell that has been seen is still there (see isKept), and a binary row that has caught up has the cells of a new one;
//   - a field's name is only on a column that has all its values: see checkNames;
//   - a scalar that is in no column is in _kafka_extra or _kafka_value, from format level 2.
//
// Some stories rename fields and give them defaults. From format level 3, a row that is new or
// has been backfilled then has in the latest version's columns what a reader with that version gets.
type story struct {
	modeler
	t *testing.T

	level    level.Level
	layout   Layout
	closed   bool // JSON objects take no other members
	sole     bool // a Protobuf file has its message first, and then only its parts, as values without an index need
	versions []version
	schemas  []shred.Schema // that are registered; the last version may be still to come
	deleted  map[int]bool   // by id

	events    []*storyEvent
	folded    int // events
	files     []typedFile
	upgraded  int // the version of the first layout at the newest level
	outgrown  int
	resolvers map[[2]int]func([]byte) any // by the writer's and the reader's id
	meanings  map[string]string           // by a column's id, and what about it
}

type version struct {
	model  *model
	schema shred.Schema
	frame  []byte
	decode func([]byte) any
}

type storyEvent struct {
	Event
	planted map[int][]string
	body    []byte
	writer  version
	ahead   bool // it has fields that the schema which it names lacks
	seen    []cell
}

// secondLevel had _kafka_extra, and no fills.
const secondLevel level.Level = 2

func tell(t *testing.T, seed uint64, language shred.Type, renaming bool) {
	tellUpTo(t, level.Newest, seed, language, renaming)
}

// tellUpTo tells a story whose cluster is upgraded to the level last.
func tellUpTo(t *testing.T, last level.Level, seed uint64, language shred.Type, renaming bool) {
	s := &story{
		modeler: modeler{generator: newGenerator(seed), language: language, renaming: renaming},
		t:       t, level: level.Oldest, meanings: map[string]string{}, resolvers: map[[2]int]func([]byte) any{},
	}
	s.closed = s.oneIn(2)
	s.versions = []version{s.version(s.structModel(3))}
	for step := range 6 {
		if s.level < last && (s.oneIn(2) || step == 5) {
			s.level, s.layout = last, withExtra(s.layout)
			if renaming && step < 5 && s.oneIn(3) {
				s.level = secondLevel
			}
		}
		// Plain JSON may come before any schema does.
		if language != shred.JSON || step > 0 || s.oneIn(2) {
			s.schemas = append(s.schemas, s.versions[len(s.schemas)].schema)
			t.Logf("level %d registers %s", s.level, s.schemas[len(s.schemas)-1].Text)
			s.versions = append(s.versions, s.compatibleVersion())
		}
		s.fold()
		s.produce()
		tail := s.write()
		s.inspectCaughtUp(tail)
		s.checkLive(tail)
		if s.oneIn(2) {
			s.fold()
		}
		s.upkeep(s.oneIn(2))
	}
	s.fold()
	s.upkeep(true)
	if renaming {
		s.damage()
	}
}

// damage checks that values which are cut short or changed keep their bytes, and leave the columns in step.
func (s *story) damage() {
	var values []string
	for _, e := range s.events {
		changed := slices.Clone(e.Value)
		changed[s.IntN(len(changed))] = byte(s.IntN(6))
		values = append(values, string(changed), string(e.Value[:s.IntN(len(e.Value))]), string(slices.Concat(e.Value, e.Value[len(e.writer.frame):])))
	}
	events := eventsOf(values...)
	data, info := write(s.t, s.layout, events, 1)
	wantEvents(s.t, data, nil, events)
	if rows := readRows(s.t, data); len(rows) != len(values) || info.BadShapes > 0 {
		s.t.Fatalf("%d values gave %d rows, and %d shapes failed their audit", len(values), len(rows), info.BadShapes)
	}
}

func (s *story) version(m *model) version {
	id := len(s.versions) + 1
	v := version{model: m, schema: shred.Schema{ID: id, Type: s.language, NoGuesses: s.renaming}, frame: binary.BigEndian.AppendUint32([]byte{0}, uint32(id))}
	switch s.language {
	case shred.JSON:
		v.schema.Text = m.jsonSchema(s.closed)
	case shred.Avro:
		v.schema.Text = m.avroSchema()
	case shred.Protobuf:
		messages := map[string]string{}
		for _, earlier := range s.versions { // no message may go
			earlier.model.protobufType(messages)
		}
		if s.sole {
			clear(messages)
		}
		m.protobufType(messages)
		if id > 2 && !s.sole {
			messages["Batch"] = "message Batch { string a = 1; repeated " + m.typeName + " b = 2; }"
		}
		names := slices.Sorted(maps.Keys(messages))
		s.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		if i := slices.Index(names, m.typeName); s.sole {
			names[0], names[i] = names[i], names[0]
		}
		v.schema.Text = `syntax = "proto3";`
		for _, name := range names {
			v.schema.Text += " " + messages[name]
		}
		v.frame = binary.AppendVarint(binary.AppendVarint(v.frame, 1), int64(slices.Index(names, m.typeName)))
	}
	v.decode = decoderFor(s.t, v.schema, m.typeName)
	return v
}

// compatibleVersion returns one that passes BACKWARD or FORWARD.
func (s *story) compatibleVersion() version {
	last := s.versions[len(s.versions)-1]
	old := must(idl.Parse(s.language, last.schema.Text, nil))
	for range 20 {
		v := s.version(s.changed(last.model, 3))
		if next := must(idl.Parse(s.language, v.schema.Text, nil)); next.CannotRead(old) == nil || old.CannotRead(next) == nil {
			return v
		}
	}
	return s.version(last.model)
}

func (s *story) produce() {
	for range 12 {
		i := max(s.IntN(len(s.versions)), s.IntN(len(s.versions)))
		named := min(i, len(s.schemas)-1)
		if s.language == shred.Avro {
			i = named
		}
		v := s.versions[i]
		s.planted = map[int][]string{}
		var body []byte
		switch s.language {
		case shred.JSON:
			body = []byte(s.json(v.model, nil))
		case shred.Avro:
			body = s.avro(nil, v.model, nil)
		case shred.Protobuf:
			body = s.protobufMessage(v.model, nil)
		}
		s.checkPlanted(v.decode(body))

		e := &storyEvent{Event: Event{Offset: record.Offset(len(s.events)), CommitMillis: 1.8e12}, planted: s.planted, body: body, writer: v, ahead: i != named}
		e.Value = body
		if named >= 0 && (s.language != shred.JSON || s.oneIn(3)) {
			e.Value = slices.Concat(s.versions[named].frame, body)
		}
		s.events = append(s.events, e)
	}
}

// checkPlanted makes sure that a stock library finds each scalar where the checks expect it.
func (s *story) checkPlanted(decoded any) {
	missing := maps.Clone(s.planted)
	eachScalar(decoded, nil, func(n int, path []string) {
		if want := slices.DeleteFunc(slices.Clone(s.planted[n]), isNuance); slices.Equal(path, want) {
			delete(missing, n)
		}
	})
	if len(missing) > 0 {
		s.t.Fatalf("the library does not find %v in %v", missing, decoded)
	}
}

func isNuance(step string) bool { return strings.HasPrefix(step, ":") }

// write makes a file of the tail as a fold does: twice, if its events make the layout grow.
func (s *story) write() []byte {
	s.grow(new(shred.Survey))
	for again := false; ; again = true {
		survey := new(shred.Survey)
		w := must(NewWriter(s.layout))
		w.SetOptions(optionsAt(s.level))
		if s.layout.Extra {
			w.Survey(survey)
		}
		for _, e := range s.events[s.folded:] {
			check(s.t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		}
		data, info := finish(s.t, w)
		if info.BadShapes > 0 {
			s.t.Fatalf("%d shapes failed their audit", info.BadShapes)
		}
		if again || !s.grow(survey) {
			return data
		}
	}
}

func (s *story) grow(survey *shred.Survey) (grown bool) {
	schemas := slices.Clone(s.schemas)
	for _, seen := range survey.Schemas() {
		if seen.Name.ID < 1 || seen.Name.ID > len(s.schemas) { // an unframed value may begin with a zero
			continue
		}
		if named, fits := evolve.Try(seen, s.schemas[seen.Name.ID-1]); fits {
			schemas = append(schemas, named)
		}
	}
	next := must(evolve.Evolve(s.layout, schemas))
	if s.level >= level.Newest {
		byID := map[int]shred.Schema{}
		for _, schema := range s.schemas {
			if !s.deleted[schema.ID] {
				schema.Version = schema.ID
			}
			byID[schema.ID] = schema
		}
		next = evolve.Relate(s.layout, next, byID)
		if s.upgraded == 0 {
			s.upgraded = next.Version
		}
	}
	next = infer.Infer(next, survey)
	grown = next.Version != s.layout.Version
	// A layout reaches its writers through the catalog.
	s.layout = Layout{}
	check(s.t, json.Unmarshal(must(json.Marshal(next)), &s.layout))
	return grown
}

func (s *story) fold() {
	if s.folded < len(s.events) {
		data := s.write()
		s.inspectCaughtUp(data)
		s.files = append(s.files, typedFile{data, s.layout.Version, s.layout.Refilled()})
		s.commit(data)
		s.folded = len(s.events)
	}
}

// upkeep backfills each file, and may merge them.
func (s *story) upkeep(merging bool) {
	for i := 0; i < len(s.files) && s.layout.Extra; i++ {
		f := s.files[i]
		data, info, _ := rewrite(s.t, s.layout, f.data, RewriteOptions{
			Hidden: !readRows(s.t, f.data)[0].hasExtra, Refill: f.refilled < s.layout.Refilled(),
		})
		s.files[i] = typedFile{data, info.Layout, info.Refilled}
		s.inspectCaughtUp(data)
		s.commit(data)
	}
	if merging && len(s.files) > 1 {
		merged := s.files[0]
		var inputs [][]byte
		for _, f := range s.files {
			inputs = append(inputs, f.data)
			merged.version, merged.refilled = min(merged.version, f.version), min(merged.refilled, f.refilled)
		}
		var err error
		merged.data, _, err = merge(s.t, s.layout, inputs, 1<<20)
		check(s.t, err)
		s.inspectCaughtUp(merged.data)
		s.files = []typedFile{merged}
		s.commit(merged.data)
	}
}

// inspectCaughtUp is inspect for a file that waits for no backfill.
func (s *story) inspectCaughtUp(data []byte) {
	s.inspect(data)
	if s.language == shred.JSON || s.level < level.Newest || s.layout.Unrelated() {
		return
	}
	events := must(read(data, nil))
	fresh, _ := write(s.t, s.layout, events, len(events))
	for i, row := range readRows(s.t, fresh) {
		e := s.events[events[i].Offset]
		// The text of a borrowed message lists its fields as the version that lent them does.
		if !e.ahead && !slices.EqualFunc(row.cells, e.seen, cell.equals) {
			s.t.Fatalf("%q has the cells %v, and a new row has %v", e.Value, e.seen, row.cells)
		}
		if s.renaming && !e.ahead {
			s.compareWithReader(e, s.versions[len(s.schemas)-1])
		}
	}
}

// compareWithReader holds the cells in one version's columns against what a stock library with that version gets.
func (s *story) compareWithReader(e *storyEvent, reader version) {
	resolve := s.resolver(e.writer, reader)
	i := s.planOf(reader)
	// A message gets its plan from the survey of a tail, and a story's backfill makes none.
	if resolve == nil || i < 0 || s.planOf(e.writer) < 0 {
		return
	}
	got, want := map[int]int{}, map[int]int{}
	count := func(counts map[int]int) func(int, []string) {
		return func(n int, _ []string) { counts[n]++ }
	}
	eachScalar(resolve(e.body), nil, count(want))
	for _, c := range e.seen {
		if fillsColumn(s.layout.Plans[i].Root, c.steps[len(c.steps)-1].column.ID) {
			eachScalar(c.value, nil, count(got))
		}
	}
	if !maps.Equal(got, want) {
		s.t.Fatalf("in an event of version %d, a reader of version %d finds %v, and its columns have %v\ncells %v", e.writer.schema.ID, reader.schema.ID, want, got, e.seen)
	}
}

func (s *story) resolver(writer, reader version) func([]byte) any {
	ids := [2]int{writer.schema.ID, reader.schema.ID}
	if _, ok := s.resolvers[ids]; !ok {
		s.resolvers[ids] = resolverFor(s.t, writer, reader)
	}
	return s.resolvers[ids]
}

// planOf returns the index of the plan for a version's values, or -1.
func (s *story) planOf(v version) int {
	return slices.IndexFunc(s.layout.Plans, func(p shred.Plan) bool {
		isProduced := s.language == shred.Avro || slices.Equal(p.Message, []int{int(v.frame[len(v.frame)-1] / 2)})
		return p.SchemaID == v.schema.ID && isProduced
	})
}

func fillsColumn(f *shred.Field, id int) bool {
	return f.Column == id || slices.ContainsFunc(f.Fields, func(child *shred.Field) bool { return fillsColumn(child, id) })
}

// isKept reports whether a row still has as much of a cell as a backfill must keep.
func (s *story) isKept(seen cell, e *storyEvent, cells []cell) bool {
	switch {
	case slices.ContainsFunc(cells, seen.equals):
		return true
	case s.language == shred.JSON:
		return false
	case s.renaming, e.ahead:
		return true // defaults, aliases and borrowed fields follow the newest version
	}
	// A retyped Avro field may leave a column of one of its other types.
	return s.language == shred.Avro && slices.ContainsFunc(cells, func(c cell) bool { return c.value == seen.value })
}

// inspect checks a file's rows.
func (s *story) inspect(data []byte) {
	rows := readRows(s.t, data)
	for i, got := range must(read(data, nil)) {
		e, row := s.events[got.Offset], rows[i]
		fail := func(format string, args ...any) {
			s.t.Fatalf("%s\nevent %q\nrow %+v", fmt.Sprintf(format, args...), e.Value, row)
		}
		if string(got.Value) != string(e.Value) {
			fail("consumers get %q", got.Value)
		}
		for _, c := range e.seen {
			if !s.isKept(c, e, row.cells) {
				fail("the cell %v has changed or is gone", c)
			}
		}
		e.seen = row.cells

		missing := maps.Clone(e.planted)
		for _, c := range row.cells {
			s.checkCell(c, e.planted, fail, func(n int) { delete(missing, n) })
		}
		var extra any
		_ = json.Unmarshal([]byte(row.extra), &extra) // it is nil for no text
		eachScalar(extra, nil, func(n int, path []string) {
			if slices.Equal(path, e.planted[n]) || len(path) > 0 && path[0] == "value" && slices.Equal(path[1:], e.planted[n]) {
				delete(missing, n)
			}
		})
		underNumbers := s.language == shred.Protobuf && e.ahead && row.extra != ""
		if row.hasExtra && len(missing) > 0 && !row.whole && !underNumbers {
			fail("SQL cannot reach %v", missing)
		}
		// One with fields that its version lacks has an error if their columns cannot take them.
		if isTail := int(got.Offset) >= s.folded; isTail && row.hasExtra && row.whole && s.language != shred.JSON && !(underNumbers && row.unfit) {
			fail("a value that follows its schema is not typed")
		}
	}
}

// checkCell calls found for each scalar in c.
func (s *story) checkCell(c cell, planted map[int][]string, fail func(string, ...any), found func(int)) {
	means := func(n *column.Node, aspect, meaning string) {
		key := fmt.Sprint(n.ID, " ", aspect)
		if earlier, ok := s.meanings[key]; ok && earlier != meaning {
			fail("the %s of column %s was %s, and is %s", aspect, n.Name, earlier, meaning)
		}
		s.meanings[key] = meaning
	}
	value, steps, leaf := c.value, c.steps, c.steps[len(c.steps)-1].column
	if text, ok := value.(string); ok && text != "" {
		// A column of text has any other value as JSON spells it, so only a string tells which it is.
		isJSON := json.Unmarshal([]byte(text), &value) == nil
		if _, isString := value.(string); isString {
			means(leaf, "spelling as JSON", fmt.Sprint(isJSON))
		}
	}
	if steps[0].column.Name == "value" || strings.HasPrefix(steps[0].column.Name, "value_") {
		steps = steps[1:] // the whole value
	}
	eachScalar(value, nil, func(n int, within []string) {
		if n >= firstFallback { // compareWithReader counts these
			owner := fmt.Sprint("f", n-firstFallback, "x")
			if !slices.ContainsFunc(steps, func(at step) bool { return strings.HasPrefix(at.column.Name, owner) }) {
				fail("the cell %v has the default of %s", c, owner)
			}
			return
		}
		path, ok := planted[n]
		if ok && len(path) > 0 && isNuance(path[len(path)-1]) {
			if len(within) == 0 {
				means(leaf, "unit", path[len(path)-1])
			}
			path = path[:len(path)-1]
		}
		if ok && leaf.Kind == column.String { // the text of a union is that of its branch
			path = slices.Concat(path[:min(len(steps), len(path))], slices.DeleteFunc(slices.Clone(path[min(len(steps), len(path)):]), isNuance))
		}
		if !ok || len(path) != len(steps)+len(within) || !slices.Equal(path[len(steps):], within) {
			fail("the cell %v has the scalar of %v", c, path)
		}
		for i, step := range steps {
			switch {
			case step.key != "" && step.key != path[i], step.key == "" && !isNuance(path[i]) && !strings.HasPrefix(step.column.Name, s.stem(path[i])):
				fail("the cell %v has the scalar of %v", c, path)
			case step.key == "":
				means(step.column, "field", s.stem(path[i]))
			}
		}
		found(n)
	})
}

func TestColumnsKeepTheirMeaningThroughCompatibleChanges(t *testing.T) {
	tier.Slow(t)
	for _, language := range []shred.Type{shred.JSON, shred.Avro, shred.Protobuf} {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(language, "/", seed), func(t *testing.T) { tell(t, seed, language, false) })
			t.Run(fmt.Sprint(language, "/", seed, " at level 2"), func(t *testing.T) { tellUpTo(t, secondLevel, seed, language, false) })
		}
	}
}

func TestTheLatestVersionsColumnsHaveWhatItsReadersGet(t *testing.T) {
	tier.Slow(t)
	for _, language := range []shred.Type{shred.Avro, shred.Protobuf} {
		for seed := range uint64(30) {
			t.Run(fmt.Sprint(language, "/", seed), func(t *testing.T) { tell(t, seed, language, true) })
		}
	}
}

// FuzzColumnsKeepTheirMeaning tries more seeds.
func FuzzColumnsKeepTheirMeaning(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) {
		language := []shred.Type{shred.JSON, shred.Avro, shred.Protobuf}[seed%3]
		tell(t, seed, language, language != shred.JSON && seed%2 == 1)
	})
}

// A shownRow is what SQL sees of an event.
type shownRow struct {
	cells    []cell // that are not null
	extra    string
	whole    bool // it has a _kafka_value
	unfit    bool // it has a _kafka_error
	hasExtra bool // its file has that column
}

type cell struct {
	steps []step
	value any // a string or a float64
}

// A step leads to a member, or with a key to an entry of a list or a map.
type step struct {
	column *column.Node
	key    string
}

func (s step) String() string { return s.column.Name + s.key }

func (c cell) String() string { return fmt.Sprint(c.steps, "=", c.value) }

func (c cell) equals(other cell) bool {
	return c.value == other.value && slices.EqualFunc(c.steps, other.steps, func(a, b step) bool { return a.column.ID == b.column.ID && a.key == b.key })
}

// readRows assembles rows from levels and values, as an engine does. It uses no shapes.
func readRows(t failer, data []byte) (rows []shownRow) {
	footer := must(Open(data))
	for g := range footer.Groups {
		b, err := decoders.New().(*decoder).decode(footer, g, footer.Groups[g].Of(data))
		check(t, err)
		a := assembler{vectors: b.vectors, at: make([]column.Position, len(b.vectors))}
		for range footer.Groups[g].Rows() {
			row := shownRow{hasExtra: b.tree.Node(column.ExtraID) != nil}
			for _, n := range b.tree.Root.Children {
				switch {
				case n.ID >= column.FirstTypedID:
					row.cells = append(row.cells, a.read(t, n, nil, "")...)
				case n.ID == column.ValueID:
					row.whole = a.read(t, n, nil, "") != nil
				case n.ID == column.ErrorID:
					row.unfit = a.read(t, n, nil, "") != nil
				case n.ID == column.ExtraID:
					for _, c := range a.read(t, n, nil, "") {
						row.extra = c.value.(string)
					}
				}
			}
			rows = append(rows, row)
		}
	}
	return rows
}

type assembler struct {
	vectors []column.Vector
	at      []column.Position
}

// read returns the cells of n's next instance.
func (a *assembler) read(t failer, n *column.Node, steps []step, key string) (cells []cell) {
	steps = append(slices.Clip(steps), step{n, key})
	v, at := &a.vectors[n.Lo], &a.at[n.Lo]
	def := v.Def[at.Entry]
	repeated := n.Kind == column.List || n.Kind == column.Map
	if def < n.Def || repeated && def == n.Def {
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			if a.vectors[leaf].Def[a.at[leaf].Entry] != def {
				t.Fatalf("the columns under %s disagree on whether it is null", n.Name)
			}
			a.at[leaf].Entry++
		}
		return nil
	}
	switch {
	case n.Kind == column.Struct:
		for _, child := range n.Children {
			cells = append(cells, a.read(t, child, steps, "")...)
		}
		return cells
	case repeated:
		for i := 0; i == 0 || at.Entry < len(v.Rep) && v.Rep[at.Entry] == n.Rep+1; i++ {
			key := fmt.Sprint(i)
			if n.Kind == column.Map {
				key = a.read(t, n.Children[0], nil, "")[0].value.(string)
			}
			cells = append(cells, a.read(t, n.Children[len(n.Children)-1], steps, key)...)
		}
		return cells
	}
	at.Entry++
	at.Value++
	switch {
	case n.HoldsBytes:
		return []cell{{steps, string(v.At(at.Value - 1))}}
	case n.Kind == column.Float || n.Kind == column.Double:
		return []cell{{steps, math.Float64frombits(uint64(v.Numbers[at.Value-1]))}}
	}
	return []cell{{steps, float64(v.Numbers[at.Value-1])}}
}
