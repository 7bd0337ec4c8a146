package tablefile

import (
	"hash/crc32"
	"math"
	"math/bits"
	"sync"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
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

// An encoder writes a Vector as a column chunk: one data page of version 1,
// after a dictionary page if the values repeat.
type encoder struct {
	compressor
	dictionary dictionary
	int32s     []int32
	page       []byte
	scratch    []byte
	compressed []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{compressor: newCompressor(), dictionary: newDictionary()} }}

// A habit is what one column's last chunk showed about it, which spares the next
// a sample and a vain attempt at a dictionary.
type habit struct {
	unique                      bool // a dictionary did not pay
	dictionary, indexes, values verdict
}

// appendChunk appends v, which will lie at the given offset of the file, and
// describes it in meta.
func (e *encoder) appendChunk(dst []byte, offset int64, v *column.Vector, h *habit, meta *format.ColumnMetaData) ([]byte, summary) {
	*meta = format.ColumnMetaData{
		Type: physicalType(v.Leaf), PathInSchema: pathOf(v.Leaf), Codec: format.Zstd, NumValues: int64(len(v.Def)),
		Encoding: []format.Encoding{format.RLE},
	}
	tried := v.Values() >= minEncodedValues && meta.Type != format.Boolean && !h.unique
	indexed := tried && e.dictionary.build(v)
	if tried && !indexed && v.Values() >= minTellingValues {
		h.unique = true
	}
	distinct, data := v, &h.values
	if indexed {
		distinct, data = &e.dictionary.values, &h.indexes
		e.page = appendPlain(e.page[:0], distinct)
		meta.DictionaryPageOffset, meta.Encoding = offset, append(meta.Encoding, format.Plain)
		dst = e.appendPage(dst, distinct.Values(), &h.dictionary, meta, format.PageHeader{
			Type:                 format.DictionaryPage,
			DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: int32(distinct.Values())}),
		})
	}
	s := summarize(v, distinct)
	meta.Statistics, meta.DataPageOffset = s.parquet(v.Leaf), offset+meta.TotalCompressedSize

	e.page = e.page[:0]
	e.appendLevels(v.Rep, v.Leaf.Rep)
	e.appendLevels(v.Def, v.Leaf.Def)
	encoding := e.appendValues(v, indexed)
	meta.Encoding = append(meta.Encoding, encoding)
	dst = e.appendPage(dst, v.Values(), data, meta, format.PageHeader{
		Type: format.DataPage,
		DataPageHeader: thrift.New(format.DataPageHeader{
			NumValues: int32(len(v.Def)), Encoding: encoding,
			DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
			Statistics: format.Statistics{NullCount: meta.Statistics.NullCount},
		}),
	})
	s.size = meta.TotalCompressedSize
	return dst, s
}

// appendPage compresses e.page.
func (e *encoder) appendPage(dst []byte, values int, last *verdict, meta *format.ColumnMetaData, header format.PageHeader) []byte {
	e.compressed = e.appendFrame(e.compressed[:0], e.page, values, last)
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(e.page)), int32(len(e.compressed))
	header.CRC = int32(crc32.ChecksumIEEE(e.compressed))
	head := must(thrift.Marshal(&compact, &header))
	meta.TotalUncompressedSize += int64(len(head) + len(e.page))
	meta.TotalCompressedSize += int64(len(head) + len(e.compressed))
	return append(append(dst, head...), e.compressed...)
}

func (e *encoder) appendLevels(levels []uint8, highest uint8) {
	if highest > 0 {
		codec := rle.Encoding{BitWidth: bits.Len8(highest)}
		e.scratch = must(codec.EncodeLevels(e.scratch, levels))
		e.page = append(le.AppendUint32(e.page, uint32(len(e.scratch))), e.scratch...)
	}
}

func (e *encoder) appendValues(v *column.Vector, indexed bool) (encoding format.Encoding) {
	switch physical, many := physicalType(v.Leaf), v.Values() >= minEncodedValues; {
	case indexed:
		e.scratch, encoding = must(indexCodec.EncodeInt32(e.scratch, e.dictionary.indexes)), format.RLEDictionary
	case many && physical == format.ByteArray:
		e.scratch, encoding = must(deltaLengths.EncodeByteArray(e.scratch, v.Bytes, v.Offsets)), format.DeltaLengthByteArray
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
		return format.Plain
	}
	e.page = append(e.page, e.scratch...)
	return encoding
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
