package group

// Java's commits name every partition of their member, though a poll has moved only one or two.
// With 2,000 partitions, to apply each whole takes longer than the client takes to send the next.
// So a commit that directly follows one of its shape is applied only where it differs.

import (
	"slices"
	"time"
)

// hasShapeOf reports whether two commits of one connection are from the same sender, and name the same partitions in the same order.
func (commit *Commit) hasShapeOf(other *Commit) bool {
	// A difference in one partition would pass for a seek.
	if commit.SeeksOneByOne || commit.In != nil || commit.Group != other.Group || commit.Caller != other.Caller {
		return false
	}
	return slices.EqualFunc(commit.Offsets, other.Offsets, func(a, b Offset) bool { return a.Partition == b.Partition })
}

// applyDifference is applyWhole for a commit that hasShapeOf the one that its group has just applied.
func (g *group) applyDifference(now time.Time, commit *Commit, previous *pendingCommit) (applied, error) {
	// It goes by partitions and not by places, since a request may name one twice.
	differs := map[Partition]bool{}
	for i, o := range commit.Offsets {
		if o.Offset != previous.Offsets[i].Offset || previous.errs[i] != nil {
			differs[o.Partition] = true
		}
	}
	difference := *commit
	difference.Offsets = nil
	var places []int
	for i, o := range commit.Offsets {
		if differs[o.Partition] {
			difference.Offsets = append(difference.Offsets, o)
			places = append(places, i)
		}
	}
	part, err := g.applyWhole(now, &difference)
	if err != nil {
		return applied{}, err
	}

	whole := applied{stored: slices.Clone(previous.stored), errs: make([]error, len(commit.Offsets)), rewinds: part.rewinds, advanced: part.advanced}
	for i, place := range places {
		whole.stored[place] = part.stored[i]
		whole.errs[place] = part.errs[i]
	}
	return whole, nil
}
