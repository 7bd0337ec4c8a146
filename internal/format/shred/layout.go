// Package shred splits a value into typed columns and a shape, and renders the
// same bytes from them again.
//
// Evolve turns schemas into a Layout: columns, and a plan for each schema. A
// Shredder follows the plans. A shape is a small program over the columns, so
// a Renderer needs no schema at all. See docs/schemas.md for the types and
// docs/formats/shape.md for the shapes.
package shred

import "github.com/tarnhq/tarn/internal/format/column"

// A Layout is all that is needed to write a topic's table files. The zero
// Layout has no schema and keeps each value whole. A Layout only grows: its
// columns keep their ids and names, and its Enums their positions.
type Layout struct {
	Version int             `json:"version"` // also the Iceberg schema id
	Typed   []column.Column `json:"typed,omitempty"`
	Enums   []Enum          `json:"enums,omitempty"`
}

// An Enum gives the number that stands for each symbol on the wire.
type Enum map[string]int32

// Columns returns all the table's columns: Tarn's own, and then the typed ones.
func (l Layout) Columns() []column.Column { return append(column.Own(), l.Typed...) }
