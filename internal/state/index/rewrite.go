package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
)

// A Rewrite says what a proposal has made of the one file that it replaces.
type Rewrite string

const (
	// Refilled has the same rows, and those with leftovers were shredded again.
	Refilled Rewrite = "refilled"
	// Examined has no object. Shredding again gained nothing, so the file stays, and
	// only takes the Typing of the proposal's Info.
	Examined Rewrite = "examined"
	// Trimmed is Refilled without some offsets that lie below their partitions'
	// starts. If that is all of them, it has no runs and no object.
	Trimmed Rewrite = "trimmed"
	// Cleaned has no object either. It ends a pass of compaction, of which the file is the last.
	Cleaned Rewrite = "cleaned"
)

// HasBelow reports whether any of n's offsets lie below their partitions' starts.
func (n *Node) HasBelow(starts Offsets) bool {
	return slices.ContainsFunc(n.Runs, func(r Run) bool { return r.First < starts.At(r.Partition) })
}

// AllBelow reports whether all of n's offsets lie below their partitions' starts.
func (n *Node) AllBelow(starts Offsets) bool {
	return !slices.ContainsFunc(n.Runs, func(r Run) bool { return r.End > starts.At(r.Partition) })
}

// Rewrite applies a proposal that has a Rewrite, and returns the file that it was made from.
func (e *Edit) Rewrite(ctx context.Context, p *Proposal) (*Node, error) {
	c, err := e.chain(ctx, p.Band)
	if err != nil {
		return nil, err
	}
	found, err := e.files(ctx, c.nodes, p.From, 1)
	if err != nil {
		return nil, err
	}
	if len(found) != 1 || !slices.Equal(p.Replaces, []string{found[0].Object}) {
		return nil, ErrStale
	}
	input, file := found[0], p.file()
	switch p.Rewrite {
	case Cleaned:
		return input, e.markCleaned(c, p, input)
	case Examined:
		file = new(*input)
		file.Typing = TypingOf(&p.Info)
	case Refilled:
		if err := file.checkReplaces(found, p.Dropped); err != nil {
			return nil, fmt.Errorf("%w: %s %v", ErrMismatch, p.Object, err)
		}
	case Trimmed:
		if !e.mayTrim(p) {
			return nil, ErrStale // the retention was set or raised while the file was being written
		}
		if err := e.checkTrim(ctx, c, input, file); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("%w: %s is a rewrite of the unknown kind %q", ErrMismatch, p.Object, p.Rewrite)
	}
	if len(file.Runs) == 0 {
		return input, e.remove(ctx, c, input)
	}
	if !file.Holes().IsZero() {
		file.dateHoles(input)
	}
	file.From, file.To = input.From, input.To
	return input, e.splice(ctx, c, file.From, file.To, []*Node{file})
}

// mayTrim reports whether the table's own retention, if it has one, lets go of the rows that p lacks.
func (e *Edit) mayTrim(p *Proposal) bool {
	config := e.topic.Config
	return !config.HasTableRetention() || p.OutlivedMs > 0 && config.TableRetention().Milliseconds() <= p.OutlivedMs
}

// checkTrim makes sure that file is input, less offsets that may leave the table:
// those below a start, and only from the very front of what it has of a partition.
func (e *Edit) checkTrim(ctx context.Context, c *chain, input, file *Node) error {
	starts, err := e.reader.Starts(ctx, e.base)
	if err != nil {
		return err
	}
	mismatch := func(err error) error { return fmt.Errorf("%w: %s %v", ErrMismatch, file.Object, err) }
	if err := file.checkRows(); err != nil {
		return mismatch(err)
	}
	if file.HasObject() && (file.MinCommit < input.MinCommit || file.MaxCommit > input.MaxCommit) {
		return mismatch(errOtherRows)
	}

	whole := summary(c.nodes)
	kept := 0
	for _, old := range input.Runs {
		first := old.End
		if run, ok := file.Run(old.Partition); ok {
			if !run.isSuffixOf(old) {
				return mismatch(errOtherRows)
			}
			first = run.First
			kept++
		}
		if first == old.First {
			continue
		}
		if start := starts.At(old.Partition); first > start {
			return mismatch(fmt.Errorf("begins partition %d at offset %d, beyond its start at %d", old.Partition, first, start))
		}
		if front, _ := whole.Run(old.Partition); front.First != old.First {
			return ErrStale // an earlier file has to be trimmed first, or there would be a gap
		}
	}
	if kept != len(file.Runs) {
		return mismatch(errOtherRows)
	}
	return nil
}

// isSuffixOf reports whether r could be what is left of whole when its front is cut off.
func (r Run) isSuffixOf(whole Run) bool {
	if r.First == whole.First {
		return r == whole
	}
	cutHoles, fewerHoles := whole.Holes.Minus(r.Holes)
	holesFit := fewerHoles && record.Offset(cutHoles.Total()) <= r.First-whole.First
	return r.First > whole.First && r.End == whole.End && holesFit && r.MaxTimestamp <= whole.MaxTimestamp
}

// remove takes a file out of its chain. A chain's numbers have no gaps, so the
// file before it takes over its numbers.
func (e *Edit) remove(ctx context.Context, c *chain, file *Node) error {
	if file.From == c.nodes[0].From {
		return e.splice(ctx, c, file.From, file.To, nil)
	}
	before, err := e.files(ctx, c.nodes, file.From-1, 1)
	if err != nil {
		return err
	}
	heir := *before[0]
	heir.To = file.To
	return e.splice(ctx, c, heir.From, heir.To, []*Node{&heir})
}
