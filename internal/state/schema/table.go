package schema

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// valueSuffix ties a subject to the table of a topic.
	valueSuffix = "-value"
	keySuffix   = "-key"
	// maxKeyBytes bounds what a layout says of keys. It counts towards maxLayoutBytes.
	maxKeyBytes = 32 << 10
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
	s := r.Current()
	foreignKeys := s.foreignKeys(old, sighted)
	carried := slices.DeleteFunc(slices.Clone(sighted), func(seen *shred.Sighted) bool { return seen.Carried == nil })
	sighted = slices.DeleteFunc(slices.Clone(sighted), func(seen *shred.Sighted) bool { return seen.ByKey || seen.Carried != nil })
	old = evolve.WithoutSchemas(old, r.plannedForOthers(s, topicName, old))
	layout, err := r.evolveValues(s, topicName, owner, old, sighted, carried)
	if err != nil || !layout.Extra {
		return layout, err
	}
	layout.Foreign = r.foreign(s, topicName, old, sighted)
	layout.ForeignKeys = foreignKeys
	layout.Aliases = s.aliases(layout, sighted)
	layout = r.withKeys(s, topicName, owner, layout, old.Version+1)
	isNewKey := func(k shred.KeySchema) bool { return layout.KnowsKey(k.ID) && !old.KnowsKey(k.ID) }
	hasGrown := len(layout.Aliases) > len(old.Aliases) || slices.ContainsFunc(layout.Keys, isNewKey)
	hasOtherForeign := !slices.Equal(layout.Foreign, old.Foreign) || len(foreignKeys) > len(old.ForeignKeys)
	if hasGrown || hasOtherForeign {
		layout.Version = max(layout.Version, old.Version+1)
	}
	return layout, nil
}

// Has reports whether an id or a GUID is that of a schema. Call Sync first.
func (r *Registry) Has(name shred.SchemaName) bool { return r.Current().named(name) != nil }

// LayoutOf returns that of a table with only one schema, or nil if there can be none. Call Sync first.
func (r *Registry) LayoutOf(name shred.SchemaName) *shred.Layout {
	s := r.Current()
	schema := s.named(name)
	if schema == nil {
		return nil
	}
	given := s.forTable(schema.ID, schema)
	if s.checkStored(given) != nil {
		return nil
	}
	layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{given})
	if err != nil {
		return nil
	}
	if name.ID == 0 {
		layout.Aliases = []shred.SchemaName{{ID: given.ID, GUID: name.GUID}}
	}
	return &layout
}

// newest returns the id of a subject's newest version, or 0.
func (s *Set) newest(subject string) int {
	versions := s.Subject(subject).Upto(Live)
	if len(versions) == 0 {
		return 0
	}
	return int(versions[len(versions)-1].ID)
}

// withKeys returns l with the schemas of the topic's keys that it lacks and has room for, the newest first.
func (r *Registry) withKeys(s *Set, topicName string, owner topic.ID, l shred.Layout, version int) shred.Layout {
	for _, v := range slices.Backward(s.Subject(topicName + keySuffix).Versions) {
		schema, refusal := s.byID[v.ID], refusal{topic: owner, schema: -int(v.ID)}
		if schema == nil || l.KnowsKey(int(v.ID)) || r.refused.Contains(refusal) {
			continue
		}
		given := s.forTable(v.ID, schema)
		grown, err := l, s.checkStored(given)
		if err == nil {
			grown, err = evolve.WithKey(l, given, version, schema.GUID, schema.confluentGUID)
		}
		if err == nil && keyBytes(grown) > maxKeyBytes {
			err = fmt.Errorf("with its other versions, describing it takes more than %d bytes", maxKeyBytes)
		}
		if err != nil {
			r.refused.Add(refusal, struct{}{})
			r.cfg.Logger.Error("a key schema cannot be read by its table; keys that use it are only binary", "topic", topicName, "schema", v.ID, "error", err)
			continue
		}
		l = grown
	}
	return l
}

// keyBytes is the size of what l says of keys, without their Parts, which have a bound of their own.
func keyBytes(l shred.Layout) int {
	keys := slices.Clone(l.Keys)
	for i := range keys {
		keys[i].Parts = nil
	}
	return len(envelope.JSON(keys))
}

// evolveValues is Evolve for the columns of values.
func (r *Registry) evolveValues(s *Set, topicName string, owner topic.ID, old shred.Layout, sighted, carried []*shred.Sighted) (shred.Layout, error) {
	refuse := func(s shred.Schema, err error) {
		r.refused.Add(refusal{owner, s.ID, old.Extra}, struct{}{})
		r.cfg.Logger.Error("a schema cannot become columns; values that use it are kept whole", "topic", topicName, "schema", s.ID, "error", err)
	}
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
	for i, found := range r.usable(s, namesOf(sighted), topicName) {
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
			named, fits = evolve.Try(seen, named)
			wanted = wanted || fits
		}
		if named.GUID != found.GUID {
			named.GUID = uuid.Nil // a plan has room for one, and Confluent's becomes an alias
		}
		if wanted {
			schemas = append(schemas, named)
		}
	}
	schemas = append(schemas, s.otherPlanned(old, schemas)...)
	layout, err := grow(old, schemas, refuse)
	layout = withCarried(layout, carried).WithCarriedOrder(carried)
	layout = layout.WithNewest(s.newest(topicName + valueSuffix))
	if err != nil || !layout.Unrelated() {
		return layout, err
	}
	relatable := s.relatable(layout, topicName+valueSuffix)
	r.orderElsewhere(s, topicName, relatable)
	related := evolve.Relate(old, layout, relatable)
	if fillBytes(related) > maxFillBytes {
		related, _ = related.Packed()
	}
	if fillBytes(related) > maxFillBytes {
		r.cfg.Logger.Error("a topic has too many schemas; the newest aliases and defaults fill no columns, and those lose their names", "topic", topicName)
		return evolve.WithoutNewFills(related, old), nil
	}
	return related, nil
}

