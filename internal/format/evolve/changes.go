package evolve

import (
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// This file finds the columns in which an old row may have other cells than it would get now.

// fillKey is the same for Fills that differ only in their Plans.
func fillKey(f shred.Fill) string {
	return fmt.Sprintf("%d %d %t %d %t %q %d %t %x %d %d %s %v %t %q %s",
		f.Column, f.From, f.Cast, f.Factor, f.Exact, f.Symbols, f.Branch, f.Lowers, f.Default, f.DefaultOf, f.DeclaredIn, f.Text, f.Wraps, f.OrDefault, f.Unset, f.ReadAs)
}

// An effect is what a Fill does to one column.
type effect struct {
	column int
	how    string
}

// effectsOf returns those of l's Fills, each with its plans below an index. Each
// new version declares the defaults again, so one counts by its value, and not by its plan.
func effectsOf(l shred.Layout, plans int) map[effect][]int {
	effects := map[effect][]int{}
	speller := shred.NewSpeller(l)
	for _, f := range l.Fills {
		if (f.From == 0 || f.OrDefault) && f.Text == "" && uint(f.DefaultOf) < uint(len(l.Plans)) {
			declared := f.DeclaredIn
			if declared == 0 {
				declared = f.Column
			}
			if f.Column != f.Branch {
				f.Text = speller.Spell(shred.FieldOf(l.Plans[f.DefaultOf].Root, declared), l.Plans[f.DefaultOf], f.Default)
			}
			f.Default = nil
			f.DefaultOf = 0
			f.DeclaredIn = 0
		}
		e := effect{f.Column, fillKey(f)}
		for _, p := range f.Plans {
			if p < plans {
				effects[e] = append(effects[e], p)
			}
		}
	}
	for e := range effects {
		effects[e] = shred.SortedSet(effects[e])
	}
	return effects
}

// changedFills returns the columns that l's first plans fill otherwise than old's did.
func changedFills(l shred.Layout, old shred.Layout, plans int) (ids []int) {
	if isDerived(old) { // its rows may be of any plan
		plans = len(l.Plans)
	}
	before, after := effectsOf(old, plans), effectsOf(l, plans)
	for _, effects := range []map[effect][]int{before, after} {
		for e := range effects {
			if !slices.Equal(before[e], after[e]) {
				ids = append(ids, e.column)
			}
		}
	}
	return shred.SortedSet(ids)
}

// widenedCopies returns the columns that l has widened, and into which old's Fills have copied from one that they did
// not hold. Those Fills stay the same, but they have rounded some values, or left them out.
func widenedCopies(old shred.Layout, tree *column.Tree) (ids []int) {
	before, err := column.NewTree(old.Columns())
	if err != nil {
		return nil
	}
	for _, f := range old.Fills {
		was, from, is := shred.TypedNode(before, f.Column), shred.TypedNode(before, f.From), shred.TypedNode(tree, f.Column)
		if was == nil || from == nil || is == nil || was.Nested() {
			continue
		}
		if was.Type() != is.Type() && !was.Holds(from.Column) {
			ids = append(ids, f.Column)
		}
	}
	return ids
}

// widenedFloats returns the columns that were floats in old, and are doubles. Their cells stay, but engines
// round a filter's constant to the type that a file has, so 0.1 would equal 0.10000000149 until that is written again.
func widenedFloats(old shred.Layout, tree *column.Tree) (ids []int) {
	before, err := column.NewTree(old.Columns())
	if err != nil {
		return nil
	}
	for _, leaf := range before.Leaves {
		if leaf.IsWidenedFloatIn(tree) {
			ids = append(ids, leaf.ID)
		}
	}
	return ids
}

// changedEchoes is changedFills for JSON, whose rows need no Fill: see shred/echo.go.
func changedEchoes(l shred.Layout, old shred.Layout) (ids []int) {
	if len(old.Typed) == 0 {
		return nil
	}
	before, after := echoedIn(old), echoedIn(l)
	for _, echoed := range []map[effect]bool{before, after} {
		for e := range echoed {
			if before[e] != after[e] {
				ids = append(ids, e.column)
			}
		}
	}

	// Before a table's first Refill, the rows of the first release may lack their echoes.
	known := &shred.JSONMembers{}
	if old.Related > 0 || old.Edition > 0 {
		known = shred.NewJSONMembers(old)
	}
	hadWholeObjects := slices.ContainsFunc(old.Plans, keepsObjectsWhole)
	for member, columns := range shred.NewJSONMembers(l).Columns {
		for _, f := range columns {
			isKnown := slices.ContainsFunc(known.Columns[member], func(k *shred.Field) bool { return k.Column == f.Column })
			if (len(columns) > 1 || hadWholeObjects) && !isKnown {
				ids = append(ids, f.Column)
			}
		}
	}
	return shred.SortedSet(ids)
}

// echoedIn returns the columns that l's Echoes fill, each with the name of its member.
func echoedIn(l shred.Layout) map[effect]bool {
	echoed := map[effect]bool{}
	note := func(f *shred.Field) { echoed[effect{f.Column, f.Name}] = true }
	for _, e := range l.Echoes {
		if e.Field != nil {
			note(e.Field)
			e.Field.Each(note)
		}
	}
	return echoed
}
