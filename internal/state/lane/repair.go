package lane

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// RemakePrefix is followed by a lane whose checkpoint is damaged. A broker that
// has that lane's producers in memory writes a new one at once. It is a hint.
const RemakePrefix = "remake/"

// RemakeKey returns the key that asks for a new checkpoint of the lane.
func (id ID) RemakeKey() string { return fmt.Sprintf("%s%08x", RemakePrefix, uint32(id)) }

// ParseRemakeKey reverses RemakeKey.
func ParseRemakeKey(key string) (ID, bool) {
	id, err := strconv.ParseUint(strings.TrimPrefix(key, RemakePrefix), 16, 32)
	return ID(id), err == nil
}

// A Repair builds the successor of a checkpoint that names damaged objects.
//
// Invariant: the result has each producer's newest state, or none of it. A stale
// state is worse than none, since it would take a retry for the next batch.
type Repair struct {
	lane    ID
	base    *Checkpoint
	entries []*Entry
	next    Checkpoint

	newest *BandEntry
	hot    []byte // replaces the base's, unless it is nil
	fences bool   // an entry is appended after newest

	respilled map[Spill][]*Entry // what is to be written in the place of each
	staged    map[Spill]Spill    // and where that has been written
}

// NewRepair begins one for a lane of b. Call ReadClaims before DeriveHot or HoldHot.
func NewRepair(id ID, b *BandLog) *Repair {
	c, entries := b.Lane(id)
	m := &Repair{lane: id, base: c, entries: entries, next: *c, newest: b.Newest()}
	m.next.Spills = slices.Clone(c.Spills)
	return m
}

// ReadClaims gives the lane's lean entries their producers, as far as it can. Its error is that of Log.Whole.
func (m *Repair) ReadClaims(ctx context.Context, log Log) (err error) {
	m.entries, err = log.Whole(ctx, m.entries)
	return err
}

// DeriveHot works out the checkpoint's producers from the entries in the catalog,
// and reports whether that gave all of them.
func (m *Repair) DeriveHot() bool {
	known, err := m.replay(m.base.Position)
	if err != nil {
		return false
	}
	// The known producers are some of those that were stored, each in the very
	// same state. So they take as many bytes only if they are all of them.
	data := known.encodeHot()
	whole := m.entries[0].isUnused() && !slices.ContainsFunc(m.entries, (*Entry).mayForget)
	asLong := len(m.base.Carried) == 0 && int64(len(data)) == m.base.Hot.Range.Length
	if !whole && !asLong {
		return false
	}
	m.hot = data
	return true
}

// HoldHot gives up the checkpoint's producers, but for those that the entries in
// the catalog tell all about, and holds the rest. No id from nextID on may have
// been handed out when the entries were read. damaged is the checkpoint's Hot object,
// one that it carries, or one with a later entry's claim.
func (m *Repair) HoldHot(nextID record.ProducerID, damaged string) error {
	if len(m.entries) == 0 {
		return fmt.Errorf("lane %d has a checkpoint but no entries", m.lane)
	}
	newest := m.entries[len(m.entries)-1]
	known, err := m.replay(newest.Position)
	if err != nil {
		return err
	}
	m.fences = true
	m.hot = known.encodeHot()
	m.next.Position, m.next.Clock, m.next.Ends = newest.Position, known.Clock, known.Ends
	m.next.HotBelowID = 0 // it has newer producers than the base
	m.next.Cold = nil     // any of them may have returned since it was written
	m.next.Hold = m.next.Hold.widened(min(nextID, m.storedBelow()), newest.TimeMs, damaged)
	return nil
}

// storedBelow returns an id above those of all the producers whose state is not in the
// entries. It spares the newer ones, such as the one whose first batch met the damage.
func (m *Repair) storedBelow() record.ProducerID {
	forgetsLater := func(e *Entry) bool { return e.Position > m.base.Position && e.mayForget() }
	if m.base.HotBelowID == 0 || slices.ContainsFunc(m.entries, forgetsLater) {
		return math.MaxInt64
	}
	below := m.base.HotBelowID
	for _, run := range m.base.Cold {
		below = max(below, idAbove([]record.ProducerID{run.MaxID}))
	}
	return below
}

// mayForget reports whether anybody's state may be another after e, for all that e tells.
// A repair or a restore has left it, or else its claim is lost.
func (e *Entry) mayForget() bool { return e.progress == nil && e.Filled() == 0 || e.Pointer != nil }

