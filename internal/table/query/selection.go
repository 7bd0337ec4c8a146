package query

// The query of `tarn erase --where`. A condition sees only columns, so it misses a value that none holds, and may take
// a rounded one for another. Such rows are told apart from those that it has judged exactly.

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/erasure"
)

// A field is a typed column, or a member of a struct, that the condition reads.
type field struct {
	*column.Column
	path []string
}

func (f field) sql() string {
	text := identifier(f.path[0])
	for _, name := range f.path[1:] {
		text = "struct_extract(" + text + ", " + literal(name) + ")"
	}
	return text
}

// mayBeHidden returns the condition under which a value that is kept whole may have more for f than its cell.
// Of a member that occurs twice, the cell has the last.
func (f field) mayBeHidden() string {
	reasons := []string{f.sql() + " IS NULL"}
	for _, name := range f.path {
		reasons = append(reasons, "len(string_split(_kafka_value::VARCHAR, encode("+literal(`"`+name+`"`)+")::VARCHAR)) > 2")
	}
	return strings.Join(reasons, " OR ")
}

// A term is the alternatives of the condition that read the same fields. One that holds exactly is enough.
type term struct {
	texts  []string
	fields []int // places in selector.fields
}

// A selector makes the statement, and is its Output.
type selector struct {
	table  *table
	fields []field
	terms  []term
	casts  casts
	others []*table // that subqueries read, which may include table

	sure, unsure []erasure.Range
}

// Select returns the rows of a table in live that meet a condition, which may end in a comment.
func (e *Engine) Select(ctx context.Context, name, condition string) (selected erasure.Selection, _ error) {
	s, err := e.newSelector(ctx, name, condition)
	if err != nil {
		return selected, err
	}
	for _, t := range s.others {
		if err := e.checkOther(ctx, t, s.casts); err != nil {
			return selected, err
		}
	}
	warn := func(warning string) { selected.Warnings = append(selected.Warnings, warning) }
	if _, err := e.Run(ctx, Request{SQL: s.statement(condition), Warn: warn}, s); err != nil {
		return selected, err
	}
	selected.Sure = erasure.NewSet(s.sure...)
	selected.Unsure = erasure.NewSet(s.unsure...).Without(selected.Sure)
	return selected, nil
}

// checkOther fails if a subquery's table has a row that it cannot judge. Nothing
// tells which events that row would add, or with NOT IN would have saved.
func (e *Engine) checkOther(ctx context.Context, t *table, k casts) error {
	s := &selector{table: t, casts: k}
	s.findTerms([]string{"true"})
	rounded := []string{"false"}
	for _, f := range s.fields {
		rounded = append(rounded, k.mayRound(f.sql(), f.Column))
	}
	if _, err := e.Run(ctx, Request{SQL: s.statement(strings.Join(rounded, " OR "))}, s); err != nil {
		return err
	}
	if unsure := erasure.NewSet(s.unsure...); len(unsure) > 0 {
		return fmt.Errorf("the condition reads %s.%s, in which it cannot judge %d of the rows exactly, such as %d:%d; run the subquery in `tarn sql`, and give the right values as a list",
			t.namespace, t.name, unsure.Count(), unsure[0].Partition, unsure[0].First)
	}
	return nil
}

// newSelector plans the condition by itself, to learn what it reads and converts.
func (e *Engine) newSelector(ctx context.Context, name, condition string) (_ *selector, err error) {
	alternatives, err := alternativesOf(condition)
	if err != nil {
		return nil, err
	}
	if err := e.exec(ctx, "BEGIN"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.exec(context.WithoutCancel(ctx), "ROLLBACK")) }()
	statement := fmt.Sprintf("SELECT 1 FROM %s.%s WHERE (\n%s\n)", live, identifier(name), condition)
	tables, err := e.plan(ctx, statement, nil)
	if err != nil {
		return nil, err
	}
	s := &selector{table: find(tables, live, name)}
	if s.table == nil {
		return nil, fmt.Errorf("there is no topic %q", name)
	}
	if s.casts, err = e.castsOf(ctx, s.table, statement); err != nil {
		return nil, err
	}
	s.findTerms(alternatives)
	s.others = slices.DeleteFunc(tables, func(t *table) bool { return t == s.table && !s.isReadAgain(condition) })
	return s, nil
}

// isReadAgain reports whether a subquery may read the erased table, of which one scan is the statement's own.
func (s *selector) isReadAgain(condition string) bool {
	if scans := s.table.scans; len(scans) != 1 || !scans[0].guessed {
		return len(scans) > 1
	}
	for word, rest := nextWord(condition); word != ""; word, rest = nextWord(rest) {
		if next, _ := nextWord(rest); word == "(" && next != "(" && subquery.MatchString(next) {
			return true
		}
	}
	return false
}

// The columns of the statement. Then come one for each term, and two for each field.
const (
	partitionAt = iota
	offsetAt
	unseenAt // see unseen
	isWholeAt
	errorAt
	extraAt
	firstTermAt
)

