package larkfield

import "strconv"

// The JSON here comes from two serializers. The usual one is compact and
// prints decimals with a fixed number of places. The other puts a space after
// commas and colons, drops trailing zeros, and gives small numbers an exponent.

func (s *Source) open(bracket byte) {
	s.value = append(s.value, bracket)
	s.first = true
}

func (s *Source) close(bracket byte) {
	s.value = append(s.value, bracket)
	s.first = false
}

func (s *Source) comma() {
	switch {
	case s.first:
		s.first = false
	case s.loose:
		s.value = append(s.value, ',', ' ')
	default:
		s.value = append(s.value, ',')
	}
}

func (s *Source) member(name string) {
	s.comma()
	b := append(append(append(s.value, '"'), name...), '"', ':')
	if s.loose {
		b = append(b, ' ')
	}
	s.value = b
}

func (s *Source) object(name string) {
	s.member(name)
	s.open('{')
}

// text appends a string that is already escaped.
func (s *Source) text(name, v string) {
	s.member(name)
	s.value = append(append(append(s.value, '"'), v...), '"')
}

// textOf appends the string that write makes of x.
func (s *Source) textOf(name string, write func([]byte, uint64) []byte, x uint64) {
	s.member(name)
	s.value = append(write(append(s.value, '"'), x), '"')
}

func (s *Source) integer(name string, v int64) {
	s.member(name)
	s.value = strconv.AppendInt(s.value, v, 10)
}

func (s *Source) boolean(name string, v bool) {
	s.member(name)
	s.value = strconv.AppendBool(s.value, v)
}

var powersOfTen = [...]int{1, 10, 100, 1_000, 10_000, 100_000, 1_000_000}

// decimal appends v / 10^places.
func (s *Source) decimal(name string, v, places int) {
	s.member(name)
	b, unit := s.value, powersOfTen[places]
	if v < 0 {
		b, v = append(b, '-'), -v
	}
	if s.loose && v > 0 && v < unit {
		s.value = append(strconv.AppendInt(b, int64(v), 10), 'e', '-', byte('0'+places))
		return
	}
	b = strconv.AppendInt(b, int64(v/unit), 10)
	// Adding the unit keeps the fraction's leading zeros; its 1 becomes the point.
	point := len(b)
	b = strconv.AppendInt(b, int64(unit+v%unit), 10)
	b[point] = '.'
	for s.loose && len(b) > point+2 && b[len(b)-1] == '0' {
		b = b[:len(b)-1]
	}
	s.value = b
}