// HoldCold gives up one of the checkpoint's runs of idle producers, and holds
// them. The older runs go too, since it may have had newer states of theirs.
func (m *Repair) HoldCold(lost ColdRun) {
	end := slices.Index(m.next.Cold, lost) + 1
	for _, run := range m.next.Cold[:end] {
		m.next.Hold = m.next.Hold.widened(run.MaxID+1, run.NewestMs, lost.Object)
	}
	m.next.Cold = m.next.Cold[end:]
}

// Hold returns the one that the repaired lane will have.
func (m *Repair) Hold() Hold { return m.next.Hold }

// Release lets the held producers go on, as unknown ones.
func (m *Repair) Release() { m.next.Hold = Hold{} }

// DropSpill does without a spill that no table lacks.
func (m *Repair) DropSpill(lost Spill) {
	m.next.Spills = slices.DeleteFunc(m.next.Spills, func(s Spill) bool { return s == lost })
}

// Respill replaces a damaged spill with what the tables lack of it, if past provably has
// all of that. past is in order, and may have gaps. ends are the tables' end offsets.
func (m *Repair) Respill(lost Spill, past []*Entry, folded *Folded, ends [Slots]record.Offset) bool {
	var before Position // the entries up to here are other spills'
	if i := slices.Index(m.base.Spills, lost); i > 0 {
		before = m.base.Spills[i-1].last()
	}
	last := slices.IndexFunc(past, func(e *Entry) bool { return e.Position == lost.last() })
	if last < 0 {
		return false
	}
	first := last
	for first > 0 && past[first].Position > before+1 && past[first-1].Position == past[first].Position-1 {
		first--
	}
	oldest := past[first]
	for slot, newest := range lost.Newest {
		if newest <= folded[slot] {
			continue
		}
		// The position of a table that was idle can be far older than the catalog log.
		adjoins := oldest.Position <= max(before, folded[slot])+1 || oldest.Runs[slot].First <= ends[slot]
		if !adjoins {
			return false
		}
	}
	m.ReplaceSpill(lost, slices.DeleteFunc(slices.Clone(past[first:last+1]), func(e *Entry) bool { return !folded.Lacks(e) }))
	return true
}

// ReplaceSpill has a lost spill written again with entries that are known to be all that it needs.
func (m *Repair) ReplaceSpill(lost Spill, entries []*Entry) {
	if m.respilled == nil {
		m.respilled = map[Spill][]*Entry{}
	}
	m.respilled[lost] = entries
}

// Stage uploads what is new under a name from Cluster.NewName. Call it once, and then Txn.
func (m *Repair) Stage(ctx context.Context, store objstore.Store, name string) error {
	u := &upload{object: Folder + name}
	if m.hot != nil {
		m.next.Hot = u.add(m.hot)
		m.next.Carried = nil
	}
	m.staged = map[Spill]Spill{}
	for i, spill := range m.next.Spills {
		if entries, ok := m.respilled[spill]; ok {
			m.next.Spills[i] = u.spill(entries)
			m.staged[spill] = m.next.Spills[i]
		}
	}
	return u.put(ctx, store)
}

// Appends reports whether Txn adds an entry to the band.
func (m *Repair) Appends() bool { return m.fences }

// Txn returns the transaction that installs what was staged. The caller adds the guard for its name.
// The band's other lanes may be busy, so after a conflict call it again. It fails with
// catalog.ErrConflict once what it repairs has changed.
func (m *Repair) Txn(ctx context.Context, cat catalog.Reader) (catalog.Txn, error) {
	if err := m.catchUp(ctx, cat); err != nil {
		return catalog.Txn{}, err
	}
	next := m.next
	var step catalog.Part
	if m.fences {
		// A sequencer may still have the old state, and claim entries that make no sense without
		// it. This entry ends its term, and cannot be applied, so it loads the lane again.
		fence := m.newest.Band.next(m.newest, KindRepair, 0)
		fence.set(forgettingEntry(m.lane, next.Ends))
		next.Position = fence.Position
		step = fence.Band.Append(m.newest.Position, [][]byte{fence.Encode()})
	}
	return catalog.Txn{
		If:   append(step.If, catalog.Unchanged(m.lane.checkpointKey(), m.base.revision)),
		Then: append(step.Then, m.lane.putCheckpoint(&next)),
	}, nil
}

