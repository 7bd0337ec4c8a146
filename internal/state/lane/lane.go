// Package lane holds the commit order of the stream, and the rules for
// extending it.
//
// A lane is a list of entries in the catalog. Each says which bytes of a
// segment became which offsets, for up to Slots partitions at once.
//
// Invariants:
//
//   - Positions are dense, from 1. Entries never change.
//   - Entries are trimmed from the front only, and the newest never is. So
//     "nothing at or after position n" proves that n was never written, which
//     "no key n" would not.
//   - The checkpoint is at or after the last trimmed entry, and its spills hold
//     every trimmed entry that some table still lacks.
//   - A slot belongs to one partition for ever, even after its topic is deleted.
package lane

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// An ID names a lane. IDs are never reused.
type ID uint32

// A Position numbers a lane's entries from 1. Zero is "before the first".
type Position uint64

// A Slot is a partition's place in its lane.
type Slot uint8

// Slots is the number of partitions that share a lane. It is part of the
// stored formats.
const Slots = 20

// A SlotSet has one bit for each slot.
type SlotSet uint32

// Has reports whether slot is in s.
func (s SlotSet) Has(slot Slot) bool { return s&(1<<slot) != 0 }

// The catalog prefixes of all lanes. Each is followed by a lane's ID.
const (
	EntryPrefix      = "entry/"
	CheckpointPrefix = "checkpoint/"
)

const (
	idDigits       = 8
	positionDigits = 12
)

func (id ID) entryPrefix() string { return fmt.Sprintf("%s%08x/", EntryPrefix, uint32(id)) }

func (id ID) entryKey(p Position) string {
	return fmt.Sprintf("%s%08x/%012x", EntryPrefix, uint32(id), uint64(p))
}

func (id ID) checkpointKey() string { return fmt.Sprintf("%s%08x", CheckpointPrefix, uint32(id)) }

// After returns the keys of the entries after position p.
func (id ID) After(p Position) catalog.Range {
	r := catalog.Prefix(id.entryPrefix())
	r.Start = id.entryKey(p + 1)
	return r
}

// Entries returns the keys of all entries of the lanes from first to last.
func Entries(first, last ID) catalog.Range {
	return catalog.Range{Start: first.entryPrefix(), End: catalog.Prefix(last.entryPrefix()).End}
}

// Newest returns the key, without its value, of the lane's newest entry. That
// entry alone tells where all of the lane's partitions end.
func (id ID) Newest() catalog.Range {
	r := id.After(0)
	r.Reverse, r.Limit, r.KeysOnly = true, 1, true
	return r
}

// maxMissed bounds the entries that one failed Append reads.
const maxMissed = 256

// Append returns the step that adds encoded entries after position head, or
// else reads the entries that are there instead. With no entries it only
// confirms that head is the newest.
func (id ID) Append(head Position, entries [][]byte) catalog.Part {
	later := id.After(head)
	part := catalog.Part{If: []catalog.Cond{catalog.Empty(later)}, Else: later}
	part.Else.Limit = maxMissed
	for i, e := range entries {
		part.Then = append(part.Then, catalog.Put(id.entryKey(head+1+Position(i)), e))
	}
	return part
}

// Drop returns the deletions that remove a lane whose topics are all deleted.
func (id ID) Drop() []catalog.Op {
	return []catalog.Op{catalog.Delete(id.After(0)), catalog.Delete(catalog.Key(id.checkpointKey()))}
}

// IDs are the lanes from First up to End, which is not among them.
type IDs struct{ First, End ID }

// Traces returns small reads that are all empty once the lanes are dropped.
func (ids IDs) Traces() []catalog.Range {
	return []catalog.Range{
		{Start: ids.First.entryPrefix(), End: ids.End.entryPrefix(), Limit: 1, KeysOnly: true},
		{Start: ids.First.checkpointKey(), End: ids.End.checkpointKey(), Limit: 1, KeysOnly: true},
	}
}

// FirstTraced returns the first of the lanes that has a key, given what Traces read, or else End.
func (ids IDs) FirstTraced(traces [][]catalog.Item) ID {
	first := ids.End
	for _, item := range slices.Concat(traces...) {
		_, rest, _ := strings.Cut(item.Key, "/")
		id, err := strconv.ParseUint(rest[:min(len(rest), idDigits)], 16, 32)
		if err != nil {
			return ids.First // a damaged key hides what lies behind it
		}
		first = min(first, max(ID(id), ids.First))
	}
	return first
}

// ParseEntryKey returns the lane and position that an entry's key names.
func ParseEntryKey(key string) (ID, Position, error) {
	const atID = len(EntryPrefix)
	if len(key) == atID+idDigits+1+positionDigits {
		id, err1 := strconv.ParseUint(key[atID:atID+idDigits], 16, 32)
		p, err2 := strconv.ParseUint(key[atID+idDigits+1:], 16, 64)
		if err1 == nil && err2 == nil {
			return ID(id), Position(p), nil
		}
	}
	return 0, 0, fmt.Errorf("catalog key %q is not an entry's", key)
}
