package eventkey

// The identity of a key that has a schema: its type, its value, and the classes of its members.
// A schema's id, its language, and the width of its integers are no part of it.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// maxCached bounds what an Identifier keeps about schemas that keys carry, and about their kinds.
const maxCached = 1024

// An Identity is what is known of one key.
type Identity struct {
	// Text is equal for two keys only if they are the same. It lasts until the Identifier's next call.
	Text []byte
	// Wrapping is what the key has beside its value, such as its schema.
	Wrapping []byte
	Kind     *Kind
}

// An Identifier reads the keys of one topic. It is for one goroutine.
type Identifier struct {
	find     func(shred.SchemaName) *shred.KeySchema
	families map[string]string // for each Avro name that aliases join with others, the first of them all

	registered map[*shred.KeySchema]*description
	carried    map[string]*description // by the key's text up to its payload
	plain      description
	foreign    map[shred.SchemaName]*foreignSchema
	kinds      map[kindKey]*Kind

	text   []byte
	filled []member
}

// A description is what all keys of one schema have in common.
type description struct {
	kind    Kind
	classes classes
	decoder shred.KeyDecoder // if it is registered
}

type kindKey struct {
	of       *description
	typeName string
	filled   uint64
}

// NewIdentifier takes the Keys of the topic's layout.
func NewIdentifier(schemas []shred.KeySchema) *Identifier {
	return &Identifier{
		find: Among(schemas), families: familiesOf(schemas),
		registered: map[*shred.KeySchema]*description{}, carried: map[string]*description{}, kinds: map[kindKey]*Kind{},
		foreign: map[shred.SchemaName]*foreignSchema{},
	}
}

func familiesOf(schemas []shred.KeySchema) map[string]string {
	families := map[string]string{}
	for isSettled := false; !isSettled; {
		isSettled = true
		for _, s := range schemas {
			if len(s.Aliases) == 0 {
				continue
			}
			names := append([]string{withoutLanguage(s.Type)}, s.Aliases...)
			first := names[0]
			for _, name := range names {
				first = min(first, familyOf(families, name))
			}
			for _, name := range names {
				isSettled = isSettled && familyOf(families, name) == first
				families[name] = first
			}
		}
	}
	return families
}

func familyOf(families map[string]string, name string) string {
	if family, found := families[name]; found {
		return family
	}
	return name
}

func withoutLanguage(schemaType string) string {
	_, name, _ := strings.Cut(schemaType, " ")
	return name
}

// Renew returns a stored kind with what the layout has learned since: an alias may have joined its type with others.
func (r *Identifier) Renew(kind Kind) Kind {
	kind.Type = familyOf(r.families, kind.Type)
	id, err := strconv.Atoi(kind.Schema)
	if err != nil || id == 0 || kind.Language == carriedLanguage || kind.Language == plainLanguage {
		return kind
	}
	if schema := r.find(shred.SchemaName{ID: id}); schema != nil {
		kind.OfTable = schema.OfConnect
	}
	return kind
}

// Identify reports false for a key that has no schema, or does not fit it.
func (r *Identifier) Identify(key, header []byte) (_ Identity, ok bool) {
	name, body := shred.NameInKey(key, header)
	if name == (shred.SchemaName{}) {
		return r.identifyCarrier(key)
	}
	schema := r.find(name)
	if schema == nil || schema.Type == "" {
		return Identity{}, false
	}
	if r.registered[schema] == nil {
		r.registered[schema] = describeRegistered(schema)
	}
	d := r.registered[schema]
	value, text := d.decode(key, header)
	if text == nil {
		return Identity{}, false
	}
	wrapping := header
	if len(body) < len(key) {
		wrapping = key[:len(key)-len(body)]
	}
	return r.identity(d, withoutLanguage(schema.TypeOf(key, header)), value, text, wrapping), true
}

// decode returns no text for a key that does not fit.
func (d *description) decode(key, header []byte) (value any, text []byte) {
	text = d.decoder.JSON(key, header)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		return nil, nil
	}
	return value, text
}

