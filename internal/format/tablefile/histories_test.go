package tablefile

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var (
	histories    = flag.Uint64("histories", 12, "how many random histories of a schema to try in each such test")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first of those")
)

func eachHistory(t *testing.T, run func(t *testing.T, seed uint64)) {
	for i := range *histories {
		t.Run(fmt.Sprint(*firstHistory+i), func(t *testing.T) {
			t.Parallel()
			run(t, *firstHistory+i)
		})
	}
}

func newStory(t *testing.T, seed uint64, language shred.Type, renaming bool) *story {
	s := &story{
		modeler: modeler{generator: newGenerator(seed), language: language, renaming: renaming},
		t:       t, level: level.Newest, layout: Layout{Version: 1, Extra: true},
		meanings: map[string]string{}, resolvers: map[[2]int]func([]byte) any{}, deleted: map[int]bool{},
	}
	s.sole = language == shred.Protobuf && s.oneIn(2)
	s.versions = []version{s.version(s.structModel(3))}
	return s
}

// These stories also have JSON that never gets a schema, binary values without an id, deleted versions, and table.columns=none.
func TestNamesKeepTheirValuesThroughEventfulHistories(t *testing.T) {
	eachHistory(t, func(t *testing.T, seed uint64) {
		language := []shred.Type{shred.JSON, shred.JSON, shred.Avro, shred.Protobuf}[seed%4]
		s := newStory(t, seed, language, language != shred.JSON && seed%8 >= 4)
		s.closed = s.oneIn(2)
		for step := range 6 {
			if seed%4 != 0 {
				s.schemas = append(s.schemas, s.versions[step].schema)
				t.Logf("registers %s", s.schemas[step].Text)
			}
			s.versions = append(s.versions, s.compatibleVersion())
			if step > 0 && s.oneIn(3) {
				s.deleted[1+s.IntN(step)] = true
				t.Logf("deleted are %v", s.deleted)
			}
			s.produce()
			if language == shred.Avro || s.sole {
				s.unframe()
			}
			s.checkLive(s.write())
			s.fold()
			if s.oneIn(4) {
				s.foldWhole()
			}
			if s.oneIn(2) {
				s.upkeep(s.oneIn(2))
			}
		}
		s.upkeep(true)
	})
}

// unframe takes the ids off some values of the newest version, which the table is to expect from now on.
func (s *story) unframe() {
	newest := shred.ValueSchema{ID: len(s.schemas), SinceMs: 1.8e12 + int64(len(s.schemas))}
	s.layout = s.layout.WithUnframed(append(slices.Clip(s.layout.Unframed), newest), s.layout.Version+1)
	s.layout.Version++
	for _, e := range s.events[s.folded:] {
		e.CommitMillis = newest.SinceMs
		if e.writer.schema.ID == newest.ID && s.oneIn(2) {
			e.Value = e.body
		}
	}
}

// foldWhole folds some events while the table's columns are off.
func (s *story) foldWhole() {
	s.t.Log("the columns are off for one file")
	whole := s.layout
	whole.Version++
	whole.Whole = true
	s.produce()
	var events []Event
	for _, e := range s.events[s.folded:] {
		events = append(events, e.Event)
	}
	data, _ := write(s.t, whole, events, len(events))
	s.files = append(s.files, typedFile{data, whole.Version, whole.Refilled()})
	s.layout = s.layout.Reopened(whole.Version + 1)
	s.layout.Version = whole.Version + 1
	s.commit(data)
	s.write() // as a backfill surveys them
	s.folded = len(s.events)
}

