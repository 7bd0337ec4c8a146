package console

import (
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

const (
	// maxDecodedBytes bounds the values that are decoded, and the others what is shown.
	maxDecodedBytes = 64 << 10
	maxValueBytes   = 16 << 10
	maxKeyBytes     = 512
	maxHeaders      = 16

	// frameBytes is the zero and the schema id that a framed value begins with.
	frameBytes = 5
)

type event struct {
	Partition int32         `json:"partition"`
	Offset    record.Offset `json:"offset"`
	Timestamp int64         `json:"timestamp,string"` // any value can occur, and JavaScript would round it
	Key       *content      `json:"key"`
	Value     *content      `json:"value"`
	Headers   []header      `json:"headers"`
	// Decoded is set if Value is the event's row of the table, and not its own bytes.
	Decoded bool   `json:"decoded,omitempty"`
	Unfit   string `json:"unfit,omitempty"`
	// Extra is what the event has beyond the table's columns, as they are now.
	Extra *content `json:"extra,omitempty"`
}

type header struct {
	Key   *content `json:"key"`
	Value *content `json:"value"`
}

// content is bytes made fit to show. Kafka's null is nil.
type content struct {
	Form  string `json:"form"` // json or text
	Text  string `json:"text"`
	Bytes int    `json:"bytes"`
	Cut   bool   `json:"cut,omitempty"`
}

// show escapes bytes that are not text, and characters that would hide or reorder others.
func show(data []byte, maxBytes int) *content {
	if data == nil {
		return nil
	}
	c := &content{Form: "text", Bytes: len(data), Cut: len(data) > maxBytes}
	if len(data) <= maxDecodedBytes && json.Valid(data) {
		c.Form = "json"
	}
	var text strings.Builder
	for at := 0; at < min(len(data), maxBytes); {
		r, size := utf8.DecodeRune(data[at:])
		switch {
		case r == utf8.RuneError && size == 1, r < utf8.RuneSelf && !unicode.IsGraphic(r) && r != '\n' && r != '\t' && c.Form != "json":
			fmt.Fprintf(&text, `\x%02x`, data[at])
		case r >= utf8.RuneSelf && !unicode.IsGraphic(r):
			for _, unit := range utf16.AppendRune(nil, r) {
				fmt.Fprintf(&text, `\u%04x`, unit)
			}
		default:
			text.WriteRune(r)
		}
		at += size
	}
	c.Text = text.String()
	return c
}

// A decoder reads values as the table will. So it knows only the topic's own
// schemas, and an event cannot make it show another subject's by naming its id.
type decoder struct {
	*layout
	shredder *shred.Shredder
	vectors  []column.Vector
}

func newDecoder(l *layout) (d decoder, err error) {
	d = decoder{layout: l, vectors: column.NewVectors(l.tree)}
	d.shredder, err = shred.NewShredder(l.Layout, l.tree, d.vectors)
	return d, err
}

func (d decoder) event(partition int32, offset record.Offset, r *record.Record) event {
	e := event{
		Partition: partition, Offset: offset, Timestamp: r.Timestamp,
		Key: show(r.Key, maxKeyBytes), Value: show(r.Value, maxValueBytes), Headers: []header{},
	}
	for key, value := range r.Headers.All() {
		if len(e.Headers) < maxHeaders {
			e.Headers = append(e.Headers, header{show(key, maxKeyBytes), show(value, maxKeyBytes)})
		}
	}
	if len(d.Typed) == 0 || r.Value == nil || len(r.Value) > maxDecodedBytes {
		return e
	}
	for i := range d.vectors {
		d.vectors[i].Reset()
	}
	row := d.shredder.ShredNamed(r.Value, tablefile.SchemaHeader(r.Headers))
	e.Extra = show(row.Extra, maxValueBytes)
	switch {
	case row.Unfit != nil:
		e.Unfit = show(row.Unfit, maxKeyBytes).Text
	case e.Value.Form == "json":
	case len(r.Value) > frameBytes && r.Value[frameBytes] == '{' && json.Valid(r.Value[frameBytes:]):
		e.Value = show(r.Value[frameBytes:], maxValueBytes)
	default:
		e.Value, e.Decoded = show(column.AppendJSON(nil, d.typed(), d.vectors, maxValueBytes), maxValueBytes), true
		e.Value.Form = "json"
		if e.Value.Cut {
			e.Value.Bytes = len(r.Value) // the text's own length is not known
		}
	}
	return e
}
