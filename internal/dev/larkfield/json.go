package larkfield

// The JSON here comes from two serializers. The usual one is compact and
// prints decimals with a fixed number of places. The other, which is loose, puts a space
// after commas and colons, drops trailing zeros, and gives small numbers an exponent.

var powersOfTen = [...]uint32{1, 10, 100, 1_000, 10_000, 100_000, 1_000_000}

// decimal appends v / 10^places.
func (b text) decimal(v, places int, loose bool) text {
	sign := v >> 63
	b, v = append(b, '-')[:len(b)-sign], v^sign-sign
	unit := powersOfTen[places]
	if loose && v > 0 && v < int(unit) {
		return append(b.integer(int64(v)), 'e', '-', byte('0'+places))
	}
	b = append(b.integer(int64(uint32(v)/unit)), '.')
	shortest := len(b) + 1
	b = b.last(places, digitsOf(uint64(uint32(v)%unit)))
	for loose && len(b) > shortest && b[len(b)-1] == '0' {
		b = b[:len(b)-1]
	}
	return b
}

// spaced appends compact JSON, whose strings have no escapes, with the loose serializer's spaces.
func (b text) spaced(compact []byte) text {
	to, n, quoted := b[:cap(b)], len(b), uint8(0)
	for _, c := range compact {
		kind := punctuation[c]
		quoted ^= kind >> 1
		to[n], to[n+1] = c, ' '
		n += 1 + int(kind&1&^quoted)
	}
	return to[:n]
}

// punctuation has 1 for what a space follows, and 2 for what starts or ends a string.
var punctuation = [256]uint8{',': 1, ':': 1, '"': 2}
