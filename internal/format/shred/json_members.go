package shred

import (
	"math"

	"github.com/tarnhq/tarn/internal/format/column"
)

// maxFollowers is how many members are remembered as coming after one.
const maxFollowers = 4

// followers are the members that have come at one place of an object. Serializers
// keep an order and leave members out, so there are few.
type followers struct {
	members [maxFollowers]*field
	added   uint8
}

func (f *followers) add(member *field) {
	for _, known := range f.members {
		if known == member {
			return
		}
	}
	f.members[f.added%maxFollowers], f.added = member, f.added+1
}

// A roll has a line for each member of an object, with all that it takes to pass an absent one.
// The fields themselves are too large for the processor's cache if there are thousands.
type roll []rollLine

type rollLine struct {
	seen    uint64         // as the member's
	vector  *column.Vector // nil unless an absent member only adds a null to it
	nullDef uint8
}

func newRoll(members []*field) roll {
	r := make(roll, len(members))
	for i, member := range members {
		member.line = i
		if member.vector != nil && member.echoes == nil && !member.Required && !member.node.Required && member.Default == nil {
			r[i].vector = member.vector
			r[i].nullDef = member.node.Def - 1
		}
	}
	return r
}

// jsonObject walks an object. In a table without _kafka_extra, unknown members become literals.
func (s *Shredder) jsonObject(f *field, rep uint8) {
	if f.roll == nil {
		f.roll = newRoll(f.children)
	}
	s.instance++
	instance, expected, found := s.instance, &f.first, 0
	if s.at++; f.node.Parent != nil {
		s.emitJSON(opObject, f, s.at-1, s.at)
	}
	for p := prefixName; ; p = prefixNextName {
		member := s.guessMember(expected, p+s.spacing)
		if member == nil {
			if p == prefixName && s.take('}') || p != prefixName && !s.more('}') {
				break
			}
			s.peek()
			start, misfits := s.at, s.misfits
			name := s.memberName()
			member = f.byName[string(name)]
			if member == nil {
				member = s.namesakeIn(f, name, instance)
			}
			if member == nil || s.broken {
				f.noteUnknownMember(name, instance)
				s.leftoverMember(f, start, misfits)
				continue
			}
			if s.spacing = 0; s.at < len(s.in) && s.in[s.at] == ' ' {
				s.spacing = prefixSpacedName - prefixName
			}
			expected.add(member)
		}
		if member.seen == instance {
			s.noteRepeated(member, instance)
			s.undo(member)
			for _, echo := range member.echoes {
				s.undo(echo)
			}
		} else {
			found++
		}
		member.seen, expected = instance, &member.next
		f.roll[member.line].seen = instance
		switch {
		case member.echoes != nil:
			s.echo(member, rep)
		case s.at != s.prefixEnd:
		case member.usual == usualString && s.plainString(member, rep):
			continue
		case member.usual >= usualLong && s.plainNumber(member, rep):
			continue
		}
		s.jsonValue(member, rep)
	}
	for i := 0; found < len(f.roll); i++ {
		line := &f.roll[i]
		if line.seen == instance {
			continue
		}
		found++
		if line.vector != nil {
			line.vector.AddLevels(rep, line.nullDef)
		} else {
			s.addAbsentMember(f.children[i], rep)
		}
	}
	s.endStruct(f, rep)
	if f.defaults != nil {
		s.addJSONDefaults(f, instance, rep)
	}
}

func (s *Shredder) addAbsentMember(member *field, rep uint8) {
	if member.Default != nil {
		s.addCarriedDefault(member, rep)
		return
	}
	member.addNull(rep)
	if member.Required && !s.isLenient() {
		s.misfit(member, "missing")
	}
	for _, echo := range member.echoes {
		echo.addNull(rep)
	}
}

