// Package index holds each table's record in the catalog, and its file index:
// which table file has which offsets.
//
// A table is divided into bands of neighbouring lanes. A file never spans two,
// so each band's files form one chain, in offset order for all its partitions.
// Folding appends to a chain, merging replaces a stretch of it, rewriting replaces
// one file, and expiry cuts off its front.
//
// Invariants:
//
//   - Along a chain, each partition's runs join up without a gap or an overlap,
//     and the last one ends where the Root's position for the lane says.
//   - Each offset of a run is a row of its file, or is counted as a hole. No
//     proposal turns a hole into a row again, or changes its cause.
//   - A partition's start is at or after the first offset that has a file.
//   - A Root is the whole truth about its table. Pages never change, and one
//     that a newer Root has replaced may be swept: on objstore.ErrNotFound, read
//     the Root again.
//   - A layout is in the catalog before any file is written under it.
//
// See docs/internals/formats/index.md.
package index

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// BandLanes is the number of lanes in a band. It is part of the stored format.
const BandLanes = lane.BandLanes

// A Band is a run of lanes that are committed, folded, merged and indexed together.
type Band = lane.Band

// BandOf returns the band that a lane is in.
func BandOf(id lane.ID) Band { return id.Band() }

// A Serial numbers the files of a chain as they were folded.
type Serial uint64

// A Run is one partition's offsets from First up to, but without, End.
type Run struct {
	Partition    int32
	First, End   record.Offset
	MaxTimestamp int64 // of its rows, or hole.NoRows
	Holes        hole.Counts
}

// Rows returns the number of events in r.
func (r Run) Rows() int64 { return int64(r.End-r.First) - r.Holes.Total() }

// A Node is a table file, or a page that sums up a stretch of a chain. Nodes
// are shared, and must not be changed.
//
// A file that would be all holes is not stored. Its Node keeps the offsets, and
// has a name but no Size: see HasObject.
type Node struct {
	Object string
	Size   int64
	Footer objstore.Range // of a file: what tablefile.ParseFooter takes

	Height   int // zero for a file; a page's children are one lower
	Children int

	// The Node holds the rows of the folded files From up to, but without, To.
	From, To             Serial
	MinCommit, MaxCommit int64 // in milliseconds, of its rows and its holes
	Runs                 []Run // by partition

	Typing Typing
}

// IsFile reports whether n is a table file.
func (n *Node) IsFile() bool { return n.Height == 0 }

// HasObject reports whether n.Object is in the store, and is not only a name.
func (n *Node) HasObject() bool { return n.Size > 0 }

// Run returns n's offsets of a partition, if it has any.
func (n *Node) Run(partition int32) (Run, bool) {
	i, found := slices.BinarySearchFunc(n.Runs, partition, func(r Run, p int32) int { return cmp.Compare(r.Partition, p) })
	if !found {
		return Run{}, false
	}
	return n.Runs[i], true
}

// Rows returns the number of events in n.
func (n *Node) Rows() (rows int64) {
	for _, run := range n.Runs {
		rows += run.Rows()
	}
	return rows
}

// Holes returns those of all partitions.
func (n *Node) Holes() (holes hole.Counts) {
	for i := range n.Runs {
		if !n.Runs[i].Holes.IsZero() {
			holes = holes.Plus(n.Runs[i].Holes)
		}
	}
	return holes
}

// Offsets holds an offset for each partition from 0. It is shared, and must
// not be changed.
type Offsets []record.Offset

// At returns a partition's offset, which is zero beyond the end of o.
func (o Offsets) At(partition int32) record.Offset {
	if partition < 0 || int(partition) >= len(o) {
		return 0
	}
	return o[partition]
}

// Raised returns o, which the caller owns, with a partition's offset at least to.
func (o Offsets) Raised(partition int32, to record.Offset) Offsets {
	if short := int(partition) + 1 - len(o); short > 0 {
		o = append(o, make(Offsets, short)...)
	}
	o[partition] = max(o[partition], to)
	return o
}

// BandsInUse returns the bands that have a topic, in order.
func BandsInUse(topics *topic.Set) (bands []Band) {
	for _, id := range topics.LanesInUse() {
		bands = append(bands, BandOf(id))
	}
	return slices.Compact(bands)
}
