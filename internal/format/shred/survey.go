package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// What one Survey remembers. Beyond that it only counts what it already knows.
const (
	maxSightings      = 16 << 10
	maxSightedMembers = 2 << 10 // of one object

	// One wide event can reach those bounds by itself, and must not hide the fields of
	// the next. So each row may add a few sightings more, up to a second bound.
	maxRowOverdraft       = 256
	maxOverdrawnSightings = 2 * maxSightings
)

// A jsonType is what JSON itself tells about a value that is not null.
type jsonType uint8

const (
	typeString jsonType = iota
	typeNumber
	typeBoolean
	typeObject
	typeArray
	jsonTypes
)

// A Survey gathers the members of plain JSON values for which a layout has no
// column, so that Infer can add them. It looks only at what is left over, and so
// costs nothing for a row that fits. The zero Survey is empty.
//
// It also gathers the schemas that events name and the layout lacks: see Schemas.
type Survey struct {
	// OnlySchemas leaves members alone.
	OnlySchemas bool
	// IsRegistered, if set, keeps values that only begin as a frame does from crowding out real schemas.
	IsRegistered func(SchemaName) bool

	schemas     []*Sighted
	byName      map[SchemaName]*Sighted // of schemas
	keySchemas  []*Sighted              // apart, since a key that is a number looks like a frame, and would crowd out the others
	sampleBytes int

	outgrown map[int]bool // by the id of a column: see outgrow.go

	root      sighting
	rows      int // that were shredded, with or without leftovers
	sightings int
	overdraft int // the sightings that the current row has added beyond the first bounds
}

// Empty reports whether no member was left over, no schema sighted, and no column outgrown.
func (v *Survey) Empty() bool {
	return len(v.root.members) == 0 && len(v.schemas)+len(v.keySchemas) == 0 && len(v.outgrown) == 0
}

// A sighting sums up the values that were seen at one path.
type sighting struct {
	name string
	// votes counts the values of each type. An empty object or array says too little to have one.
	votes             [jsonTypes]int
	quoted            [jsonTypes]int // the strings that can be read as each other type
	rows              int            // how many had the path
	firstRow, lastRow int

	fraction bool // a number was not spelled as an integer
	small    bool // an integer was below minLongMagnitude
	wide     bool // an integer needs a long, since a double would round it

	members []*sighting // in the order of their first appearance
	byName  map[string]*sighting
	element *sighting // of an array, or the values of a map

	hadDataKeys bool // that are not among its members
	partial     bool // something else under it was not noted, or was forgotten
	flooded     bool // and some members were forgotten
	drainedRow  int
}

// member returns the sighting of one of o's members, or nil if there is no room for it.
func (v *Survey) member(o *sighting, name []byte) *sighting {
	if o == nil {
		return nil
	}
	if m := o.byName[string(name)]; m != nil {
		return m
	}
	if !v.hasRoomIn(o) {
		v.drain(o)
	}
	if len(name) > maxNameBytes {
		return nil
	}
	if !v.admit(v.hasRoomIn(o)) {
		o.forget(string(name))
		return nil
	}
	return o.addMember(string(name))
}

// forget records that o has had a member of which nothing more is known.
func (o *sighting) forget(name string) {
	if isNumeric(name) {
		o.hadDataKeys = true
	} else {
		o.partial = true
	}
}

// admit counts a new sighting, and reports whether it may be made. Without room it is overdrawn.
func (v *Survey) admit(hasRoom bool) bool {
	if !hasRoom {
		if v.overdraft == maxRowOverdraft || v.sightings >= maxOverdrawnSightings {
			return false
		}
		v.overdraft++
	}
	v.sightings++
	return true
}

func (v *Survey) hasRoomIn(o *sighting) bool {
	return v.sightings < maxSightings && len(o.members) < maxSightedMembers
}

// drain forgets the members of a flooded object that came only once, so that a field
// which begins late in the flood is still seen. It looks only every so many rows.
func (v *Survey) drain(o *sighting) {
	if v.rows < o.drainedRow+floodRows {
		return
	}
	o.drainedRow = v.rows
	if !isFlooded(o) {
		return
	}
	o.flooded = true
	o.members = slices.DeleteFunc(o.members, func(m *sighting) bool {
		// One without rows has had only nulls, or is on the way to a member that is new.
		if m.rows > 1 || m.rows == 0 && m.size() > 1 {
			return false
		}
		o.forget(m.name)
		delete(o.byName, m.name)
		v.sightings -= m.size()
		return true
	})
}

// size counts o and the sightings under it.
func (o *sighting) size() int {
	if o == nil {
		return 0
	}
	n := 1 + o.element.size()
	for _, m := range o.members {
		n += m.size()
	}
	return n
}

func (o *sighting) addMember(name string) *sighting {
	m := &sighting{name: name}
	if o.byName == nil {
		o.byName = map[string]*sighting{}
	}
	o.byName[name] = m
	o.members = append(o.members, m)
	return m
}

// element returns the sighting of a's elements, or nil if there is no room for it.
func (v *Survey) element(a *sighting) *sighting {
	if a == nil {
		return nil
	}
	if a.element == nil && v.admit(v.sightings < maxSightings) {
		a.element = new(sighting)
	}
	a.partial = a.partial || a.element == nil
	return a.element
}

