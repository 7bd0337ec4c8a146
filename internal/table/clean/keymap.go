package clean

import (
	"bytes"
	"encoding/binary"
)

const (
	// An entry is a row's number, its partition, the length of its key, and the key.
	atPartition = 8
	atKeyLength = 10
	atKey       = 14

	// An entry's place is the number of its chunk and its offset there, in 16 bits each.
	chunkBytes = 1 << 16
	maxChunks  = 1<<16 - 1

	slotBytes = 8
	minSlots  = 1 << 8
	// keyOverhead is the most that a key takes beside its bytes: just after the slots have
	// doubled, while the old ones are still there.
	keyOverhead = atKey + 4*slotBytes
)

// A keyMap holds the number of the last row of each key, within some memory.
//
// It keeps the keys themselves, so two that share a hash are never taken for one. A Go map
// could not tell what it takes, and would give the garbage collector a pointer for each key.
type keyMap struct {
	// A slot has the low half of a key's hash, and then its entry's place, plus one. Zero is empty.
	slots  []uint64
	chunks [][]byte
	keys   int

	bytes, maxBytes int64
}

func newKeyMap(maxBytes int64) *keyMap {
	return &keyMap{slots: make([]uint64, minSlots), bytes: minSlots * slotBytes, maxBytes: maxBytes}
}

// find returns a key's entry, or else nil and the slot that it would take.
func (m *keyMap) find(hash uint64, partition int32, key []byte) (entry []byte, slot int) {
	mask := len(m.slots) - 1
	for slot = int(uint32(hash)) & mask; m.slots[slot] != 0; slot = (slot + 1) & mask {
		if uint32(m.slots[slot]>>32) != uint32(hash) {
			continue
		}
		place := uint32(m.slots[slot]) - 1
		entry = m.chunks[place/chunkBytes][place%chunkBytes:]
		held := entry[atKey:][:binary.LittleEndian.Uint32(entry[atKeyLength:])]
		if binary.LittleEndian.Uint16(entry[atPartition:]) == uint16(partition) && bytes.Equal(held, key) {
			return entry, slot
		}
	}
	return nil, slot
}

func (m *keyMap) has(hash uint64, partition int32, key []byte) bool {
	entry, _ := m.find(hash, partition, key)
	return entry != nil
}

// noRow is what put returns for a new key.
const noRow = -1

// put makes row the last of its key, and returns the one that was. It fails if there is no room.
// There always is for the first key.
func (m *keyMap) put(hash uint64, partition int32, key []byte, row int64) (earlier int64, ok bool) {
	entry, slot := m.find(hash, partition, key)
	if entry != nil {
		earlier = int64(binary.LittleEndian.Uint64(entry))
		binary.LittleEndian.PutUint64(entry, uint64(row))
		return earlier, true
	}
	if m.keys >= len(m.slots)/4*3 {
		if !m.double() {
			return noRow, false
		}
		_, slot = m.find(hash, partition, key)
	}
	if !m.makeRoom(atKey + len(key)) {
		return noRow, false
	}
	last := len(m.chunks) - 1
	chunk := m.chunks[last]
	m.slots[slot] = hash<<32 | uint64(last*chunkBytes+len(chunk)+1)
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(row))
	chunk = binary.LittleEndian.AppendUint16(chunk, uint16(partition))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(len(key)))
	m.chunks[last] = append(chunk, key...)
	m.keys++
	return noRow, true
}

// makeRoom lets the last chunk take an entry. One that is larger than a chunk gets its own.
func (m *keyMap) makeRoom(size int) bool {
	if last := len(m.chunks) - 1; last >= 0 && len(m.chunks[last])+size <= chunkBytes {
		return true
	}
	size = max(size, chunkBytes)
	if m.keys > 0 && (m.bytes+int64(size) > m.maxBytes || len(m.chunks) == maxChunks) {
		return false
	}
	m.chunks = append(m.chunks, make([]byte, 0, size))
	m.bytes += int64(size)
	return true
}

func (m *keyMap) double() bool {
	oldBytes := int64(len(m.slots)) * slotBytes
	if m.bytes+2*oldBytes > m.maxBytes {
		return false
	}
	slots := make([]uint64, 2*len(m.slots))
	mask := len(slots) - 1
	for _, held := range m.slots {
		if held == 0 {
			continue
		}
		slot := int(held>>32) & mask
		for slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		slots[slot] = held
	}
	m.slots = slots
	m.bytes += oldBytes
	return true
}
