package shred

import (
	"bytes"
	"encoding/binary"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Every walk keeps one rule: a call for a field leaves each column under it
// with exactly one whole instance of that field, whatever the input. rep is
// the repetition level of the instance's first entry.

// smallMapKeys is how many keys are compared one by one.
const smallMapKeys = 16

func (f *field) addLevels(rep, def uint8) {
	for i := range f.leaves {
		f.leaves[i].AddLevels(rep, def)
	}
}

// addNull gives a map's key, which cannot be null, its zero.
func (f *field) addNull(rep uint8) {
	switch {
	case f.node.Parent == nil:
		f.addLevels(0, 0)
	case f.node.Required:
		f.addZero(rep)
		*f.inexact = true
	default:
		f.addLevels(rep, f.node.Def-1)
	}
}

func (f *field) addZero(rep uint8) {
	switch {
	case f.Wire == WireEmpty:
		f.vector.AddNumber(rep, 1)
	case f.node.HoldsBytes:
		var zeros [16]byte
		f.vector.AddBytes(rep, zeros[:f.node.Width])
	default:
		f.vector.AddNumber(rep, 0)
	}
}

// addInteger adds n, which is unsigned if f is a decimal.
func (f *field) addInteger(rep uint8, n uint64) {
	if f.node.Width == 0 {
		f.vector.AddNumber(rep, int64(n))
		return
	}
	var wide [16]byte
	binary.BigEndian.PutUint64(wide[8:], n)
	f.vector.AddBytes(rep, wide[len(wide)-f.node.Width:])
}

// addBytes reports false if f is a string and b is not one.
func (s *Shredder) addBytes(f *field, rep uint8, b []byte) bool {
	if f.Kind == column.String && !column.IsText(b) {
		s.reject(f, rep, "not valid UTF-8")
		return false
	}
	f.vector.AddBytes(rep, b)
	return true
}

// addSymbol reports false if f's enum lacks the number.
func (s *Shredder) addSymbol(f *field, rep uint8, number int32) bool {
	symbol, ok := f.symbols[number]
	if ok {
		f.vector.AddBytes(rep, symbol)
		s.entries += len(symbol) / 8
	}
	return ok
}

// charge counts work that the input's length does not bound.
func (s *Shredder) charge(f *field, entries int) {
	s.entries += entries
	if s.entries > s.maxEntries {
		s.overBound = true
		s.stop(f, "too many entries")
	}
}

// chargeSpares counts the visits to a root's spare fields. Like its columns, they
// are the table's price for any value, and do not come out of the value's allowance.
func (s *Shredder) chargeSpares(root *field) {
	s.entries += root.spares
	s.maxEntries += root.spares
}

// undo takes back f's last instance, because a later one replaces it.
func (s *Shredder) undo(f *field) {
	for i := range f.leaves {
		f.leaves[i].Undo(f.node.Rep)
	}
	if f.parent != nil { // an echo has none, and no place
		s.dropPlace(f)
	}
	s.inexact = true
	s.charge(f, len(f.leaves)+f.spares)
}

// endStruct makes null the columns that f's schema does not have.
func (s *Shredder) endStruct(f *field, rep uint8) {
	for _, n := range f.others {
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			s.vectors[leaf].AddLevels(rep, n.Def-1)
		}
	}
}

// beginEntry returns the repetition level for the next entry of a list or map
// that has had f.count of them.
func (s *Shredder) beginEntry(f *field, rep uint8) uint8 {
	s.charge(f, len(f.leaves)+f.spares)
	if f.count++; f.count > 1 {
		return f.node.Rep + 1
	}
	return rep
}

// endMapEntry drops the last entry if it is incomplete or repeats a key.
// Engines refuse to read a map whose keys repeat.
func (s *Shredder) endMapEntry(f *field) {
	if !s.broken && !f.repeatsKey() {
		s.namePlace(f)
		return
	}
	s.dropPlace(f.children[1])
	s.misfit(f, "a key is repeated")
	for i := range f.leaves {
		f.leaves[i].Undo(f.node.Rep + 1)
	}
	f.count--
}

func (f *field) repeatsKey() bool {
	keys := &f.leaves[0]
	last := keys.Values() - 1
	first := last + 1 - f.count
	for i := first; i < min(last, first+smallMapKeys); i++ {
		if keys.Leaf.HoldsBytes && bytes.Equal(keys.At(i), keys.At(last)) || !keys.Leaf.HoldsBytes && keys.Numbers[i] == keys.Numbers[last] {
			return true
		}
	}
	if f.count <= smallMapKeys {
		f.keys = nil
		return false
	}
	var key string
	if keys.Leaf.HoldsBytes {
		key = string(keys.At(last))
	} else {
		key = string(le.AppendUint64(nil, uint64(keys.Numbers[last])))
	}
	if f.keys == nil {
		f.keys = map[string]struct{}{}
	}
	_, repeated := f.keys[key]
	f.keys[key] = struct{}{}
	return repeated
}

// endList marks a list or map that had no entries as empty.
func (f *field) endList(rep uint8) {
	if f.count == 0 {
		f.addLevels(rep, f.node.Def)
	}
}
