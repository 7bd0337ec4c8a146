package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

func hasHoles(nodes []*Node) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool { return !n.Holes().IsZero() })
}

// checkRows makes sure that a file has an object exactly if it has rows.
func (n *Node) checkRows() error {
	if rows := n.Rows(); n.HasObject() != (rows > 0) {
		return fmt.Errorf("has %d rows in %d bytes", rows, n.Size)
	}
	return nil
}

// Hour returns the Iceberg partition of a file that has an object.
func (n *Node) Hour() int32 { return iceberg.HourOfAll(n.MinCommit, n.MaxCommit) }

// dateHoles gives a new file, whose commit times are still its rows', those of what it replaces.
// Holes keep the dates of their events: expiring sooner would put a consumer that is in one out of range.
// But the times also tell the file's Hour, so they stay within that.
func (n *Node) dateHoles(replaced *Node) {
	hour := n.Hour()
	n.MinCommit, n.MaxCommit = replaced.MinCommit, replaced.MaxCommit
	if n.HasObject() && hour != iceberg.AnyHour {
		firstMs, lastMs := iceberg.BoundsOf(hour)
		n.MinCommit, n.MaxCommit = max(n.MinCommit, firstMs), min(n.MaxCommit, lastMs)
	}
}

var errOtherRows = errors.New("does not hold the rows of the files that it replaces")

// checkReplaces makes sure that a file has exactly the offsets of its inputs, all
// of their holes, and the dropped ones besides.
func (n *Node) checkReplaces(inputs []*Node, dropped hole.Counts) error {
	if err := n.checkRows(); err != nil {
		return err
	}
	sum := summary(inputs)
	if len(n.Runs) != len(sum.Runs) {
		return errOtherRows
	}
	var added hole.Counts
	for i, run := range n.Runs {
		old := sum.Runs[i]
		more, keepsHoles := run.Holes.Minus(old.Holes)
		sameOffsets := run.Partition == old.Partition && run.First == old.First && run.End == old.End
		// The latest row may be among the dropped.
		timestampFits := run.MaxTimestamp == old.MaxTimestamp || !more.IsZero() && run.MaxTimestamp < old.MaxTimestamp
		if !sameOffsets || !keepsHoles || !timestampFits {
			return errOtherRows
		}
		added = added.Plus(more)
	}
	if added != dropped {
		return fmt.Errorf("turns rows into holes (%v), but is proposed with other ones (%v)", added, dropped)
	}

	sameTimes := n.MinCommit == sum.MinCommit && n.MaxCommit == sum.MaxCommit
	withinTimes := sum.MinCommit <= n.MinCommit && n.MaxCommit <= sum.MaxCommit
	// With holes, the oldest and the newest offsets may have no rows.
	timesFit := sameTimes || !n.HasObject() || withinTimes && !n.Holes().IsZero()
	if !timesFit {
		return errOtherRows
	}
	return nil
}

// Ranges returns the offsets that a table covers in each partition that ever had
// any, and their holes. It takes one GET at most.
func (r *Reader) Ranges(ctx context.Context, root *Root) (iceberg.Ranges, error) {
	chains, err := r.Chains(ctx, root)
	return rangesOf(chains), err
}

// RangesIfHoles returns what a snapshot of the table, as it is edited so far, must
// say about its ranges. That is nothing unless it has holes.
func (e *Edit) RangesIfHoles(ctx context.Context) (iceberg.Ranges, error) {
	if err := e.loadChains(ctx); err != nil {
		return nil, err
	}
	var chains []Chain
	holes := false
	for _, band := range slices.Sorted(maps.Keys(e.chains)) {
		c := e.chains[band]
		chains = append(chains, Chain{c.nodes, c.ends, c.firstPartition})
		holes = holes || hasHoles(c.nodes)
	}
	if !holes {
		return nil, nil
	}
	return rangesOf(chains), nil
}

func rangesOf(chains []Chain) (ranges iceberg.Ranges) {
	for _, c := range chains {
		sum := new(Node)
		if len(c.Nodes) > 0 {
			sum = summary(c.Nodes)
		}
		for i, end := range c.Ends {
			if end == 0 {
				continue
			}
			// A partition whose files have all expired has an empty range.
			r := iceberg.Range{Partition: c.FirstPartition + int32(i), First: end, End: end}
			if run, ok := sum.Run(r.Partition); ok {
				r.First, r.Holes = run.First, run.Holes
			}
			ranges = append(ranges, r)
		}
	}
	return ranges
}
