package shred

import (
	"encoding/binary"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// When a topic goes from JSON to Avro, its JSON rows get the defaults that Avro declares. Only a member that
// is absent gets one, and not one that is null. Cells cannot tell those apart, so this is part of the walk.

// A jsonDefault is a Fill for all JSON, tied to one object.
type jsonDefault struct {
	*fill
	name    string   // as queries know its column
	members []*field // of the object, that fill its column
	seen    uint64   // the last instance of the object with a member of its name that has no field
}

// compileJSONDefaults ties those Fills to all objects of all plans for JSON, given the roots of l's plans.
func (s *Shredder) compileJSONDefaults(l Layout, roots []*field) {
	byParent := map[int][]jsonDefault{}
	for i := range l.Fills {
		if d, ok := s.compileJSONDefault(l, &l.Fills[i], roots); ok {
			byParent[d.to.Parent.ID] = append(byParent[d.to.Parent.ID], d)
		}
	}
	if len(byParent) == 0 {
		return
	}

	objects := []*field{s.plain, s.plainObject, s.anyObject, s.inferred}
	for i, p := range l.Plans {
		if p.Type == JSON {
			objects = append(objects, roots[i])
		}
	}
	for _, echo := range s.echoes {
		objects = append(objects, echo)
	}
	for _, object := range objects {
		if object != nil {
			object.attachDefaults(byParent)
		}
	}
}

// compileJSONDefault reports false for any other Fill, and for one that does not suit its column.
func (s *Shredder) compileJSONDefault(l Layout, stored *Fill, roots []*field) (d jsonDefault, ok bool) {
	to := TypedNode(s.tree, stored.Column)
	if to == nil || to.Parent.Kind != column.Struct || !slices.Contains(stored.Plans, InferredPlan) {
		return d, false
	}
	d = jsonDefault{fill: &fill{Fill: stored, to: to}, name: to.Name}
	if i := slices.IndexFunc(l.NameBindings, func(c NameBinding) bool { return c.Column == to.ID }); i >= 0 {
		d.name = l.NameBindings[i].Name
	}
	s.compileDefault(d.fill, l, roots)
	return d, d.declared != nil
}

// attachDefaults gives f, and all objects under it, their defaults.
func (f *field) attachDefaults(byParent map[int][]jsonDefault) {
	for _, child := range f.children {
		child.attachDefaults(byParent)
	}
	if f.Kind != column.Struct || f.Wire == WireBare || f.defaults != nil {
		return
	}
	for _, d := range byParent[f.node.ID] {
		for _, child := range f.children {
			isEchoed := slices.ContainsFunc(child.echoes, func(echo *field) bool { return echo.node == d.to })
			if isEchoed || child.node == d.to {
				d.members = append(d.members, child)
			}
		}
		f.defaults = append(f.defaults, &d)
	}
}

// noteUnknownMember keeps its default from a member that an object has, though in no column.
func (f *field) noteUnknownMember(name []byte, instance uint64) {
	for _, d := range f.defaults {
		if SameInSQL(d.name, string(name)) {
			d.seen = instance
		}
	}
}

// addJSONDefaults replaces the nulls of the members that an instance of an object has lacked.
func (s *Shredder) addJSONDefaults(object *field, instance uint64, rep uint8) {
	for _, d := range object.defaults {
		isPresent := d.seen == instance || slices.ContainsFunc(d.members, func(m *field) bool { return m.seen == instance })
		if isPresent || s.broken {
			continue
		}
		leaves := s.vectors[d.to.Lo:d.to.Hi]
		base := len(s.counts)
		for i := range leaves {
			leaves[i].Undo(d.to.Rep)
			s.counts = append(s.counts, leaves[i].Values())
		}
		cost := s.walkDefault(d.fill, rep)

		// A shape must take every value of its row.
		for i := range leaves {
			for range leaves[i].Values() - s.counts[base+i] {
				s.shape = binary.AppendUvarint(append(s.shape, byte(opSkip)), uint64(leaves[i].Leaf.ID))
			}
		}
		s.counts = s.counts[:base]
		if rep == 0 { // like a null, one default is the table's price for any value
			s.maxEntries += cost
		}
		s.charge(nil, cost)
	}
}