// at returns the sighting at the path of a field that the layout has.
func (v *Survey) at(f *field) *sighting {
	switch {
	case f.parent == nil:
		return &v.root
	case f.parent.Kind == column.Struct:
		object := v.at(f.parent)
		m := v.member(object, []byte(f.Name))
		if object != nil && m == nil {
			object.partial = true // whatever f is called, since it is its members that go unseen
		}
		return m
	}
	return v.element(v.at(f.parent))
}

// Survey makes s report to v, until it is called again. v may be nil. It
// reports members only of the values that follow no schema.
func (s *Shredder) Survey(v *Survey) {
	s.sighted = v
	s.survey = nil
	if s.inferred != nil && v != nil && !v.OnlySchemas {
		s.survey = v
	}
}

// surveyLeftovers reads the row's unknown members again. They are known to be valid JSON.
func (s *Shredder) surveyLeftovers() {
	s.survey.rows++
	s.survey.overdraft = 0
	if s.broken || s.followed != nil {
		return
	}
	places := s.extra.places
	for i := range places {
		p := &places[i]
		if p.leftover && p.form == formMember {
			s.in, s.at = p.text, 0
			s.surveyMember(s.survey.at(places[p.parent].field))
		}
	}
}

func (s *Shredder) surveyMember(object *sighting) {
	s.surveyValue(s.survey.member(object, s.memberName()))
}

// surveyValue passes a value, and adds it to seen, which may be nil.
func (s *Shredder) surveyValue(seen *sighting) {
	c := s.peek()
	if seen == nil || c == 'n' {
		s.skipValue(0)
		return
	}
	if row := s.survey.rows; seen.lastRow != row {
		if seen.rows == 0 {
			seen.firstRow = row
		}
		seen.rows++
		seen.lastRow = row
	}
	switch c {
	case '{':
		s.at++
		if s.take('}') {
			return
		}
		seen.votes[typeObject]++
		for more := true; more; more = s.more('}') {
			s.surveyMember(seen)
		}
	case '[':
		s.at++
		if s.take(']') {
			return
		}
		seen.votes[typeArray]++
		for more := true; more; more = s.more(']') {
			s.surveyValue(s.survey.element(seen))
		}
	case '"':
		seen.votes[typeString]++
		start := s.at
		s.skipValue(0)
		seen.addString(s.in[start+1 : max(s.at-1, start+1)])
	case 't', 'f':
		seen.votes[typeBoolean]++
		s.skipValue(0)
	default:
		var n number
		if !n.scan(s.in[s.at:]) {
			n = number{text: []byte("0.5"), mantissa: 5, digits: 2, decimals: 1} // NaN takes a double, as a fraction does
		}
		s.skipValue(0)
		seen.addNumber(&n)
	}
}

// addString notes whether a string has another reading: see jsonDrifted.
func (seen *sighting) addString(text []byte) {
	var n number
	switch {
	case string(text) == "true" || string(text) == "false":
		seen.quoted[typeBoolean]++
	case n.scan(text) && len(n.text) == len(text):
		seen.quoted[typeNumber]++
		seen.addMagnitude(&n)
	}
}

func (seen *sighting) addNumber(n *number) {
	seen.votes[typeNumber]++
	seen.addMagnitude(n)
}

func (seen *sighting) addMagnitude(n *number) {
	v, _, fits := n.integer()
	switch magnitude := max(v, -v); {
	case n.decimals > 0 || n.exponent:
		seen.fraction = true
	case !fits:
	case magnitude > maxExactInteger:
		seen.wide = true
	case magnitude < minLongMagnitude:
		seen.small = true
	}
}

// absorb adds what other has seen to seen.
func (seen *sighting) absorb(other *sighting) {
	for t, n := range other.votes {
		seen.votes[t] += n
		seen.quoted[t] += other.quoted[t]
	}
	if seen.rows == 0 {
		seen.firstRow = other.firstRow
	}
	seen.rows += other.rows
	seen.fraction = seen.fraction || other.fraction
	seen.small = seen.small || other.small
	seen.wide = seen.wide || other.wide
	seen.hadDataKeys = seen.hadDataKeys || other.hadDataKeys
	seen.partial = seen.partial || other.partial
	seen.flooded = seen.flooded || other.flooded
	for _, m := range other.members {
		mine := seen.byName[m.name]
		if mine == nil {
			mine = seen.addMember(m.name)
		}
		mine.absorb(m)
	}
	if other.element != nil {
		if seen.element == nil {
			seen.element = new(sighting)
		}
		seen.element.absorb(other.element)
	}
}

// A new field is text if at least minMixed of its first values, and one in mixedShare, are not of the usual type.
const (
	minMixed   = 10
	mixedShare = 100
)

// misfits counts the values that do not fit a column of the usual type, and all values.
func (seen *sighting) misfits(usual jsonType) (misfits, all int) {
	for _, n := range seen.votes {
		all += n
	}
	return all - seen.votes[usual] - seen.quoted[usual], all
}

// usualType returns the type that most values had. It reports false if none had any.
func (seen *sighting) usualType() (usual jsonType, ok bool) {
	for t := range jsonTypes {
		if seen.votes[t] > seen.votes[usual] {
			usual = t
		}
	}
	return usual, seen.votes[usual] > 0
}
