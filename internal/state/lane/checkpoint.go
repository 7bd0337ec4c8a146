package lane

import (
	"encoding/binary"
	"encoding/json"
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
	checkpointFormat = envelope.Format{Tag: "CK", Version: 3, Oldest: 1}
	spillFormat      = envelope.Format{Tag: "SP", Version: 1}
)

// A Checkpoint lets a lane's old entries leave the catalog. It names the
// producers' state at Position, and the trimmed entries that are not folded
// yet. The zero Checkpoint is a lane's before its first.
// See docs/internals/formats/checkpoint.md.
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
	// Gaps has, for each slot, the offset from which a restore may have lost acknowledged batches. See State.followsLoss.
	Gaps [Slots]record.Offset `json:"gaps,omitzero"`
	// Trimmed is the object with the entries that left the catalog last.
	// It is not among Objects, and is swept after a while. See Log.Trace.
	Trimmed      string         `json:"trimmed,omitzero"`
	TrimmedRange objstore.Range `json:"trimmed_range,omitzero"`
	// Carried are entries up to Position that have yet to be applied to Hot, oldest first.
	Carried []Extent `json:"carried,omitzero"`

	revision catalog.Revision
}

// Trail returns where the entries are that left the catalog last. See Log.ReadTrail.
func (c *Checkpoint) Trail() Extent { return Extent{c.Trimmed, c.TrimmedRange} }

func (c *Checkpoint) setTrail(at Extent) {
	c.Trimmed = at.Object
	c.TrimmedRange = at.Range
}

// HasHot reports whether there may be any producer in Hot and Carried.
func (c *Checkpoint) HasHot() bool {
	none, _ := appendProducers(nil, nil, nil, 0)
	return c.Hot.Range.Length > int64(len(none)) || len(c.Carried) > 0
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
func (f *Folded) Lacks(e *Entry) bool { return f.LacksAny(e.Filled(), e.Position) }

// LacksAny reports whether any of some slots is not folded as far as p.
func (f *Folded) LacksAny(slots SlotSet, p Position) bool {
	for slot, folded := range f {
		if slots.Has(Slot(slot)) && p > folded {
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
	for _, carried := range c.Carried {
		names = append(names, carried.Object)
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

// encode compresses, so that a whole band's checkpoints fit one transaction when each has hundreds of spills.
func (c *Checkpoint) encode() []byte {
	return checkpointFormat.Seal(envelope.AppendCompressed(nil, envelope.JSON(c)))
}

func (id ID) putCheckpoint(c *Checkpoint) catalog.Op {
	return catalog.Put(id.checkpointKey(), c.encode())
}

func decodeCheckpoint(item catalog.Item) (*Checkpoint, error) {
	c := &Checkpoint{revision: item.Revision}
	if item.Revision == 0 {
		return c, nil
	}
	if err := c.decode(item.Value); err != nil {
		return nil, fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	return c, nil
}

func (c *Checkpoint) decode(value []byte) error {
	text, version, err := checkpointFormat.OpenVersion(value)
	if err != nil {
		return err
	}
	const firstCompressed = 3
	if version >= firstCompressed {
		text, err = envelope.Decompress(text)
	}
	if err == nil {
		err = json.Unmarshal(text, c)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", envelope.ErrCorrupt, checkpointFormat.Tag, err)
	}
	return nil
}

// checkpointIn returns the lane's among items, which are in key order, or else the zero Item.
func (id ID) checkpointIn(items []catalog.Item) catalog.Item {
	i, found := slices.BinarySearchFunc(items, id.checkpointKey(), compareKey)
	if !found {
		return catalog.Item{}
	}
	return items[i]
}

func compareKey(item catalog.Item, key string) int { return strings.Compare(item.Key, key) }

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
	c, err := decodeCheckpoint(id.checkpointIn(items))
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
		s.gaps = c.Gaps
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
	im := &Image{lane: s.Lane, base: base, next: Checkpoint{Position: s.Head, Clock: s.Clock, Ends: s.Ends, ColdMs: base.ColdMs, Gaps: base.Gaps}}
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

func (u *upload) spill(entries []*Entry) (spill Spill) {
	data := binary.AppendUvarint(spillFormat.Begin(nil), uint64(len(entries)))
	for _, e := range entries {
		data = envelope.AppendBytes(data, e.ForReading().Encode())
		for slot, run := range e.Runs {
			if run.End > run.First {
				spill.Newest[slot] = e.Position
			}
		}
	}
	spill.Extent = u.add(spillFormat.End(data, 0))
	return spill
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

// QuietEntries is from how many entries on a band that has gone quiet gets a checkpoint.
const QuietEntries = 64
