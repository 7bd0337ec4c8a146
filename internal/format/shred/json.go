package shred

import (
	"github.com/tarnhq/tarn/internal/format/column"
)

var jsonExpectations = map[column.Kind]string{
	column.Struct: "not an object", column.Map: "not an object", column.List: "not an array",
	column.String: "not a string", column.Long: "not a 64-bit integer", column.Double: "not a number that fits a double",
	column.Boolean: "not a boolean", column.Date: "not a date", column.TimestampTZ: "not a date and time",
	column.Timestamp: "not a date and time", column.Int: "not an integer of its size", column.Float: "not a number that fits a float",
	column.Decimal: "not a decimal of its precision and scale", column.Binary: "not base64",
}

func (s *Shredder) jsonRoot(root *field) {
	s.peek()
	if s.begin = s.at; root.Wire == WireBare {
		s.echo(root.children[0], 0)
		s.jsonValue(root.children[0], 0)
		s.endStruct(root, 0)
	} else {
		s.echo(root, 0)
		s.jsonValue(root, 0)
	}
	if s.peek(); s.at < len(s.in) {
		s.misfit(nil, notJSON)
	}
}

func (s *Shredder) jsonValue(f *field, rep uint8) {
	c := s.peek()
	start := s.at
	switch {
	case c == 'n' && f.Default != nil && !f.Nullable:
		s.skipValue(0)
		s.addCarriedDefault(f, rep)
	case c == 'n':
		s.skipValue(0)
		if f.addNull(rep); !f.Nullable && !s.isLenient() {
			s.misfit(f, "must not be null")
		} else if f.node.Parent != nil {
			s.emitJSON(opNull, f, start, s.at)
		}
	case f.isCarried:
		s.carriedValue(f, c, rep)
	case f.Wire == WireText:
		if s.skipValue(0); s.broken {
			f.addNull(rep)
		} else if s.addBytes(f, rep, s.asStrictJSON(s.in[start:s.at])) {
			s.emitJSON(opVerbatim, f, start, s.at)
		}
	case c == '"' && f.Kind == column.String:
		s.jsonString(f, rep)
	case f.Wire == WireUnion:
		if !s.jsonUnion(f, c, rep) {
			s.leftoverValue(f, rep)
		}
	case c == '{' && f.Kind == column.Struct:
		s.jsonObject(f, rep)
	case c == '[' && f.Kind == column.List, c == '{' && f.Kind == column.Map:
		s.jsonEntries(f, rep)
	case (c == '-' || isDigit(c)) && s.jsonNumber(f, rep):
	case (c == 't' || c == 'f') && f.Kind == column.Boolean && s.skipWord():
		f.vector.AddNumber(rep, int64(len("false")-(s.at-start)))
		s.emitJSON(opBoolean, f, start, s.at)
	case c == '"' && s.jsonTime(f, rep):
	case f.Kind == column.Double && s.at == start && s.jsonNonFinite(f, rep):
	default:
		s.at = start
		if s.jsonDrifted(f, rep) {
			s.noteCoerced(f, s.in[start:s.at])
		} else {
			s.leftoverValue(f, rep)
		}
	}
}

func (s *Shredder) jsonEntries(f *field, rep uint8) {
	code, closer := opArray, byte(']')
	if f.Kind == column.Map {
		code, closer = opObject, '}'
	}
	s.at++
	s.emitJSON(code, f, s.at-1, s.at)
	f.count = 0
	for more := !s.take(closer); more; more = s.more(closer) {
		rep := s.beginEntry(f, rep)
		if f.Kind == column.List {
			s.jsonValue(f.children[0], rep)
			continue
		}
		s.peek()
		s.jsonString(f.children[0], rep)
		s.expect(':')
		s.jsonValue(f.children[1], rep)
		s.endMapEntry(f)
	}
	f.endList(rep)
}

func (s *Shredder) jsonString(f *field, rep uint8) {
	start := s.at
	text, style, escaped, ok := s.text()
	if !ok {
		f.addNull(rep)
		return
	}
	if f.vector.AddBytes(rep, text); escaped {
		s.emitJSON(opEscaped, f, start, s.at)
		s.argument(uint32(style))
		s.confirm(opEscaped, uint32(style), f, start, s.at)
	} else {
		s.emitJSON(opQuoted, f, start, s.at)
	}
}

// jsonNumber reports false, having added nothing, if f cannot hold what comes
// next. A spelling that no op gives becomes a literal.
func (s *Shredder) jsonNumber(f *field, rep uint8) bool {
	var n number
	start := s.at
	if !n.scan(s.in[start:]) {
		return false
	}
	if s.at += len(n.text); s.at == len(s.in) && start > s.begin {
		return false // it may have been cut short
	}
	if f.isCountedTime() {
		return s.jsonCountedTime(f, rep, &n)
	}
	if f.OrNumber {
		f.vector.AddBytes(rep, n.text)
		s.emitJSON(opVerbatim, f, start, s.at)
		return true
	}
	switch f.Kind {
	case column.Long:
		v, size, ok := n.integer()
		if code := opInteger; ok {
			if f.vector.AddNumber(rep, v); size == 0 {
				code = opSkip
			}
			s.emitJSON(code, f, start, start+size)
		}
		return ok
	case column.Double:
		v, code, decimals, ok := n.double()
		rounded := ok && n.roundsTo(v)
		// Two ids must never become equal.
		if !ok || rounded && !n.mayBeDouble(code) {
			return false
		}
		f.vector.AddFloat(rep, v)
		switch {
		case s.extra.column != nil && (rounded || n.hasMoreDigitsThan(v, code)):
			// The schema asks for a double, or the producer may have meant one, so the column has one.
			s.keepExact(f, start)
		case code == opSkip:
			s.emitJSON(opSkip, f, start, start)
		default:
			s.emitJSON(code, f, start, s.at)
			s.argument(uint32(decimals))
		}
		return true
	}
	return false
}

// keepExact puts in[start:s.at] into _kafka_extra, since f's newest value does not have all its digits.
func (s *Shredder) keepExact(f *field, start int) {
	s.emitJSON(opExtra, f, start, s.at)
	s.keep(s.placeOf(f), formValue, s.in[start:s.at])
	s.shape = append(append(s.shape, byte(opSkip)), f.id...)
}

// prefixOrder has each prefix before those that end it.
var prefixOrder = [...]prefix{prefixNextName, prefixName, prefixNextSpacedName, prefixSpacedName, prefixComma, prefixSpacedComma}

// emitJSON is emit with the prefixes of JSON.
func (s *Shredder) emitJSON(code op, f *field, start, end int) {
	if start == s.prefixEnd && f.shortID != 0 {
		at := s.at
		s.emitMember(code, f, end)
		s.at = at
		return
	}
	if len(s.unfit) > 0 {
		return
	}
	gap := s.in[s.shaped:start]
	for i := 0; i < len(prefixOrder) && len(gap) > 1; i++ {
		if p, text := prefixOrder[i], f.prefixes[prefixOrder[i]]; len(gap) >= len(text) && string(gap[len(gap)-len(text):]) == text {
			if len(gap) > len(text) {
				s.literal(start - len(text))
			}
			s.shape, s.shaped = append(s.shape, byte(code)|byte(p)<<opBits), end
			s.appendID(f)
			return
		}
	}
	s.emit(code, f, start, end)
}