// statement has a scan for each reason to look at a row, since each can skip other files.
func (s *selector) statement(condition string) string {
	extra, unseen := "NULL::VARCHAR", s.unseen()
	reasons := []string{"(\n" + condition + "\n)"}
	if len(s.fields) > 0 {
		reasons = append(reasons, "_kafka_value IS NOT NULL")
	}
	if len(s.fields) > 0 && s.has(column.ExtraID) {
		extra = "_kafka_extra"
		reasons = append(reasons, extra+" IS NOT NULL")
	}
	if unseen != "false" {
		reasons = append(reasons, unseen)
	}

	list := []string{"_kafka_partition", "_kafka_offset", unseen, "false", "NULL::VARCHAR", extra}
	if len(s.fields) > 0 {
		list[isWholeAt], list[errorAt] = "_kafka_value IS NOT NULL", "_kafka_error"
	}
	for _, t := range s.terms {
		list = append(list, "("+strings.Join(t.texts, " OR ")+")::BOOLEAN")
	}
	for _, f := range s.fields {
		list = append(list, f.mayBeHidden(), s.casts.mayRound(f.sql(), f.Column))
	}
	for i := range list {
		list[i] = fmt.Sprintf("(%s) AS _kafka_%d", list[i], i)
	}
	for i, reason := range reasons {
		reasons[i] = fmt.Sprintf("SELECT %s FROM %s.%s WHERE %s", strings.Join(list, ", "), s.table.namespace, identifier(s.table.name), reason)
	}
	return strings.Join(reasons, "\nUNION ALL ")
}

func (s *selector) has(id int) bool {
	return slices.ContainsFunc(s.table.columns, func(c column.Column) bool { return c.ID == id })
}

// unseen returns the condition for rows that keep their key or their value in another of Tarn's columns than the one that is read.
func (s *selector) unseen() string {
	t, either := s.table, []string{}
	if at := slices.IndexFunc(t.columns, func(c column.Column) bool { return c.Name == shred.KeyColumn }); at >= 0 {
		switch readsBytes, readsText := t.reads(column.KeyID), t.reads(t.columns[at].ID); {
		case readsText && !readsBytes:
			either = append(either, "_kafka_key IS NOT NULL AND "+shred.KeyColumn+" IS NULL")
		case readsBytes && !readsText:
			either = append(either, shred.KeyColumn+" IS NOT NULL")
		}
	}
	if len(s.fields) == 0 && !t.reads(originalID) {
		switch readsValue := t.reads(column.ValueID); {
		case readsValue: // a tombstone has an error
			either = append(either, "_kafka_value IS NULL AND _kafka_error IS NULL")
		case t.reads(column.ExtraID):
			either = append(either, "_kafka_value IS NOT NULL AND _kafka_extra IS NULL")
		}
	}
	if len(either) == 0 {
		return "false"
	}
	return strings.Join(either, " OR ")
}

// Columns is for Output.
func (*selector) Columns([]string) error { return nil }

// Row judges one.
func (s *selector) Row(values []sql.NullString) error {
	is := func(at int) bool { return values[at].String == "true" }
	var extra any
	if values[extraAt].Valid && json.Unmarshal([]byte(values[extraAt].String), &extra) != nil {
		extra = values[extraAt].String // which may then have anything
	}
	firstFieldAt := firstTermAt + len(s.terms)
	isIncomplete := func(i int) bool {
		path := s.fields[i].path
		isBlamed := strings.Contains(values[errorAt].String, path[len(path)-1])
		return reaches(extra, path) || is(isWholeAt) && (is(firstFieldAt+2*i) || isBlamed)
	}
	isRounded := func(i int) bool { return is(firstFieldAt + 2*i + 1) }

	sure, unsure := false, is(unseenAt)
	for i, t := range s.terms {
		holds := is(firstTermAt + i)
		isExact := !slices.ContainsFunc(t.fields, isIncomplete) && (!holds || !slices.ContainsFunc(t.fields, isRounded))
		sure = sure || holds && isExact
		unsure = unsure || !isExact
	}

	partition, partitionErr := strconv.ParseInt(values[partitionAt].String, 10, 32)
	offset, offsetErr := strconv.ParseInt(values[offsetAt].String, 10, 64)
	row := erasure.Range{Partition: int32(partition), First: record.Offset(offset), End: record.Offset(offset) + 1}
	switch {
	case sure:
		s.sure = appendRow(s.sure, row)
	case unsure:
		s.unsure = appendRow(s.unsure, row)
	}
	return errors.Join(partitionErr, offsetErr)
}

func appendRow(rows []erasure.Range, row erasure.Range) []erasure.Range {
	if last := len(rows) - 1; last >= 0 && rows[last].Partition == row.Partition && rows[last].End == row.First {
		rows[last].End = row.End
		return rows
	}
	return append(rows, row)
}

// reaches reports whether _kafka_extra has a value at a path, in any letter case, or another kind of value on the way there.
func reaches(extra any, path []string) bool {
	members, isObject := extra.(map[string]any)
	if !isObject || len(path) == 0 {
		return extra != nil
	}
	for name, member := range members {
		if strings.EqualFold(name, path[0]) && reaches(member, path[1:]) {
			return true
		}
	}
	return false
}
