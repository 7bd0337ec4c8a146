package lane

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder is where checkpoints' objects live in the bucket.
const Folder = "checkpoints/"

var (
	checkpointFormat = envelope.Format{Tag: "CK", Version: 2, Oldest: 1}
	spillFormat      = envelope.Format{Tag: "SP", Version: 1}
)

// A Checkpoint lets a lane's old entries leave the catalog. It names the
// producers' state at Position, and the trimmed entries that are not folded
// yet. The zero Checkpoint is a lane's before its first.
// See docs/formats/checkpoint.md.
type Checkpoint struct {
	Position Position `json:"Position"`
	Clock
	Ends [Slots]record.Offset `json:"Ends"`

	Hot    Extent    `json:"Hot"`
	Cold   []ColdRun `json:"Cold"`   // oldest first
	ColdMs int64     `json:"ColdMs"` // producers last heard before this BusyMs are in Cold
	Spills []Spill   `json:"Spills"` // oldest first

	// HotBelowID is above every id in Hot, and bounds who is held if that is lost. Zero says nothing.
	HotBelowID record.ProducerID `json:"hot_below_id,omitzero"`
	// Hold refuses the producers whose state is lost.
	Hold Hold `json:"Hold,omitzero"`
	// Trimmed is the object with the entries that left the catalog last.
	// It is not among Objects, and is swept after a while. See Log.Trace.
	Trimmed string `json:"trimmed,omitzero"`

	revision catalog.Revision
}

// HasHot reports whether there is any producer in Hot.
func (c *Checkpoint) HasHot() bool {
	none, _ := appendProducers(nil, nil, nil, 0)
	return c.Hot.Range.Length > int64(len(none))
}

// An Extent is a part of an object.
type Extent struct {
	Object string         `json:"Object"`
	Range  objstore.Range `json:"Range"`
}

// A Spill is entries that were trimmed before their tables had them.
type Spill struct {
	Extent
	Newest [Slots]Position `json:"Newest"` // the last entry with records for each slot
}

// last returns the position of the last entry in s that has records.
func (s *Spill) last() Position { return slices.Max(s.Newest[:]) }

// Folded says how far each slot of a lane is in its table.
type Folded [Slots]Position

// AllFolded is the progress of a slot whose records nobody needs.
const AllFolded Position = math.MaxUint64

// FoldedTo returns the progress in which slots are folded up to p, and the
// others are of no interest.
func FoldedTo(slots SlotSet, p Position) (f Folded) {
	for slot := range f {
		f[slot] = AllFolded
		if slots.Has(Slot(slot)) {
			f[slot] = p
		}
	}
	return f
}

// Lacks reports whether e has records that are not folded.
func (f *Folded) Lacks(e *Entry) bool {
	for slot, run := range e.Runs {
		if run.End > run.First && e.Position > f[slot] {
			return true
		}
	}
	return false
}

// LacksSpill reports whether s has records that are not folded.
func (f *Folded) LacksSpill(s Spill) bool {
	for slot, newest := range s.Newest {
		if newest > f[slot] {
			return true
		}
	}
	return false
}

// Objects returns the objects that c names. Segments are named by entries.
func (c *Checkpoint) Objects() (names []string) {
	if c.Hot.Object != "" {
		names = append(names, c.Hot.Object)
	}
	for _, run := range c.Cold {
		names = append(names, run.Object)
	}
	for _, spill := range c.Spills {
		names = append(names, spill.Object)
	}
	return names
}

// Behind returns the slots that wait for their table in at least n spills.
func (c *Checkpoint) Behind(folded *Folded, n int) (set SlotSet) {
	for slot := range Slots {
		count := 0
		for _, spill := range c.Spills {
			if spill.Newest[slot] > folded[slot] {
				count++
			}
		}
		if count >= n {
			set |= 1 << slot
		}
	}
	return set
}

// encode writes version 2 only for a Hold, which an older broker would overlook.
func (c *Checkpoint) encode() []byte {
	if c.Hold == (Hold{}) {
		return checkpointFormat.At(1).Marshal(c)
	}
	return checkpointFormat.Marshal(c)
}

func decodeCheckpoint(item catalog.Item) (*Checkpoint, error) {
	c := &Checkpoint{revision: item.Revision}
	if item.Revision == 0 {
		return c, nil
	}
	if err := checkpointFormat.Unmarshal(item.Value, c); err != nil {
		return nil, fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	return c, nil
}

// CheckpointPositions returns a function that tells the position of a lane's checkpoint
// among items. That is zero if the lane has none that can be read.
func CheckpointPositions(items []catalog.Item) func(ID) Position {
	positions := map[string]Position{}
	for _, item := range items {
		if c, err := decodeCheckpoint(item); err == nil {
			positions[item.Key] = c.Position
		}
	}
	return func(id ID) Position { return positions[id.checkpointKey()] }
}

// CheckpointIn returns the lane of a checkpoint's key, and its value.
func CheckpointIn(item catalog.Item) (ID, *Checkpoint, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(item.Key, CheckpointPrefix), 16, 32)
	if err != nil {
		return 0, nil, fmt.Errorf("%w: catalog key %q", envelope.ErrCorrupt, item.Key)
	}
	c, err := decodeCheckpoint(item)
	return ID(id), c, err
}

// SpillsIn returns the spills of a lane's checkpoint among items, which are in key order.
func SpillsIn(items []catalog.Item, id ID) ([]Spill, error) {
	i, found := slices.BinarySearchFunc(items, id.checkpointKey(), func(item catalog.Item, key string) int { return strings.Compare(item.Key, key) })
	if !found {
		return nil, nil
	}
	c, err := decodeCheckpoint(items[i])
	if err != nil {
		return nil, err
	}
	return c.Spills, nil
}

