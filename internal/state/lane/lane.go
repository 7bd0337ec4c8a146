// Package lane holds the commit order of the stream, and the rules for
// extending it.
//
// A band is a list of entries in the catalog. Each says which bytes of one segment
// became which offsets, for BandLanes lanes of Slots partitions. A lane sees each
// of its band's entries as one of its own, which may be empty.
//
// Invariants:
//
//   - A band's positions in the catalog are dense. Entries never change.
//   - Entries are trimmed from the front only, and the newest never is, until no lane
//     of the band can be used again. So "nothing at or after position n" proves that
//     n was never written, which "no key n" would not.
//   - The checkpoint of each lane that has had an offset is at or after the last trimmed
//     entry, and its spills hold every trimmed entry that some table still lacks.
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

// A Position numbers a band's entries from 1. Zero is "before the first".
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

// CheckpointPrefix is the catalog prefix of checkpoints. It is followed by a lane's ID.
const CheckpointPrefix = "checkpoint/"

const (
	idDigits       = 8
	positionDigits = 12
)

func (id ID) checkpointKey() string { return fmt.Sprintf("%s%08x", CheckpointPrefix, uint32(id)) }

func (id ID) dropCheckpoint() catalog.Op { return catalog.Delete(catalog.Key(id.checkpointKey())) }

// IDs are the lanes from First up to End, which is not among them.
type IDs struct{ First, End ID }

// wholeBands returns those from first up to end, all of whose lanes are among ids.
func (ids IDs) wholeBands() (first, end Band) {
	first = (ids.First + BandLanes - 1).Band()
	return first, max(first, ids.End.Band())
}

// Drop returns the deletions that remove one of some dead lanes. A band's entries go with its last lane, and only
// if all are dead. So a band that still has lanes to give out goes on from its position, and repeats no term.
func (ids IDs) Drop(id ID) []catalog.Op {
	drops := []catalog.Op{id.dropCheckpoint()}
	if first, _ := ids.wholeBands(); id.Band() >= first && id.InBand() == BandLanes-1 {
		drops = append(drops, catalog.Delete(id.Band().After(0)))
	}
	return drops
}

// Traces returns small reads that are all empty once the lanes are dropped.
func (ids IDs) Traces() []catalog.Range {
	first, end := ids.wholeBands()
	return []catalog.Range{
		{Start: first.prefix(), End: end.Key(0), Limit: 1, KeysOnly: true},
		{Start: ids.First.checkpointKey(), End: ids.End.checkpointKey(), Limit: 1, KeysOnly: true},
	}
}

// FirstTraced returns the first of the lanes that has a key, given what Traces read, or else End.
func (ids IDs) FirstTraced(traces [][]catalog.Item) ID {
	first := ids.End
	for _, item := range slices.Concat(traces...) {
		_, rest, _ := strings.Cut(item.Key, "/")
		number, err := strconv.ParseUint(rest[:min(len(rest), idDigits)], 16, 32)
		if err != nil {
			return ids.First // a damaged key hides what lies behind it
		}
		id := ID(number)
		if strings.HasPrefix(item.Key, BandPrefix) {
			id = Band(number).FirstLane()
		}
		first = min(first, max(id, ids.First))
	}
	return first
}
