package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// maxWrites bounds how often one file is written because it brought new columns, other than those of schemas and of names that move.
const maxWrites = 3

// errNotNow means that a rewrite must wait for a later pass. It is no failure.
var errNotNow = errors.New("the compactor has no time for rewriting")

// A rewrite renders one file's rows and writes them again: shredded under the
// newest layout, and without those below starts.
//
// Like a merge it is only proposed, and commits only if its input is still the
// table's. So it may be repeated, abandoned or delayed at any point.
type rewrite struct {
	*Merger
	topic  *topic.Topic
	band   index.Band
	grower *fold.Grower
	file   *index.Node
	trim   // zero for a backfill

	yield func(context.Context) error
	in    *inputs // of the last writing, with its output
	spent int64   // bytes of events that were read, or their column entries if those are more
}

// A trim says which rows leave a file.
type trim struct {
	starts   index.Offsets
	outlived time.Duration // the table's own retention, if that is why
}

// rewriteAll does a plan's rewrites in their order, for one pass at most.
func (m *Merger) rewriteAll(ctx context.Context, t *topic.Topic, c *chain, grower *fold.Grower, p plan) error {
	deadline := time.Now().Add(m.passEvery())
	run := func(file *index.Node, trim trim, b *budget) error {
		if time.Now().After(deadline) {
			return errNotNow
		}
		r := rewrite{Merger: m, topic: t, band: c.band, grower: grower, file: file, trim: trim}
		return r.run(ctx, b)
	}

	var failures []error
	for _, file := range p.trims {
		// A later file cannot commit before this one has.
		if err := run(file, p.trim, m.trimming); err != nil {
			failures = append(failures, err)
			break
		}
		c.settled = min(c.settled, file.From) // it may now be small enough to merge
	}
	b, atOnce := m.backfilling, 1
	forNames := slices.ContainsFunc(p.backfills, func(n *index.Node) bool { return withholds(n, grower.Layout()) })
	if forNames {
		b, atOnce = m.naming, maxNamingRewrites
	}
	for i, err := range inOrder(p.backfills, atOnce, func(file *index.Node) error { return run(file, trim{}, b) }) {
		if errors.Is(err, errNotNow) {
			break
		}
		// A file that fails waits for the next round, and holds up no other.
		c.backfill.next = p.backfills[i].To
		if err == nil && forNames {
			c.turnsLeft = maxExtraTurns
		}
		if err != nil {
			failures = append(failures, err)
			c.backfill.failed = true
			c.failed = c.failed || c.backfill.failedBefore // so it is no first failure
		}
	}
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, errNotNow) })...)
}

