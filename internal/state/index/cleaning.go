package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// MaxTombstoneMarks bounds a Cleaning, which every commit of its chain writes again.
const MaxTombstoneMarks = 8

// Cleaning is how far compaction has come in a chain. It is shared, and must not be changed.
//
// Invariant: among a partition's rows before Clean, no key is there twice. So a
// tombstone there deletes nothing any more. The zero Cleaning claims nothing.
type Cleaning struct {
	// Basis changes with the rest, and whenever a repair may have brought rows back.
	Basis string   `json:"basis,omitempty"`
	Clean Boundary `json:"clean,omitzero"`
	// Marks date the tombstones before Clean, oldest first.
	Marks []TombstoneMark `json:"marks,omitempty"`
}

// A TombstoneMark says that the rows which the tombstones before a boundary delete
// had left the table by some time.
type TombstoneMark struct {
	Before  Boundary `json:"before"`
	SinceMs int64    `json:"since_ms"`
}

// A Boundary is an offset in each of a band's partitions.
type Boundary struct {
	FirstPartition int32   `json:"first_partition"`
	Offsets        Offsets `json:"offsets"` // from FirstPartition on
}

// At returns a partition's offset, which is zero if b does not have it.
func (b Boundary) At(partition int32) record.Offset {
	return b.Offsets.At(partition - b.FirstPartition)
}

// Covers reports whether all of n's offsets lie before b.
func (b Boundary) Covers(n *Node) bool {
	return !slices.ContainsFunc(n.Runs, func(r Run) bool { return r.End > b.At(r.Partition) })
}

// Past returns b, moved on so that it covers some files of its band.
func (b Boundary) Past(files []*Node) Boundary {
	b.Offsets = slices.Clone(b.Offsets)
	for _, file := range files {
		for _, run := range file.Runs {
			b.Offsets = b.Offsets.Raised(run.Partition-b.FirstPartition, run.End)
		}
	}
	return b
}

// Terms are what a proposal of compaction was decided on. It is stale once they no longer hold.
type Terms struct {
	Basis       string `json:"basis"`        // of the chain's Cleaning
	MinLagMs    int64  `json:"min_lag_ms"`   // the rows that it drops are at least this old
	TombstoneMs int64  `json:"tombstone_ms"` // the tombstones that it drops were kept for this long
}

// TermsOf returns the Terms of a compaction that begins now.
func TermsOf(config topic.Config, cleaning Cleaning) Terms {
	return Terms{
		Basis:       cleaning.Basis,
		MinLagMs:    config.MinCompactionLag().Milliseconds(),
		TombstoneMs: config.TombstoneRetention().Milliseconds(),
	}
}

// Hold reports whether what was decided on t may still be done.
func (t Terms) Hold(config topic.Config, cleaning Cleaning) bool {
	now := TermsOf(config, cleaning)
	return config.Compacts() && t.Basis == now.Basis && t.MinLagMs >= now.MinLagMs && t.TombstoneMs >= now.TombstoneMs
}

// Cleaning returns how far a band's chain is compacted, and where it ends.
func (r *Reader) Cleaning(ctx context.Context, root *Root, band Band) (_ Cleaning, ends Boundary, _ error) {
	s, ok := root.sectionOfBand(band)
	if !ok {
		return Cleaning{}, Boundary{}, nil
	}
	head, err := r.section(ctx, root, s)
	if err != nil {
		return Cleaning{}, Boundary{}, err
	}
	cleaning := head.cleaning
	cleaning.Clean.FirstPartition = s.firstPartition // even if nothing is clean yet
	return cleaning, Boundary{s.firstPartition, head.ends}, nil
}

// checkTerms refuses a proposal of compaction that was decided on what is no longer so.
func (e *Edit) checkTerms(c *chain, p *Proposal) error {
	if p.Terms != nil && !p.Terms.Hold(e.topic.Config, c.cleaning) {
		return ErrStale
	}
	return nil
}

// markCleaned ends a pass of compaction, whose last file is the given one.
func (e *Edit) markCleaned(c *chain, p *Proposal, last *Node) error {
	if p.Terms == nil || p.Cleaning == nil || len(p.Cleaning.Marks) > MaxTombstoneMarks {
		return fmt.Errorf("%w: %s does not say how far it has compacted", ErrMismatch, p.Object)
	}
	if err := e.checkTerms(c, p); err != nil {
		return err
	}
	endsElsewhere := func(r Run) bool {
		return p.Cleaning.Clean.At(r.Partition) != max(r.End, c.cleaning.Clean.At(r.Partition))
	}
	if slices.ContainsFunc(last.Runs, endsElsewhere) {
		return fmt.Errorf("%w: %s calls other offsets clean than it has compacted", ErrMismatch, p.Object)
	}
	c.cleaning = *p.Cleaning
	c.cleaning.Basis = e.newName()
	return nil
}

// forgetCleaning is for a chain that a repair has made anew, from sources that may have had
// superseded rows. All of it is compacted again, and no pass that was under way can end.
func (e *Edit) forgetCleaning(c *chain) {
	wasCompacted := slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Holes().Of(hole.Compacted) > 0 })
	if wasCompacted || e.topic.Config.Compacts() {
		c.cleaning = Cleaning{Basis: e.newName()}
	}
}

// appendCleaning appends the section with a chain's Cleaning, if it has one.
func appendCleaning(sections []byte, c Cleaning) []byte {
	if c.Basis == "" {
		return sections
	}
	body := envelope.AppendBytes(nil, c.Basis)
	body = binary.AppendUvarint(body, uint64(c.Clean.FirstPartition))
	body = appendOffsets(body, c.Clean.Offsets)
	body = binary.AppendUvarint(body, uint64(len(c.Marks)))
	for _, mark := range c.Marks {
		body = appendOffsets(body, mark.Before.Offsets)
		body = binary.AppendUvarint(body, uint64(mark.SinceMs))
	}
	return envelope.AppendSection(sections, cleaningSection, body)
}

func readCleaning(section *envelope.Reader) Cleaning {
	c := Cleaning{Basis: string(section.Bytes())}
	first := int32(section.AtMost(topic.MaxPartitions))
	c.Clean = Boundary{first, readOffsets(section)}
	for range section.AtMost(MaxTombstoneMarks) {
		c.Marks = append(c.Marks, TombstoneMark{Boundary{first, readOffsets(section)}, section.AtMost(math.MaxInt64)})
	}
	if c.Basis == "" {
		section.Fail()
	}
	return c
}
