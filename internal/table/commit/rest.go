package commit

// Putting off the commits of a table that nobody loads. See index/rest.go.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// A resting table is read once in restLook, for retention's sake, and its files are committed once in restTurn.
	restLook = maxTidyEvery
	restTurn = 2 * restLook
	// maxRestingFiles of one band leave room below the number at which folding stops.
	maxRestingFiles = 12
	// maxRestingBytes in a turn are where a commit costs little beside its events, whose segments are kept until then.
	maxRestingBytes = 16 << 20
	// awakeFor is how long one load has a table committed at once.
	awakeFor = 10 * time.Minute

	// DuckDB reads a table as of the start of its transaction, which is before the commit that its load asks for.
	// So files that have waited are dated by their newest event, and those of the last recentFor get a
	// snapshot for each recentStep. A transaction that began before that is refused: see api/iceberg.
	recentFor  = 10 * time.Second
	recentStep = 2 * time.Second
)

// restPeriod numbers the periods of a length. Each table has its own phase, so that their work is spread evenly.
func (tb *table) restPeriod(at time.Time, length time.Duration) int64 {
	phase := int64(binary.BigEndian.Uint32(tb.id[:]))
	return (at.UnixMilli() + phase) / length.Milliseconds()
}

// isNewPeriod reports whether one has begun since a time, or that is nil.
func (tb *table) isNewPeriod(since *time.Time, length time.Duration) bool {
	return since == nil || tb.restPeriod(time.Now(), length) != tb.restPeriod(*since, length)
}

// suitsRest reports whether only engines would notice that t's files wait.
func (c *Committer) suitsRest(set *topic.Set, t *topic.Topic) bool {
	// Retention and compaction see only committed files.
	const long = 4 * index.MaxRest
	keepsLong := t.Config.Retention() >= long && t.Config.RetentionBytes() == topic.Unbounded
	compactsLate := !t.Config.Compacts() || t.Config.MaxCompactionLag() >= long
	isAwaited := t.Config.KeepsLatest() || c.Awaited != nil && c.Awaited(t.ID)
	return len(set.All()) > index.ManyTables && keepsLong && compactsLate && !isAwaited
}

// changesRows reports whether consumers are waiting for p.
func changesRows(p *index.Proposal) bool {
	return p.Rewrite != "" || p.Terms != nil || !p.Dropped.IsZero()
}

// mostOfABand returns how many of the proposals the band with most has.
func mostOfABand(keys []string) (most int) {
	counts := map[string]int{}
	for _, key := range keys {
		band := index.BandPrefixOf(key)
		counts[band]++
		most = max(most, counts[band])
	}
	return most
}

// putOff returns the proposals of a resting table that are to be committed now, and false if there is to be no commit.
func (tb *table) putOff(ctx context.Context, t *topic.Topic, state *index.Table, tidy bool) (due []*index.Proposal, commits bool) {
	if slices.ContainsFunc(state.Proposals, changesRows) || tidy && tb.mustTidy(ctx, t, state) {
		return state.Proposals, true
	}
	keys := make([]string, len(state.Proposals))
	for i, p := range state.Proposals {
		keys[i] = p.Key
	}
	isFull := mostOfABand(keys) >= maxRestingFiles
	if !isFull && !tb.isNewPeriod(tb.turnAt, restTurn) {
		return nil, false
	}
	// The recent files are left for the next turn, since each would cost a snapshot.
	recent := slices.IndexFunc(state.Proposals, tb.isRecent)
	if recent < 0 || isFull && mostOfABand(keys[recent:]) >= maxRestingFiles/2 {
		return state.Proposals, true
	}
	if recent == 0 {
		return nil, false
	}
	return state.Proposals[:recent], true
}

// mustTidy reports whether retention or DeleteRecords has work, for which consumers do not wait.
func (tb *table) mustTidy(ctx context.Context, t *topic.Topic, state *index.Table) bool {
	d := &draft{topic: t, base: state, edit: tb.Index.Edit(t, state.Root, tb.Cluster.NewName)}
	return tb.tidy(ctx, d) != nil || !d.expired.IsZero() || d.edit.RaisedStarts()
}

func (tb *table) isRecent(p *index.Proposal) bool {
	now := tb.Now()
	return !p.IsMerge() && (now.IsZero() || now.Sub(time.UnixMilli(p.Info.MaxCommit)) < recentFor)
}

// beginsSnapshot reports whether a file that has waited must not share the snapshot of those before it.
func (tb *table) beginsSnapshot(d *draft, p *index.Proposal) bool {
	return d.rest.Since != 0 && !d.appended.IsZero() && tb.isRecent(p) && p.Info.MaxCommit > d.appendedFromMs+recentStep.Milliseconds()
}

// decideRest notes in a draft whether it begins or ends its table's rest.
func (tb *table) decideRest(set *topic.Set, d *draft, leavesFiles bool) {
	var bytes int64
	for _, p := range d.done {
		if !p.IsMerge() {
			bytes += p.Info.Size
		}
	}
	span := max(tb.Now().Sub(time.UnixMilli(d.oldestMs)), Spacing)
	// The gap between the two limits keeps a table from going to and fro.
	inTurn := float64(bytes) * restTurn.Seconds() / span.Seconds()
	isSmall, isLarge := inTurn < maxRestingBytes/2, inTurn > maxRestingBytes

	switch suits := tb.suitsRest(set, d.topic); {
	case d.more:
	case d.rest == index.Rest{}:
		d.beginsRest = suits && bytes > 0 && isSmall && time.Since(tb.wantedAt) > awakeFor
	case leavesFiles && isLarge:
		tb.outgrewRest = true
	case !leavesFiles:
		d.endsRest = !d.rest.Holds() || !suits || isLarge || tb.outgrewRest
	}
}

// restOps returns what a draft's transaction does to the keys of the rest.
func (d *draft) restOps() []catalog.Op {
	switch {
	case d.beginsRest:
		return index.BeginRest(d.topic.ID)
	case d.endsRest:
		return index.EndRest(d.topic.ID)
	}
	return nil
}

// endRestAlone is for a draft that changes nothing else.
func (tb *table) endRestAlone(ctx context.Context, d *draft) error {
	_, err := tb.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(index.RootKey(tb.id), d.base.Root.Revision)},
		Then: d.restOps(),
	})
	return err
}

// noteRest takes a draft that has been carried out.
func (tb *table) noteRest(d *draft) {
	tb.turnAt = new(time.Now())
	tb.resting.Store(d.beginsRest || d.rest.Holds() && !d.endsRest)
	if d.endsRest {
		tb.outgrewRest = false
	}
}
