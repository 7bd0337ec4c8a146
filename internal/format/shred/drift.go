package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// The type of a JSON member can drift. A number in quotes is read as the number, and a text column takes
// any value as its text. A value that has no such reading is a mismatch: it goes to _kafka_extra, and
// its row gets an error that names the field.
//
// One such value must not take a name from all other rows, and text is no home for numbers: max("9", "100") is "9".
// So the name stays where it is, but for the cases of outgrow.go.

// noteMismatch gives the row an error, unless it turns out to have another. A column that does not have
// its field's name may lack any value, so there it does nothing.
func (s *Shredder) noteMismatch(f *field, value []byte) {
	if s.isUnnamed(f) {
		return
	}
	reason := jsonExpectations[f.Kind]
	if f.Wire == WireUnion {
		reason = "its union has no branch for this value"
	}
	if f.isCarried && f.Kind == column.String && f.Wire != WireNatural {
		reason = "not a " + f.StoredUnit
	}
	s.noteLack(f.path, reason)
	if !f.isCarried { // its schema allows nothing else
		s.noteOutgrown(f, value)
	}
}

func (s *Shredder) isUnnamed(f *field) bool {
	for n := f.node; n != nil; n = n.Parent {
		if s.unnamed[n.ID] {
			return true
		}
	}
	return false
}

// noteLack keeps the first reason why the column of a field's name is null, though the row has a value for it.
func (s *Shredder) noteLack(path, reason string) {
	if len(s.lack) == 0 {
		s.lack = append(append(append(s.lack, path...), ": "...), reason...)
	}
}

// unnamedColumns returns those that a JSON member fills beside the one that has its name.
func unnamedColumns(l Layout, members *JSONMembers) map[int]bool {
	unnamed := map[int]bool{}
	hasObjects := len(members.names[0]) > 0
	for member, columns := range members.Columns {
		for _, f := range columns {
			if len(columns) > 1 || member.Parent == wholeValue && hasObjects {
				unnamed[f.Column] = true
			}
		}
	}
	for _, c := range l.NameBindings {
		delete(unnamed, c.Column)
	}
	return unnamed
}

// noteForeign records under f the names of those columns that it does not fill, and that count.
// A value with such a member would otherwise leave the column of its name null without a word.
func (f *field) noteForeign(reason string, counts func(*column.Node) bool) {
	for _, n := range f.others {
		if counts(n) {
			f.addUnbound(n, reason)
		}
	}
	for _, child := range f.children {
		for _, echo := range child.echoes { // it may be a renamed field's, which only the former name fills
			if !SameInSQL(echo.node.Name, child.Name) && counts(echo.node) {
				f.addUnbound(echo.node, reason)
			}
		}
		child.noteForeign(reason, counts)
	}
}

// isBeyondJSON reports whether no plan for JSON has a member of n's name, so that no row can borrow it.
func (s *Shredder) isBeyondJSON(n *column.Node) bool {
	isWholeValue := slices.ContainsFunc(s.members.Columns[JSONMember{wholeValue, BareName}], func(f *Field) bool { return f.Column == n.ID })
	return !isWholeValue && len(s.members.Columns[JSONMember{n.Parent.ID, n.Name}]) == 0
}

// jsonDrifted reads a value that is not of f's type as one that is. It reports false, having added
// nothing, if there is no such reading. What the column does not spell is left to the shape.
func (s *Shredder) jsonDrifted(f *field, rep uint8) bool {
	start := s.at
	if f.Kind == column.String {
		return s.jsonAsText(f, rep)
	}
	if start == len(s.in) || s.in[start] != '"' {
		return false
	}
	end := skipPlain(s.in, start+1)
	if end >= len(s.in) || s.in[end] != '"' {
		return false
	}
	quoted := s.in[start+1 : end]
	var n number
	s.at = start + 1
	switch {
	case f.Kind == column.Boolean && (string(quoted) == "true" || string(quoted) == "false"):
		f.vector.AddNumber(rep, int64(len("false")-len(quoted)))
		s.emitJSON(opBoolean, f, start+1, end)
	case n.scan(quoted) && len(n.text) == len(quoted) && s.jsonNumber(f, rep):
	default:
		s.at = start
		return false
	}
	s.at = end + 1
	return true
}

// jsonAsText gives a string column a value that is no string, as it is spelled.
func (s *Shredder) jsonAsText(f *field, rep uint8) bool {
	start, misfits := s.at, s.misfits
	s.skipValue(0)
	mayBeCutShort := s.at == len(s.in) && start > s.begin
	if s.misfits != misfits || mayBeCutShort {
		s.reject(f, rep, jsonExpectations[f.Kind])
		return true
	}
	if s.addBytes(f, rep, s.in[start:s.at]) {
		s.emitJSON(opVerbatim, f, start, s.at)
	}
	return true
}
