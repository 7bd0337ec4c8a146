package tablefile

import (
	"encoding/binary"

	"github.com/parquet-go/parquet-go/format"
)

// A pageHeader is what Tarn uses of Parquet's PageHeader. A folded page group has
// about a hundred, so they are spelled in Thrift's compact protocol by hand.
type pageHeader struct {
	dictionary              bool
	plainBytes, storedBytes int
	entries                 int
	encoding                format.Encoding
	// continues marks each page of _kafka_partition but a chunk's first, so that the
	// chunks can be told apart without a footer. It is spelled as a null count of zero.
	continues bool
}

// A field begins with a byte that holds its type, and how far its number lies
// after the last field's.
const (
	thriftStop, thriftTrue, thriftFalse, thriftInt32, thriftInt64, thriftStruct = 0, 1, 2, 5, 6, 12

	// The numbers of PageHeader's fields.
	typeField, plainField, storedField, crcField, dataField, dictionaryField = 1, 2, 3, 4, 5, 7
	// And of those that DataPageHeader and DictionaryPageHeader share.
	entriesField, encodingField = 1, 2
	// DataPageHeader's statistics follow its four integers, and have this field.
	nullCountField = 3
)

func (h *pageHeader) append(dst []byte, crc uint32) []byte {
	if h.dictionary {
		dst = appendInt32Fields(dst, int(format.DictionaryPage), h.plainBytes, h.storedBytes, int(int32(crc)))
		dst = appendInt32Fields(append(dst, (dictionaryField-crcField)<<4|thriftStruct), h.entries, int(format.Plain))
	} else {
		dst = appendInt32Fields(dst, int(format.DataPage), h.plainBytes, h.storedBytes, int(int32(crc)))
		dst = appendInt32Fields(append(dst, (dataField-crcField)<<4|thriftStruct), h.entries, int(h.encoding), int(format.RLE), int(format.RLE))
		if h.continues {
			dst = append(dst, 1<<4|thriftStruct, nullCountField<<4|thriftInt64, 0, thriftStop)
		}
	}
	return append(dst, thriftStop, thriftStop)
}

func appendInt32Fields(dst []byte, values ...int) []byte {
	for _, n := range values {
		dst = binary.AppendVarint(append(dst, 1<<4|thriftInt32), int64(n))
	}
	return dst
}

// read takes any header that holds only integers, booleans and structs.
func (h *pageHeader) read(data []byte) (rest []byte, err error) {
	var fields [3]int // the last number at each depth
	for depth := 0; depth >= 0; {
		if len(data) == 0 {
			return nil, errPage
		}
		kind, step := data[0]&15, int(data[0]>>4)
		data, fields[depth] = data[1:], fields[depth]+step
		switch {
		case kind == thriftStop:
			depth--
		case step == 0:
			return nil, errPage
		case kind == thriftStruct && depth+1 < len(fields):
			depth++
			fields[depth] = 0
		case kind == thriftInt32 || kind == thriftInt64:
			n, size := binary.Varint(data)
			if size <= 0 {
				return nil, errPage
			}
			h.set(depth, fields[depth], int32(n))
			data = data[size:]
		case kind != thriftTrue && kind != thriftFalse:
			return nil, errPage
		}
	}
	return data, nil
}

func (h *pageHeader) set(depth, field int, n int32) {
	switch [2]int{depth, field} {
	case [2]int{0, typeField}:
		h.dictionary = format.PageType(n) == format.DictionaryPage
	case [2]int{0, plainField}:
		h.plainBytes = int(n)
	case [2]int{0, storedField}:
		h.storedBytes = int(n)
	case [2]int{1, entriesField}:
		h.entries = int(n)
	case [2]int{1, encodingField}:
		h.encoding = format.Encoding(n)
	case [2]int{2, nullCountField}:
		h.continues = true
	}
}

// cutPage splits off the page that data begins with. Its body is still compressed.
func cutPage(data []byte) (header pageHeader, body, rest []byte, err error) {
	data, err = header.read(data)
	if err != nil || uint(header.storedBytes) > uint(len(data)) {
		return header, nil, nil, errPage
	}
	return header, data[:header.storedBytes], data[header.storedBytes:], nil
}
