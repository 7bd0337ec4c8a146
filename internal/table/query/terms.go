package query

// Which fields each alternative of an erasure's condition reads.

import (
	"errors"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// plannedFields returns those that the plan reads. That may be a whole struct, of which the condition needs one member.
func (s *selector) plannedFields(columns []column.Column, parent []string) (fields []field) {
	for i := range columns {
		c := &columns[i]
		path := append(slices.Clip(parent), c.Name)
		switch {
		case c.ID < column.FirstTypedID || c.Name == shred.KeyColumn:
		case s.table.readsAllOf(c.ID):
			fields = append(fields, field{c, path})
		case c.Kind == column.Struct:
			fields = append(fields, s.plannedFields(c.Children, path)...)
		}
	}
	return fields
}

// namedFields returns those that some SQL names. ok is false if it may read others without their names.
func (s *selector) namedFields(text string) (fields []field, ok bool) {
	var pieces []string
	for piece, rest := nextWord(text); piece != ""; piece, rest = nextWord(rest) {
		pieces = append(pieces, piece)
	}
	at := func(i int) string {
		if i >= len(pieces) {
			return ""
		}
		return pieces[i]
	}
	for i, piece := range pieces {
		name := strings.Trim(piece, `"`)
		isWholeRow := strings.EqualFold(name, s.table.name) && at(i+1) != "."
		if piece == "*" || piece == "#" || strings.EqualFold(piece, "columns") || isWholeRow {
			return nil, false
		}
		c := columnNamed(s.table.columns, name)
		if c == nil || c.ID < column.FirstTypedID || c.Name == shred.KeyColumn || !s.table.reads(c.ID) {
			continue
		}
		f := field{c, []string{c.Name}}
		for next := i + 1; f.Kind == column.Struct; {
			var member *column.Column
			if at(next) == "." && at(next+2) != "(" {
				member = columnNamed(f.Children, strings.Trim(at(next+1), `"`))
				next += 2
			} else if at(next) == "[" && strings.HasPrefix(at(next+1), "'") && at(next+2) == "]" {
				member = columnNamed(f.Children, strings.Trim(at(next+1), "'"))
				next += 3
			}
			if member == nil {
				break
			}
			f = field{member, append(f.path, member.Name)}
		}
		fields = append(fields, f)
	}
	return fields, true
}

func columnNamed(columns []column.Column, name string) *column.Column {
	if i := slices.IndexFunc(columns, func(c column.Column) bool { return strings.EqualFold(c.Name, name) }); i >= 0 {
		return &columns[i]
	}
	return nil
}

// findTerms gives each alternative the fields that it names, and those that the plan reads for no reason that can be seen.
func (s *selector) findTerms(alternatives []string) {
	planned := s.plannedFields(s.table.columns, nil)
	unnamed := slices.Clone(planned)
	fields := make([][]field, len(alternatives))
	for i, text := range alternatives {
		var ok bool
		if fields[i], ok = s.namedFields(text); !ok {
			fields[i] = planned
		}
		unnamed = slices.DeleteFunc(unnamed, func(f field) bool {
			return slices.ContainsFunc(fields[i], func(named field) bool { return named.path[0] == f.path[0] })
		})
	}
	for i, text := range alternatives {
		places := s.placesOf(slices.Concat(fields[i], unnamed))
		at := slices.IndexFunc(s.terms, func(t term) bool { return slices.Equal(t.fields, places) })
		if at < 0 {
			at = len(s.terms)
			s.terms = append(s.terms, term{fields: places})
		}
		s.terms[at].texts = append(s.terms[at].texts, "(\n"+text+"\n)")
	}
}

// placesOf adds to s.fields those that it lacks.
func (s *selector) placesOf(fields []field) (places []int) {
	for _, f := range fields {
		place := slices.IndexFunc(s.fields, func(other field) bool { return other.ID == f.ID })
		if place < 0 {
			place = len(s.fields)
			s.fields = append(s.fields, f)
		}
		places = append(places, place)
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// alternativesOf splits a condition at each OR that is not within anything.
func alternativesOf(condition string) (alternatives []string, _ error) {
	depth, start := 0, 0
	for at, before := 0, ""; at < len(condition); {
		piece, ended := nextPiece(condition[at:])
		word := strings.ToLower(piece)
		switch {
		case before == ".": // a member may have a keyword's name
		case slices.Contains([]string{"(", "[", "{", "case"}, word):
			depth++
		case slices.Contains([]string{")", "]", "}", "end"}, word):
			depth--
		case word == "or" && depth == 0:
			alternatives = append(alternatives, condition[start:at])
			start = at + len(piece)
		}
		if depth < 0 || !ended || piece == ";" {
			return nil, errors.New("the condition has a semicolon, an open quote, or a bracket too many")
		}
		before = piece
		at += len(piece)
	}
	return append(alternatives, condition[start:]), nil
}
