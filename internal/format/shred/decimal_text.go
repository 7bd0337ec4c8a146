package shred

import (
	"bytes"
	"math/big"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// An Iceberg decimal has 38 digits and one scale. A decimal that may have more, or whose scale comes
// with each value, is shown as the text of its exact digits.

const (
	// maxDecimalTextBytes bounds such a decimal's unscaled value, at about 2,400 digits. Spelling it takes more than linear time.
	maxDecimalTextBytes = 1 << 10
	// maxDecimalTextScale is Postgres's bound.
	maxDecimalTextScale = 1 << 14
)

// isSpellable reports whether a decimal is within those bounds.
func isSpellable(unscaled []byte, scale int64) bool {
	return len(unscaled) < maxDecimalTextBytes && -maxDecimalTextScale <= scale && scale <= maxDecimalTextScale
}

// addDecimalText adds the decimal whose unscaled value is at in[start:end], in two's complement.
func (s *Shredder) addDecimalText(f *field, rep uint8, start, end int, scale int64) {
	unscaled := s.in[start:end]
	if !isSpellable(unscaled, scale) {
		s.reject(f, rep, "too many digits")
		return
	}
	s.scratch = appendDecimalText(s.scratch[:0], signedInteger(unscaled), int(scale))
	f.vector.AddBytes(rep, s.scratch)

	padded := 0
	if len(column.TrimSign(unscaled)) < len(unscaled) {
		padded = len(unscaled)
	}
	s.emitRecoded(recodeDigits.with(padded), f, start, end)
	s.charge(f, len(s.scratch)/8)
}

// signedInteger reads big-endian two's complement. No bytes are zero.
func signedInteger(b []byte) *big.Int {
	n := new(big.Int).SetBytes(b)
	if len(b) > 0 && int8(b[0]) < 0 {
		n.Sub(n, modulusOf(len(b)))
	}
	return n
}

// appendDecimalText appends a decimal with all the digits of its scale, and no exponent. It consumes unscaled.
func appendDecimalText(dst []byte, unscaled *big.Int, scale int) []byte {
	if unscaled.Sign() < 0 {
		dst = append(dst, '-')
	}
	digits := unscaled.Abs(unscaled).Append(nil, 10)
	zeros := func(n int) []byte { return bytes.Repeat([]byte{'0'}, max(n, 0)) }
	if scale <= 0 {
		dst = append(dst, digits...)
		if unscaled.Sign() != 0 {
			dst = append(dst, zeros(-scale)...)
		}
		return dst
	}
	digits = append(zeros(scale+1-len(digits)), digits...)
	point := len(digits) - scale
	dst = append(dst, digits[:point]...)
	dst = append(dst, '.')
	return append(dst, digits[point:]...)
}

// appendUnscaled appends the digits of a decimal's text as two's complement, in at least size bytes.
func appendUnscaled(dst, text []byte, size int) ([]byte, bool) {
	n, ok := new(big.Int).SetString(string(bytes.Replace(text, []byte("."), nil, 1)), 10)
	if !ok {
		return dst, false
	}
	width := n.BitLen()/8 + 1
	if n.Sign() < 0 {
		n.Add(n, modulusOf(width))
	}
	return column.ExtendSign(dst, column.TrimSign(n.FillBytes(make([]byte, width))), size), true
}

// decimalMessage adds the confluent.type.Decimal whose fields are at in[start:s.at].
func (s *Shredder) decimalMessage(f *field, rep uint8, start int) {
	const valueNumber, scaleNumber = 1, 3
	var scale int32
	first, end := s.at, s.at
	ok := eachWireField(s.in[start:s.at], func(w wireField) bool {
		switch {
		case w.number == valueNumber && w.wireType == protowire.BytesType:
			end = start + w.end
			first = end - len(w.bytes)
		case w.number == scaleNumber && w.wireType == protowire.VarintType:
			scale = int32(w.integer)
		}
		return true
	})
	if !ok {
		s.reject(f, rep, "not a decimal")
		return
	}
	s.addDecimalText(f, rep, first, end, int64(scale))
}