// Adopt lets go of the producers that c holds as cold. It does nothing if c is
// ahead of s.
func (s *State) Adopt(c *Checkpoint) {
	if c.Position <= s.Head {
		s.cold = c.Cold
		s.hold = c.Hold
		maps.DeleteFunc(s.hot, func(_ record.ProducerID, p *Producer) bool { return p.last.BusyMs < c.ColdMs })
		s.countPairs()
	}
}

// An Image is a State frozen for a checkpoint, so that the lane can move on
// while it is written.
type Image struct {
	lane      ID
	base      *Checkpoint
	next      Checkpoint
	hot, idle []byte
}

// Image freezes s, which has adopted base, as base's successor. Idle producers
// turn cold only when one is twice as idle as need be, so that runs are few.
func (s *State) Image(base *Checkpoint) *Image {
	im := &Image{lane: s.Lane, base: base, next: Checkpoint{Position: s.Head, Clock: s.Clock, Ends: s.Ends, ColdMs: base.ColdMs}}
	if base.Hold.Lasts(s.TimeMs) {
		im.next.Hold = base.Hold
	}
	idleMs := s.BusyMs - IdleAfter.Milliseconds()
	for _, p := range s.hot {
		if p.last.BusyMs < idleMs-IdleAfter.Milliseconds() {
			im.next.ColdMs = idleMs
		}
	}
	var hot, idle []record.ProducerID
	for _, id := range slices.Sorted(maps.Keys(s.hot)) {
		if s.hot[id].last.BusyMs < im.next.ColdMs {
			idle = append(idle, id)
		} else {
			hot = append(hot, id)
		}
	}
	im.next.HotBelowID = idAbove(hot)
	im.hot, _ = appendProducers(make([]byte, 0, base.Hot.Range.Length*5/4), s.hot, hot, math.MaxInt)
	if len(idle) > 0 {
		im.idle, _ = appendProducers(nil, s.hot, idle, math.MaxInt)
	}
	return im
}

// idAbove returns an id above all of some that are in order, and never zero.
func idAbove(ids []record.ProducerID) record.ProducerID {
	if len(ids) == 0 {
		return 1
	}
	return min(ids[len(ids)-1], math.MaxInt64-1) + 1
}

// Stage uploads an Image, and returns the checkpoint with the transaction that
// installs it and trims the catalog. The caller adds the conditions that guard
// the names which newName gave.
//
// entries are those in the catalog, as read with the Image's base. Entries
// since the base stay in the catalog until they are folded, so that spills are
// written only when a table is well behind.
func (l Log) Stage(ctx context.Context, im *Image, entries []*Entry, folded *Folded, newName func() string) (*Checkpoint, catalog.Txn, error) {
	next := im.next
	var trim Position
	var trimmed, spilled []*Entry
	for _, e := range entries {
		lacked := folded.Lacks(e)
		if e.Position >= next.Position || lacked && e.Position > im.base.Position {
			break
		}
		trimmed = append(trimmed, e)
		trim = e.Position
		if lacked {
			spilled = append(spilled, e)
		}
	}

	object, data := Folder+newName(), im.hot
	next.Hot = Extent{object, objstore.Range{Length: int64(len(data))}}
	next.Spills = slices.DeleteFunc(slices.Clone(im.base.Spills), func(s Spill) bool { return !folded.LacksSpill(s) })
	if len(spilled) > 0 {
		var spill Spill
		spill, data = appendSpill(data, object, spilled)
		next.Spills = append(next.Spills, spill)
	}
	err := l.Store.Put(ctx, object, data)

	next.Cold = slices.DeleteFunc(slices.Clone(im.base.Cold), func(r ColdRun) bool { return forgettable(r.NewestMs, next.TimeMs) })
	if err == nil && im.idle != nil {
		next.Cold, err = l.addCold(ctx, next.Cold, im.idle, Folder+newName(), next.TimeMs)
	}

	next.Trimmed = im.base.Trimmed
	if err == nil && len(trimmed) > 0 {
		next.Trimmed = Folder + newName()
		err = l.Store.Put(ctx, next.Trimmed, encodeTrimmed(im.base.Trimmed, trimmed))
	}

	key := im.lane.checkpointKey()
	return &next, catalog.Txn{
		If: []catalog.Cond{catalog.Unchanged(key, im.base.revision)},
		Then: []catalog.Op{
			catalog.Put(key, next.encode()),
			catalog.Delete(catalog.Range{Start: im.lane.entryKey(0), End: im.lane.entryKey(trim + 1)}),
		},
	}, err
}

func appendSpill(data []byte, object string, entries []*Entry) (Spill, []byte) {
	spill, start := Spill{}, len(data)
	data = binary.AppendUvarint(spillFormat.Begin(data), uint64(len(entries)))
	for _, e := range entries {
		data = envelope.AppendBytes(data, e.ForReading().Encode())
		for slot, run := range e.Runs {
			if run.End > run.First {
				spill.Newest[slot] = e.Position
			}
		}
	}
	data = spillFormat.End(data, start)
	spill.Extent = Extent{object, objstore.Range{Offset: int64(start), Length: int64(len(data) - start)}}
	return spill, data
}

func decodeSpill(data []byte) ([]*Entry, error) {
	payload, err := spillFormat.Open(data)
	if err != nil {
		return nil, err
	}
	return readEntries(envelope.NewReader(payload))
}

// readEntries reads a count, and that many entries, which are all that is left of r.
func readEntries(r *envelope.Reader) (entries []*Entry, err error) {
	entries = make([]*Entry, r.Count())
	for i := range entries {
		if entries[i], err = DecodeEntry(r.Bytes()); err != nil {
			return nil, err
		}
	}
	return entries, r.Close()
}