func describeRegistered(schema *shred.KeySchema) *description {
	d := &description{classes: classes{}, decoder: shred.NewKeyDecoder(*schema)}
	for name, meaning := range schema.Meanings {
		d.classes["\x00"+name] = meaning
	}
	var traits []member
	if schema.Layout != nil {
		for _, l := range append(slices.Clone(schema.Parts), *schema.Layout) {
			for _, p := range l.Plans {
				if p.Type == shred.Protobuf {
					traits = appendTraits(traits, p.Name, p.Root, l.Enums)
				}
			}
			for _, c := range l.Typed {
				if schema.Single {
					d.classes.addColumn("", c)
				} else {
					d.classes.addColumn("\x00"+c.Name, c)
				}
			}
		}
	}
	language, _, _ := strings.Cut(schema.Type, " ")
	d.kind = Kind{Language: language, Schema: strconv.Itoa(schema.ID), OfTable: schema.OfConnect, Declared: d.classes.members(), Traits: sorted(traits)}
	return d
}

func (r *Identifier) identifyCarrier(key []byte) (_ Identity, ok bool) {
	head, _, mayCarry := bytes.Cut(key, []byte(`"`+shred.PayloadMember+`"`))
	if !mayCarry {
		return Identity{}, false
	}
	members, _ := objectOf(key)
	payload, isEnvelope := payloadOf(members)
	if !isEnvelope || payload == nil {
		return Identity{}, false
	}
	d := r.carried[string(head)]
	if d == nil {
		schema, _ := members[shred.SchemaMember].(map[string]any)
		d = describeCarried(schema)
		if len(r.carried) == maxCached {
			clear(r.carried)
		}
		// Otherwise the schema comes after the payload, or has a field of that name.
		if json.Valid(append(slices.Clone(head), `"":0}`...)) && bytes.Contains(head, []byte(`"`+shred.SchemaMember+`"`)) {
			r.carried[string(head)] = d
		}
	}
	return r.identity(d, d.kind.Type, payload, key, head), true
}

func describeCarried(schema map[string]any) *description {
	d := &description{classes: classes{}}
	d.classes.addCarried("", schema)
	d.kind = Kind{Language: carriedLanguage, OfTable: true, Declared: d.classes.members()}
	d.kind.Type, _ = schema["name"].(string)
	d.kind.Schema = nameOf(d.kind.Type, d.kind.Declared)
	return d
}

// nameOf stands in for the id of a schema that has none.
func nameOf(typeName string, members []member) string {
	return fmt.Sprintf("%016x", xxhash.Sum64(appendMembers([]byte(typeName), members)))
}

func appendMembers(text []byte, members []member) []byte {
	for _, m := range members {
		text = binary.BigEndian.AppendUint64(text, m)
	}
	return text
}

// identity takes a value, and the JSON that it was read from.
func (r *Identifier) identity(d *description, typeName string, value any, source, wrapping []byte) Identity {
	spelled := spell(value)
	if hasLostText(spelled, source) {
		spelled = source
	}
	key := r.kindKeyOf(d, typeName, value)
	kind := r.kinds[key]
	if kind == nil {
		kind = r.addKind(key)
	}
	r.text = binary.BigEndian.AppendUint64(r.text[:0], key.filled)
	r.text = append(append(append(r.text, kind.Type...), 0), spelled...)
	return Identity{Text: r.text, Wrapping: wrapping, Kind: kind}
}

// kindKeyOf leaves the value's members in r.filled.
func (r *Identifier) kindKeyOf(d *description, typeName string, value any) kindKey {
	r.filled = sorted(d.classes.appendFilled(r.filled[:0], "", value))
	r.text = appendMembers(r.text[:0], r.filled)
	return kindKey{d, typeName, xxhash.Sum64(r.text)}
}

