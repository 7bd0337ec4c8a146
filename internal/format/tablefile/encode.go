package tablefile

import (
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

// minEncodedValues is how many values a chunk needs before a dictionary or
// deltas can repay their headers.
const minEncodedValues = 16

// minTellingValues is how many it needs to show that the next has few repeats too.
const minTellingValues = 1024

var (
	deltaNumbers delta.BinaryPackedEncoding
	deltaLengths delta.LengthByteArrayEncoding
	indexCodec   rle.DictionaryEncoding
)

// An encoder writes a Vector as one data page of version 1. If the values repeat, it
// also writes a stretch of the chunk's dictionary.
type encoder struct {
	compressor
	dictionary dictionary
	gathered   column.Vector // see borrow
	int32s     []int32
	page       []byte
	scratch    []byte
	compressed []byte
	group      []byte // the stretches and pages of one page group
}

var encoders = sync.Pool{New: func() any {
	return &encoder{compressor: newCompressor(), dictionary: newDictionary(), gathered: column.Vector{Offsets: []uint32{0}}}
}}

// A habit is what one column's last page showed about it, which spares the next
// a sample and a vain attempt at a dictionary.
type habit struct {
	unique   bool // a dictionary did not pay
	repeats  bool // it would have, but was too large, or would have had a string twice
	distinct int

	dictionary, indexes, values verdict
	head, text                  verdict // see appendText
}

// borrow returns a copy of v for addPage to add spans to. All columns pass through the
// one vector, which stays in the processor's cache, and need not be grown for each merge.
func (e *encoder) borrow(v *column.Vector) *column.Vector {
	e.gathered.Reset()
	e.gathered.Leaf = v.Leaf
	e.gathered.AppendLevels(v, 0, len(v.Def))
	e.gathered.AppendValues(v, 0, v.Values())
	return &e.gathered
}

// addPage appends the rows of v and then those of more to e.group, as the next page
// of a row group's chunk. It leaves v to be reset, and returns what it takes decoded.
func (e *encoder) addPage(r *openRowGroup, v *column.Vector, more []span, h *habit) (memory int) {
	c := &r.chunks[v.Leaf.Lo]
	values := v.Values()
	for _, s := range more {
		s.appendLevels(v)
		values += s.values()
	}
	tried := values >= minEncodedValues && physicalType(v.Leaf) != format.Boolean && !h.unique && !h.repeats
	indexed := tried && e.dictionary.build(c, v, more, values, h)
	if tried && !indexed && values >= minTellingValues {
		h.unique = true
	}
	// Values that are shared serve later pages too, however few times this one has them.
	added := &e.dictionary.valueSet
	if indexed && (e.dictionary.isLarge() && !c.hasRoom(added, 0, len(r.chunks)) || c.wouldRepeat(added)) {
		indexed = false
		h.repeats = true
		h.text = verdict{} // it may be against matches
	}

	var s summary
	var sizes pageSizes
	verdict := &h.values
	if indexed {
		verdict = &h.indexes
		s, memory = e.summarizeIndexed(c, v, values, len(more) > 0)
		sizes = e.addStretch(c, &h.dictionary, len(r.chunks))
	} else {
		for _, s := range more {
			s.appendValues(v)
		}
		s, memory = summarize(len(v.Def), values, v), v.Size()
	}
	c.add(v.Leaf, s)

	e.page = e.page[:0]
	e.appendLevels(v.Rep, v.Leaf.Rep)
	e.appendLevels(v.Def, v.Leaf.Def)
	header := pageHeader{entries: len(v.Def), encoding: format.RLEDictionary, continues: v.Leaf.Lo == partitionLeaf && len(c.pages) > 0}
	var text []byte
	if indexed {
		e.appendIndexes()
	} else {
		header.encoding, text = e.appendValues(v)
	}
	header.plainBytes = len(e.page) + len(text)
	switch {
	case len(text) == 0:
		e.compressed = e.appendFrame(e.compressed[:0], nil, e.page, values, verdict)
	default:
		e.compressed = e.appendText(e.compressed[:0], e.page, text, v.Offsets, h)
	}
	header.storedBytes = len(e.compressed)

	start := len(e.group)
	e.group = header.append(e.group, crc32.ChecksumIEEE(e.compressed))
	c.dataBytes += int64(len(e.group) - start + header.plainBytes)
	e.group = append(e.group, e.compressed...)
	sizes.pageBytes = int32(len(e.group) - start)
	c.pages = append(c.pages, sizes)
	if !slices.Contains(c.encodings, header.encoding) {
		c.encodings = append(c.encodings, header.encoding)
	}
	return memory
}

// summarizeIndexed describes the page that e.dictionary was built for. v has its
// levels, but not the values of its spans.
func (e *encoder) summarizeIndexed(c *openChunk, v *column.Vector, values int, hasSpans bool) (s summary, memory int) {
	d := &e.dictionary
	// The chunk's bounds have all shared values already.
	s = c.summary
	if len(d.keys) > 0 {
		s = summarize(len(v.Def), values, &d.values)
	}
	s.entries, s.values = int64(len(v.Def)), int64(values)
	if s.nans > 0 || c.nans > 0 {
		s.nans = d.nans()
	}
	if hasSpans {
		return s, len(v.Def) + len(v.Rep) + d.expandedBytes()
	}
	return s, v.Size()
}

// addStretch appends to e.group the values that e.dictionary adds to the chunk's.
func (e *encoder) addStretch(c *openChunk, last *verdict, chunks int) pageSizes {
	d := &e.dictionary
	c.use(d.highestShared)
	if len(d.keys) == 0 {
		return pageSizes{}
	}
	e.page = appendPlain(e.page[:0], &d.values)
	e.compressed = e.appendFrame(e.compressed[:0], nil, e.page, len(d.keys), last)
	e.group = append(e.group, e.compressed...)
	c.dictionaryBytes += len(e.page)
	c.offer(&d.valueSet, e.compressed, chunks)
	return pageSizes{stretchBytes: int32(len(e.compressed)), stretchEntries: int32(len(d.keys))}
}

func (e *encoder) appendIndexes() {
	codec := rle.Encoding{BitWidth: bits.Len32(uint32(e.dictionary.highest()))}
	e.scratch = must(codec.EncodeInt32(e.scratch, e.dictionary.indexes))
	e.page = append(append(e.page, byte(codec.BitWidth)), e.scratch...)
}

func (e *encoder) appendLevels(levels []uint8, highest uint8) {
	if highest > 0 {
		codec := rle.Encoding{BitWidth: bits.Len8(highest)}
		e.scratch = must(codec.EncodeLevels(e.scratch, levels))
		e.page = append(le.AppendUint32(e.page, uint32(len(e.scratch))), e.scratch...)
	}
}

// appendValues leaves out the values' bytes if they end the page as they are, and returns them.
func (e *encoder) appendValues(v *column.Vector) (encoding format.Encoding, text []byte) {
	switch physical, many := physicalType(v.Leaf), v.Values() >= minEncodedValues; {
	case many && physical == format.ByteArray:
		e.int32s = slices.Grow(e.int32s[:0], v.Values())[:v.Values()]
		for i, end := range v.Offsets[1:] {
			e.int32s[i] = int32(end - v.Offsets[i])
		}
		e.scratch, encoding, text = must(deltaNumbers.EncodeInt32(e.scratch, e.int32s)), format.DeltaLengthByteArray, v.Bytes
	case many && physical == format.Int64:
		e.scratch, encoding = must(deltaNumbers.EncodeInt64(e.scratch, v.Numbers)), format.DeltaBinaryPacked
	case many && physical == format.Int32:
		e.int32s = e.int32s[:0]
		for _, n := range v.Numbers {
			e.int32s = append(e.int32s, int32(n))
		}
		e.scratch, encoding = must(deltaNumbers.EncodeInt32(e.scratch, e.int32s)), format.DeltaBinaryPacked
	default:
		e.page = appendPlain(e.page, v)
		return format.Plain, nil
	}
	e.page = append(e.page, e.scratch...)
	return encoding, text
}

func appendPlain(dst []byte, v *column.Vector) []byte {
	switch physical := physicalType(v.Leaf); physical {
	case format.FixedLenByteArray:
		dst = append(dst, v.Bytes...)
	case format.ByteArray:
		for i := range v.Values() {
			b := v.At(i)
			dst = append(le.AppendUint32(dst, uint32(len(b))), b...)
		}
	case format.Boolean:
		for i, n := range v.Numbers {
			if i%8 == 0 {
				dst = append(dst, 0)
			}
			dst[len(dst)-1] |= byte(n) << (i % 8)
		}
	case format.Int64, format.Double:
		for _, n := range v.Numbers {
			dst = le.AppendUint64(dst, uint64(n))
		}
	default:
		for _, n := range v.Numbers {
			dst = appendNumber(dst, physical, n)
		}
	}
	return dst
}

func appendNumber(dst []byte, physical format.Type, n int64) []byte {
	switch physical {
	case format.Boolean:
		return append(dst, byte(n))
	case format.Int32:
		return le.AppendUint32(dst, uint32(n))
	case format.Float:
		return le.AppendUint32(dst, math.Float32bits(float32(math.Float64frombits(uint64(n)))))
	}
	return le.AppendUint64(dst, uint64(n))
}