// Each version is a bare record or a union with it. The latest one's columns must have what its readers get.
func TestARecordThatEntersAndLeavesAUnionHasWhatItsReadersGet(t *testing.T) {
	eachHistory(t, func(t *testing.T, seed uint64) {
		s, x := newStory(t, seed, shred.Avro, true), newNamedTable(t)
		var events []storyEvent
		for step := range 4 {
			latest := s.versions[step]
			s.versions = append(s.versions, s.compatibleVersion())
			schema, frame := latest.schema, latest.frame
			var branch []string
			if s.oneIn(2) {
				schema.Text = "[" + schema.Text + `,"string"]`
				frame = append(slices.Clip(frame), 0)
				branch = []string{"value", latest.model.typeName}
			}
			t.Logf("registers %s", schema.Text)
			x.register(schema)
			for range 2 {
				s.planted = map[int][]string{}
				body := s.avro(nil, latest.model, nil)
				events = append(events, storyEvent{body: body, writer: latest})
				x.foldAsTheyAre(string(frame) + string(body))
			}
			x.backfill()
			shown, _ := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
			for i, e := range events {
				resolve := s.resolver(e.writer, latest)
				if resolve == nil {
					continue
				}
				row := readRows(t, x.files[i].data)[0]
				found := foundUnder(namesByID(map[int]string{}, shown), row)
				eachScalar(resolve(e.body), branch, func(n int, path []string) {
					if isColumnPath(shown, path) && !found[fmt.Sprint(path, n)] {
						t.Fatalf("%v is %d in an event of version %d, and SQL finds %v\nrow %v", path, n, e.writer.schema.ID, found, row)
					}
				})
			}
		}
	})
}

// In this story a row has borrowed a message, which is then renamed and loses a member as the cluster is upgraded.
func TestAnUpgradeKeepsABorrowedCellThatTheNewestVersionHasDropped(t *testing.T) {
	tell(t, 9239, shred.Protobuf, true)
}

// One random record is written as a bare value and as a branch. Under the branch, both rows must have the same cells.
func TestARecordThatAFieldsUnionTakesInLooksAsIfItWereWrittenThere(t *testing.T) {
	eachHistory(t, func(t *testing.T, seed uint64) {
		s := newStory(t, seed, shred.Avro, true)
		record := s.versions[0]
		field := record.model.parts[0].name // so that the record has a member of its own field's name
		bare, index := record.schema.Text, ""
		if s.oneIn(2) {
			bare, index = `["null",`+bare+`]`, "\x02"
		}
		union, before, after := `["null","string",`+record.schema.Text+`]`, "", ""
		if s.oneIn(2) {
			bare, union = `{"type":"array","items":`+bare+`}`, `{"type":"array","items":`+union+`}`
			before, after = "\x02", "\x00"
		}
		s.planted = map[int][]string{}
		body := string(s.avro(nil, record.model, nil))
		x := newNamedTable(t, avroField(field, bare)).fold("\x01" + before + index + body + after).
			register(avroField(field, union)).fold("\x02" + before + "\x04" + body + after).backfill()
		x.wantFilesAlikeInLastBranch(field)
	})
}

// wantFilesAlikeInLastBranch compares the levels and cells of two files, in the last branch of a union or of a list's union.
func (x *namedTable) wantFilesAlikeInLastBranch(name string) {
	x.t.Helper()
	var batches []*batch
	for _, f := range x.files {
		footer := must(Open(f.data))
		batches = append(batches, must(decoders.New().(*decoder).decode(footer, 0, footer.Groups[0].Of(f.data))))
	}
	union := batches[0].tree.Node(x.namedColumn(name))
	if union.Kind == column.List {
		union = union.Children[0]
	}
	branch := union.Children[len(union.Children)-1]
	for leaf := branch.Lo; leaf < branch.Hi; leaf++ {
		a, b := &batches[0].vectors[leaf], &batches[1].vectors[leaf]
		if !slices.Equal(a.Def, b.Def) || !slices.Equal(a.Rep, b.Rep) || !slices.Equal(a.Numbers, b.Numbers) || !slices.Equal(a.Bytes, b.Bytes) {
			x.t.Errorf("%s is %+v in one file, and %+v in the other", a.Leaf.Name, *a, *b)
		}
	}
}
