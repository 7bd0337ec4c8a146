package record

import "bytes"

// SameContent reports whether two records differ in nothing but their timestamps.
func (r *Record) SameContent(other *Record) bool {
	same := func(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
	return same(r.Key, other.Key) && same(r.Value, other.Value) && bytes.Equal(r.Headers.Wire, other.Headers.Wire)
}

// Events reads the records of a Batch that Parse returned, one by one.
type Events struct {
	batch  *Batch
	at     int
	record Record
}

// Events starts at b's first record.
func (b *Batch) Events() *Events { return &Events{batch: b} }

// Next returns a record that is valid until the next call. It may be called Count times.
func (e *Events) Next() *Record {
	_, e.at = recordAt(e.batch.Records, e.at, &e.record)
	e.record.Timestamp += e.batch.BaseTimestamp
	return &e.record
}
