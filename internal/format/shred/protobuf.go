package shred

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

func wireTypeOf(f *Field) protowire.Type {
	switch f.Wire {
	case WireVarint, WireUint32, WireZigzag, WireEnum:
		return protowire.VarintType
	case WireFixed32:
		return protowire.Fixed32Type
	case WireFixed64:
		return protowire.Fixed64Type
	}
	return protowire.BytesType
}

// messageIndex reads which of its schema's messages a value is. An empty list
// stands for the first.
func (s *Shredder) messageIndex() []int {
	s.index = s.index[:0]
	for n := s.zigzag(nil); n != 0 && !s.broken; n-- {
		if s.index = append(s.index, int(s.zigzag(nil))); len(s.index) > column.MaxDepth {
			s.stop(nil, cutShort)
		}
	}
	if len(s.index) == 0 {
		s.index = append(s.index, 0)
	}
	return s.index
}

// message walks to the end of s.in. Tags are left to the shape.
func (s *Shredder) message(f *field, rep uint8) {
	s.instance++
	instance, start := s.instance, s.at
	for s.usualFields(f, instance, rep); s.at < len(s.in); s.usualFields(f, instance, rep) {
		number, wireType := s.tag(f)
		child := f.numbered(number)
		if child != nil && child.Wire == WireSpare && child.Spare.takes(wireType) {
			s.protobufAsJSON(s.placeOf(f), child.Spare, wireType, 0)
			continue
		}
		if child == nil || !child.accepts(wireType) {
			s.unknownField(f, child, number, wireType)
			continue
		}
		if child.Oneof != 0 {
			s.clearOneof(f, child, instance)
		}
		again := child.seen == instance
		if !again {
			child.seen, child.count, child.split = instance, 0, false
		} else if !child.repeated {
		}
		switch {
		case child.repeated:
			s.repeated(child, wireType, rep)
		case again && (child.Kind == column.Struct || child.isMessageInOneColumn()):
			child.split = true
			s.skipField(f, number, wireType)
		case again:
			s.undo(child)
			fallthrough
		default:
			s.protobufValue(child, rep)
		}
	}
	for _, child := range f.children {
		if child.seen != instance || child.repeated || child.split {
			s.endField(child, instance, start, rep)
		}
	}
	s.endStruct(f, rep)
}

// unknownField passes a field that f lacks, or whose wire type is not that of known.
func (s *Shredder) unknownField(f, known *field, number protowire.Number, wireType protowire.Type) {
	if known == nil {
		s.noteUnknown(f, number)
	}
	// Parsers keep such fields too, except in a map's entry.
	if s.extra.column != nil && f.Kind != column.Map {
		s.leftoverField(f, number, wireType)
		return
	}
	if known != nil {
		s.misfit(known, "the wrong wire type")
	}
	s.skipField(f, number, wireType)
}

// usualFields does what message would, for as long as fields have a tag of one byte,
// come for the first time, and are short ASCII strings or integers that fit.
func (s *Shredder) usualFields(f *field, instance uint64, rep uint8) {
	in, at := s.in, s.at
	for at == s.shaped && at+1 < len(in) {
		tag, first := in[at], in[at+1]
		if tag >= 0x80 || int(tag>>3) >= len(f.byTag) {
			break
		}
		child := f.byTag[tag>>3]
		if child == nil || child.seen == instance || protowire.Type(tag&7) != child.wireType {
			break
		}
		code, end := opVarintBytes, at+2+int(first)
		if child.usual == usualText && first < 0x80 && end <= len(in) && column.IsASCII(in[at+2:end]) {
			child.vector.AddBytes(rep, in[at+2:end])
		} else if child.usual == usualVarint {
			n, size := protowire.ConsumeVarint(in[at+1:])
			if size <= 0 || size > 1 && in[at+size] == 0 || n > math.MaxInt32 && child.Kind != column.Long {
				break
			}
			code, end = opVarint, at+1+size
			child.vector.AddNumber(rep, int64(n))
		} else {
			break
		}
		s.shape = append(s.shape, byte(code)|byte(prefixByte)<<opBits, tag, child.shortID)
		child.seen, s.shaped, at = instance, end, end
	}
	s.at = at
}

func (s *Shredder) tag(f *field) (protowire.Number, protowire.Type) {
	number, wireType := protowire.DecodeTag(s.uvarint(f))
	if !number.IsValid() {
		s.stop(f, cutShort)
		return 0, 0
	}
	return number, wireType
}

func (f *field) numbered(number protowire.Number) *field {
	if int(number) < len(f.byTag) {
		return f.byTag[number]
	}
	return f.byNumber[int32(number)]
}

