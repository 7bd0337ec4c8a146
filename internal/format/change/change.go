// Package change reads Debezium's envelope, in JSON, Avro or Protobuf: what an event
// has done to a row of a database, and where that lies in the database's order.
package change

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// An Op is what an event has done.
type Op uint8

const (
	// Writes is for all that is neither of the others, be it an envelope or not.
	Writes Op = iota
	// Deletes is for a tombstone too. One follows Debezium's delete unless that is switched off, but perhaps only in the next commit.
	Deletes
	// Truncates ends all earlier rows of its Origin's table. It has no key.
	Truncates
)

// An Origin is where an envelope comes from. Whatever it does not tell is zero.
type Origin struct {
	Table string `json:"table,omitempty"` // one topic may have the events of several
	LSN   int64  `json:"lsn,omitempty"`   // PostgreSQL's
	Nanos int64  `json:"nanos,omitempty"` // when the connector made the event
	File  string `json:"file,omitempty"`  // MySQL's log, and the position in it
	Pos   int64  `json:"pos,omitempty"`
}

// Compare orders two events of one table. It returns 0 if they do not tell.
func (o Origin) Compare(other Origin) int {
	ifKnown := func(a, b int64) int {
		if a == 0 || b == 0 {
			return 0
		}
		return cmp.Compare(a, b)
	}
	// A log's positions come first, since they need no clock.
	byPosition := 0
	if o.File == other.File {
		byPosition = ifKnown(o.Pos, other.Pos)
	}
	return cmp.Or(ifKnown(o.LSN, other.LSN), byPosition, ifKnown(o.Nanos, other.Nanos))
}

// A Reader reads the events of one topic. It is for one goroutine.
type Reader struct {
	decoder *shred.ValueDecoder
	find    func(shred.SchemaName) *shred.Layout
	others  map[shred.SchemaName]*shred.ValueDecoder
}

// NewReader takes the table's layout. find, if set, gives one for a schema that it lacks, or nil.
func NewReader(layout shred.Layout, find func(shred.SchemaName) *shred.Layout) *Reader {
	return &Reader{decoder: shred.NewValueDecoder(layout), find: find, others: map[shred.SchemaName]*shred.ValueDecoder{}}
}

// OpOf decodes only the values whose bytes allow that they delete or truncate.
func (r *Reader) OpOf(e *tablefile.Event) Op {
	if e.Value == nil {
		return Deletes
	}
	if !mayRemove(e.Value) {
		return Writes
	}
	found, _ := r.envelopeOf(e)
	switch {
	case !found.isEnvelope() || found.hasRow():
		return Writes
	// An application's own events may well have an op and a source, so these ask for more.
	case found.Op == "d" && (found.After != nil || found.Before != nil && found.origin().Table != ""):
		return Deletes
	case found.Op == "t" && e.Key == nil && found.origin().Table != "":
		return Truncates
	}
	return Writes
}

// mayRemove reports whether a value may have an op of "d" or "t". Avro and Protobuf put a string's length before it.
func mayRemove(value []byte) bool {
	for _, text := range [...]string{"\x02d", "\x02t", "\x01d", "\x01t"} {
		if bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	for rest, found := value, true; found; {
		_, rest, found = bytes.Cut(rest, []byte(`op"`))
		rest = bytes.TrimLeft(rest, ": \t\r\n")
		if bytes.HasPrefix(rest, []byte(`"d"`)) || bytes.HasPrefix(rest, []byte(`"t"`)) || bytes.HasPrefix(rest, []byte(`"\u`)) {
			return true
		}
	}
	return false
}

// OriginOf returns the zero Origin for what is no envelope.
func (r *Reader) OriginOf(e *tablefile.Event) Origin {
	found, _ := r.envelopeOf(e)
	if !found.isEnvelope() {
		return Origin{}
	}
	return found.origin()
}

func (e *envelope) origin() Origin {
	var source struct {
		DB, Schema, Table, File string
		LSN, Pos                int64
	}
	_ = json.Unmarshal(e.Source, &source) // a connector may give these names other types, and they then stay zero
	o := Origin{LSN: source.LSN, Nanos: cmp.Or(e.Nanos, e.Micros*1e3, e.Millis*1e6), File: source.File, Pos: source.Pos}
	if source.Table != "" {
		o.Table = source.DB + "." + source.Schema + "." + source.Table
	}
	return o
}

// An envelope is as much of Debezium's as is needed.
type envelope struct {
	Op      string          `json:"op"`
	Before  json.RawMessage `json:"before"`
	After   json.RawMessage `json:"after"`
	Source  json.RawMessage `json:"source"`
	Millis  int64           `json:"ts_ms"`
	Micros  int64           `json:"ts_us"`
	Nanos   int64           `json:"ts_ns"`
	Payload *envelope       `json:"payload"` // if it comes with its schema
}

func (e *envelope) isEnvelope() bool { return e.Op != "" && bytes.HasPrefix(e.Source, []byte("{")) }

func (e *envelope) hasRow() bool { return len(e.After) > 0 && string(e.After) != "null" }

// envelopeOf returns what an event has of one, and the JSON objects that its value consists of.
func (r *Reader) envelopeOf(e *tablefile.Event) (found *envelope, objects [][]byte) {
	found = new(envelope)
	if text := shred.JSONObjectIn(e.Value); unmarshal(text, found) {
		objects = [][]byte{text}
	} else if fields, spare := r.decode(e); fields != nil {
		// A wide row leaves no columns for the fields after it, and may itself be in both parts.
		objects = [][]byte{spare, fields}
		unmarshal(spare, found)
		unmarshal(fields, found)
	}
	if found.Op == "" && found.Payload != nil {
		found = found.Payload
	}
	return found, objects
}

// unmarshal reports whether text is JSON. A member of another type is passed over.
func unmarshal(text []byte, into *envelope) bool {
	err := json.Unmarshal(text, into)
	var otherType *json.UnmarshalTypeError
	return err == nil || errors.As(err, &otherType)
}

func (r *Reader) decode(e *tablefile.Event) (fields, spare []byte) {
	header := tablefile.SchemaHeader(e.Headers)
	if fields, spare = r.decoder.Decode(e.Value, header, e.CommitMillis); fields != nil {
		return fields, spare
	}
	name := shred.NameInValue(e.Value, header)
	if r.others[name] == nil {
		if name == (shred.SchemaName{}) || r.find == nil {
			return nil, nil
		}
		layout := r.find(name)
		if layout == nil {
			return nil, nil
		}
		if len(r.others) == maxOtherSchemas {
			clear(r.others)
		}
		r.others[name] = shred.NewValueDecoder(*layout)
	}
	return r.others[name].Decode(e.Value, header, e.CommitMillis)
}

// maxOtherSchemas is how many a Reader keeps compiled beside the table's.
const maxOtherSchemas = 16
