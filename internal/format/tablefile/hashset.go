package tablefile

import "math/bits"

// A hashSet remembers values by their hashes. It takes a fraction of the time of a
// Go map, which hashes them again and grows in small steps: see journal/placed-sum.md.
type hashSet struct {
	slots []uint64 // open-addressed, and at most half full; zero is an empty one
	count int
}

func hashOf(k key) uint64 { return max(k.hash(), 1) }

// reserve makes room for n more values.
func (s *hashSet) reserve(n int) {
	if 2*(s.count+n) < len(s.slots) {
		return
	}
	old := s.slots
	s.slots = make([]uint64, 1<<bits.Len(uint(4*(s.count+n))))
	for _, hash := range old {
		if hash != 0 {
			*s.slotOf(hash) = hash
		}
	}
}

// add needs room that was reserved.
func (s *hashSet) add(k key) {
	hash := hashOf(k)
	*s.slotOf(hash) = hash
	s.count++
}

func (s *hashSet) has(k key) bool { return s.count > 0 && *s.slotOf(hashOf(k)) != 0 }

// slotOf returns the slot that has a hash, or the empty one where it belongs.
func (s *hashSet) slotOf(hash uint64) *uint64 {
	for at := hash; ; at++ {
		slot := &s.slots[at&uint64(len(s.slots)-1)]
		if *slot == 0 || *slot == hash {
			return slot
		}
	}
}
