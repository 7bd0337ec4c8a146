package shred

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Kafka Connect's JsonConverter sends {"schema":...,"payload":...}, so each value carries its schema. Each
// distinct text gets a plan, of the Type Connect, and is found by its digest as another is by its id.
//
// These are no plans for JSON, whose members are read again for each column of their name: "BOI=" is 12.50
// under one version and 1.250 under the next. Like Avro's, they fill their own columns, and Fills do the rest.
// See journal/carried-schemas.md.

// The members of an envelope, which are its table's columns too.
const (
	SchemaMember  = "schema"
	PayloadMember = "payload"
)

const (
	maxCarriedBytes   = 1 << 20 // of one schema
	maxSightedCarried = 256
	// maxRecentCarried is how many schemas a Shredder knows by their text, which spares it parsing and hashing them.
	maxRecentCarried = 8
)

// DigestOf returns a Plan's Digest, given the text of the schema.
func DigestOf(schema []byte) []byte {
	sum := sha256.Sum256(schema)
	return sum[:16]
}

// HasCarried reports whether l has a plan for a schema that values carry.
func (l Layout) HasCarried() bool {
	return slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.Type == Connect })
}

// TakesCarried reports whether such a schema may give l columns. One that has got its columns in another way keeps them as they are.
func (l Layout) TakesCarried() bool {
	isNew := l.CanInfer() && l.Inferred == nil && !l.hasValueColumns()
	return isNew || l.HasCarried() || l.LostCarried()
}

func (l Layout) hasValueColumns() bool {
	return slices.ContainsFunc(l.Typed, func(c column.Column) bool { return c.Name != KeyColumn })
}

// LostCarried reports whether a repair has derived l from the files of a table that had such plans. Its rows
// bring those back. Inference makes no column of JSON text, and must not take these columns over.
func (l Layout) LostCarried() bool {
	isSchema := func(c column.Column) bool { return c.Name == SchemaMember && l.IsJSON[c.ID] }
	isPayload := func(c column.Column) bool { return c.Name == PayloadMember && c.Kind == column.Struct }
	return !l.ReadsValues() && slices.ContainsFunc(l.Typed, isSchema) && slices.ContainsFunc(l.Typed, isPayload)
}

// A carrier is what a Shredder needs for values that carry their schemas.
type carrier struct {
	plans  map[string]*plan // by Digest
	recent []carriedSchema  // that have plans, the newest first
	newest *plan            // see carried_order.go

	// Of the value that is being walked, if it is an envelope.
	schema     carriedSchema
	hasObject  bool // as its payload
	isEnvelope bool
}

type carriedSchema struct {
	text []byte
	plan *plan
}

// followCarried walks a JSON object by the schema that it carries. It reports false, having added nothing, if it has no plan for that.
func (s *Shredder) followCarried() bool {
	c, start := s.carrier, s.at
	c.isEnvelope = s.scanEnvelope() && s.misfits == 0

	// Forget the scan.
	s.at = start
	s.broken = false
	s.misfits = 0
	s.unfit = s.unfit[:0]
	s.metNonFinite = false

	isCandidate := c.isEnvelope && (c.hasObject || s.hasColumns)
	if !isCandidate {
		if !s.hasColumns && s.sighted != nil {
			s.sighted.envelopeLead--
		}
		return false
	}
	at := Moment{CommitMs: s.CommitMs, Timestamp: s.Timestamp}
	if s.sighted != nil {
		at.Position = positionIn(s.in)
	}
	if c.schema.plan == nil {
		s.sighted.sightCarried(c.schema.text, at)
		return false
	}
	s.sighted.sightPlanned(c.schema, at, c.schema.plan == c.newest)
	s.followed = c.schema.plan
	s.jsonRoot(s.followed.root)
	s.complete(s.followed.completion)
	return true
}

// isEnvelope reports whether followCarried has taken the value for one.
func (s *Shredder) isEnvelope() bool { return s.carrier != nil && s.carrier.isEnvelope }

// scanEnvelope passes an object, and reports whether it has a schema, a payload and nothing else, as the converter demands.
func (s *Shredder) scanEnvelope() bool {
	c := s.carrier
	var hasSchema, hasPayload bool
	s.at++
	for more := true; more; more = s.more('}') {
		name := s.memberName()
		switch {
		case string(name) == SchemaMember && !hasSchema && s.peek() == '{':
			hasSchema = true
			c.schema = s.scanSchema()
		case string(name) == PayloadMember && !hasPayload:
			hasPayload = true
			c.hasObject = s.peek() == '{'
			s.skipValue(0)
		default:
			return false
		}
	}
	s.peek()
	return hasSchema && hasPayload && s.at == len(s.in) && len(c.schema.text) <= maxCarriedBytes
}

// scanSchema passes the schema of an envelope.
func (s *Shredder) scanSchema() carriedSchema {
	c, start := s.carrier, s.at
	for _, known := range c.recent {
		if bytes.HasPrefix(s.in[start:], known.text) {
			s.at += len(known.text)
			return known
		}
	}
	s.skipValue(0)
	found := carriedSchema{text: s.in[start:s.at]}
	found.plan = c.plans[string(DigestOf(found.text))]
	if found.plan != nil {
		found.text = bytes.Clone(found.text)
		c.recent = slices.Insert(c.recent[:min(len(c.recent), maxRecentCarried-1)], 0, found)
	}
	return found
}

// whyNotCarried tells why a value has no plan, in a table whose values carry their schemas.
func (c *carrier) whyNotCarried() string {
	if c.isEnvelope {
		return "the schema that the value carries is no struct of Kafka Connect's, or the table has no room for it"
	}
	return `the value is not Kafka Connect's JSON, with only "schema" and "payload"`
}

// sightCarried may be called on nil.
func (v *Survey) sightCarried(schema []byte, at Moment) {
	if v == nil {
		return
	}
	v.envelopeLead++
	isSame := func(other *Sighted) bool { return bytes.Equal(other.Carried, schema) }
	if i := slices.IndexFunc(v.carried, isSame); i >= 0 {
		v.carried[i].noteMoment(at)
	} else if len(v.carried) < maxSightedCarried && v.sampleBytes < maxSampleBytes {
		v.carried = append(v.carried, &Sighted{Carried: bytes.Clone(schema), last: at})
		v.sampleBytes += len(schema)
	}
}

// carriedSchemas returns none for a table without columns if most of its objects are no envelopes, since those would get none.
func (v *Survey) carriedSchemas() []*Sighted {
	if v.envelopeLead < 0 {
		return nil
	}
	return v.carried
}
