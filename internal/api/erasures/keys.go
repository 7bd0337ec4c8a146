package erasures

// Which events have the keys that a search wants. Keys are compared by their values: see package eventkey.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxForeignSchemas bounds those that one step compiles, beside the topic's own. Five bytes of a key can name any.
const maxForeignSchemas = 256

// A matcher compares events' keys with the wanted ones.
type matcher struct {
	// own has the schemas of the topic's keys. A binary key can name any other by accident, so what foreign reads is never a match.
	own, foreign *eventkey.Decoder
	// These give the places of keys among the wanted. byDecoded has the values of those that came with a schema.
	byBytes, byValue, byDecoded map[string][]int
	types                       []string // of the wanted keys, or ""
	asBytes                     bool
	likeness                    *eventkey.Likeness
}

func (s *server) newMatcher(ctx context.Context, t *topic.Topic, query *Query) (*matcher, error) {
	schemas, err := s.Schemas.Latest(ctx)
	if err != nil {
		return nil, err
	}
	table, err := index.ReadTable(ctx, s.Catalog, t.ID)
	if err != nil {
		return nil, err
	}
	// The table keeps schemas that the registry has freed, and the registry has those that the table is yet to get.
	inTable := eventkey.Among(table.Layout.Keys)
	findOwn := func(name shred.SchemaName) *shred.KeySchema {
		if schemas.IsKeyOf(t.Name, name) {
			return schemas.ForKeys(name)
		}
		return inTable(name)
	}
	compiled := 0
	findForeign := func(name shred.SchemaName) *shred.KeySchema {
		if compiled == maxForeignSchemas {
			return nil
		}
		schema := schemas.ForKeys(name)
		if schema != nil {
			compiled++
		}
		return schema
	}

	m := &matcher{
		own: eventkey.NewDecoder(findOwn), foreign: eventkey.NewDecoder(findForeign),
		byBytes: map[string][]int{}, byValue: map[string][]int{}, byDecoded: map[string][]int{}, asBytes: query.AsBytes,
	}
	var values [][]byte
	for place, key := range query.Keys {
		m.byBytes[string(key)] = append(m.byBytes[string(key)], place)
		m.types = append(m.types, m.own.TypeOf(key, nil))
		if place < len(query.Types) {
			m.types[place] = query.Types[place]
		}
		value, form := m.own.Value(key, nil)
		if eventkey.IsBlank(value) {
			continue
		}
		values = append(values, value)
		m.byValue[string(value)] = append(m.byValue[string(value)], place)
		if form == eventkey.Decoded {
			m.byDecoded[string(value)] = append(m.byDecoded[string(value)], place)
		}
	}
	m.likeness = eventkey.NewLikeness(values)
	return m, nil
}

// valueOf returns that of an event's key.
func (m *matcher) valueOf(event *record.Record) []byte {
	value, _ := m.own.Value(event.Key, eventkey.HeaderOf(event.Headers))
	return value
}

// typeOf returns that of an event's key.
func (m *matcher) typeOf(event *record.Record) string {
	return m.own.TypeOf(event.Key, eventkey.HeaderOf(event.Headers))
}

// match returns the places of the wanted keys that an event has. If it has none, unsure says that its key may stand for one.
func (m *matcher) match(event *record.Record) (places []int, unsure bool) {
	if event.Key == nil {
		return nil, false
	}
	header := eventkey.HeaderOf(event.Headers)
	value, form := m.own.Value(event.Key, header)

	// Without a frame, a key's bytes may spell another key's value: Avro writes 25 as the digit 2.
	name, body := shred.NameInKey(event.Key, header)
	isBare := form == eventkey.Decoded && header != nil && len(body) == len(event.Key)
	switch {
	case isBare && m.asBytes:
		places = slices.Concat(m.byBytes[string(event.Key)], m.byDecoded[string(value)])
	case isBare || m.byValue[string(value)] != nil:
		places = m.byValue[string(value)]
	default:
		places = m.byBytes[string(event.Key)]
	}
	if len(places) > 0 {
		// Another type may be another kind of person, or the same one renamed.
		own := m.typeOf(event)
		places = slices.DeleteFunc(slices.Clone(places), func(place int) bool { return own != "" && m.types[place] != "" && m.types[place] != own })
		return places, len(places) == 0
	}
	if form == eventkey.Unfit || m.likeness.Resembles(value) {
		return nil, true
	}
	if form == eventkey.Decoded || name == (shred.SchemaName{}) {
		return nil, false
	}
	value, form = m.foreign.Value(event.Key, header)
	if form == eventkey.Decoded {
		return nil, m.likeness.Resembles(value)
	}
	return nil, m.likeness.ResemblesFramed(event.Key, header)
}