// accepts allows a list to be packed or not, as parsers must.
func (f *field) accepts(wireType protowire.Type) bool {
	if f.Wire == WireSpare {
		return false
	}
	return wireType == f.wireType || f.Kind == column.List && wireType == f.children[0].wireType
}

func (s *Shredder) skipField(f *field, number protowire.Number, wireType protowire.Type) {
	if size := protowire.ConsumeFieldValue(number, wireType, s.in[s.at:]); size < 0 {
		s.stop(f, cutShort)
	} else {
		s.at += size
	}
}

func (s *Shredder) clearOneof(f, winner *field, instance uint64) {
	s.entries += len(f.children) / 8 // for the search; undo tests the bound
	for _, other := range f.children {
		if other.Oneof == winner.Oneof && other != winner && other.seen == instance {
			s.undo(other)
			other.seen = 0
		}
	}
}

// endField gives a field what it means for it to be absent, or in parts.
func (s *Shredder) endField(f *field, instance uint64, start int, rep uint8) {
	switch {
	case f.seen == instance && f.repeated:
		f.endList(rep)
	case f.seen == instance:
		if f.split && !s.broken {
			s.joinParts(f, start, rep)
		}
	case s.broken, f.declined:
		f.addNull(rep)
	case f.Default != nil && f.Implicit:
		s.declaredDefault(f, rep)
	case f.repeated && (!f.Borrowed || f.defaulted):
		f.addLevels(rep, f.node.Def)
	case f.Implicit && f.Kind == column.Struct: // a map's value
		s.message(f, rep)
	case f.Implicit && f.Kind == column.String && f.isMessageInOneColumn(): // likewise
		s.messageAsText(f, rep, s.at, nil)
	case f.Implicit:
		if f.Wire != WireEnum || !s.addSymbol(f, rep, 0) {
			f.addZero(rep)
		}
		s.emit(opSkip, f, s.at, s.at)
	default:
		f.addNull(rep)
	}
}

// joinParts reads again a message that occurs more than once in s.in[start:].
// The parts mean what they would mean if they were one.
func (s *Shredder) joinParts(f *field, start int, rep uint8) {
	if s.charge(f, len(s.in)-start); s.broken {
		return
	}
	var joined []byte
	for s.at = start; s.at < len(s.in); {
		if number, wireType := s.tag(f); int32(number) == f.Number && wireType == protowire.BytesType {
			joined = append(joined, s.bytes(f, s.uvarint(f))...)
		} else {
			s.skipField(f, number, wireType)
		}
	}
	s.undo(f)
	in := s.in
	s.in, s.at, s.shaped = protowire.AppendBytes(nil, joined), 0, 0
	s.protobufValue(f, rep)
	s.in, s.at, s.shaped = in, len(in), len(in)
}

func (s *Shredder) repeated(f *field, wireType protowire.Type, rep uint8) {
	switch element := f.children[0]; {
	case f.Kind == column.Map:
		rep := s.beginEntry(f, rep)
		outer := s.enter(f)
		s.message(f, rep)
		s.leave(outer)
		s.endMapEntry(f)
	case wireType == element.wireType:
		s.protobufValue(element, s.beginEntry(f, rep))
	default:
		outer := s.enter(f)
		for s.at < len(s.in) {
			s.protobufValue(element, s.beginEntry(f, rep))
		}
		s.leave(outer)
	}
}

// enter reads a length and hides all input after it, until leave.
func (s *Shredder) enter(f *field) (outer []byte) {
	outer, start := s.in, s.at
	size := s.uvarint(f)
	s.require(s.broken || s.shortest(start))
	if s.emit(opBegin, nil, start, s.at); size > uint64(len(s.in)-s.at) {
		s.stop(f, cutShort)
	} else {
		s.in = s.in[:s.at+int(size)]
	}
	return outer
}

func (s *Shredder) leave(outer []byte) {
	s.emit(opEnd, nil, s.at, s.at)
	if s.in = outer; s.broken {
		s.at = len(outer)
	}
}

func (s *Shredder) protobufValue(f *field, rep uint8) {
	if f.roundedBy != nil {
		defer s.keepIfRounded(f, len(f.vector.Numbers))
	}
	switch {
	case f.Wire == WireNatural:
		outer := s.enter(f)
		s.message(f, rep)
		s.leave(outer)
	case f.wireType == protowire.VarintType:
		s.protobufNumber(f, rep)
	case f.wireType == protowire.BytesType:
		s.protobufBytes(f, rep)
	default:
		s.fixed(f, rep)
	}
}
