package tablefile

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A typedFile is one of a table's, with what its index would know of it.
type typedFile struct {
	data              []byte
	version, refilled int // of the layout under which its rows were last shredded
}

// progressOf returns how far some files are behind a layout. outgrown is what the table had before it got those that are added.
func progressOf(layout Layout, files []typedFile, outgrown int, added ...[]byte) shred.Progress {
	p := shred.Progress{Settled: math.MaxInt32, Outgrown: outgrown}
	for _, f := range files {
		if f.refilled < layout.Refilled() {
			p.Settled = min(p.Settled, layout.SettledSince(f.refilled))
		}
		stats := must(Describe(f.data, int64(len(f.data)))).Stats
		if f.version < layout.Version && column.Filled(stats, column.ValueID)+column.Filled(stats, column.ExtraID) > 0 {
			p.Settled = min(p.Settled, f.version)
		}
	}
	var stats [][]column.Stats
	for _, data := range added {
		stats = append(stats, must(Describe(data, int64(len(data)))).Stats)
	}
	p.Outgrown = layout.Outgrown(p, stats)
	return p
}

func namesByID(names map[int]string, columns []column.Column) map[int]string {
	for _, c := range columns {
		names[c.ID] = c.Name
		namesByID(names, c.Children)
	}
	return names
}

// commit checks `tables` once it has got a file.
func (s *story) commit(added []byte) {
	progress := progressOf(s.layout, s.files, s.outgrown, added)
	s.outgrown = progress.Outgrown
	s.checkNames(s.files, progress)
}

// checkLive checks the table's files together with a tail.
func (s *story) checkLive(tail []byte) {
	files := append(slices.Clip(s.files), typedFile{tail, s.layout.Version, s.layout.Refilled()})
	s.checkNames(files, progressOf(s.layout, files, s.outgrown, tail))
}

// checkNames holds what engines find under each field's name against what stock libraries decode. A
// scalar must be there, unless the name is on no column, or its row has an error.
func (s *story) checkNames(files []typedFile, progress shred.Progress) {
	if s.level < level.Newest || s.layout.Unrelated() {
		return
	}
	shown, unavailable := s.layout.Shown(s.layout.Naming(progress))
	for _, a := range unavailable {
		isRenamed := s.renaming && strings.Contains(a.Reason, "renamed") || s.language == shred.Avro && isPromotedBranch(a)
		hasNoType := strings.Contains(a.Reason, "units") || strings.Contains(a.Reason, "and text does") || strings.Contains(a.Reason, "has no branch")
		if progress.Settled >= s.layout.Version && !hasNoType && !isRenamed {
			s.t.Fatalf("all rows have caught up, and %v", a)
		}
	}
	names := namesByID(map[int]string{}, shown)
	for _, f := range files {
		rows := readRows(s.t, f.data)
		if f.version < s.upgraded { // a file of an earlier release has the answers that it had, until its backfill
			continue
		}
		for i, got := range must(read(f.data, nil)) {
			e, found := s.events[got.Offset], foundUnder(names, rows[i])
			for _, decoded := range s.readings(e) {
				eachScalar(decoded, nil, func(n int, path []string) {
					_, isPlanted := e.planted[n]
					wanted := (isPlanted || s.renaming) && isColumnPath(shown, path) && !s.isMadeUp(shown, path) && !rows[i].unfit
					if wanted && !found[fmt.Sprint(path, n)] {
						s.t.Fatalf("%v is %d in %q of version %d, and SQL finds %v\nrow %v\naway %+v, %+v", path, n, e.Value, e.writer.schema.ID, found, rows[i], unavailable, progress)
					}
				})
			}
		}
	}
}

// readings returns an event as the latest version's readers get it, and as its writer does.
func (s *story) readings(e *storyEvent) (decoded []any) {
	// In Protobuf a name can pass to another field, and then means that one.
	if s.language != shred.Protobuf || s.renaming && !e.ahead {
		decoded = append(decoded, e.writer.decode(e.body))
	}
	if s.language == shred.JSON {
		return decoded
	}
	latest := s.versions[len(s.schemas)-1]
	if resolve := s.resolver(e.writer, latest); resolve != nil && s.planOf(latest) >= 0 {
		decoded = append(decoded, resolve(e.body))
	}
	return decoded
}

// isMadeUp reports whether a path has a name that no schema has a field for there, and that Tarn has made up for another field's column.
func (s *story) isMadeUp(shown []column.Column, path []string) bool {
	for _, step := range path {
		i := slices.IndexFunc(shown, func(c column.Column) bool { return c.Name == step || c.Name == "element" || c.Name == "value" })
		if i < 0 {
			return false
		}
		c := shown[i]
		isClaimed := slices.ContainsFunc(s.layout.NameBindings, func(claim shred.NameBinding) bool { return claim.Column == c.ID && claim.Name == step })
		if c.Name == step && strings.Contains(step, "_") && !isClaimed && !s.hasField(step, c.ID) {
			return true
		}
		shown = c.Children
	}
	return false
}

// hasField reports whether any plan binds a field of some name to a column.
func (s *story) hasField(name string, id int) bool {
	var has func(f *shred.Field) bool
	has = func(f *shred.Field) bool {
		return f != nil && (f.Name == name && f.Column == id || slices.ContainsFunc(f.Fields, has))
	}
	return has(s.layout.Inferred) || slices.ContainsFunc(s.layout.Plans, func(p shred.Plan) bool { return has(p.Root) })
}

// isBranch knows the names of a story's unions' branches.
func isBranch(name string) bool {
	return strings.HasPrefix(name, "Event") || strings.HasPrefix(name, "Other")
}

// foundUnder returns the scalars of a row, each after its path by the given names. Branches are no part of that.
func foundUnder(names map[int]string, row shownRow) map[string]bool {
	found := map[string]bool{}
	for _, c := range row.cells {
		var path []string
		for _, step := range c.steps {
			if step.key != "" {
				path = append(path, step.key)
			} else if !isBranch(step.column.Name) {
				path = append(path, names[step.column.ID])
			}
		}
		value := c.value
		if text, isText := value.(string); isText {
			_ = json.Unmarshal([]byte(text), &value) // plain text stays as it is
		}
		eachScalar(value, path, func(n int, path []string) { found[fmt.Sprint(path, n)] = true })
	}
	return found
}

// isColumnPath reports whether a query of a path among the members of a struct would find a column.
func isColumnPath(members []column.Column, path []string) bool {
	return slices.ContainsFunc(members, func(c column.Column) bool {
		if isBranch(c.Name) {
			return false // which one a value took is not in its path
		}
		if len(path) == 0 || c.Name != path[0] {
			return false
		}
		rest := path[1:]
		for (c.Kind == column.List || c.Kind == column.Map) && len(rest) > 0 {
			c, rest = c.Children[len(c.Children)-1], rest[1:]
		}
		return c.Kind != column.Struct || len(rest) == 0 || isColumnPath(c.Children, rest)
	})
}

// isPromotedBranch reports whether a name is unavailable because readers now take its branch of a union for one of another type.
func isPromotedBranch(a shred.UnavailableName) bool {
	branch := a.Name[strings.LastIndexByte(a.Name, '.')+1:]
	return strings.Contains(a.Reason, "renamed") && slices.Contains([]string{"int", "long", "float", "string", "bytes"}, branch)
}
