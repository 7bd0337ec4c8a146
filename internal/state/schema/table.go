package schema

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// valueSuffix ties a subject to the table of a topic.
	valueSuffix = "-value"
	// maxLayoutBytes keeps a layout well within one transaction.
	maxLayoutBytes = catalog.MaxBytes * 3 / 4
	// maxFillBytes comes on top of that, so that fills never cost a schema its columns.
	// So do up to 64 KiB of outlines.
	maxFillBytes = catalog.MaxBytes / 8
	// maxTriedBytes bounds the text of the sighted schemas that one Evolve parses. Five bytes
	// of a value can name any schema, in every fold anew. The rest wait to be sighted again.
	maxTriedBytes = 512 << 10
)

// Evolve returns old grown by the schemas of a topic's values, or old itself if it has
// them all. Those are the schemas of its subject, and any others that its events
// have been seen to name. Call Sync first.
//
// A schema that the table cannot take is left out, so that it holds up no other.
// That takes a layout that has grown too large.
func (r *Registry) Evolve(topicName string, old shred.Layout, sighted []*shred.Sighted) (shred.Layout, error) {
	var owner topic.ID
	if t := r.cfg.Topics.Current().ByName(topicName); t != nil {
		owner = t.ID
	}
	refuse := func(s shred.Schema, err error) {
		r.refused.Add(refusal{owner, s.ID, old.Extra}, struct{}{})
		r.cfg.Logger.Error("a schema cannot become columns; values that use it are kept whole", "topic", topicName, "schema", s.ID, "error", err)
	}
	s := r.Current()
	isRefused := func(schema shred.Schema) bool {
		if r.refused.Contains(refusal{owner, schema.ID, old.Extra}) {
			return true
		}
		if old.Knows(schema.ID) {
			return false // it is seldom parsed again, and then checked first
		}
		err := s.checkStored(schema)
		if err != nil {
			refuse(schema, err)
		}
		return err != nil
	}

	schemas := slices.DeleteFunc(s.tableSchemas(topicName+valueSuffix, owner), isRefused)
	triedBytes := 0
	for i, found := range r.usable(s, sighted, topicName) {
		if triedBytes > maxTriedBytes {
			break
		}
		if found == nil {
			continue
		}
		seen := sighted[i]
		named := s.forTable(found.ID, found)
		named.NamedOnly = true
		named.GUID = seen.Name.GUID
		if isRefused(named) {
			continue
		}
		wanted := old.Knows(named.ID) // it may lack only the GUID
		if !wanted || seen.NamesNewMessage(old, named) && s.checkStored(named) == nil {
			triedBytes += len(named.Text) + textBytes(named.References)
			var fits bool
			named, fits = seen.Try(named)
			wanted = wanted || fits
		}
		if wanted {
			schemas = append(schemas, named)
		}
	}
	schemas = append(schemas, s.otherPlanned(old, schemas)...)
	layout, err := grow(old, schemas, refuse)
	if err != nil || !layout.Unrelated() {
		return layout, err
	}
	related := shred.Relate(old, layout, s.relatable(layout, topicName+valueSuffix))
	related = shred.NameDoubles(old, related, s.Subject(topicName+valueSuffix).hasDeleted)
	if fillBytes(related) > maxFillBytes {
		related, _ = related.Packed()
	}
	if fillBytes(related) > maxFillBytes {
		r.cfg.Logger.Error("a topic has too many schemas; the newest aliases and defaults fill no columns", "topic", topicName)
		layout.Version = related.Version
		layout.Related = related.Related
		layout.Outlines = related.Outlines
		return layout, nil
	}
	return related, nil
}

// hasDeleted reports whether a schema has been a version of s, and is none now.
func (s *Subject) hasDeleted(schemaID int) bool {
	id := ID(schemaID)
	isLive := slices.ContainsFunc(s.Versions, func(v Version) bool { return v.ID == id && v.State == Live })
	return !isLive && slices.Contains(s.Retired, id)
}

func fillBytes(l shred.Layout) int {
	if len(l.Fills)+len(l.PackedFills)+len(l.Refills) == 0 {
		return 0
	}
	return len(envelope.JSON(l.Fills)) + base64.StdEncoding.EncodedLen(len(l.PackedFills)) + len(envelope.JSON(l.Refills))
}

