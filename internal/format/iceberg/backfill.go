package iceberg

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Backfill says how far a table's old rows lag behind its columns. The zero
// Backfill means that they have caught up.
type Backfill struct {
	// Rows may have values that belong in a column, and are not there yet.
	Rows int64 `json:"rows"`
	// Complete is the field id up to which those rows have all their columns.
	Complete int `json:"complete"`
	// Settled is the newest version of the layout of which they have nothing left to gain.
	Settled int `json:"settled,omitempty"`
}

// SettledVersion returns Settled, or more than any version if the rows have caught up.
func (b Backfill) SettledVersion() int {
	if b.Rows == 0 {
		return math.MaxInt32
	}
	return b.Settled
}

// Plus returns the Backfill of two sets of files together.
func (b Backfill) Plus(other Backfill) Backfill {
	switch {
	case other.Rows == 0:
		return b
	case b.Rows == 0:
		return other
	}
	return Backfill{Rows: b.Rows + other.Rows, Complete: min(b.Complete, other.Complete), Settled: min(b.Settled, other.Settled)}
}

// Incomplete returns the names of the top-level columns that some rows may lack,
// be it only in one field.
func (s Schema) Incomplete() (names []string) {
	hasTyped := column.LastID(s.Columns) >= column.FirstTypedID
	if s.Backfill.Rows == 0 || !hasTyped {
		return nil
	}
	for i, c := range s.Columns {
		comesFromValue := c.ID >= column.FirstTypedID || c.ID == column.ExtraID
		if comesFromValue && column.LastID(s.Columns[i:i+1]) > s.Backfill.Complete {
			names = append(names, c.Name)
		}
	}
	return names
}

// Properties are the table's properties that vary. Iceberg's are all strings.
type Properties struct {
	// Vectorized is never stored. It is set in the answers to readers that need it.
	Vectorized *bool `json:"read.parquet.vectorization.enabled,string,omitempty"`
	// PendingRows is Backfill.Rows, or nil for a table that gets no backfill.
	PendingRows *int64 `json:"tarn.backfill.pending-rows,string,omitempty"`
	// Incomplete is Schema.Incomplete as a JSON array, or empty.
	Incomplete string `json:"tarn.backfill.incomplete-columns,omitempty"`
	// Withheld is Schema.Withheld as a JSON object, or empty.
	Withheld string `json:"tarn.withheld-columns,omitempty"`
	// ErrorRows is Schema.ErrorRows.
	ErrorRows int64 `json:"tarn.rows-with-errors,string,omitempty"`
	// Nested is Schema.NestedFileNames as a JSON object, or empty.
	Nested string `json:"tarn.nested-file-names,omitempty"`
	// CaseSensitive is for Flink, which takes a table's properties for the options of its scans. See hasDuplicateInLowerCase.
	CaseSensitive bool `json:"case-sensitive,string,omitempty"`
	History
}

func propertiesOf(s Schema) (p Properties) {
	p.ErrorRows = s.ErrorRows
	p.CaseSensitive = slices.ContainsFunc(s.Columns, hasDuplicateInLowerCase)
	if !slices.ContainsFunc(s.Columns, func(c column.Column) bool { return c.ID == column.ExtraID }) {
		return p
	}
	p.PendingRows = &s.Backfill.Rows
	if names := s.Incomplete(); len(names) > 0 {
		p.Incomplete = string(mustMarshal(names))
	}
	if len(s.Withheld) > 0 {
		p.Withheld = string(mustMarshal(s.Withheld))
	}
	if len(s.NestedFileNames) > 0 {
		p.Nested = string(mustMarshal(s.NestedFileNames))
	}
	return p
}

// NestedFileNames returns the Schema's.
func (p Properties) NestedFileNames() (names map[int]string) {
	_ = json.Unmarshal([]byte(p.Nested), &names) // the empty string has none
	return names
}

// WithheldNames returns Schema.Withheld.
func (p Properties) WithheldNames() (reasons map[string]string) {
	_ = json.Unmarshal([]byte(p.Withheld), &reasons) // the empty string names none
	return reasons
}

// Pending returns the columns that are incomplete, and in how many rows at most.
func (p Properties) Pending() (columns []string, rows int64) {
	if p.PendingRows == nil {
		return nil, 0
	}
	_ = json.Unmarshal([]byte(p.Incomplete), &columns) // the empty string names none
	return columns, *p.PendingRows
}
