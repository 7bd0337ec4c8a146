package shred

import (
	"bytes"
	"math"
)

// What common serializers write, and JSON's grammar does not allow.

// byteOrderMark is what .NET's StreamWriter begins with.
const byteOrderMark = "\xef\xbb\xbf"

// skipByteOrderMark passes one. The shape keeps it as a literal.
func (s *Shredder) skipByteOrderMark() {
	if rest := s.in[s.at:]; len(rest) >= len(byteOrderMark) && string(rest[:len(byteOrderMark)]) == byteOrderMark {
		s.at += len(byteOrderMark)
	}
}

// isUTF16Object reports whether a value begins as a JSON object in UTF-16 does, after a byte order mark.
func isUTF16Object(value []byte) bool {
	return bytes.HasPrefix(value, []byte("\xff\xfe{\x00")) || bytes.HasPrefix(value, []byte("\xfe\xff\x00{"))
}

// nonFiniteWords are how Python, and Jackson if asked to, write the doubles that JSON lacks.
var nonFiniteWords = [...]struct {
	text  []byte
	value float64
}{
	{[]byte("NaN"), math.NaN()},
	{[]byte("Infinity"), math.Inf(1)},
	{[]byte("-Infinity"), math.Inf(-1)},
}

// nonFiniteAt reads the word that b begins with. size is zero if there is none.
func nonFiniteAt(b []byte) (value float64, size int) {
	for _, word := range nonFiniteWords {
		if bytes.HasPrefix(b, word.text) {
			return word.value, len(word.text)
		}
	}
	return 0, 0
}

// skipNonFinite passes such a word, and reports whether there was one.
func (s *Shredder) skipNonFinite() bool {
	_, size := nonFiniteAt(s.in[s.at:])
	s.at += size
	s.metNonFinite = s.metNonFinite || size > 0
	return size > 0
}

// jsonNonFinite adds such a word to a double. It reports false, having done nothing, for any other value.
func (s *Shredder) jsonNonFinite(f *field, rep uint8) bool {
	value, size := nonFiniteAt(s.in[s.at:])
	if size == 0 {
		return false
	}
	f.vector.AddFloat(rep, value)
	s.emitJSON(opSkip, f, s.at, s.at)
	s.at += size
	return true
}

// asStrictJSON returns a part of the value that has been passed, with its non-finite words in quotes: engines
// fail a whole query for one text that is not JSON. If that changes it, no shape can use it.
func (s *Shredder) asStrictJSON(text []byte) []byte {
	if !s.metNonFinite {
		return text
	}
	var strict []byte
	copied := 0
	for at := 0; at < len(text); at++ {
		if text[at] == '"' {
			at = closingQuote(text, at)
			continue
		}
		_, size := nonFiniteAt(text[at:])
		if size == 0 {
			continue
		}
		strict = append(strict, text[copied:at]...)
		strict = appendEscaped(strict, text[at:at+size], 0)
		copied = at + size
		at = copied - 1
	}
	if strict == nil {
		return text
	}
	s.inexact = true
	return append(strict, text[copied:]...)
}
