package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// maxExactInteger is the last of the integers that a double holds without a gap.
	maxExactInteger = 1 << 53
	// minLongMagnitude is September 2001 in milliseconds. Integers that are all larger are times or ids.
	minLongMagnitude = 1e12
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

// A JSONType is what JSON itself tells about a value that is not null.
type JSONType uint8

const (
	TypeString JSONType = iota
	TypeNumber
	TypeBoolean
	TypeObject
	TypeArray
	JSONTypes
)

// A Survey gathers the members of plain JSON values for which a layout has no
// column, so that Infer can add them. It looks only at what is left over, and so
// costs nothing for a row that fits. The zero Survey is empty.
//
// It also gathers the schemas that events name and the layout lacks: see Schemas.
type Survey struct {
	// OnlySchemas leaves members alone.
	OnlySchemas bool
	// OfOldRows says that its events do not tell which schema is the newest.
	OfOldRows bool
	// IsRegistered, if set, keeps values that only begin as a frame does from crowding out real schemas.
	IsRegistered func(SchemaName) bool

	schemas     []*Sighted
	byName      map[SchemaName]*Sighted // of schemas
	keySchemas  []*Sighted              // apart, since a key that is a number looks like a frame, and would crowd out the others
	carried     []*Sighted              // see carried.go
	sampleBytes int
	// envelopeLead counts the objects that carry a schema, less the others of a table that has no columns.
	envelopeLead int

	// planned are the carried schemas that have plans: see carried_order.go.
	planned         []*Sighted
	plannedByDigest map[string]*Sighted
	mayReorder      bool

	outgrown map[int]bool // by the id of a column: see outgrow.go
	inexact  []int
	// See namesakes.go.
	unbound, contested []int
	respelled          bool

	Root      Sighting
	Rows      int // that were shredded, with or without leftovers
	sightings int
	overdraft int // the sightings that the current row has added beyond the first bounds
}

// Empty reports whether no member was left over, no schema sighted, and no column outgrown.
func (v *Survey) Empty() bool {
	return len(v.Root.Members) == 0 && len(v.schemas)+len(v.keySchemas)+len(v.carried) == 0 && !v.mayReorder && !v.HasOutgrown()
}

// A Sighting sums up the values that were seen at one path.
type Sighting struct {
	Name string
	// Votes counts the values of each type. An empty object or array says too little to have one.
	Votes             [JSONTypes]int
	Quoted            [JSONTypes]int // the strings that can be read as each other type
	Rows              int            // how many had the path
	firstRow, lastRow int

	Fraction bool // a number was not spelled as an integer
	Small    bool // an integer was below minLongMagnitude
	Wide     bool // an integer needs a long, since a double would round it

	Members []*Sighting // in the order of their first appearance
	ByName  map[string]*Sighting
	Element *Sighting // of an array, or the values of a map

	HadDataKeys bool // that are not among its members
	Partial     bool // something else under it was not noted, or was forgotten
	flooded     bool // and some members were forgotten
	drainedRow  int
}

// member returns the sighting of one of o's members, or nil if there is no room for it.
func (v *Survey) member(o *Sighting, name []byte) *Sighting {
	if o == nil {
		return nil
	}
	if m := o.ByName[string(name)]; m != nil {
		return m
	}
	if !v.hasRoomIn(o) {
		v.drain(o)
	}
	if len(name) > MaxNameBytes {
		return nil
	}
	if !v.admit(v.hasRoomIn(o)) {
		o.forget(string(name))
		return nil
	}
	return o.addMember(string(name))
}

