package shred

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// JSON has no renames of its own. This file lets its rows follow those that a binary schema declares.

// followRenamesInJSON gives each name of a renamed field the JSON members that have another of its names.
func (c *claimer) followRenamesInJSON(groups []*group, byMember map[jsonMember]*group) {
	inJSON := map[*group][]binding{}
	for _, g := range groups {
		for _, s := range g.sources {
			if c.languageOf(s.plan) == JSON {
				inJSON[g] = append(inJSON[g], s)
			}
		}
	}
	if len(inJSON) == 0 {
		return
	}
	for _, g := range groups {
		if inJSON[g] != nil {
			continue
		}
		for _, s := range g.sources {
			// If that name has passed to another field, nothing tells which the JSON meant.
			other := byMember[jsonMember{g.member.parent, column.FoldCase(s.field.Name)}]
			if inJSON[other] != nil && other.contested == nil {
				g.sources = slices.Concat(inJSON[other], g.sources)
				break
			}
		}
	}
}

// followAliasesInJSON gives an Avro field the JSON member that it has an alias for, though no Avro version had that name.
// The member's column gets nothing in return, since its name may yet pass to another field.
func (c *claimer) followAliasesInJSON(groups []*group, byMember map[jsonMember]*group) {
	isJSON := func(s binding) bool { return c.languageOf(s.plan) == JSON }
	onlyJSON := map[*group][]binding{}
	for _, g := range groups {
		if !slices.ContainsFunc(g.sources, func(s binding) bool { return !isJSON(s) }) {
			onlyJSON[g] = g.sources
		}
	}
	for _, g := range groups {
		if slices.ContainsFunc(g.sources, isJSON) {
			continue // an event may have both members
		}
		var former *group
		for _, s := range g.sources {
			for _, alias := range c.aliases[s.field] {
				if other := byMember[jsonMember{g.member.parent, column.FoldCase(alias)}]; onlyJSON[other] != nil {
					former = cmp.Or(former, other)
				}
			}
		}
		if former != nil {
			g.sources = slices.Concat(onlyJSON[former], g.sources)
		}
	}
}
