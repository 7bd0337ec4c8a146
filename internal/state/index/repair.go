package index

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// PausePrefix is followed by the ID of a table that compactors should not commit
// for now. It is a hint, by which a slow repair gets its turn at a busy table.
const PausePrefix = "pause/"

// PauseKey returns the key that pauses a table's commits.
func PauseKey(id topic.ID) string { return PausePrefix + id.String() }

// FileNode returns the Node of a table file, without its place in a chain.
func FileNode(object string, info tablefile.Info) *Node {
	return (&Proposal{Object: object, Info: info}).file()
}

// Children returns the nodes that a page holds.
func (r *Reader) Children(ctx context.Context, n *Node) ([]*Node, error) {
	p, err := r.page(ctx, n)
	if err != nil {
		return nil, err
	}
	return p.nodes, nil
}

// Head names the object that has each chain's newest nodes.
func (r *Root) Head() string { return r.head }

// A RepairedChain is all of one band's chain.
type RepairedChain struct {
	// Files keep their widths in serials, but are numbered anew. One without
	// serials counts as one folded file.
	Files []*Node
	// Ends has where each of the band's partitions ends.
	Ends map[int32]record.Offset
}

// A RepairPlan is the parts of a table that a repair puts in the place of the old.
type RepairPlan struct {
	Chains map[Band]RepairedChain
	Folded map[lane.ID]lane.Position // of the lanes whose records the Chains have gained
	Starts Offsets                   // unless nil
}

// Repair returns an Edit of root that is ready to Write. It reads nothing of what
// m replaces, so that may be damaged. It fails with ErrMismatch unless each new
// chain joins up and reaches its ends.
func (r *Reader) Repair(ctx context.Context, t *topic.Topic, root *Root, newName func() string, m RepairPlan) (*Edit, error) {
	e := r.Edit(t, root, newName)
	e.starts = m.Starts
	maps.Copy(e.folded, m.Folded)
	if len(m.Chains) == 0 {
		return e, nil
	}
	e.chains = map[Band]*chain{}
	for _, s := range root.sections {
		if _, replaced := m.Chains[s.band]; replaced {
			continue
		}
		p, err := r.section(ctx, root, s)
		if err != nil {
			return nil, err
		}
		e.chains[s.band] = &chain{p, s.firstPartition}
	}
	for band, repaired := range m.Chains {
		c, err := e.chain(ctx, band)
		if err != nil {
			return nil, err
		}
		if err := repaired.joins(); err != nil {
			return nil, fmt.Errorf("%w: band %d: %v", ErrMismatch, band, err)
		}
		for partition, end := range repaired.Ends {
			c.ends = c.ends.Raised(partition-c.firstPartition, end)
		}
		c.nodes, c.next = renumber(repaired.Files, e.nextSerial(ctx, band))
		e.forgetCleaning(c)
	}
	return e, nil
}

func (m RepairedChain) joins() error {
	ends := map[int32]record.Offset{}
	for _, file := range m.Files {
		for _, run := range file.Runs {
			if end, begun := ends[run.Partition]; begun && run.First != end {
				return fmt.Errorf("%s has partition %d from offset %d, but %d is next", file.Object, run.Partition, run.First, end)
			}
			ends[run.Partition] = run.End
		}
	}
	for partition, end := range ends {
		if end != m.Ends[partition] {
			return fmt.Errorf("the files end partition %d at offset %d, not at %d", partition, end, m.Ends[partition])
		}
	}
	return nil
}

// nextSerial returns a serial that no file of a band has had. Mergers and scrubbers
// remember how far they have come by serial, and would overlook new files that had
// lower ones.
func (e *Edit) nextSerial(ctx context.Context, band Band) (bound Serial) {
	s, ok := e.base.sectionOfBand(band)
	if !ok {
		return 0
	}
	if head, err := e.reader.section(ctx, e.base, s); err == nil {
		return head.next
	}
	// Each folded file took at least one entry.
	for id, position := range e.folded {
		if BandOf(id) == band {
			bound += Serial(position)
		}
	}
	return bound
}

// renumber returns copies of files whose serials join up, and end at or after least.
// Where only new files follow or replace old ones, all keep the serials that they had.
func renumber(files []*Node, least Serial) (_ []*Node, next Serial) {
	width := func(n *Node) Serial { return max(n.To-n.From, 1) }
	var total Serial
	for _, n := range files {
		total += width(n)
	}
	next = max(total, least)
	if len(files) > 0 && files[0].To > 0 {
		next = max(next, files[0].From+total)
	}

	files = slices.Clone(files)
	at := next - total
	for i, n := range files {
		numbered := *n
		numbered.From, numbered.To = at, at+width(n)
		files[i], at = &numbered, numbered.To
	}
	return files, next
}