// forget records that o has had a member of which nothing more is known.
func (o *Sighting) forget(name string) {
	if IsNumeric(name) {
		o.HadDataKeys = true
	} else {
		o.Partial = true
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

func (v *Survey) hasRoomIn(o *Sighting) bool {
	return v.sightings < maxSightings && len(o.Members) < maxSightedMembers
}

// drain forgets the members of a flooded object that came only once, so that a field
// which begins late in the flood is still seen. It looks only every so many rows.
func (v *Survey) drain(o *Sighting) {
	if v.Rows < o.drainedRow+floodRows {
		return
	}
	o.drainedRow = v.Rows
	if !IsFlooded(o) {
		return
	}
	o.flooded = true
	o.Members = slices.DeleteFunc(o.Members, func(m *Sighting) bool {
		// One without rows has had only nulls, or is on the way to a member that is new.
		if m.Rows > 1 || m.Rows == 0 && m.size() > 1 {
			return false
		}
		o.forget(m.Name)
		delete(o.ByName, m.Name)
		v.sightings -= m.size()
		return true
	})
}

// size counts o and the sightings under it.
func (o *Sighting) size() int {
	if o == nil {
		return 0
	}
	n := 1 + o.Element.size()
	for _, m := range o.Members {
		n += m.size()
	}
	return n
}

func (o *Sighting) addMember(name string) *Sighting {
	m := &Sighting{Name: name}
	if o.ByName == nil {
		o.ByName = map[string]*Sighting{}
	}
	o.ByName[name] = m
	o.Members = append(o.Members, m)
	return m
}

// element returns the sighting of a's elements, or nil if there is no room for it.
func (v *Survey) element(a *Sighting) *Sighting {
	if a == nil {
		return nil
	}
	if a.Element == nil && v.admit(v.sightings < maxSightings) {
		a.Element = new(Sighting)
	}
	a.Partial = a.Partial || a.Element == nil
	return a.Element
}

// at returns the sighting at the path of a field that the layout has.
func (v *Survey) at(f *field) *Sighting {
	switch {
	case f.parent == nil:
		return &v.Root
	case f.parent.Kind == column.Struct:
		object := v.at(f.parent)
		m := v.member(object, []byte(f.Name))
		if object != nil && m == nil {
			object.Partial = true // whatever f is called, since it is its members that go unseen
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
	s.survey.Rows++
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

func (s *Shredder) surveyMember(object *Sighting) {
	s.surveyValue(s.survey.member(object, s.memberName()))
}

// surveyValue passes a value, and adds it to seen, which may be nil.
func (s *Shredder) surveyValue(seen *Sighting) {
	c := s.peek()
	if seen == nil || c == 'n' {
		s.skipValue(0)
		return
	}
	if row := s.survey.Rows; seen.lastRow != row {
		if seen.Rows == 0 {
			seen.firstRow = row
		}
		seen.Rows++
		seen.lastRow = row
	}
	switch c {
	case '{':
		s.at++
		if s.take('}') {
			return
		}
		seen.Votes[TypeObject]++
		for more := true; more; more = s.more('}') {
			s.surveyMember(seen)
		}
	case '[':
		s.at++
		if s.take(']') {
			return
		}
		seen.Votes[TypeArray]++
		for more := true; more; more = s.more(']') {
			s.surveyValue(s.survey.element(seen))
		}
	case '"':
		seen.Votes[TypeString]++
		start := s.at
		s.skipValue(0)
		seen.addString(s.in[start+1 : max(s.at-1, start+1)])
	case 't', 'f':
		seen.Votes[TypeBoolean]++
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
func (seen *Sighting) addString(text []byte) {
	var n number
	switch {
	case string(text) == "true" || string(text) == "false":
		seen.Quoted[TypeBoolean]++
	case n.scan(text) && len(n.text) == len(text):
		seen.Quoted[TypeNumber]++
		seen.addMagnitude(&n)
	}
}

func (seen *Sighting) addNumber(n *number) {
	seen.Votes[TypeNumber]++
	seen.addMagnitude(n)
}

func (seen *Sighting) addMagnitude(n *number) {
	v, _, fits := n.integer()
	switch magnitude := max(v, -v); {
	case n.decimals > 0 || n.exponent:
		seen.Fraction = true
	case !fits:
	case magnitude > maxExactInteger:
		seen.Wide = true
	case magnitude < minLongMagnitude:
		seen.Small = true
	}
}

// Absorb adds what other has seen to seen.
func (seen *Sighting) Absorb(other *Sighting) {
	for t, n := range other.Votes {
		seen.Votes[t] += n
		seen.Quoted[t] += other.Quoted[t]
	}
	if seen.Rows == 0 {
		seen.firstRow = other.firstRow
	}
	seen.Rows += other.Rows
	seen.Fraction = seen.Fraction || other.Fraction
	seen.Small = seen.Small || other.Small
	seen.Wide = seen.Wide || other.Wide
	seen.HadDataKeys = seen.HadDataKeys || other.HadDataKeys
	seen.Partial = seen.Partial || other.Partial
	seen.flooded = seen.flooded || other.flooded
	for _, m := range other.Members {
		mine := seen.ByName[m.Name]
		if mine == nil {
			mine = seen.addMember(m.Name)
		}
		mine.Absorb(m)
	}
	if other.Element != nil {
		if seen.Element == nil {
			seen.Element = new(Sighting)
		}
		seen.Element.Absorb(other.Element)
	}
}

// UsualType returns the type that most values had. It reports false if none had any.
func (seen *Sighting) UsualType() (usual JSONType, ok bool) {
	for t := range JSONTypes {
		if seen.Votes[t] > seen.Votes[usual] {
			usual = t
		}
	}
	return usual, seen.Votes[usual] > 0
}
