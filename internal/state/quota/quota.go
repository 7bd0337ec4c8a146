// Package quota keeps a cluster's client quotas, and says which applies to a client.
//
// They are Kafka's: a rate for each broker, for a user, a client id or both. All of
// them are one value in the catalog. Package kafka enforces them.
//
// See docs/operate/limits.md and docs/internals/formats/quotas.md.
package quota

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// ErrInvalid says that a change is malformed or too much, and was not made.
var ErrInvalid = errors.New("invalid quota")

// Bounds on what every broker holds, and on the one value that holds it all.
const (
	MaxEntities   = 5000
	maxNameBytes  = 255
	maxValueBytes = 512 << 10
)

// A Kind is what a quota limits.
type Kind int

const (
	Produce Kind = iota // bytes a second, once decompressed
	Fetch               // bytes a second, before compression
	Request             // percent of one processor's time
	Kinds               // how many there are
)

var kindNames = [Kinds]string{"producer_byte_rate", "consumer_byte_rate", "request_percentage"}

// String returns Kafka's name for k.
func (k Kind) String() string { return kindNames[k] }

// KindNamed is the inverse of String.
func KindNamed(name string) (Kind, error) {
	i := slices.Index(kindNames[:], name)
	if i < 0 {
		return 0, fmt.Errorf("%w: there is no %q; choose from %v", ErrInvalid, name, kindNames)
	}
	return Kind(i), nil
}

// A Name picks users, or client ids. The zero Name makes no difference between them.
type Name struct {
	// Default picks each that has no quota under its own name.
	Default bool `json:"default,omitempty"`
	// Named picks the one that is called Text, which for a client id may be empty.
	Named bool   `json:"named,omitempty"`
	Text  string `json:"text,omitempty"`
}

// Default is the Name of every user or client id that is not named.
var Default = Name{Default: true}

// Called returns the Name of one user or client id.
func Called(text string) Name { return Name{Named: true, Text: text} }

func (n Name) valid() bool {
	if !n.Named {
		return n.Text == ""
	}
	return !n.Default && len(n.Text) <= maxNameBytes && utf8.ValidString(n.Text)
}

// rank orders Names as quotas take precedence.
func (n Name) rank() int {
	switch {
	case n.Named:
		return 0
	case n.Default:
		return 1
	}
	return 2
}

func compareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.Text, b.Text))
}

// An Entity is whom quotas are set for.
type Entity struct {
	User     Name `json:"user,omitzero"`
	ClientID Name `json:"client_id,omitzero"`
}

func (e Entity) validate() error {
	switch {
	case e == Entity{}:
		return fmt.Errorf("%w: name a user, a client id or both", ErrInvalid)
	case e.User == Called(""):
		return fmt.Errorf("%w: a user's name cannot be empty", ErrInvalid)
	case !e.User.valid() || !e.ClientID.valid():
		return fmt.Errorf("%w: a name must be at most %d bytes of UTF-8", ErrInvalid, maxNameBytes)
	}
	return nil
}

// Rates are an Entity's quotas, by Kind. Zero is none.
type Rates [Kinds]float64

func validateRate(kind Kind, rate float64) error {
	if !(rate > 0) || rate > math.MaxInt64 { // the first is true of NaN too
		return fmt.Errorf("%w: %v must be above 0 and below 2^63", ErrInvalid, kind)
	}
	if kind != Request && rate != math.Trunc(rate) {
		return fmt.Errorf("%w: %v must be a whole number", ErrInvalid, kind)
	}
	return nil
}

// A Set is all quotas at one moment. It never changes. A nil *Set has none.
type Set struct{ rates map[Entity]Rates }

// Entities returns those that have a quota, in order of precedence.
func (s *Set) Entities() []Entity {
	if s == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(s.rates), func(a, b Entity) int {
		return cmp.Or(compareNames(a.User, b.User), compareNames(a.ClientID, b.ClientID))
	})
}

// Rates returns what is set for exactly this Entity.
func (s *Set) Rates(e Entity) Rates {
	if s == nil {
		return Rates{}
	}
	return s.rates[e]
}

// Find returns the quota of a kind that applies to a client, or zero. All clients
// that get the same sharers have one such quota between them on each broker.
func (s *Set) Find(kind Kind, user, clientID string) (rate float64, sharers Entity) {
	// Kafka's order: the user decides first, and the client id among equals.
	for _, u := range [...]Name{Called(user), Default, {}} {
		for _, c := range [...]Name{Called(clientID), Default, {}} {
			rate := s.Rates(Entity{u, c})[kind]
			if rate == 0 {
				continue
			}
			// A default is for each, and not for all together.
			if u != (Name{}) {
				sharers.User = Called(user)
			}
			if c != (Name{}) {
				sharers.ClientID = Called(clientID)
			}
			return rate, sharers
		}
	}
	return 0, Entity{}
}

// A Change sets some of an Entity's quotas, and removes others.
type Change struct {
	Entity Entity
	Set    map[Kind]float64
	Remove []Kind
}

// Validate checks what does not depend on the other quotas.
func (c Change) Validate() error {
	for kind, rate := range c.Set {
		if err := validateRate(kind, rate); err != nil {
			return err
		}
	}
	return c.Entity.validate()
}

// with returns s after changes, which are valid.
func (s *Set) with(changes []Change) *Set {
	next := &Set{rates: map[Entity]Rates{}}
	if s != nil {
		maps.Copy(next.rates, s.rates)
	}
	for _, c := range changes {
		rates := next.rates[c.Entity]
		for kind, rate := range c.Set {
			rates[kind] = rate
		}
		for _, kind := range c.Remove {
			rates[kind] = 0
		}
		next.rates[c.Entity] = rates
		if rates == (Rates{}) {
			delete(next.rates, c.Entity)
		}
	}
	return next
}

var format = envelope.Format{Tag: "QU", Version: 1}

type stored struct {
	Quotas []storedEntity `json:"quotas"`
}

type storedEntity struct {
	Entity  Entity  `json:"entity"`
	Produce float64 `json:"producer_byte_rate,omitempty"`
	Fetch   float64 `json:"consumer_byte_rate,omitempty"`
	Request float64 `json:"request_percentage,omitempty"`
}

func (s *Set) encode() []byte {
	var all stored
	for _, e := range s.Entities() {
		rates := s.rates[e]
		all.Quotas = append(all.Quotas, storedEntity{e, rates[Produce], rates[Fetch], rates[Request]})
	}
	return format.Marshal(all)
}

func decode(value []byte) (*Set, error) {
	var all stored
	if err := format.Unmarshal(value, &all); err != nil {
		return nil, err
	}
	var changes []Change
	for _, q := range all.Quotas {
		c := Change{Entity: q.Entity, Set: map[Kind]float64{Produce: q.Produce, Fetch: q.Fetch, Request: q.Request}}
		maps.DeleteFunc(c.Set, func(_ Kind, rate float64) bool { return rate == 0 })
		if err := c.Validate(); err != nil {
			return nil, fmt.Errorf("%w: %v", envelope.ErrCorrupt, err)
		}
		changes = append(changes, c)
	}
	return new(Set).with(changes), nil
}
