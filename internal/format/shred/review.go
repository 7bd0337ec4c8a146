package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Reviewed returns l as this Edition needs it, to be stored under the given version. That gives its
// Iceberg schema a new id, so the table is committed again with today's names, even if it is idle.
// Its rows with leftovers are read again too. A layout from before plansEdition is left to Relate.
func (l Layout) Reviewed(version int) Layout {
	if l.Edition < plansEdition || l.Edition >= Edition {
		return l
	}
	l.Edition = Edition
	if slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Type == JSON }) {
		l.Related = 0 // for noteAllowed
	}
	if plain, _ := l.unpacked(); slices.ContainsFunc(plain.Fills, func(f Fill) bool { return f.Factor != 0 }) {
		l.Related = 0 // for hasFormerUnit
	}
	if len(l.Plans) > 1 && (l.Inferred != nil || l.PlainJSON != 0) {
		l.Related = 0 // for followRenamesInJSON
	}
	if (len(l.Plans) > 1 || l.Inferred != nil) && slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Type == Avro }) {
		l.Related = 0 // for liftBranches and hasOnlyItsField
	}
	if missed := slices.Concat(l.mayHaveMissed(), l.besideWholeObjects()); len(missed) > 0 {
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: version, Complete: slices.Min(missed) - 1})
		l.addGain(version, missed)
	}
	if plain, _ := l.unpacked(); l.mayHideInexactCells() || len(plain.doubtedUnits()) > 0 {
		l.reread(version)
	}
	return l
}

// besideWholeObjects returns the columns of JSON members, if Edition 1 may have left those only in the column of a whole value.
func (l Layout) besideWholeObjects() (ids []int) {
	if !slices.ContainsFunc(l.Plans, Plan.keepsObjectsWhole) {
		return nil
	}
	for member, columns := range newJSONMembers(l).columns {
		for _, f := range columns {
			if member.parent == 0 {
				ids = append(ids, f.Column)
			}
		}
	}
	return ids
}

// mayHaveMissed returns the columns that a backfill of Edition 1 may have left null without an error.
// It passed over the rows without a schema id whose version was no longer among Unframed.
func (l Layout) mayHaveMissed() (ids []int) {
	l, err := l.unpacked()
	if err != nil || len(l.Unframed) == 0 {
		return nil
	}
	tree, err := column.NewTree(l.Columns())
	if err != nil { // it is malformed, which NewShredder reports
		return nil
	}
	isFormer := func(plan int) bool { return !slices.Contains(l.Unframed, l.Plans[plan].SchemaID) }
	complete := l.CompleteSince(0)
	for _, f := range l.Fills {
		if f.Column > complete && slices.ContainsFunc(f.Plans, isFormer) {
			ids = append(ids, f.Column)
		}
	}
	return (&relater{tree: tree}).membersOf(ids)
}

// WithMisprints returns l with some of its schemas among the Misprints, to be stored under the given version.
func (l Layout) WithMisprints(ids []int, version int) Layout {
	all := sortedSet(slices.Concat(l.Misprints, ids))
	if len(all) > len(l.Misprints) {
		l.Misprints = all
		l.reread(version)
	}
	return l
}

// reread has all rows shredded again, for what they show beside their typed cells.
func (l *Layout) reread(version int) {
	if l.Refilled() < version {
		l.Refills = append(slices.Clip(l.Refills), Refill{Version: version, Complete: column.LastID(l.Typed), KeepsNames: true})
	}
}

// mayHideInexactCells reports whether Edition 1 may have typed a row that approximate.go would mark.
func (l Layout) mayHideInexactCells() (may bool) {
	for _, p := range l.Plans {
		p.Root.each(func(f *Field) { may = may || p.Type != Avro || f.Rest })
	}
	return may
}
