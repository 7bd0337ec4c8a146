package shred

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/big"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/column"
)

// This file reads the primitives of a payload, as JsonConverter spells them: see carried.go.
//
// The converter's own reader makes 0 of a number in quotes, and 44 of an int8 of 300. No cell shows such
// a reading: a value that is not of its type goes to _kafka_extra, and its row gets an error.

// markCarried has the primitives under f read by carriedValue.
func (f *field) markCarried() {
	f.isCarried = f.vector != nil
	for _, child := range f.children {
		child.markCarried()
	}
}

// carriedValue is jsonValue for such a field, if its value is not null and begins with c.
func (s *Shredder) carriedValue(f *field, c byte, rep uint8) {
	start := s.at
	var n number
	var fits bool
	switch {
	case s.broken: // the value was too much work
		f.addNull(rep)
		return
	case f.Wire == WireText:
		fits = s.carriedText(f, rep)
	case f.Wire == WireScaledDigits:
		fits = c == '{' && s.carriedScaledDigits(f, rep)
	case c == '"':
		fits = s.carriedString(f, rep)
	case f.Kind == column.Boolean:
		if fits = s.skipWord(); fits {
			f.vector.AddNumber(rep, int64(len("false")-(s.at-start)))
			s.emitJSON(opBoolean, f, start, s.at)
		}
	case n.scan(s.in[start:]):
		s.at += len(n.text)
		fits = s.carriedNumber(f, rep, &n)
	}
	if !fits {
		s.at = start
		s.leftoverValue(f, rep)
	}
}

// Each of the following reports false, having added nothing, if f cannot hold the value.

func (s *Shredder) carriedText(f *field, rep uint8) bool {
	start := s.at
	// The whole envelope has been checked, and its schema is most of it.
	if f.parent.parent == nil && f.Name == SchemaMember {
		s.at += len(s.carrier.schema.text)
		f.vector.AddBytes(rep, s.in[start:s.at])
	} else {
		s.skipValue(0)
		f.vector.AddBytes(rep, s.asStrictJSON(s.in[start:s.at]))
	}
	s.emitJSON(opVerbatim, f, start, s.at)
	return true
}

// quotedFloats are the numbers that JSON lacks, as the converter writes them.
var quotedFloats = map[string]float64{"NaN": math.NaN(), "Infinity": math.Inf(1), "-Infinity": math.Inf(-1)}

func (s *Shredder) carriedString(f *field, rep uint8) bool {
	start := s.at
	switch {
	case f.Kind == column.String && f.Wire == WireNatural:
		s.jsonString(f, rep)
		return true
	case IsTime(f.Kind):
		return f.Wire == WireNatural && s.jsonTime(f, rep)
	case IsFloating(f.Kind):
		text, _, _, _ := s.text()
		value, ok := quotedFloats[string(text)]
		if ok {
			f.vector.AddFloat(rep, value)
			s.emitJSON(opSkip, f, start, start)
		}
		return ok
	}
	b, ok := s.base64()
	switch {
	case !ok:
		return false
	case f.Kind == column.Binary:
		f.vector.AddBytes(rep, b)
		s.emitRecodedJSON(recodeBase64.with(0), f, start, s.at)
		return true
	case f.Kind == column.Decimal && len(b) > 0 && addUnscaled(f.vector, rep, signedInteger(b)):
		s.emitRecodedJSON(recodeDecimalInBase64.with(0), f, start, s.at)
		return true
	case f.Wire == WireDigits:
		return s.addCarriedDigits(f, rep, b, int64(f.Decimals), start, s.at)
	}
	return false
}

// base64 reads a string of that. The result lasts until the next call.
func (s *Shredder) base64() (b []byte, ok bool) {
	if s.peek() != '"' {
		return nil, false
	}
	text, _, _, _ := s.text()
	var err error
	s.decoded, err = base64.StdEncoding.AppendDecode(s.decoded[:0], text)
	return s.decoded, err == nil
}

// carriedScaledDigits reads Debezium's VariableScaleDecimal: {"scale":2,"value":"BOI="}.
func (s *Shredder) carriedScaledDigits(f *field, rep uint8) bool {
	var scale int64
	var unscaled []byte
	var hasScale, hasValue bool
	var start, end int
	s.at++
	for more := s.peek() != '}'; more; more = s.more('}') {
		name := string(s.memberName())
		s.peek()
		var n number
		ok := false
		switch {
		case name == "scale" && n.scan(s.in[s.at:]):
			s.at += len(n.text)
			scale, _, hasScale = n.integer()
			ok = hasScale
		case name == "value":
			start = s.at
			unscaled, hasValue = s.base64()
			end = s.at
			ok = hasValue
		}
		if !ok {
			return false
		}
	}
	return hasScale && hasValue && s.addCarriedDigits(f, rep, unscaled, scale, start, end)
}

