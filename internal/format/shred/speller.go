package shred

import (
	"encoding/json"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Speller gives the values of defaults as JSON. It builds its Shredder for the first.
type Speller struct {
	layout   Layout
	shredder *Shredder
}

// NewSpeller returns one for the defaults of l's plans.
func NewSpeller(l Layout) *Speller {
	return &Speller{layout: Layout{Typed: column.Clone(l.Typed), Enums: l.Enums, Extra: true}}
}

// Spell returns the default of one of a plan's fields, or "" if it is malformed. value is a Fill's Default.
func (p *Speller) Spell(declared *Field, plan Plan, value []byte) string {
	if p.shredder == nil {
		tree, err := column.NewTree(p.layout.Columns())
		if err != nil {
			return ""
		}
		if p.shredder, err = NewShredder(p.layout, tree, column.NewVectors(tree)); err != nil {
			return ""
		}
	}
	s := p.shredder
	if declared == nil || TypedNode(s.tree, declared.Column) == nil {
		return ""
	}
	s.records = plan.Records
	f, err := s.compile(declared, s.tree.Node(declared.Column), "")
	if err != nil {
		return ""
	}
	for i := range f.leaves {
		f.leaves[i].Reset()
	}
	s.walkDefault(&fill{Fill: &Fill{Default: value}, declared: f, records: plan.Records}, 0)

	printer := cellPrinter{vectors: s.vectors, lo: f.node.Lo, at: make([]column.Position, len(f.leaves)), room: maxTextBytes}
	printer.value(f, false)
	if !json.Valid(printer.out) {
		return fmt.Sprintf("%q", printer.out)
	}
	return string(printer.out)
}
