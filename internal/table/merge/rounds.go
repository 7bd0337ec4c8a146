package merge

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
)

// Rewrites go through a chain in rounds, oldest file first. A round has a fixed
// aim and touches each file once, so however often a start moves or a layout grows,
// the cost is bounded by how often rounds begin.
//
// A round is only in its compactor's memory. What is still to do follows from the
// index, so another compactor just begins a new one.

const (
	// maxRewrites of one chain are planned in one pass.
	maxRewrites = 32

	// The rest between two rounds of backfill doubles, up to maxRest, for as long as
	// each is needed within calmAfter of when it could begin.
	maxRest   = time.Hour
	calmAfter = 10 * time.Minute
)

// A chainView is what one pass plans a chain from.
type chainView struct {
	reader *index.Reader
	root   *index.Root
	band   index.Band
	now    time.Time

	// What this pass has planned so far.
	merges [][]*index.Node
	trims  []*index.Node
}

// first returns the first files that want accepts. It must accept the pages above them too.
func (v chainView) first(ctx context.Context, want func(*index.Node) bool) (files []*index.Node, _ error) {
	for n, err := range v.reader.Walk(ctx, v.root, v.band, want) {
		if err != nil {
			return nil, err
		}
		if !want(n) {
			continue
		}
		files = append(files, n)
		if len(files) == maxRewrites {
			break
		}
	}
	return files, nil
}

// bounds returns the numbers of the chain's first file, and of its next.
func (v chainView) bounds(ctx context.Context) (begin, end index.Serial, _ error) {
	for n, err := range v.reader.Walk(ctx, v.root, v.band, func(*index.Node) bool { return false }) {
		if err != nil {
			return 0, 0, err
		}
		if end == 0 {
			begin = n.From
		}
		end = n.To
	}
	return begin, end, nil
}

// taken reports whether this pass has other plans for a file. Its turn comes in a later one.
func (v chainView) taken(n *index.Node) bool {
	within := func(files []*index.Node) bool {
		return slices.ContainsFunc(files, func(file *index.Node) bool { return file.Object == n.Object })
	}
	return within(v.trims) || slices.ContainsFunc(v.merges, within)
}

// A trimRound takes out the rows below the starts as they were when it began.
type trimRound struct {
	starts index.Offsets // nil between rounds
	nextAt time.Time     // no round begins before
}

// plan returns the files to trim now, in the order in which they must commit, and
// reports whether any are left for later. Rounds begin at least every apart.
func (r *trimRound) plan(ctx context.Context, v chainView, every time.Duration) (files []*index.Node, pending bool, err error) {
	current, err := v.reader.Starts(ctx, v.root)
	if err != nil || len(current) == 0 {
		return nil, false, err
	}
	if r.starts != nil {
		if files, err = v.first(ctx, func(n *index.Node) bool { return n.HasBelow(r.starts) }); err != nil {
			return nil, true, err
		}
	}
	if len(files) == 0 {
		r.starts = nil
		files, err = v.first(ctx, func(n *index.Node) bool { return n.HasBelow(current) })
		if err != nil || len(files) == 0 || v.now.Before(r.nextAt) {
			return nil, len(files) > 0, err
		}
		r.starts = current
		r.nextAt = v.now.Add(every)
	}
	// The committer drops a chain's first files whole, thousands at a time.
	begin, _, err := v.bounds(ctx)
	if err != nil || files[0].From == begin && files[0].AllBelow(r.starts) {
		return nil, true, err
	}
	if i := slices.IndexFunc(files, v.taken); i >= 0 {
		files = files[:i]
	}
	return files, true, nil
}

func withholds(n *index.Node, layout tablefile.Layout) bool {
	return n.Typing.Withholds(n.Rows(), layout)
}

// A backfillRound shreds again the files that are behind the layout, of those that
// the chain had when it began.
type backfillRound struct {
	next, end index.Serial // zero between rounds
	rest      time.Duration
	nextAt    time.Time // no round begins before

	failed, failedBefore bool // in this round, and in the last
}

// plan returns the files to shred again now, and reports whether any are left for
// later. The caller moves r.next past each file that it has tried.
func (r *backfillRound) plan(ctx context.Context, v chainView, layout tablefile.Layout, minRest time.Duration) (files []*index.Node, pending bool, err error) {
	due := func(n *index.Node) bool { return n.To > r.next && n.From < r.end && n.Behind(layout) && !v.taken(n) }
	if r.end > 0 {
		files, err = v.first(ctx, due)
		if err != nil || len(files) > 0 {
			return files, true, err
		}
		r.next, r.end = 0, 0
		r.failedBefore, r.failed = r.failed, false
		r.rest = min(max(2*r.rest, minRest), maxRest)
		r.nextAt = v.now.Add(r.rest)
	}

	behind, err := v.first(ctx, func(n *index.Node) bool { return n.Behind(layout) })
	if err != nil || len(behind) == 0 || v.now.Before(r.nextAt) {
		return nil, len(behind) > 0, err
	}
	if v.now.Sub(r.nextAt) > calmAfter {
		r.rest = 0
	}
	if _, r.end, err = v.bounds(ctx); err != nil {
		return nil, true, err
	}
	files, err = v.first(ctx, due)
	return files, true, err
}