// addCarriedDigits adds the text of a decimal whose unscaled value was read from in[start:end].
func (s *Shredder) addCarriedDigits(f *field, rep uint8, unscaled []byte, scale int64, start, end int) bool {
	if len(unscaled) == 0 || !isSpellable(unscaled, scale) {
		return false
	}
	s.scratch = appendDecimalText(s.scratch[:0], signedInteger(unscaled), int(scale))
	f.vector.AddBytes(rep, s.scratch)
	s.emitRecodedJSON(recodeDigitsInBase64.with(0), f, start, end)
	s.entries += len(s.scratch) / 8
	return true
}

// carriedNumber is given the number, which has been passed.
func (s *Shredder) carriedNumber(f *field, rep uint8, n *number) bool {
	start := s.at - len(n.text)
	count, _, isInteger := n.integer()
	switch {
	case f.isCountedTime():
		return s.jsonCountedTime(f, rep, n)
	case f.Wire == WireClock && isInteger:
		s.scratch = appendClock(s.scratch[:0], count, f.Decimals)
		f.vector.AddBytes(rep, s.scratch)
		s.emitRecodedJSON(recodeClockInJSON.with(f.Decimals), f, start, s.at)
		return true
	case f.Wire == WireSigned && isInteger && fitsBytes(count, f.Size):
		f.vector.AddNumber(rep, count)
		if s.renders(opInteger, 0, f, start, s.at) {
			s.emitJSON(opInteger, f, start, s.at)
		} else {
			s.emitJSON(opSkip, f, start, start)
		}
		return true
	case IsFloating(f.Kind):
		bits := 64
		if f.Kind == column.Float {
			bits = 32
		}
		value, err := strconv.ParseFloat(string(n.text), bits)
		if err == nil {
			f.vector.AddFloat(rep, value)
			s.emitRecodedJSON(recodeFloatInJSON.with(bits), f, start, s.at)
		}
		return err == nil
	case f.Kind == column.Decimal: // the converter's decimal.format is NUMERIC
		unscaled := unscaledOf(n.text, f.node.Scale)
		if unscaled == nil || !addUnscaled(f.vector, rep, unscaled) {
			return false
		}
		s.emitRecodedJSON(recodeDecimalInJSON.with(f.node.Scale), f, start, s.at)
		return true
	case f.Wire == WireDigits && isSpellable(nil, int64(f.Decimals)):
		unscaled := unscaledOf(n.text, f.Decimals)
		if unscaled == nil {
			return false
		}
		s.scratch = appendDecimalText(s.scratch[:0], unscaled, f.Decimals)
		f.vector.AddBytes(rep, s.scratch)
		s.entries += len(s.scratch) / 8
		if bytes.Equal(s.scratch, n.text) {
			s.emitJSON(opVerbatim, f, start, s.at)
		} else {
			s.emitJSON(opSkip, f, start, start)
		}
		return true
	}
	return false
}

func fitsBytes(n int64, size int) bool {
	unused := uint(64 - 8*size)
	return n<<unused>>unused == n
}

// unscaledOf returns the digits that a JSON number has at some scale. It returns nil if that would round it, or if it is vast.
func unscaledOf(text []byte, scale int) *big.Int {
	const maxDigits = 2 * maxDecimalTextBytes
	mantissa, exponent, hasExponent := bytes.Cut(bytes.ToLower(text), []byte("e"))
	whole, fraction, _ := bytes.Cut(mantissa, []byte("."))
	shift := scale - len(fraction)
	if hasExponent {
		e, err := strconv.ParseInt(string(exponent), 10, 32)
		if err != nil {
			return nil
		}
		shift += int(e)
	}
	if len(mantissa)+max(shift, -shift) > maxDigits {
		return nil
	}
	n, _ := new(big.Int).SetString(string(whole)+string(fraction), 10) // it has been scanned
	power := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(max(shift, -shift))), nil)
	if shift >= 0 {
		return n.Mul(n, power)
	}
	if _, rest := n.QuoRem(n, power, new(big.Int)); rest.Sign() != 0 {
		return nil
	}
	return n
}

// addCarriedDefault gives f the default that its own schema declares, in place of a value that is missing.
func (s *Shredder) addCarriedDefault(f *field, rep uint8) {
	base := len(s.counts)
	for i := range f.leaves {
		s.counts = append(s.counts, f.leaves[i].Values())
	}
	in, at := s.in, s.at
	s.in, s.at = f.Default, 0
	s.walkUnseen(f, rep)
	s.in, s.at = in, at

	// A shape must take every value of its row.
	for i := range f.leaves {
		for range f.leaves[i].Values() - s.counts[base+i] {
			s.shape = binary.AppendUvarint(append(s.shape, byte(opSkip)), uint64(f.leaves[i].Leaf.ID))
		}
	}
	s.counts = s.counts[:base]
	s.charge(nil, len(f.Default)/8)
}