// inOrder rewrites files, so many at once, and returns the error of each. It begins none after an errNotNow.
func inOrder(files []*index.Node, atOnce int, rewrite func(*index.Node) error) []error {
	errs := make([]error, len(files))
	var stopped atomic.Bool
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, file := range files {
		group.Go(func() error {
			errs[i] = errNotNow
			if !stopped.Load() {
				errs[i] = rewrite(file)
			}
			if errors.Is(errs[i], errNotNow) {
				stopped.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in errs
	return errs
}

func (r *rewrite) run(ctx context.Context, b *budget) error {
	trimming := r.starts != nil
	if !trimming && r.Busy() {
		return errNotNow
	}
	done, ok := b.admit(r.file.Size)
	if !ok {
		return errNotNow
	}
	defer func() { done(r.spent) }()
	if trimming && r.file.AllBelow(r.starts) {
		return r.propose(ctx, index.Trimmed, nil, tablefile.Info{})
	}

	// Trimming has a deadline, so it gives way as a merge does. Backfill has none.
	r.yield = r.yieldOrGiveUp
	if trimming {
		yielding := &yielder{merger: r.Merger}
		defer yielding.done()
		r.yield = yielding.yield
	}
	size := r.file.Size
	release, err := r.reserve(ctx, weight(r.file)+size/8+workingBytes(size), r.yield)
	if err != nil {
		return err
	}
	defer release()

	rewriter, info, err := r.writeSoundly(ctx)
	// Deleted rows must leave, even if the others cannot have the table's newer columns.
	if trimming && errors.Is(err, tablefile.ErrTooWide) {
		return r.trimOnly(ctx)
	}
	if err != nil {
		return fmt.Errorf("rewriting %s: %w", r.file.Object, err)
	}
	data := r.in.out
	switch {
	case trimming:
		return r.propose(ctx, index.Trimmed, data, info)
	// A file of format level 1 is worth replacing for its small row groups alone.
	case rewriter.Gained() > 0, len(info.Splits) < r.in.footers[0].RowGroups():
		return r.propose(ctx, index.Refilled, data, info)
	}
	return r.propose(ctx, index.Examined, nil, tablefile.Info{Layout: info.Layout, Refilled: info.Refilled, Rows: info.Rows, Counts: info.Counts, Stats: info.Stats})
}

// trimOnly proposes the file without its trimmed rows, and with the columns and cells that it has.
func (r *rewrite) trimOnly(ctx context.Context) error {
	layout, err := r.in.footers[0].Columns()
	if err != nil {
		return fmt.Errorf("trimming %s: %w", r.file.Object, err)
	}
	rewriter, err := r.copy(ctx, layout, tablefile.RewriteOptions{KeepCells: true})
	if err != nil {
		return fmt.Errorf("trimming %s: %w", r.file.Object, err)
	}
	_, info, err := rewriter.Finish()
	if err != nil {
		r.checker.Report(err)
		return fmt.Errorf("trimming %s: %w", r.file.Object, err)
	}
	// Its rows are as far behind as they were. The layout of a merged file does not tell that.
	typing := r.file.Typing
	info.Refilled = typing.OldestRefill
	if typing.Done < r.file.Rows() {
		info.Layout = typing.Oldest
	}
	return r.propose(ctx, index.Trimmed, r.in.out, info)
}

// writeSoundly writes the file until it reads back.
func (r *rewrite) writeSoundly(ctx context.Context) (*tablefile.Rewriter, tablefile.Info, error) {
	quarantine := new(tablefile.Quarantine)
	for {
		rewriter, err := r.write(ctx, quarantine)
		if err != nil {
			return nil, tablefile.Info{}, err
		}
		_, info, err := rewriter.Finish()
		r.checker.Report(err)
		if !quarantine.Retry(err) {
			return rewriter, info, err
		}
	}
}

// write puts the file's rows into a Rewriter. If they have members that should be
// columns, it adds those to the table and begins again.
func (r *rewrite) write(ctx context.Context, quarantine *tablefile.Quarantine) (*tablefile.Rewriter, error) {
	layout := r.grower.Layout()
	for try := 1; ; {
		var survey *shred.Survey
		if try < maxWrites {
			survey = r.grower.NewSurvey()
		}
		typing := r.file.Typing
		rewriter, err := r.copy(ctx, layout, tablefile.RewriteOptions{
			Survey: survey, Hidden: typing.Oldest == 0 && typing.Done < r.file.Rows(),
			Refill: typing.OldestRefill < layout.Refilled(), Quarantine: quarantine,
		})
		if err != nil || survey == nil || survey.Empty() {
			return rewriter, err
		}
		grown, err := r.grower.Grow(ctx, survey)
		if err != nil || grown.Version == layout.Version {
			return rewriter, err
		}
		if !grown.KnowsMoreSchemas(layout) && grown.Doubts() == layout.Doubts() && !survey.HasRespelled() {
			try++
		}
		layout = grown
	}
}

func (r *rewrite) copy(ctx context.Context, layout tablefile.Layout, options tablefile.RewriteOptions) (*tablefile.Rewriter, error) {
	r.in = nil // its memory is needed again
	in, err := r.open(ctx, []*index.Node{r.file})
	if err != nil {
		return nil, err
	}
	r.in = in
	options.Options, options.Out = r.optionsOf(r.topic), in
	options.Start, options.Pause = r.starts.At, ctx.Err
	rewriter, err := tablefile.NewRewriter(layout, options)
	if err != nil {
		return nil, err
	}
	footer := in.footers[0]
	var reads []tablefile.Read
	for i := range footer.Groups {
		if g := &footer.Groups[i]; rewriter.Needs(g) {
			reads = append(reads, tablefile.Read{Group: g})
		}
	}
	if err := in.fetch(ctx, reads, r.file.Size/8+footersBytes(r.file)); err != nil {
		return nil, err
	}
	// Rows that are mostly nulls are paid for by their entries.
	began := r.spent
	defer func() { r.spent = max(r.spent, began+rewriter.Work().Entries) }()

	for i := range footer.Groups {
		g := &footer.Groups[i]
		var data []byte
		if rewriter.Needs(g) {
			if err := r.yield(ctx); err != nil {
				return nil, err
			}
			data = in.next(tablefile.Read{Group: g})
			for _, run := range g.Runs {
				r.spent += run.Bytes
			}
		}
		if err := rewriter.Add(footer, i, data); err != nil {
			return nil, err
		}
	}
	return rewriter, nil
}

// yieldOrGiveUp stands still while folding needs the node. If that lasts, it gives
// up, so that folding gets the memory too.
func (r *rewrite) yieldOrGiveUp(ctx context.Context) error {
	for waited := time.Duration(0); r.Busy(); waited += yieldStep {
		if waited >= maxYield {
			return errNotNow
		}
		if err := backoff.Sleep(ctx, yieldStep); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *rewrite) propose(ctx context.Context, kind index.Rewrite, data []byte, info tablefile.Info) error {
	p := &index.Proposal{Band: r.band, Info: info, Replaces: []string{r.file.Object}, From: r.file.From, Rewrite: kind}
	p.OutlivedMs = r.outlived.Milliseconds()
	if err := r.offer(ctx, r.topic, p, data); err != nil {
		return err
	}
	r.rewrites.WithLabelValues(string(kind)).Inc()
	r.rewrittenBytes.WithLabelValues(string(kind)).Add(float64(r.spent))
	return nil
}