// withCarried returns l with the schemas that values carry, as far as they are valid and it has room. Rows of the others say so.
func withCarried(l shred.Layout, carried []*shred.Sighted) shred.Layout {
	for _, seen := range carried {
		grown, err := evolve.WithCarried(l, seen.Carried)
		if err != nil || len(grown.Plans) == len(l.Plans) {
			continue
		}
		if planBytes(grown) > maxLayoutBytes {
			break
		}
		l = grown
	}
	return l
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

// relatable returns the schemas that evolve.Relate needs, by id, with their order in a subject.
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
	for id := range s.precedeForgotten(name, schemas) {
		given := schemas[id]
		given.PrecedesForgotten = true
		schemas[id] = given
	}
	return schemas
}

// orderElsewhere gives the schemas from other subjects the order that they have there. A schema
// keeps its id from whichever subject had it first, so ids do not tell that. The topic's own subjects have the last word.
func (r *Registry) orderElsewhere(s *Set, topicName string, schemas map[int]shred.Schema) {
	topics, subjects := r.cfg.Topics.Current(), s.Subjects()
	for _, wanted := range []standing{shared, own} {
		for _, subject := range subjects {
			var ids, places []int
			for _, v := range subject.Upto(Live) {
				if given := schemas[int(v.ID)]; given.Elsewhere && !slices.Contains(ids, given.ID) {
					ids = append(ids, given.ID)
					places = append(places, cmp.Or(given.OrderID, given.ID))
				}
			}
			if len(ids) < 2 || r.standingOf(subject.Name, topicName, topics) != wanted {
				continue
			}
			slices.Sort(places)
			for i, id := range ids {
				given := schemas[id]
				given.OrderID = places[i]
				schemas[id] = given
			}
		}
	}
}

// checkStored refuses a schema that would be too dear to parse. A release without
// bounds may have stored one, which would stop every compactor again at each start.
func (s *Set) checkStored(schema shred.Schema) error {
	if err := s.checkNeeds(s.byID[ID(schema.ID)], schema.References); err != nil {
		return err
	}
	return idl.CheckCost(schema)
}

// A refusal is final, because a layout only grows. Only gaining _kafka_extra makes room.
type refusal struct {
	topic  topic.ID
	schema int // negative if it was refused for keys
	extra  bool
}

// grow is evolve.Evolve without the schemas that do not fit.
func grow(old shred.Layout, schemas []shred.Schema, refuse func(shred.Schema, error)) (shred.Layout, error) {
	if layout, err := evolveWithin(old, schemas); err == nil {
		return layout, nil
	}
	var taken []shred.Schema
	trial := old
	for _, s := range schemas {
		var err error
		if trial, err = evolveWithin(trial, []shred.Schema{s}); err != nil {
			refuse(s, err)
		} else {
			taken = append(taken, s)
		}
	}
	return evolve.Evolve(old, taken)
}

// evolveWithin is evolve.Evolve within maxLayoutBytes.
func evolveWithin(old shred.Layout, schemas []shred.Schema) (shred.Layout, error) {
	layout, err := evolve.Evolve(old, schemas)
	if err == nil && len(layout.Plans) > len(old.Plans) && planBytes(layout) > maxLayoutBytes {
		return old, fmt.Errorf("%w: with all earlier versions, describing the table takes more than %d bytes", evolve.ErrNotTable, maxLayoutBytes)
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
// nothing to it, but tell evolve.Evolve what its columns mean.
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

// namesATopic reports whether a subject can only be that of one topic's keys or values.
func namesATopic(subject string) bool {
	return strings.HasSuffix(subject, valueSuffix) || strings.HasSuffix(subject, keySuffix)
}

// owner returns the topic that a subject is named after, or the zero ID.
func (r *Registry) owner(ctx context.Context, subject string) (topic.ID, error) {
	if err := r.cfg.Topics.Sync(ctx); err != nil {
		return topic.ID{}, err
	}
	return ownerAmong(r.cfg.Topics.Current(), subject), nil
}

func ownerAmong(topics *topic.Set, subject string) topic.ID {
	names := []string{subject, subject[:max(strings.LastIndexByte(subject, '-'), 0)]}
	if namesATopic(subject) {
		names = names[1:]
	}
	for _, name := range names {
		if t := topics.ByName(name); t != nil {
			return t.ID
		}
	}
	return topic.ID{}
}

// checkValues refuses a schema for a topic's values that its table's parser finds invalid,
// as for a $ref that leads nowhere. No limit of the table refuses one.
func (s *Set) checkValues(subject string, c candidate) error {
	if !strings.HasSuffix(subject, valueSuffix) {
		return nil
	}
	// An id keeps the first spelling that was registered, and the table will be given that.
	return evolve.Check(s.forTable(1, cmp.Or(s.byGUID[c.GUID], c.Schema)))
}
