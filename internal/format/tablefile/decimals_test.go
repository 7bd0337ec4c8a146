package tablefile

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestANumberThatBecomesADecimalIsInEachColumnThatHoldsIt(t *testing.T) {
	decimal := func(precision, scale int) string {
		return fmt.Sprintf(`{"type":"bytes","logicalType":"decimal","precision":%d,"scale":%d}`, precision, scale)
	}
	avro := func(first, second string) []shred.Schema {
		return []shred.Schema{avroVersion(`{"name":"n","type":` + first + `}`), avroVersion(`{"name":"n","type":` + second + `}`)}
	}
	protobuf := func(first, second string) []shred.Schema {
		return []shred.Schema{protobufVersion(first + " n = 1;"), protobufVersion(second + " n = 1;")}
	}
	// Cells show as they are stored: without their scale, and as bytes if they have over 18 digits.
	wide := func(size int, n string) string { return string(column.ExtendSign(nil, []byte(n), size)) }
	const allOnes = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
	for i, c := range []struct {
		versions    []shred.Schema
		value, want string
	}{
		{protobuf("uint32", "uint64"), "\x01\x00\x08\x05", "n=5 n_decimal=" + wide(9, "\x05")},
		{protobuf("uint32", "uint64"), "\x02\x00\x08\x05", "n=5 n_decimal=" + wide(9, "\x05")},
		{protobuf("uint32", "uint64"), "\x02\x00", "n=0 n_decimal=" + wide(9, "\x00")},
		{protobuf("uint32", "uint64"), "\x02\x00\x08" + allOnes, "n_decimal=\x00" + wide(8, "\xff")},
		{protobuf("int64", "uint64"), "\x01\x00\x08" + allOnes, "n=-1 n_decimal=\x00" + wide(8, "\xff")},
		{protobuf("int32", "uint64"), "\x02\x00\x08\x80\x80\x80\x80\x08", "n_decimal=" + wide(9, "\x00\x80\x00\x00\x00")},
		{protobuf("repeated uint32", "repeated uint64"), "\x02\x00\x0a\x01\x05", "n.element0=5 n_list.element0=" + wide(9, "\x05")},
		{avro(decimal(2, 0), decimal(12, 0)), "\x02\x02\x63", "n=99 n_decimal=99"},
		{avro(decimal(2, 0), decimal(12, 0)), "\x02\x02\x64", "n_decimal=100"},
		{avro(decimal(10, 0), decimal(38, 0)), "\x01\x02\xfb", "n=-5 n_decimal=" + wide(16, "\xfb")},
		{avro(decimal(20, 0), decimal(38, 0)), "\x02\x02\xfb", "n=" + wide(9, "\xfb") + " n_decimal=" + wide(16, "\xfb")},
		{avro(decimal(10, 1), decimal(12, 2)), "\x01\x02\x0f", "n=15 n_decimal=150"},
		{avro(decimal(10, 1), decimal(12, 2)), "\x02\x02\x6e", "n=11 n_decimal=110"},
		{avro(decimal(10, 1), decimal(12, 2)), "\x02\x02\x6f", "n_decimal=111"},
		{avro(`"long"`, decimal(12, 2)), "\x01\x0a", "n=5"},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { wantCells(t, c.versions, c.value, c.want) })
	}
}
