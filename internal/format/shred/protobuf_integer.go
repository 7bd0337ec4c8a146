package shred

// Protobuf lets an integer change its width or its sign. A reader then keeps the bits that it has room for.

import (
	"math"
	"math/big"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// An Integer is one of Protobuf's types. A fixed one goes by the varint of the same range.
type Integer string

const (
	int32Type  Integer = "int32"
	int64Type  Integer = "int64"
	uint32Type Integer = "uint32"
	uint64Type Integer = "uint64"
	sint32Type Integer = "sint32"
	sint64Type Integer = "sint64"
)

// integerOf returns the type of a field of Protobuf and its encoding, or "" if it is no integer.
func integerOf(f *Field) (Integer, Wire) {
	switch {
	case f.Wire == WireUint32:
		return uint32Type, WireVarint
	case f.Wire == WireZigzag && f.Kind == column.Int:
		return sint32Type, f.Wire
	case f.Wire == WireZigzag:
		return sint64Type, f.Wire
	case f.Wire != WireVarint && f.Wire != WireFixed32 && f.Wire != WireFixed64:
	case f.Kind == column.Int:
		return int32Type, f.Wire
	case f.Kind == column.Long && f.Wire == WireFixed32:
		return uint32Type, f.Wire
	case f.Kind == column.Long:
		return int64Type, f.Wire
	case f.Kind == column.Decimal:
		return uint64Type, f.Wire
	}
	return "", f.Wire
}

// ReadAs returns the type of a Protobuf reader's field if that gives other integers than a writer's has, and otherwise "".
func ReadAs(writer, reader *Field) Integer {
	from, written := integerOf(writer)
	to, read := integerOf(reader)
	isWidened := from == int32Type && to == int64Type || from == sint32Type && to == sint64Type ||
		from == uint32Type && (to == int64Type || to == uint64Type)
	if from == "" || written != read || from == to || isWidened {
		return ""
	}
	return to
}

// HoldsIntegers reports whether a column can be either side of a Fill with ReadAs.
func HoldsIntegers(c *column.Column) bool {
	return IsInteger(c.Kind) || c.Kind == column.Decimal && c.Scale == 0
}

// read returns what a reader of this type gets for a writer's n. It consumes n.
func (t Integer) read(n *big.Int) *big.Int {
	bits := n.Uint64()
	if n.Sign() < 0 {
		bits = uint64(n.Int64())
	}
	switch t {
	case int32Type:
		return n.SetInt64(int64(int32(bits)))
	case uint32Type:
		return n.SetUint64(bits & math.MaxUint32)
	case uint64Type:
		return n.SetUint64(bits)
	case sint32Type:
		return n.SetInt64(protowire.DecodeZigZag(protowire.EncodeZigZag(int64(bits)) & math.MaxUint32))
	}
	return n.SetInt64(int64(bits))
}
