package shred

import (
	"cmp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Protobuf row shows what generated code of the latest version would. That goes beyond the bytes in three
// ways: a later field has its zero (see Relate), a declared default stands for an absent field, and a later symbol has its name.

// declaredDefault gives an absent field its Default, which the shape skips.
func (s *Shredder) declaredDefault(f *field, rep uint8) {
	in, at, shaped, shapeBytes, unfitBytes := s.in, s.at, s.shaped, len(s.shape), len(s.unfit)
	inexact, misfits, values := s.inexact, s.misfits, f.leaves[0].Values()

	s.in, s.at, s.shaped = f.Default, 0, 0
	s.protobufValue(f, rep)

	s.in, s.at, s.shaped, s.shape, s.unfit = in, at, shaped, s.shape[:shapeBytes], s.unfit[:unfitBytes]
	s.inexact, s.misfits, s.broken = inexact, misfits, false
	s.entries += len(f.Default) / echoBytesPerEntry
	if f.leaves[0].Values() > values {
		s.emit(opSkip, f, s.at, s.at)
	}
}

// A numberedColumn is a Protobuf field in all versions of its message. A list's element has the number 0.
type numberedColumn struct {
	message string
	column  int
	number  int32
}

// enumsOf returns the enums that each such field has had, the oldest first.
func enumsOf(plans []Plan) map[numberedColumn][]int {
	enums := map[numberedColumn][]int{}
	for _, p := range plans {
		p.Root.Each(func(f *Field) {
			key := numberedColumn{p.Name, f.Column, f.Number}
			earlier := enums[key]
			if p.Type == Protobuf && f.Wire == WireEnum && (earlier == nil || earlier[len(earlier)-1] != f.Enum) {
				enums[key] = append(earlier, f.Enum)
			}
		})
	}
	return enums
}

// WithNewSymbols returns the columns of enums for which l names a number that old does not. Older rows may
// have digits there. Each of those has leftovers: see foreignSymbol.
func (l Layout) WithNewSymbols(old Layout) (ids []int) {
	before := enumsOf(old.Plans)
	for field, enums := range enumsOf(l.Plans) {
		if len(before[field]) == 0 || len(enums) <= len(before[field]) {
			continue
		}
		if l.countNumbers(enums) > old.countNumbers(before[field]) {
			ids = append(ids, field.column)
		}
	}
	return ids
}

// countNumbers returns how many numbers have a symbol in any of some Enums.
func (l Layout) countNumbers(enums []int) int {
	named := map[int32]bool{}
	for _, enum := range enums {
		for _, number := range l.Enums[enum] {
			named[number] = true
		}
	}
	return len(named)
}

// foreignSymbol names a number that f's own enum lacks as the newest version with that number does, or else by its digits.
func (s *Shredder) foreignSymbol(f *field, number int32) []byte {
	enums := s.enums[numberedColumn{s.messageName, f.Column, f.Number}]
	for i := len(enums) - 1; i >= 0; i-- {
		s.entries++
		if symbol, known := s.symbolsOf(enums[i])[number]; known {
			s.entries += len(symbol) / 8
			return symbol
		}
	}
	s.scratch = strconv.AppendInt(s.scratch[:0], int64(number), 10)
	s.keepBeside(f, s.scratch)
	return s.scratch
}

// asSymbol returns the text of f for a column. If f is an integer that is an enum there, that is the newest symbol of its number.
func (s *Shredder) asSymbol(text []byte, f *field, columnID int) []byte {
	if f.Kind == column.Boolean || f.Wire != WireVarint && f.Wire != WireUint32 {
		return text
	}
	number, err := strconv.ParseInt(string(text), 10, 32)
	if err != nil {
		return text
	}
	for _, enum := range slices.Backward(s.enums[numberedColumn{s.messageName, columnID, f.Number}]) {
		s.entries++
		if symbol, known := s.symbolsOf(enum)[int32(number)]; known {
			s.entries += len(symbol) / 8
			return symbol
		}
	}
	return text
}

// NamesMoreNumbers reports whether l has a further version of an enum into whose column integers were cast under old.
func (l Layout) NamesMoreNumbers(old Layout) bool {
	before := enumsOf(old.Plans)
	for key, enums := range enumsOf(l.Plans) {
		if len(enums) > len(before[key]) && slices.ContainsFunc(old.Fills, func(f Fill) bool { return f.Cast && f.Column == key.column }) {
			return true
		}
	}
	return false
}

// A numbering has the fields that any version of a message has had, by their numbers, at any depth.
type numbering struct {
	name  string
	under map[int32]*numbering
}

func (n *numbering) add(f *Field) {
	for _, child := range f.Fields {
		if child.Wire == WireSpare {
			continue
		}
		if n.under == nil {
			n.under = map[int32]*numbering{}
		}
		if n.under[child.Number] == nil {
			n.under[child.Number] = new(numbering)
		}
		n.under[child.Number].name = child.Name
		n.under[child.Number].add(child)
	}
}

// find takes a nil numbering.
func (n *numbering) find(number int32) *numbering {
	if n == nil {
		return nil
	}
	return n.under[number]
}

// noteUnknown gives the row an error if another version has a column for a field that message f lacks. That column
// is then null, or even has its zero. Most such rows are shredded again, and lose the error: see borrow.go.
func (s *Shredder) noteUnknown(f *field, number protowire.Number) {
	if s.borrower == nil && !s.declines {
		return
	}
	if other := s.numberingAt(f).find(int32(number)); other != nil {
		s.noteLack(dotted(f.path, other.name), "the version that the value names lacks this field, and its column cannot take it")
	}
}

func (s *Shredder) numberingAt(f *field) *numbering {
	if f.parent != nil {
		return s.numberingAt(f.parent).find(f.Number)
	}
	if s.numbers == nil {
		s.numbers = map[string]*numbering{}
		for _, p := range s.versions {
			if p.Type == Protobuf {
				s.numbers[p.Name] = cmp.Or(s.numbers[p.Name], new(numbering))
				s.numbers[p.Name].add(p.Root)
			}
		}
	}
	return s.numbers[s.messageName]
}