// catchUp moves a Repair past the band's later checkpoints, and one that fences past the other lanes' entries too.
func (m *Repair) catchUp(ctx context.Context, cat catalog.Reader) error {
	ranges := []catalog.Range{catalog.Key(m.lane.checkpointKey())}
	if m.fences {
		ranges = append(ranges, m.newest.Band.After(m.newest.Position))
	}
	view, err := cat.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return err
	}
	if view.First(0).Revision != m.base.revision {
		newer, err := decodeCheckpoint(view.First(0))
		if err != nil || !m.stillFits(newer) {
			return catalog.ErrConflict // the next look finds out what it is
		}
		m.rebase(newer)
	}
	entries, err := DecodeBandEntries(slices.Concat(view.Ranges[1:]...))
	if err != nil {
		return err
	}
	for _, e := range entries {
		if e.Filled(m.lane) != 0 {
			return catalog.ErrConflict
		}
		if e.Position > m.base.Position {
			m.next.Clock = m.next.after(e.Lane(m.lane))
		}
		m.newest = e
	}
	return nil
}

// stillFits reports whether a later checkpoint has all that m replaces just as the base has it.
// A busy band can make its checkpoints faster than a repair can look at one.
func (m *Repair) stillFits(newer *Checkpoint) bool {
	if newer.revision == 0 || newer.Hold != m.base.Hold || !slices.Equal(newer.Cold, m.base.Cold) {
		return false
	}
	if m.hot == nil {
		return true
	}
	carriedBefore := newer.Carried[:min(len(m.base.Carried), len(newer.Carried))]
	hasUnseenEvents := m.fences && newer.Position > m.newest.Position && newer.Ends != m.next.Ends
	return newer.Hot == m.base.Hot && slices.Equal(carriedBefore, m.base.Carried) && !hasUnseenEvents
}

// rebase makes m the successor of a checkpoint that it still fits.
func (m *Repair) rebase(newer *Checkpoint) {
	next := *newer
	next.Cold = m.next.Cold
	next.Hold = m.next.Hold
	next.Spills = m.repairedSpills(newer.Spills)
	switch {
	case m.fences:
		// Its producers are as of the lane's last event.
		next.Hot = m.next.Hot
		next.HotBelowID = m.next.HotBelowID
		next.Carried = nil
		next.Ends = m.next.Ends
		if newer.Position <= m.newest.Position {
			next.Clock = m.next.Clock
		}
	case m.hot != nil:
		// Its producers are as of the base.
		next.Hot = m.next.Hot
		next.Carried = slices.Concat(m.next.Carried, newer.Carried[len(m.base.Carried):])
	}
	m.base = newer
	m.next = next
}

// repairedSpills does to a later checkpoint's spills what m has done to those of the base.
func (m *Repair) repairedSpills(spills []Spill) (repaired []Spill) {
	for _, spill := range spills {
		isDropped := slices.Contains(m.base.Spills, spill) && !slices.Contains(m.next.Spills, spill)
		if again, isReplaced := m.staged[spill]; isReplaced {
			repaired = append(repaired, again)
		} else if !isDropped {
			repaired = append(repaired, spill)
		}
	}
	return repaired
}

// replay returns the lane's state at a position, with only those producers whose
// whole state is in one of the entries: they are new, or have returned.
func (m *Repair) replay(through Position) (*State, error) {
	s := NewState(m.lane)
	s.partial = true
	if len(m.entries) == 0 || m.base.Position > 0 && m.entries[0].Position > m.base.Position {
		return nil, fmt.Errorf("lane %d lacks the entry of its checkpoint", m.lane)
	}
	first := m.entries[0]
	s.Head = first.Position - 1
	for slot, run := range first.Runs {
		s.Ends[slot] = run.First
	}
	// The clock is known at the checkpoint, and is wound back to the first entry.
	elapsed := Clock{TimeMs: first.TimeMs}
	for _, e := range m.entries {
		if e.Position <= m.base.Position {
			elapsed = elapsed.after(e)
		}
	}
	s.Clock = Clock{TimeMs: first.TimeMs, BusyMs: m.base.BusyMs - elapsed.BusyMs}

	for _, e := range m.entries {
		if e.Position > through {
			break
		}
		if e.mayForget() {
			s.Head, s.Clock, s.Ends = e.Position, s.at(e.TimeMs), e.ends()
			clear(s.hot)
		} else if err := s.Apply(e); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(s.hot, func(_ record.ProducerID, p *Producer) bool { return p.last.BusyMs < m.base.ColdMs })
	return s, nil
}

func (s *State) encodeHot() []byte {
	data, _ := appendProducers(nil, s.hot, slices.Sorted(maps.Keys(s.hot)), math.MaxInt)
	return data
}
