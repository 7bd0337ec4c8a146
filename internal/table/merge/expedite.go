package merge

// retention.bytes cannot count files that await a merge: see expire.Sizes. So a chain
// that is over its limit by such files is merged at once, as far as it ever will be.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Stretches divides all of a chain's files into those that may yet become one.
func (m *Merger) Stretches(t *topic.Topic, band index.Band, files []*index.Node) [][]*index.Node {
	var from index.Serial
	if c, known := m.chains.Load(chainID{t.ID, band}); known {
		from = index.Serial(c.(*chain).mergesFrom.Load())
	}
	return m.policyOf(t).stretches(files, from)
}

// Expedite has a chain's next turn merge each of its Stretches.
func (m *Merger) Expedite(id topic.ID, band index.Band) {
	if c, known := m.chains.Load(chainID{id, band}); known {
		c.(*chain).expedite.Store(true)
	}
}

// stretches leaves each file before from by itself.
func (p Policy) stretches(files []*index.Node, from index.Serial) (all [][]*index.Node) {
	for len(files) > 0 {
		n := 1
		if files[0].To > from {
			n, _ = p.stretch(files, time.Time{}) // the time only tells whether it is closed
		}
		all = append(all, files[:n])
		files = files[n:]
	}
	return all
}

// takeExpedite reports whether this turn is an expedited one. No two in a row are, since they leave trimming and backfill no file.
func (c *chain) takeExpedite() bool {
	c.expedited = !c.expedited && c.expedite.Swap(false)
	return c.expedited
}

// allMerges returns the merges of a chain from some file on, whether or not they are due.
func (p Policy) allMerges(ctx context.Context, reader *index.Reader, root *index.Root, band index.Band, from index.Serial) ([][]*index.Node, error) {
	var files []*index.Node
	unsettled := func(n *index.Node) bool { return n.To > from }
	for n, err := range reader.Walk(ctx, root, band, unsettled) {
		if err != nil {
			return nil, err
		}
		if unsettled(n) {
			files = append(files, n)
		}
	}
	return slices.DeleteFunc(p.stretches(files, from), func(files []*index.Node) bool { return len(files) < 2 }), nil
}
