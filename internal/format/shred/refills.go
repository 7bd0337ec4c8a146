package shred

import "github.com/tarnhq/tarn/internal/format/column"

// EarlierSchemas returns the ids of the schemas that l has, if an earlier Edition has planned them.
func (l Layout) EarlierSchemas() (ids []int) {
	if !l.PredatesNames() {
		return nil
	}
	for _, p := range l.Plans {
		ids = append(ids, p.SchemaID)
	}
	return SortedSet(ids)
}

// relateAgain is the Related of a layout that Relate must see, though it may have no plan.
const relateAgain = -1

// A Refill is a change after which rows without leftovers can gain too.
type Refill struct {
	Version int `json:"version"` // of the Layout that it came with
	// Complete is the field id up to which it changed nothing for them.
	Complete int `json:"complete"`
	// KeepsNames says that it changes no typed column of rows without leftovers, so no name waits for those.
	KeepsNames bool `json:"keeps_names,omitempty"`
}

// Refilled returns the Version of l's last Refill, or 0.
func (l Layout) Refilled() int {
	if len(l.Refills) == 0 {
		return 0
	}
	return l.Refills[len(l.Refills)-1].Version
}

// CompleteSince returns the field id up to which no Refill has changed anything since the given one.
func (l Layout) CompleteSince(refilled int) int {
	complete := column.MaxID
	for _, r := range l.Refills {
		if r.Version > refilled {
			complete = min(complete, r.Complete)
		}
	}
	return complete
}

// SettledSince returns the last version before the first Refill after the given one that names wait for.
func (l Layout) SettledSince(refilled int) int {
	for _, r := range l.Refills {
		if r.Version > refilled && !r.KeepsNames {
			return r.Version - 1
		}
	}
	return l.Version
}

// Unrelated reports whether Relate has anything to look at in l.
func (l Layout) Unrelated() bool { return l.Extra && (l.Related < len(l.Plans) || l.IsOutdated()) }

// WithNewest returns l for a subject whose newest version has the given id. Deleting one, or
// registering it again, gives the table another reader and no new plan. The result must go to Relate.
func (l Layout) WithNewest(id int) Layout {
	if id != 0 && id != l.Newest && l.Knows(id) && l.Extra {
		l.Newest = id
		l.Related = min(l.Related, len(l.Plans)-1)
	}
	return l
}

const (
	// Edition counts the releases that have changed what a schema or a value puts into columns. Raise it with
	// any such change. Relate then plans each schema of an older Layout again, and has all rows shredded again.
	// A field that gets another type gets another column, which takes its name once it is filled.
	Edition = 4
	// SpellingsEdition is the first in which an inferred column takes every spelling of its name.
	SpellingsEdition = 4
	// NamesEdition is the first in which a name is only on a column that has all its values.
	NamesEdition = 1
)

// IsOutdated reports whether l has columns from before this Edition, or from a repair.
func (l Layout) IsOutdated() bool { return l.Edition < Edition && len(l.Typed) > 0 }

// PredatesNames reports whether they are from before NamesEdition, or from a repair.
func (l Layout) PredatesNames() bool { return l.Edition < NamesEdition && len(l.Typed) > 0 }
