package evolve

import (
	"encoding/json"
	"sync"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// Relate must know each Avro version's aliases and defaults, which its plan lacks. Parsing all
// versions again for each new one takes ever longer, and a fold waits for it. So a layout keeps an outline of each.
// That stands in once the table's versions have much text, and for a schema that has left the registry.

const (
	// outlinedFromBytes is that much. It is well below maxRelatedBytes, so that a version has its outline before it is out of reach.
	outlinedFromBytes = maxRelatedBytes / 2
	// maxOutlineBytes bounds a Layout's Outlines.
	maxOutlineBytes = 48 << 10
)

// An outline is what Relate needs of an Avro schema beyond its plan, but for the values of its defaults.
type outline struct {
	Names   []string              `json:"names,omitempty"`   // of its record, with the aliases
	Members map[int]memberOutline `json:"members,omitempty"` // by their place in membersOf, if there is anything to tell
}

type memberOutline struct {
	Aliases     []string `json:"aliases,omitempty"`
	HasDefault  bool     `json:"has_default,omitempty"`
	NullDefault bool     `json:"null_default,omitempty"`
	FullName    string   `json:"full_name,omitempty"`
	Unit        string   `json:"unit,omitempty"`
	Fallback    string   `json:"fallback,omitempty"`
}

// membersOf returns the counterpart under other, or nil, of each member under stored, depth first.
func membersOf(stored, other *shred.Field) (members []*shred.Field) {
	fields := stored.Value().Fields
	for i, f := range fields {
		var counterpart *shred.Field
		if other != nil && len(other.Value().Fields) == len(fields) {
			counterpart = other.Value().Fields[i]
		}
		members = append(members, counterpart)
		members = append(members, membersOf(f, counterpart)...)
	}
	return members
}

func outlineOf(stored, parsed *shred.Field) outline {
	o := outline{Members: map[int]memberOutline{}}
	if parsed.Declared != nil {
		o.Names = parsed.Declared.Names
	}
	for i, f := range membersOf(stored, parsed) {
		if f == nil {
			continue
		}
		m := memberOutline{HasDefault: f.Declared.HasDefault(), FullName: f.FullName, Unit: f.Value().Unit, Fallback: f.Value().Fallback}
		m.NullDefault = f.Declared != nil && f.Declared.DefaultsToNull
		if f.Declared.IsField() || f.Declared != nil && f.FullName != "" {
			m.Aliases = f.Declared.Names[1:]
		}
		if len(m.Aliases) > 0 || m.HasDefault || m.NullDefault || m.FullName != "" || m.Unit != "" || m.Fallback != "" {
			o.Members[i] = m
		}
	}
	return o
}

// asParsed returns what stands for a plan's parsed root. It calls parse only when the value of a default is needed.
func (o outline) asParsed(stored *shred.Field, parse func() *shred.Field) *shred.Field {
	root := skeleton(stored)
	if len(o.Names) > 0 {
		root.Declared = &shred.Declaration{Names: o.Names}
	}
	parsed := sync.OnceValue(func() []*shred.Field { return membersOf(stored, parse()) })
	for i, f := range membersOf(stored, root) {
		m := o.Members[i]
		f.FullName = m.FullName
		f.Value().Unit = m.Unit
		f.Value().Fallback = m.Fallback
		f.Declared = &shred.Declaration{Names: append([]string{f.Name}, m.Aliases...), Defaulted: m.HasDefault, DefaultsToNull: m.NullDefault}
		f.Declared.Field = func() *avro.SchemaField {
			if again := parsed()[i]; again != nil && again.Declared.IsField() {
				return again.Declared.Field()
			}
			return nil
		}
	}
	return root
}

// skeleton copies as much of f as tells its members.
func skeleton(f *shred.Field) *shred.Field {
	c := &shred.Field{Name: f.Name, Wire: f.Wire}
	for _, child := range f.Fields {
		c.Fields = append(c.Fields, skeleton(child))
	}
	return c
}

// declarationsOf returns the root of an Avro plan with its declarations, or nil.
func (r *relater) declarationsOf(plan int, s shred.Schema) *shred.Field {
	stored := r.layout.Plans[plan].Root
	parse := func() *shred.Field {
		if !r.mayParse(s) {
			return nil
		}
		return parseDeclarations(s)
	}
	r.avroBytes += textBytes(s)
	isOutdated := r.old.IsOutdated() // an earlier Edition's outlines tell less
	if o, known := r.outlines[plan]; known && (r.hasMuchText && !isOutdated || !isParsable(s)) {
		return o.asParsed(stored, parse)
	}

	// The first look at a plan is free, since Evolve has done as much for it. So that
	// memory stays bounded, only the outline is kept of one that lies far back.
	var parsed *shred.Field
	isFarBack := r.avroBytes > maxRelatedBytes
	if isFirstLook := plan >= r.layout.Related || isOutdated; !isFirstLook {
		parsed = parse()
	} else if isParsable(s) && (!isFarBack || r.outlineBytes <= shred.MaxUnpackedBytes) {
		parsed = parseDeclarations(s)
	}
	if parsed == nil || r.outlineBytes > shred.MaxUnpackedBytes {
		return parsed
	}
	o := outlineOf(stored, parsed)
	text, _ := json.Marshal(o) // only its size matters
	r.outlineBytes += len(text)
	r.outlines[plan] = o
	if isFarBack {
		return o.asParsed(stored, parse)
	}
	return parsed
}

func parseDeclarations(s shred.Schema) *shred.Field {
	plans, err := (&avroWalk{declares: true}).parse(s)
	if err != nil {
		return nil
	}
	return plans[0].Root
}

// packedOutlines returns the Outlines that the layout is to have. Without room it keeps those that it has.
func (r *relater) packedOutlines() []byte {
	if packed, ok := shred.Pack(r.outlines); ok && len(r.outlines) > 0 && len(packed) <= maxOutlineBytes {
		return packed
	}
	return r.layout.Outlines
}
