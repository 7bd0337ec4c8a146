package shred

// Reviewed returns l as this Edition needs it, to be stored under the given version. That gives its
// Iceberg schema a new id, so the table is committed again with today's names, even if it is idle.
// A layout from before plansEdition is left to Relate.
func (l Layout) Reviewed(version int) Layout {
	if l.Edition < plansEdition || l.Edition >= Edition {
		return l
	}
	l.Edition = Edition
	return l
}
