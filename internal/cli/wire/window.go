package wire

import (
	"fmt"
	"io"
)

// A window's buffer doubles, between these sizes, whenever a read fills it.
// Beyond them it grows only to hold one partition's records.
const minWindowBytes, maxWindowBytes = 4 << 10, 256 << 10

// window moves over a reply to Fetch. After an error it does nothing.
type window struct {
	from   io.Reader
	unread int    // of the reply
	buffer []byte // ends with rest
	rest   reader
	err    error

	topic  string
	parsed []Fetched // they point into buffer
	visit  func(string, []Fetched)
}

func (w *window) open(from io.Reader, size int, visit func(string, []Fetched)) {
	*w = window{from: from, unread: size, buffer: w.buffer[:0], parsed: w.parsed[:0], visit: visit}
}

// take runs parse on what comes next, again with more of it for as long as it runs out.
func (w *window) take(parse func(*reader)) {
	for w.err == nil {
		before := w.rest
		if parse(&w.rest); w.rest.Ok() {
			return
		}
		w.rest = before
		w.fill()
	}
}

// count is take for something that an array follows, and returns the array's length.
func (w *window) count(parse func(*reader)) (n int) {
	w.take(func(r *reader) {
		parse(r)
		n = int(r.Uvarint()) - 1
	})
	return n
}

func (w *window) flush() {
	if len(w.parsed) > 0 {
		w.visit(w.topic, w.parsed)
		w.parsed = w.parsed[:0]
	}
}

func (w *window) fill() {
	if w.flush(); w.unread == 0 {
		w.err = fmt.Errorf("%w to Fetch: it ends too early", ErrMalformed)
		return
	}
	kept, size := w.rest.Src, cap(w.buffer)
	if len(kept) == size || len(w.buffer) == size && size < maxWindowBytes {
		w.buffer = make([]byte, 0, max(2*size, minWindowBytes))
	}
	if len(kept) != len(w.buffer) {
		w.buffer = append(w.buffer[:0], kept...)
	}
	room := w.buffer[len(kept):min(cap(w.buffer), len(kept)+min(w.unread, maxWindowBytes))]
	n, err := io.ReadAtLeast(w.from, room, 1)
	w.buffer, w.unread, w.err = w.buffer[:len(kept)+n], w.unread-n, err
	w.rest = newReader(w.buffer)
}
