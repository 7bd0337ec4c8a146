package shred

import (
	"bytes"
	"unicode/utf16"
	"unicode/utf8"
)

// escapes says what a JSON serializer escapes beyond quotes, backslashes and
// control characters.
type escapes uint32

const (
	escapeNonASCII   escapes = 1 << iota // as Python does
	escapeHTML                           // < > &, as Go does
	escapeSlash                          // as PHP does
	escapeUpperHex                       // as Java and .NET do
	escapeSeparators                     // U+2028 and U+2029
	escapeDelete                         // U+007F
	escapeApostrophe                     // ' and =, as Gson does
)

// escapeOf returns the flag that makes r a \u escape, if there is one.
func escapeOf(r rune) escapes {
	switch {
	case r == '<' || r == '>' || r == '&':
		return escapeHTML
	case r == '\'' || r == '=':
		return escapeApostrophe
	case r == 0x7f:
		return escapeDelete
	case r == 0x2028 || r == 0x2029:
		return escapeSeparators
	case r >= utf8.RuneSelf:
		return escapeNonASCII
	}
	return 0
}

var (
	shortEscapes = [utf8.RuneSelf]byte{'"': '"', '\\': '\\', '/': '/', '\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't'}
	unescapes    = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}
)

// appendEscaped appends text as a JSON string.
func appendEscaped(dst, text []byte, style escapes) []byte {
	digits := "0123456789abcdef"
	if style&escapeUpperHex != 0 {
		digits = "0123456789ABCDEF"
	}
	hex := func(dst []byte, r rune) []byte {
		return append(dst, '\\', 'u', digits[r>>12&15], digits[r>>8&15], digits[r>>4&15], digits[r&15])
	}
	dst = append(dst, '"')
	for at := 0; at < len(text); {
		// Most styles escape only what ends a plain stretch.
		if style&(escapeHTML|escapeSlash|escapeDelete|escapeApostrophe) == 0 {
			end := skipPlain(text, at)
			dst = append(dst, text[at:end]...)
			if at = end; at == len(text) {
				break
			}
		}
		r, size := utf8.DecodeRune(text[at:])
		at += size
		switch {
		case r < utf8.RuneSelf && shortEscapes[r] != 0 && (r != '/' || style&escapeSlash != 0):
			dst = append(dst, '\\', shortEscapes[r])
		case r >= ' ' && style&escapeOf(r) == 0:
			dst = utf8.AppendRune(dst, r)
		case r > 0xffff:
			high, low := utf16.EncodeRune(r)
			dst = hex(hex(dst, high), low)
		default:
			dst = hex(dst, r)
		}
	}
	return append(dst, '"')
}

// unescape appends the text between a JSON string's quotes, and guesses the
// style that escaped it. Half a surrogate pair becomes U+FFFD.
func unescape(dst, quoted []byte) (text []byte, style escapes, ok bool) {
	for at := 0; at < len(quoted); {
		switch {
		case quoted[at] != '\\':
			plain, _, _ := bytes.Cut(quoted[at:], []byte{'\\'})
			dst, at = append(dst, plain...), at+len(plain)
		case at+1 < len(quoted) && unescapes[quoted[at+1]] != 0:
			if quoted[at+1] == '/' {
				style |= escapeSlash
			}
			dst, at = append(dst, unescapes[quoted[at+1]]), at+2
		default:
			r := hexEscape(quoted[at:], &style)
			if r < 0 {
				return dst, 0, false
			}
			if at += 6; utf16.IsSurrogate(r) {
				if r = utf16.DecodeRune(r, hexEscape(quoted[at:], &style)); r != utf8.RuneError {
					at += 6
				}
			}
			dst, style = utf8.AppendRune(dst, r), style|escapeOf(r)
		}
	}
	return dst, style, true
}

// hexEscape reads the \uXXXX that b begins with, or returns -1.
func hexEscape(b []byte, style *escapes) (r rune) {
	if len(b) < 6 || b[0] != '\\' || b[1] != 'u' {
		return -1
	}
	for _, c := range b[2:6] {
		switch {
		case '0' <= c && c <= '9':
			r = r<<4 | rune(c-'0')
		case 'a' <= c && c <= 'f':
			r = r<<4 | rune(c-'a'+10)
		case 'A' <= c && c <= 'F':
			r, *style = r<<4|rune(c-'A'+10), *style|escapeUpperHex
		default:
			return -1
		}
	}
	return r
}