// planBytes is the size of l without what Relate adds.
func planBytes(l shred.Layout) int {
	l.Fills = nil
	l.PackedFills = nil
	l.Refills = nil
	l.Outlines = nil
	return len(envelope.JSON(l))
}

// relatable returns the schemas that shred.Relate needs, by id, with their order in a subject.
func (s *Set) relatable(l shred.Layout, name string) map[int]shred.Schema {
	schemas := map[int]shred.Schema{}
	add := func(id ID, version int) {
		if schema := s.byID[id]; schema != nil {
			given := s.forTable(id, schema)
			given.Version = version
			given.Elsewhere = version == 0 && !s.Subject(name).hasHad(id)
			if former := schemas[given.ID]; former.Version > 0 {
				given.FormerVersions = append(former.FormerVersions, former.Version)
			}
			schemas[given.ID] = given
		}
	}
	for _, p := range l.Plans {
		add(ID(p.SchemaID), 0)
	}
	for i, v := range s.Subject(name).history() {
		// A deleted Avro version gets no place, or a default that was rolled back would go into older rows.
		if _, isPlanned := schemas[int(v.ID)]; isPlanned && v.State == Live || s.isProtobuf(v.ID) {
			add(v.ID, i+1)
		}
	}

	foreign := map[ID]bool{}
	for id, schema := range schemas {
		if schema.Version == 0 && schema.Type == shred.Protobuf {
			foreign[ID(id)] = true
		}
	}
	for _, id := range s.protobufBeside(foreign) {
		if _, given := schemas[int(id)]; !given {
			add(id, 0)
		}
	}
	return schemas
}

// checkStored refuses a schema that would be too dear to parse. A release without
// bounds may have stored one, which would stop every compactor again at each start.
func (s *Set) checkStored(schema shred.Schema) error {
	if err := s.checkNeeds(s.byID[ID(schema.ID)], schema.References); err != nil {
		return err
	}
	return idl.CheckCost(schema)
}

// usable returns the schemas that were sighted, in their order. One is nil if it does not
// exist, or if typing the topic's rows by it would show fields to users who may not read them.
// A subject that is named after no topic is shared, but what it refers to need not be.
func (r *Registry) usable(s *Set, sighted []*shred.Sighted, topicName string) []*Schema {
	schemas := make([]*Schema, len(sighted))
	for i, seen := range sighted {
		schemas[i] = cmp.Or(s.byID[ID(seen.Name.ID)], s.byGUID[seen.Name.GUID])
	}
	if !r.cfg.Secured {
		return schemas
	}
	standings := r.standings(s, schemas, topicName)
	for i, schema := range schemas {
		if schema == nil || standings[schema.ID] == own {
			continue
		}
		least := standings[schema.ID]
		s.eachNeeded(schema, func(needed Reference, _ *Schema) { least = min(least, standings[needed.ID]) })
		if least == hidden {
			schemas[i] = nil
		}
	}
	return schemas
}

// A standing is what a schema is to one topic, by the best of the subjects that have it.
type standing int

const (
	hidden standing = iota // in other topics' subjects, or in none
	shared                 // in a subject of no topic
	own
)

// standings returns those of some schemas and of all that they need. It goes through
// the subjects only once, since a few events can name schemas that need thousands.
func (r *Registry) standings(s *Set, schemas []*Schema, topicName string) map[ID]standing {
	standings := map[ID]standing{}
	for _, schema := range schemas {
		if schema != nil {
			standings[schema.ID] = hidden
			s.eachNeeded(schema, func(needed Reference, _ *Schema) { standings[needed.ID] = hidden })
		}
	}
	if len(standings) == 0 {
		return nil
	}
	topics := r.cfg.Topics.Current()
	for _, subject := range s.subjects {
		for _, v := range subject.Versions {
			best, wanted := standings[v.ID]
			if !wanted {
				continue
			}
			switch named, ofATopic := topicOf(subject.Name, topics); {
			case !ofATopic:
				standings[v.ID] = max(best, shared)
			case named == topicName:
				standings[v.ID] = own
			}
		}
	}
	return standings
}

// topicOf returns the topic that a subject is named after, if any.
func topicOf(subject string, topics *topic.Set) (name string, ok bool) {
	// Both of the naming strategies that use a topic end with a part that has no hyphen.
	name = subject[:max(strings.LastIndexByte(subject, '-'), 0)]
	switch {
	case strings.HasSuffix(subject, valueSuffix), strings.HasSuffix(subject, "-key"):
		return name, true
	case topics.ByName(subject) != nil: // whose ACLs guard it
		return subject, true
	}
	return name, topics.ByName(name) != nil
}

