package iceberg

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// The branches of an optional field.
	absent, present = 0, 1

	maxBlockBytes = 1 << 20
	deflateLevel  = 3
)

// A container writes an Avro file. Iceberg's library reads them for us, but to
// write one it builds and parses the schema and makes a compressor, which costs
// a small table several times the rest of its commit.
type container struct {
	out     []byte
	markers []int // where room was left for them
	block   []byte
	records int64
}

// newContainer takes the header's keys and values in turn.
func newContainer(schema string, header ...string) *container {
	c := new(container)
	header = append(header, "format-version", strconv.Itoa(formatVersion), "avro.codec", "deflate", "avro.schema", schema)
	c.block = append(make([]byte, 0, 4*len(schema)), avroMagic...)
	c.longs(int64(len(header) / 2))
	for _, s := range header {
		c.text(s)
	}
	c.longs(0)
	c.out, c.block = c.block, nil
	c.leaveMarker()
	return c
}

// leaveMarker leaves room for the marker, which is known only at the end.
func (c *container) leaveMarker() {
	c.markers = append(c.markers, len(c.out))
	c.out = append(c.out, make([]byte, markerBytes)...)
}

// longs also writes ints, the branches of unions, and false.
func (c *container) longs(values ...int64) {
	for _, v := range values {
		c.block = binary.AppendVarint(c.block, v)
	}
}

func (c *container) bytes(b []byte) {
	c.block = append(binary.AppendVarint(c.block, int64(len(b))), b...)
}
func (c *container) text(s string) {
	c.block = append(binary.AppendVarint(c.block, int64(len(s))), s...)
}

func optionalArray[T any](c *container, items []T, write func(T)) {
	if c.longs(present); len(items) > 0 {
		c.longs(int64(len(items)))
	}
	for _, item := range items {
		write(item)
	}
	c.longs(0)
}

func (c *container) endRecord() {
	if c.records++; len(c.block) >= maxBlockBytes {
		c.endBlock()
	}
}

func (c *container) endBlock() {
	data := append(deflate(nil, c.block), deflateEnd...)
	c.out = binary.AppendVarint(binary.AppendVarint(c.out, c.records), int64(len(data)))
	c.out = append(c.out, data...)
	c.leaveMarker()
	c.block = c.block[:0]
	c.records = 0
}

func (c *container) finish() []byte {
	if c.records > 0 {
		c.endBlock()
	}
	marker := markerFor(c.out, c.markers)
	for _, at := range c.markers {
		copy(c.out[at:], marker)
	}
	return c.out
}

// deflateEnd is an empty last block.
const deflateEnd = "\x01\x00\x00\xff\xff"

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, deflateLevel) // fails only for a bad level
	return w
}}

// deflate appends blocks that refer to nothing before them, and end on a byte
// without ending the stream. So any such pieces can be joined.
func deflate(dst, text []byte) []byte {
	out, w := bytes.NewBuffer(dst), compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	_, _ = w.Write(text) // a Buffer takes everything
	_ = w.Flush()
	return out.Bytes()
}
