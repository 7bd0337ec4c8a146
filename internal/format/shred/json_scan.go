package shred

import (
	"math/bits"
	"unicode/utf8"
)

const (
	notJSON = "not valid JSON"

	// maxJSONDepth bounds the nesting of what a schema does not describe.
	maxJSONDepth = 100
)

// peek passes any space and returns the next byte, or 0 at the end.
func (s *Shredder) peek() byte {
	for ; s.at < len(s.in); s.at++ {
		if c := s.in[s.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (s *Shredder) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

func (s *Shredder) takeText(text string) bool {
	s.peek()
	if rest := s.in[s.at:]; len(rest) < len(text) || string(rest[:len(text)]) != text {
		return false
	}
	s.at += len(text)
	return true
}

func (s *Shredder) expect(c byte) {
	if !s.take(c) {
		s.stop(nil, notJSON)
	}
}

// more passes a comma, or else the end of an object or array.
func (s *Shredder) more(closer byte) bool {
	if s.take(',') {
		return true
	}
	s.expect(closer)
	return false
}

func (s *Shredder) memberName() []byte {
	s.peek()
	name, _, _, _ := s.text()
	s.expect(':')
	return name
}

// text reads a string. The result lasts until the next call.
func (s *Shredder) text() (text []byte, style escapes, escaped, ok bool) {
	in, start := s.in, s.at+1
	if start > len(in) || in[s.at] != '"' {
		s.stop(nil, notJSON)
		return nil, 0, false, false
	}
	at, ascii, clean := skipPlain(in, start), true, true
	for ; at < len(in) && in[at] != '"'; at = skipPlain(in, at+1) {
		switch c := in[at]; {
		case c == '\\':
			at, escaped = at+1, true
		case c < ' ':
			clean = false
		default:
			ascii = false
		}
	}
	if at >= len(in) {
		s.stop(nil, notJSON)
		return nil, 0, false, false
	}
	text, s.at = in[start:at], at+1
	if !ascii && !utf8.Valid(text) {
		s.misfit(nil, "not valid UTF-8")
		return nil, 0, false, false
	}
	if escaped && clean {
		s.scratch, style, clean = unescape(s.scratch[:0], text)
		text = s.scratch
	}
	if !clean {
		s.misfit(nil, notJSON)
		return nil, 0, false, false
	}
	return text, style, escaped, true
}

// skipPlain finds the next quote, backslash, control character or byte that is
// not ASCII, eight bytes at a time.
func skipPlain(in []byte, at int) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; at+8 <= len(in); at += 8 {
		w := le.Uint64(in[at : at+8])
		// Subtracting sets the high bit of a byte that is too small. A borrow
		// can mislead only about bytes after the first that is found.
		if found := (w | (w - ' '*ones) | ((w ^ '"'*ones) - ones) | ((w ^ '\\'*ones) - ones)) & highs; found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
	}
	for at < len(in) && ' ' <= in[at] && in[at] < utf8.RuneSelf && in[at] != '"' && in[at] != '\\' {
		at++
	}
	return at
}

func (s *Shredder) skipWord() bool {
	return s.takeText("true") || s.takeText("false") || s.takeText("null")
}

// skipValue checks and passes any value.
func (s *Shredder) skipValue(depth int) {
	var n number
	switch c := s.peek(); {
	case c == '"':
		s.text()
	case (c == '{' || c == '[') && depth >= maxJSONDepth:
		s.misfit(nil, "nested too deeply")
		s.skipBrackets()
	case s.take('{'):
		for more := !s.take('}'); more; more = s.more('}') {
			s.memberName()
			s.skipValue(depth + 1)
		}
	case s.take('['):
		for more := !s.take(']'); more; more = s.more(']') {
			s.skipValue(depth + 1)
		}
	case n.scan(s.in[s.at:]):
		s.at += len(n.text)
	case s.skipWord():
	case s.skipNonFinite():
	default:
		s.stop(nil, notJSON)
	}
}

// skipBrackets passes an object or array without recursing, so that the
// members after it can still be read.
func (s *Shredder) skipBrackets() {
	for open := 0; s.at < len(s.in); {
		switch s.in[s.at] {
		case '"':
			s.text()
			continue
		case '{', '[':
			open++
		case '}', ']':
			open--
		}
		if s.at++; open == 0 {
			return
		}
	}
	s.stop(nil, notJSON)
}
