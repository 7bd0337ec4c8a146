package shred

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// This file finds the columns in which an old row may have other cells than it would get now.

// key is the same for Fills that differ only in their Plans.
func (f Fill) key() string {
	return fmt.Sprintf("%d %d %t %d %t %q %d %t %x %d %d %s %v %t %q",
		f.Column, f.From, f.Cast, f.Factor, f.Exact, f.Symbols, f.Branch, f.Lowers, f.Default, f.DefaultOf, f.DeclaredIn, f.Text, f.Wraps, f.OrDefault, f.Unset)
}

// An effect is what a Fill does to one column.
type effect struct {
	column int
	how    string
}

// effects returns those of l's Fills, each with its plans below an index. Each
// new version declares the defaults again, so one counts by its value, and not by its plan.
func (l Layout) effects(plans int) map[effect][]int {
	effects := map[effect][]int{}
	speller := newSpeller(l)
	for _, f := range l.Fills {
		if (f.From == 0 || f.OrDefault) && f.Text == "" && uint(f.DefaultOf) < uint(len(l.Plans)) {
			declared := f.DeclaredIn
			if declared == 0 {
				declared = f.Column
			}
			if f.Column != f.Branch {
				f.Text = speller.spell(fieldOf(l.Plans[f.DefaultOf].Root, declared), l.Plans[f.DefaultOf], f.Default)
			}
			f.Default = nil
			f.DefaultOf = 0
			f.DeclaredIn = 0
		}
		e := effect{f.Column, f.key()}
		for _, p := range f.Plans {
			if p < plans {
				effects[e] = append(effects[e], p)
			}
		}
	}
	for e := range effects {
		effects[e] = sortedSet(effects[e])
	}
	return effects
}

// changedFills returns the columns that l's first plans fill otherwise than old's did.
func (l Layout) changedFills(old Layout, plans int) (ids []int) {
	if old.isDerived() { // its rows may be of any plan
		plans = len(l.Plans)
	}
	before, after := old.effects(plans), l.effects(plans)
	for _, effects := range []map[effect][]int{before, after} {
		for e := range effects {
			if !slices.Equal(before[e], after[e]) {
				ids = append(ids, e.column)
			}
		}
	}
	return sortedSet(ids)
}

// widenedCopies returns the columns that l has widened, and into which old's Fills have copied from one that they did
// not hold. Those Fills stay the same, but they have rounded some values, or left them out.
func widenedCopies(old Layout, tree *column.Tree) (ids []int) {
	before, err := column.NewTree(old.Columns())
	if err != nil {
		return nil
	}
	for _, f := range old.Fills {
		was, from, is := typedNode(before, f.Column), typedNode(before, f.From), typedNode(tree, f.Column)
		if was == nil || from == nil || is == nil || was.Nested() {
			continue
		}
		if was.Type() != is.Type() && !was.Holds(from.Column) {
			ids = append(ids, f.Column)
		}
	}
	return ids
}

// changedEchoes is changedFills for JSON, whose rows need no Fill: see echo.go.
func (l Layout) changedEchoes(old Layout) (ids []int) {
	if len(old.Typed) == 0 {
		return nil
	}
	before, after := old.echoed(), l.echoed()
	for _, echoed := range []map[effect]bool{before, after} {
		for e := range echoed {
			if before[e] != after[e] {
				ids = append(ids, e.column)
			}
		}
	}

	// Before a table's first Refill, the rows of the first release may lack their echoes.
	known := &jsonMembers{}
	if old.Related > 0 || old.Edition > 0 {
		known = newJSONMembers(old)
	}
	hadWholeObjects := slices.ContainsFunc(old.Plans, Plan.keepsObjectsWhole)
	for member, columns := range newJSONMembers(l).columns {
		for _, f := range columns {
			isKnown := slices.ContainsFunc(known.columns[member], func(k *Field) bool { return k.Column == f.Column })
			if (len(columns) > 1 || hadWholeObjects) && !isKnown {
				ids = append(ids, f.Column)
			}
		}
	}
	return sortedSet(ids)
}

// echoed returns the columns that l's Echoes fill, each with the name of its member.
func (l Layout) echoed() map[effect]bool {
	echoed := map[effect]bool{}
	note := func(f *Field) { echoed[effect{f.Column, f.Name}] = true }
	for _, e := range l.Echoes {
		if e.Field != nil {
			note(e.Field)
			e.Field.each(note)
		}
	}
	return echoed
}

// A speller gives the values of defaults as JSON. It builds its Shredder for the first.
type speller struct {
	layout   Layout
	shredder *Shredder
}

func newSpeller(l Layout) *speller {
	return &speller{layout: Layout{Typed: column.Clone(l.Typed), Enums: l.Enums, Extra: true}}
}

// spell returns the default of one of a plan's fields, or "" if it is malformed. value is a Fill's Default.
func (p *speller) spell(declared *Field, plan Plan, value []byte) string {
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
	if declared == nil || typedNode(s.tree, declared.Column) == nil {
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