func (r *Identifier) addKind(key kindKey) *Kind {
	kind := key.of.kind
	kind.Type = familyOf(r.families, key.typeName)
	// Keys with what their schema does not declare are not of its kind.
	if kind.Language == carriedLanguage && len(kind.Declared) > 0 && slices.ContainsFunc(r.filled, func(m member) bool { return !kind.has(m) }) {
		kind.Schema += "+"
	}
	kind.Filled = slices.Clone(r.filled[:min(len(r.filled), maxFilled)])
	if len(r.kinds) == maxCached {
		clear(r.kinds)
	}
	r.kinds[key] = &kind
	return &kind
}

// KindOfPlain returns that of a JSON object without a schema, which is the key of a row in a database, or nil.
// table gives that row's, and is asked only about the first key that has such members.
func (r *Identifier) KindOfPlain(key []byte, table func() string) *Kind {
	members, isObject := objectOf(key)
	if !isObject {
		return nil
	}
	var nulls []member
	for name, value := range members {
		if value == nil {
			nulls = append(nulls, memberOf(name, nullClass))
		}
	}
	nulls = sorted(nulls)
	dropNulls(members)
	id := r.kindKeyOf(&r.plain, string(appendMembers(nil, nulls)), members)
	if kind := r.kinds[id]; kind != nil {
		return kind
	}
	name := table()
	if name == "" {
		return nil
	}
	kind := r.addKind(id)
	kind.Language = plainLanguage
	kind.Type = name
	kind.OfTable = true
	kind.ByBytes = true
	kind.Schema = nameOf(name, slices.Concat(kind.Filled, nulls))
	if len(r.filled)+len(nulls) <= maxFilled {
		kind.Traits = sorted(appendColumns(nulls, members))
	}
	return kind
}

// appendColumns adds one trait for each member of a plain key, which stands for the classes of all that is in it.
func appendColumns(traits []member, members map[string]any) []member {
	for name, value := range members {
		traits = append(traits, memberOf(name, nameOf("", sorted(classes{}.appendFilled(nil, "", value)))))
	}
	return traits
}

// A foreignSchema is one that keys name, and that their table cannot read.
type foreignSchema struct {
	schema *shred.KeySchema
	*description
}

// KindOfFramed returns that of a key which names a schema and yet goes by its bytes, or nil.
// registry, if set, gives the schemas that the layout lacks, such as those of other subjects.
func (r *Identifier) KindOfFramed(key, header []byte, registry func(shred.SchemaName) *shred.KeySchema) *Kind {
	name, _ := shred.NameInKey(key, header)
	if name == (shred.SchemaName{}) {
		return nil
	}
	if own := r.find(name); own != nil {
		// Bare bytes are not decoded if they may begin with their length. Any other key does not fit its schema.
		if !own.Single || len(own.Layout.Typed) != 1 || own.Layout.Typed[0].Kind != column.Binary {
			return nil
		}
		return r.kindByBytes(r.registered[own], withoutLanguage(own.Type), "")
	}
	// A long of some millions begins like a key that names a schema.
	const longBytes = 8
	if registry == nil || header == nil && len(key) == longBytes {
		return nil
	}
	f := r.foreign[name]
	if f == nil {
		schema := registry(name)
		if schema == nil || schema.Type == "" {
			return nil
		}
		if len(r.foreign) == maxCached {
			clear(r.foreign)
		}
		f = &foreignSchema{schema, describeRegistered(schema)}
		r.foreign[name] = f
	}
	value, text := f.decode(key, header)
	typeName := withoutLanguage(f.schema.TypeOf(key, header))
	if text == nil || typeName == "" {
		return nil
	}
	dropNulls(value)
	return r.kindByBytes(f.description, typeName, value)
}

func (r *Identifier) kindByBytes(d *description, typeName string, value any) *Kind {
	if d == nil {
		return nil
	}
	id := r.kindKeyOf(d, typeName, value)
	if r.kinds[id] == nil {
		r.addKind(id).ByBytes = true
	}
	return r.kinds[id]
}
