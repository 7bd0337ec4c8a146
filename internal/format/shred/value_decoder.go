package shred

import (
	"bytes"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A ValueDecoder gives values as JSON, under the names of their own schemas. It is for one goroutine.
type ValueDecoder struct {
	layout   Layout
	shredder *Shredder // built for the first value that is not JSON
	failed   bool      // it cannot be built
}

// NewValueDecoder returns one for the schemas that l has plans for, even if l keeps values whole.
func NewValueDecoder(l Layout) *ValueDecoder {
	l.Whole = false
	l.Keys = nil
	return &ValueDecoder{layout: l}
}

// NameInValue returns the schema that a value or its SchemaHeader names, or the zero name.
func NameInValue(value, header []byte) SchemaName {
	name, _ := keySchemaName(value, header)
	return name
}

// JSONObjectIn returns a value without its frame, if it begins as a JSON object does, and otherwise nil.
func JSONObjectIn(value []byte) []byte {
	_, size := parseSchemaName(value, false)
	text := bytes.TrimLeft(bytes.TrimPrefix(value[size:], []byte(byteOrderMark)), " \t\r\n")
	if !bytes.HasPrefix(text, []byte("{")) {
		return nil
	}
	s := Shredder{metNonFinite: bytes.Contains(text, []byte("NaN")) || bytes.Contains(text, []byte("Infinity"))}
	return s.asStrictJSON(text)
}

// Decode returns the fields of an Avro or Protobuf record that have columns, and those that have none, each as an
// object. The latter may be nil. Both are nil if no plan reads the value to its end. They last until the next call.
func (d *ValueDecoder) Decode(value, header []byte, commitMs int64) (fields, spare []byte) {
	if d.shredder == nil && !d.failed {
		d.failed = d.compile() != nil
	}
	if d.failed {
		return nil, nil
	}
	s := d.shredder
	for i := range s.vectors {
		s.vectors[i].Reset()
	}
	s.CommitMs = commitMs
	row := s.ShredNamed(value, header)
	p := s.followed
	if p == nil || s.broken || p.Type != Avro && p.Type != Protobuf || len(p.root.children) == 0 {
		return nil, nil
	}
	printer := cellPrinter{vectors: s.vectors, at: make([]column.Position, len(s.vectors)), out: s.scratch[:0], room: maxTextBytes}
	printer.members(p.root, false)
	s.scratch = printer.out
	return printer.out, row.Extra
}

func (d *ValueDecoder) compile() error {
	tree, err := column.NewTree(d.layout.Columns())
	if err != nil {
		return err
	}
	if d.shredder, err = NewShredder(d.layout, tree, column.NewVectors(tree)); err != nil {
		return err
	}
	d.shredder.SkipAudit = true // its shapes are not used
	d.shredder.borrower = nil   // only a value's own schema counts
	return nil
}
