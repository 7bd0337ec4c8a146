package merge

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/expire"
)

// A file expires with its newest event, so its span is how late its oldest can be. One that
// was merged or compacted before the retention was lowered, or folded after the compactors were away,
// can span more than the retention allows. It is cut: read, to raise the starts past its events
// that have expired. Trimming then treats those as it does the rows below any start.
//
// A table with a retention of its own does not follow the starts, so its file is cut by that retention too.
//
// The committer applies the rest of retention, but must not wait for a file to be read.

// spanSlack spares a file that was folded a moment later than was planned.
const spanSlack = 5 * time.Second

// cut cuts a chain's first unexpired file if that is due, and reports whether it may yet be.
func (m *Merger) cut(ctx context.Context, t *topic.Topic, c *chain, root *index.Root) (pending bool, _ error) {
	retention := t.Config.Retention()
	if retention == topic.Forever {
		return false, nil
	}
	now := m.Past()
	if now.IsZero() {
		return true, nil
	}
	cutoffMs := now.UnixMilli() - retention.Milliseconds()
	starts, err := m.Index.Starts(ctx, root)
	if err != nil {
		return true, err
	}
	file, cutoffMs, err := m.firstToCut(ctx, t.ID, root, c.band, starts, cutoffMs, c.cutMs, retention)
	if err != nil {
		return false, err
	}
	if due, pending := cutDue(file, c.cutMs, cutoffMs, retention); !due {
		return pending, nil
	}
	ends, err := m.expiredEnds(ctx, file, starts, cutoffMs)
	if err != nil {
		return true, fmt.Errorf("applying retention within %s: %w", file.Object, err)
	}
	deleter := expire.Deleter{Catalog: m.Catalog, Cluster: m.Cluster, Topics: m.Topics, Index: m.Index}
	raised, err := deleter.Expire(ctx, t.ID, ends, retention)
	if raised {
		c.cutMs = cutoffMs
	}
	return true, err
}

// cutDue reports whether a file that was last cut at lastMs is to be cut now, or else may yet be. file may be nil.
func cutDue(file *index.Node, lastMs, cutoffMs int64, retention time.Duration) (due, pending bool) {
	if file == nil || !file.HasObject() {
		return false, false
	}
	span := spanFor(retention)
	oldestMs := max(file.MinCommit, lastMs)
	if file.MaxCommit-oldestMs <= (span + spanSlack).Milliseconds() {
		return false, false
	}
	// Half of the time is left for the reading.
	return cutoffMs-oldestMs > (span / 2).Milliseconds(), true
}

// cutTable plans the trim of a chain's first unexpired file by the table's own retention, if that is due.
// Only rows below the starts may leave, since the stream is served from the same file.
func (m *Merger) cutTable(ctx context.Context, t *topic.Topic, c *chain, v chainView) (files []*index.Node, _ trim, pending bool, _ error) {
	retention := t.Config.TableRetention()
	if retention == topic.Forever {
		return nil, trim{}, false, nil
	}
	now := m.Past()
	if now.IsZero() {
		return nil, trim{}, true, nil
	}
	cutoffMs := now.UnixMilli() - retention.Milliseconds()
	file, cutoffMs, err := m.firstToCut(ctx, t.ID, v.root, c.band, nil, cutoffMs, 0, retention)
	if err != nil {
		return nil, trim{}, true, err
	}
	if due, pending := cutDue(file, 0, cutoffMs, retention); !due {
		return nil, trim{}, pending, nil
	}
	starts, err := m.Index.Starts(ctx, v.root)
	if err != nil {
		return nil, trim{}, true, err
	}
	begin, _, err := v.bounds(ctx)
	if err != nil || file.From != begin || !file.HasBelow(starts) || v.taken(file) {
		return nil, trim{}, true, err // the committer, the stream's cut or a merge comes first
	}
	// A trim that was not committed, or that the starts held back, is not tried again in every pass.
	if cutoffMs-c.tableCutMs <= (spanFor(retention) / 4).Milliseconds() {
		return nil, trim{}, true, nil
	}
	ends, err := m.expiredEnds(ctx, file, nil, cutoffMs)
	if err != nil {
		return nil, trim{}, true, fmt.Errorf("applying the table's retention within %s: %w", file.Object, err)
	}
	c.tableCutMs = cutoffMs
	expired := trim{starts: slices.Clone(starts), outlived: retention}
	for partition, start := range starts {
		expired.starts[partition] = min(start, ends[int32(partition)])
	}
	if !file.HasBelow(expired.starts) {
		return nil, trim{}, true, nil
	}
	return []*index.Node{file}, expired, true, nil
}

// firstToCut is firstKept by the time of events' commits. It also returns the cutoff for the times that files have.
func (m *Merger) firstToCut(ctx context.Context, id topic.ID, root *index.Root, band index.Band, starts index.Offsets,
	committedMs, lastCutMs int64, retention time.Duration,
) (_ *index.Node, cutoffMs int64, _ error) {
	file, err := m.firstKept(ctx, root, band, starts, committedMs)
	if due, _ := cutDue(file, lastCutMs, committedMs, retention); !due || err != nil {
		return file, committedMs, err
	}
	cutoffMs = m.Transactions.Cutoff(ctx, id, committedMs)
	if cutoffMs < committedMs {
		file, err = m.firstKept(ctx, root, band, starts, cutoffMs)
	}
	return file, cutoffMs, err
}

// firstKept returns a chain's first file that may have an event to keep, or nil.
// So the starts may pass all that lies before it.
func (m *Merger) firstKept(ctx context.Context, root *index.Root, band index.Band, starts index.Offsets, cutoffMs int64) (*index.Node, error) {
	kept := func(n *index.Node) bool { return n.MaxCommit >= cutoffMs && !n.AllBelow(starts) }
	for n, err := range m.Index.Walk(ctx, root, band, kept) {
		if err != nil || kept(n) {
			return n, err
		}
	}
	return nil, nil
}

// expiredEnds returns where each partition's first events in a file end, as far
// as all of them were committed before cutoffMs.
func (m *Merger) expiredEnds(ctx context.Context, file *index.Node, starts index.Offsets, cutoffMs int64) (map[int32]record.Offset, error) {
	yielding := &yielder{merger: m}
	defer yielding.done()
	release, err := m.reserve(ctx, weight(file)+workingBytes(file.Size), yielding.yield)
	if err != nil {
		return nil, err
	}
	defer release()

	in, err := m.open(ctx, []*index.Node{file})
	if err != nil {
		return nil, err
	}
	footer := in.footers[0]
	reads := make([]tablefile.Read, len(footer.Groups))
	for i := range footer.Groups {
		reads[i].Group = &footer.Groups[i]
	}
	if err := in.fetch(ctx, reads, 0); err != nil {
		return nil, err
	}

	ends := map[int32]record.Offset{}
	reached := map[int32]bool{} // an event that is kept
	want := func(run tablefile.Run) bool { return !reached[run.Partition] && run.End > starts.At(run.Partition) }
	visit := func(e *tablefile.Event) error {
		if e.CommitMillis >= cutoffMs {
			reached[e.Partition] = true
		}
		if !reached[e.Partition] {
			ends[e.Partition] = e.Offset + 1
		}
		return nil
	}
	for i, read := range reads {
		if !slices.ContainsFunc(read.Runs, want) {
			continue
		}
		if err := yielding.yield(ctx); err != nil {
			return nil, err
		}
		if err := footer.Decode(i, in.bytesOf(read), want, visit); err != nil {
			return nil, err
		}
	}
	return ends, nil
}