// A refusal is final, because a layout only grows. Only gaining _kafka_extra makes room.
type refusal struct {
	topic  topic.ID
	schema int
	extra  bool
}

// grow is shred.Evolve without the schemas that do not fit.
func grow(old shred.Layout, schemas []shred.Schema, refuse func(shred.Schema, error)) (shred.Layout, error) {
	if layout, err := evolve(old, schemas); err == nil {
		return layout, nil
	}
	var taken []shred.Schema
	trial := old
	for _, s := range schemas {
		var err error
		if trial, err = evolve(trial, []shred.Schema{s}); err != nil {
			refuse(s, err)
		} else {
			taken = append(taken, s)
		}
	}
	return shred.Evolve(old, taken)
}

// evolve is shred.Evolve within maxLayoutBytes.
func evolve(old shred.Layout, schemas []shred.Schema) (shred.Layout, error) {
	layout, err := shred.Evolve(old, schemas)
	if err == nil && len(layout.Plans) > len(old.Plans) && planBytes(layout) > maxLayoutBytes {
		return old, fmt.Errorf("%w: with all earlier versions, describing the table takes more than %d bytes", shred.ErrNotTable, maxLayoutBytes)
	}
	return layout, err
}

// tableSchemas returns the schemas that a topic's values may use. Live ones come
// first, so that a version that was rolled back takes no column's name from them.
func (s *Set) tableSchemas(name string, owner topic.ID) (schemas []shred.Schema) {
	subject := s.Subject(name)
	hasLiveJSON := false
	for _, v := range subject.Upto(Live) {
		schema := s.byID[v.ID]
		schemas = append(schemas, s.forTable(v.ID, schema))
		hasLiveJSON = hasLiveJSON || schema.Type == shred.JSON
	}
	if subject.Topic != owner {
		return schemas
	}
	for _, id := range subject.Retired {
		if schema := s.byID[id]; schema != nil {
			retired := s.forTable(id, schema)
			retired.NamedOnly = hasLiveJSON // plain JSON follows a deleted version only for want of another
			schemas = append(schemas, retired)
		}
	}
	return schemas
}

// otherPlanned returns the Avro schemas that a layout has, and listed lacks. They add
// nothing to it, but tell shred.Evolve what its columns mean.
func (s *Set) otherPlanned(l shred.Layout, listed []shred.Schema) (schemas []shred.Schema) {
	isListed := map[int]bool{}
	for _, schema := range listed {
		isListed[schema.ID] = true
	}
	for _, p := range l.Plans {
		if schema := s.byID[ID(p.SchemaID)]; schema != nil && p.Type == shred.Avro && schema.Type == shred.Avro && !isListed[p.SchemaID] {
			schemas = append(schemas, s.forTable(schema.ID, schema))
		}
	}
	return schemas
}

func (s *Set) forTable(id ID, schema *Schema) shred.Schema {
	given := shred.Schema{ID: int(id), Type: schema.Type, Text: schema.Text, References: s.needs(schema), NoGuesses: true}
	given.TooDear = func() bool { return s.checkStored(given) != nil }
	return given
}

// owner returns the topic whose values a subject describes, or the zero ID.
func (r *Registry) owner(ctx context.Context, subject string) (topic.ID, error) {
	name, ok := strings.CutSuffix(subject, valueSuffix)
	if !ok {
		return topic.ID{}, nil
	}
	if err := r.cfg.Topics.Sync(ctx); err != nil {
		return topic.ID{}, err
	}
	if t := r.cfg.Topics.Current().ByName(name); t != nil {
		return t.ID, nil
	}
	return topic.ID{}, nil
}

// checkValues refuses a schema for a topic's values that its table's parser finds invalid,
// as for a $ref that leads nowhere. No limit of the table refuses one.
func (s *Set) checkValues(subject string, c candidate) error {
	if !strings.HasSuffix(subject, valueSuffix) {
		return nil
	}
	// An id keeps the first spelling that was registered, and the table will be given that.
	return shred.Check(s.forTable(1, cmp.Or(s.byGUID[c.GUID], c.Schema)))
}
