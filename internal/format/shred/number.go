package shred

import (
	"bytes"
	"math"
	"math/bits"
	"strconv"
)

// maxDecimals is more decimals than opShortest and opRounded can spell.
const maxDecimals = 32

// ExactDigits is how many decimal digits always survive a double.
const ExactDigits = 15

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// appendShortest appends the shortest digits that identify f, without an
// exponent, and pads them with zeros to the given number of decimals.
func appendShortest(dst []byte, f float64, decimals int) []byte {
	// No two decimals of up to 15 digits share a double, so if one of them
	// gives f, it is the shortest once its last zeros are gone.
	if millionths := int64(math.Abs(f)*1e6 + 0.5); math.Abs(f) < 1e9 && float64(millionths)/1e6 == math.Abs(f) && decimals <= 6 {
		if math.Signbit(f) {
			dst = append(dst, '-')
		}
		dst = strconv.AppendInt(dst, millionths/1e6, 10)
		fraction := eightDigits(uint64(millionths%1e6) * 100)
		lastZeros := bits.LeadingZeros64(fraction) / 8
		if decimals = max(decimals, 8-lastZeros); decimals == 0 {
			return dst
		}
		end := len(dst) + len(".") + decimals
		return le.AppendUint64(append(dst, '.'), fraction+asciiZeros)[:end]
	}
	start := len(dst)
	if dst = strconv.AppendFloat(dst, f, 'f', -1, 64); decimals == 0 {
		return dst
	}
	point := bytes.IndexByte(dst[start:], '.')
	if point < 0 {
		point, dst = len(dst)-start, append(dst, '.')
	}
	for len(dst) <= start+point+decimals {
		dst = append(dst, '0')
	}
	return dst
}

// A number is a JSON number that has been scanned.
type number struct {
	text     []byte
	mantissa uint64 // all its digits; wrapped if there are over 19
	digits   int
	decimals int
	exponent bool
}

// scan reads the number that b begins with.
func (n *number) scan(b []byte) bool {
	at := 0
	if len(b) > 0 && b[0] == '-' {
		at++
	}
	first := at
	mantissa, at := scanDigits(b, at, 0)
	n.digits, n.decimals = at-first, 0
	if n.digits == 0 || n.digits > 1 && b[first] == '0' {
		return false
	}
	if at < len(b) && b[at] == '.' {
		first = at + 1
		if mantissa, at = scanDigits(b, first, mantissa); at == first {
			return false
		}
		n.digits, n.decimals = n.digits+at-first, at-first
	}
	if n.exponent = at < len(b) && b[at]|0x20 == 'e'; n.exponent {
		if first = at + 1; first < len(b) && (b[first] == '+' || b[first] == '-') {
			first++
		}
		if _, at = scanDigits(b, first, 0); at == first {
			return false
		}
	}
	n.text, n.mantissa = b[:at], mantissa
	return true
}

func scanDigits(b []byte, at int, n uint64) (uint64, int) {
	for ; at < len(b) && isDigit(b[at]); at++ {
		n = 10*n + uint64(b[at]-'0')
	}
	return n, at
}

// double returns n's value, and the op that spells it as it was spelled, or
// opSkip if none does.
func (n *number) double() (f float64, code op, decimals int, ok bool) {
	if n.decimals > 0 && n.text[len(n.text)-1] == '0' {
		decimals = n.decimals
	}
	if n.digits <= ExactDigits && !n.exponent {
		// Both operands are exact, so the quotient is correctly rounded.
		if f = float64(n.mantissa) / powersOfTen[n.decimals]; n.text[0] == '-' {
			f = -f
		}
		return f, opShortest, decimals, true
	}
	f, err := strconv.ParseFloat(string(n.text), 64)
	var buf [2 * maxDecimals]byte
	switch {
	case err != nil || n.exponent || n.decimals >= maxDecimals:
	case bytes.Equal(appendShortest(buf[:0], f, decimals), n.text):
		return f, opShortest, decimals, true
	case bytes.Equal(strconv.AppendFloat(buf[:0], f, 'f', n.decimals, 64), n.text):
		return f, opRounded, n.decimals, true
	}
	return f, opSkip, 0, err == nil
}

// roundsTo reports whether n is an integer that f, its double, does not keep.
func (n *number) roundsTo(f float64) bool {
	if n.decimals > 0 || n.exponent || n.digits <= ExactDigits {
		return false
	}
	if v, _, fits := n.integer(); fits {
		return f >= math.MaxInt64 || int64(f) != v
	}
	var buf [2 * maxDecimals]byte
	return !bytes.Equal(strconv.AppendFloat(buf[:0], f, 'f', 0, 64), n.text)
}

// hasMoreDigitsThan reports whether n has a fraction or an exponent, and is another
// number than the shortest spelling of f, its double. code spells f as n is spelled.
func (n *number) hasMoreDigitsThan(f float64, code op) bool {
	if code == opShortest || n.decimals == 0 && !n.exponent {
		return false
	}
	// Two numbers that round to one double, and have the same digits, are the same.
	var ours, shortest [maxDecimals]byte
	spelled := strconv.AppendFloat(shortest[:0], f, 'e', -1, 64)
	return !bytes.Equal(significantDigits(ours[:0], n.text), significantDigits(spelled[:0], spelled))
}

// significantDigits appends the digits of a number's mantissa, without the zeros at either end.
func significantDigits(dst, text []byte) []byte {
	for _, c := range text {
		if c|0x20 == 'e' {
			break
		}
		if isDigit(c) {
			dst = append(dst, c)
		}
	}
	return bytes.Trim(dst, "0")
}

// mayBeDouble reports whether an integer is what a serializer writes for its double, which code spells.
// Beyond 64 bits that is the double's shortest digits, padded with zeros.
func (n *number) mayBeDouble(code op) bool {
	_, _, fits := n.integer()
	return !fits && code != opSkip
}

// integer returns n's value if it is whole and fits, and how much of n's text
// is that value's plain spelling. JSON Schema counts 1.0 and 1e3 as integers.
func (n *number) integer() (v int64, size int, ok bool) {
	if n.digits <= 18 && n.decimals == 0 && !n.exponent {
		if v = int64(n.mantissa); n.text[0] != '-' {
			return v, len(n.text), true
		} else if v != 0 {
			return -v, len(n.text), true
		}
	}
	if n.exponent {
		f, err := strconv.ParseFloat(string(n.text), 64)
		return int64(f), 0, err == nil && -1<<53 < f && f < 1<<53 && isWhole(n.text)
	}
	whole, fraction, _ := bytes.Cut(n.text, []byte("."))
	v, err := strconv.ParseInt(string(whole), 10, 64)
	if v != 0 {
		size = len(whole)
	}
	return v, size, err == nil && len(bytes.Trim(fraction, "0")) == 0
}

// isWhole reports whether a number that has an exponent is an integer. Its double
// cannot tell, since that may have been rounded to one.
func isWhole(text []byte) bool {
	e := bytes.IndexAny(text, "eE")
	exponent, err := strconv.Atoi(string(text[e+1:]))
	if err != nil {
		return false
	}
	whole, fraction, _ := bytes.Cut(bytes.TrimPrefix(text[:e], []byte("-")), []byte("."))
	if decimals := len(bytes.TrimRight(fraction, "0")); decimals > 0 {
		return exponent >= decimals
	}
	digits := len(bytes.TrimRight(whole, "0"))
	return digits == 0 || exponent >= digits-len(whole)
}