// guessMember passes a member's name, if it is an expected one that is spelled as p.
func (s *Shredder) guessMember(expected *followers, p prefix) *field {
	rest := s.in[s.at:]
	if len(rest) == 0 || rest[0] == '}' {
		return nil
	}
	var words [patternWords]uint64
	if len(rest) >= 8*patternWords {
		words = [...]uint64{le.Uint64(rest), le.Uint64(rest[8:]), le.Uint64(rest[16:])}
	} else {
		words = wordsOf(rest)
	}
	for _, member := range &expected.members {
		if member == nil {
			break
		}
		if name := &member.names[(p-prefixName)%4]; name.begins(&words, rest) {
			s.prefix, s.prefixStart = p, s.at
			s.at += len(name.text)
			s.prefixEnd = s.at
			return member
		}
	}
	return nil
}

// A pattern is a text that can be compared without a call, unless it is long.
// The zero pattern begins nothing.
type pattern struct {
	words, masks [patternWords]uint64
	text         string
}

const patternWords = 3

func newPattern(text string) pattern {
	p := pattern{text: text, words: wordsOf([]byte(text))}
	for i := range min(len(text), 8*patternWords) {
		p.masks[i/8] |= 0xff << (8 * (i % 8))
	}
	return p
}

func wordsOf(b []byte) [patternWords]uint64 {
	var padded [8 * patternWords]byte
	copy(padded[:], b)
	return [...]uint64{le.Uint64(padded[:]), le.Uint64(padded[8:]), le.Uint64(padded[16:])}
}

// begins is also given the first words of b.
func (p *pattern) begins(words *[patternWords]uint64, b []byte) bool {
	return words[0]&p.masks[0] == p.words[0] && words[1]&p.masks[1] == p.words[1] && words[2]&p.masks[2] == p.words[2] &&
		uint(len(p.text)-1) < uint(len(b)) && (len(p.text) <= 8*patternWords || string(b[:len(p.text)]) == p.text)
}

// plainString is jsonValue for a guessed member's string of plain ASCII. It
// reports false, having done nothing, for any other value.
func (s *Shredder) plainString(f *field, rep uint8) bool {
	in, start := s.in, s.at
	if uint(start) >= uint(len(in)) || in[start] != '"' {
		return false
	}
	end := skipPlain(in, start+1)
	if uint(end) >= uint(len(in)) || in[end] != '"' {
		return false
	}
	s.emitMember(opQuoted, f, end+1)
	f.vector.AddBytes(rep, in[start+1:end])
	return true
}

// plainNumber is the same for a number that is short, and has no exponent.
func (s *Shredder) plainNumber(f *field, rep uint8) bool {
	in, first := s.in, s.at
	negative := uint(first) < uint(len(in)) && in[first] == '-'
	if negative {
		first++
	}
	mantissa, end := scanDigits(in, first, 0)
	digits, decimals := end-first, 0
	if digits == 0 || digits > 1 && in[first] == '0' || end == len(in) {
		return false
	}
	if point := end; in[point] == '.' {
		mantissa, end = scanDigits(in, point+1, mantissa)
		if decimals = end - point - 1; decimals == 0 || end == len(in) || f.usual == usualLong {
			return false
		}
	}
	if digits+decimals > ExactDigits || in[end]|0x20 == 'e' || negative && mantissa == 0 {
		return false
	}
	n := int64(mantissa)
	if negative {
		n = -n
	}
	if f.usual == usualLong {
		s.emitMember(opInteger, f, end)
	} else {
		// Both operands are exact, so the quotient is correctly rounded.
		n = int64(math.Float64bits(float64(n) / powersOfTen[decimals]))
		if in[end-1] != '0' {
			decimals = 0
		}
		s.emitMember(opShortest, f, end)
		s.shape = append(s.shape, byte(decimals))
	}
	f.vector.AddNumber(rep, n)
	return true
}

// emitMember adds an op that renders the guessed name and all up to end, and goes there.
func (s *Shredder) emitMember(code op, f *field, end int) {
	if s.shaped < s.prefixStart {
		s.literal(s.prefixStart)
	}
	s.shaped, s.at = end, end
	if first := byte(code) | byte(s.prefix)<<opBits; f.shortID != 0 {
		s.shape = append(s.shape, first, f.shortID)
	} else {
		s.shape = append(append(s.shape, first), f.id...)
	}
}
