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

// A Window is the Digest of the last few records of a series.
type Window struct {
	digest Digest
	hashes []Digest // a ring, with zeros for records that have yet to come
	oldest int
	weight Digest // that a hash would have once it has left
}

// NewWindow returns an empty Window of size records.
func NewWindow(size int) *Window {
	w := &Window{hashes: make([]Digest, size), weight: 1}
	for range size {
		w.weight *= digestFactor
	}
	return w
}

// Add moves the window on by one record, and returns its Digest.
func (w *Window) Add(r *Record) Digest {
	hash := Digest(r.Hash())
	w.digest = w.digest*digestFactor + hash - w.hashes[w.oldest]*w.weight
	w.hashes[w.oldest] = hash
	w.oldest = (w.oldest + 1) % len(w.hashes)
	return w.digest
}

// Clear empties the window.
func (w *Window) Clear() {
	w.digest = 0
	clear(w.hashes)
}
