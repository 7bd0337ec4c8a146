package index

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var proposalFormat = envelope.Format{Tag: "PR", Version: 4, Oldest: 1}

// maxProposalText leaves room in a transaction for a proposal's runs and moves.
const maxProposalText = catalog.MaxBytes / 2

// A Proposal offers one uploaded file to its table's next commit. It has either
// Moves or Replaces. The file is the only object that it keeps from the sweep.
//
// If its offsets are all holes, nothing is uploaded and Object is only a name.
type Proposal struct {
	Key      string           `json:"-"`
	Revision catalog.Revision `json:"-"`

	Band   Band           `json:"band"`
	Object string         `json:"object"`
	Info   tablefile.Info `json:"info"` // without the Runs' Bytes

	// Moves says which entries were folded into the file.
	Moves []Move `json:"-"`

	// Replaces names the files that were merged into it, in their chain's
	// order. The first of them begins at From.
	Replaces []string `json:"replaces,omitempty"`
	From     Serial   `json:"from,omitempty"`
	// Dropped counts the rows of those files that are holes in this one. Without
	// it, a file that lacks a row is refused.
	Dropped hole.Counts `json:"dropped,omitzero"`
	// Rewrite is set if it was made from one file, and not by merging.
	Rewrite Rewrite `json:"rewrite,omitempty"`
	// OutlivedMs is set if the rows that were trimmed are known to be older than that.
	// A release that does not know it refuses the trim if the table has a retention of its own.
	OutlivedMs int64 `json:"outlived_ms,omitempty"`
	// Terms is set if it comes from compaction, and Cleaning if it ends a pass of that.
	Terms    *Terms    `json:"terms,omitempty"`
	Cleaning *Cleaning `json:"cleaning,omitempty"`
}

// A Move takes a table's position in a lane from From to To.
type Move struct {
	Lane     lane.ID
	From, To lane.Position
	// Events is how many the table's partitions in the lane ever had, as entry
	// To tells. It exposes a lost entry even in partitions that the file lacks.
	Events int64
}

// FileName returns the object name of a topic's table file, given a new name.
func FileName(id topic.ID, name string) string {
	return snapshot.Folder(id) + "data/" + name + ".parquet"
}

// IsMerge reports whether the file holds rows that the table has already.
func (p *Proposal) IsMerge() bool { return len(p.Replaces) > 0 }

func (p *Proposal) continues(folded func(lane.ID) lane.Position) bool {
	for _, m := range p.Moves {
		if m.From != folded(m.Lane) || m.To <= m.From || BandOf(m.Lane) != p.Band {
			return false
		}
	}
	return len(p.Moves) > 0
}

// HasObject reports whether there is a file to upload, and to put in a manifest.
func (p *Proposal) HasObject() bool { return p.Info.Size > 0 }

// DataFile describes p's file for a manifest. p must have an object.
func (p *Proposal) DataFile() iceberg.DataFile {
	return iceberg.DataFile{
		Object: p.Object, Hour: iceberg.HourOfAll(p.Info.MinCommit, p.Info.MaxCommit),
		Size: p.Info.Size, Rows: p.Info.Rows, Splits: p.Info.Splits, Stats: p.Info.Stats,
	}
}

// file returns the Node of p's file, without its place in the chain.
func (p *Proposal) file() *Node {
	n := &Node{
		Object: p.Object, Size: p.Info.Size, Footer: objstore.Range(p.Info.Footer),
		MinCommit: p.Info.MinCommit, MaxCommit: p.Info.MaxCommit, Runs: make([]Run, len(p.Info.Runs)),
		Typing: TypingOf(&p.Info),
	}
	for i, r := range p.Info.Runs {
		n.Runs[i] = Run{Partition: r.Partition, First: r.First, End: r.End, MaxTimestamp: r.MaxTimestamp, Holes: r.Holes}
	}
	return n
}

// encode packs the runs and the moves, which are most of a proposal, and leaves
// the rest to JSON.
func (p *Proposal) encode() []byte {
	rest := *p
	rest.Info.Runs = nil
	text := rest.fittingJSON()
	file := p.file()
	format := proposalFormat
	sections := appendHoles(nil, []*Node{file})
	switch {
	case p.Terms != nil: // it needs the newest version
	case p.Info.Refilled > 0:
		format = format.At(3)
	case len(sections) == 0 && p.Rewrite == "":
		format = format.At(1)
	default:
		format = format.At(2)
	}
	b := envelope.AppendBytes(format.Begin(nil), text)
	b = new(runCodec).append(b, file.Runs, p.Info.MaxCommit)
	b = binary.AppendUvarint(b, uint64(len(p.Moves)))
	for _, m := range p.Moves {
		b = binary.AppendUvarint(b, uint64(m.Lane))
		b = binary.AppendUvarint(b, uint64(m.From))
		b = binary.AppendUvarint(b, uint64(m.To))
		b = binary.AppendUvarint(b, uint64(m.Events))
	}
	return format.End(append(b, sections...), 0)
}

// fittingJSON takes hints out of p until it fits maxProposalText. Engines do without
// them, while a proposal that the catalog refuses would stop its table for ever.
// What is left is bounded by the columns that a table may have.
func (p *Proposal) fittingJSON() []byte {
	text := envelope.JSON(p)
	if len(text) > maxProposalText {
		p.Info.Splits = nil
		text = envelope.JSON(p)
	}
	if len(text) > maxProposalText {
		p.Info.Stats = slices.Clone(p.Info.Stats)
		for i := range p.Info.Stats {
			p.Info.Stats[i].Lower, p.Info.Stats[i].Upper = nil, nil
		}
		text = envelope.JSON(p)
	}
	return text
}

func decodeProposal(data []byte) (*Proposal, error) {
	payload, version, err := proposalFormat.OpenVersion(data)
	if err != nil {
		return nil, err
	}
	p, in := new(Proposal), envelope.NewReader(payload)
	if err := json.Unmarshal(in.Bytes(), p); err != nil {
		return nil, fmt.Errorf("%w: %v", envelope.ErrCorrupt, err)
	}
	file := &Node{Runs: new(runCodec).read(in, p.Info.MaxCommit)}
	for range in.Count() {
		p.Moves = append(p.Moves, Move{
			Lane: lane.ID(in.AtMost(math.MaxUint32)),
			From: lane.Position(in.Uvarint()), To: lane.Position(in.Uvarint()),
			Events: in.AtMost(math.MaxInt64),
		})
	}
	if version > 1 {
		for tag, section := range in.Sections() {
			if tag == holesSection {
				readHoles(section, []*Node{file})
			}
		}
	}
	p.Info.Runs = file.FileRuns()
	return p, in.Close()
}

// FileRuns returns n's runs as a table file has them, but without their Bytes.
func (n *Node) FileRuns() []tablefile.Run {
	runs := make([]tablefile.Run, len(n.Runs))
	for i, r := range n.Runs {
		runs[i] = tablefile.Run{Partition: r.Partition, First: r.First, End: r.End, MaxTimestamp: r.MaxTimestamp, Holes: r.Holes}
	}
	return runs
}
