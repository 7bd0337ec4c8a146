package cataloglog

// The catalog log of entries. Nobody who is answered waits for it, so it has log objects of its own,
// and a topic's or a group's change never queues behind megabytes of them.
//
// It lets the sweep delete segments, whose trailers are until then the bucket's only record of their
// entries. So the sweep deletes only below the horizon of a stored Anchor: see RecordHorizon.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// A log object of entries is two PUTs, so a small cluster writes them seldom. One that has
	// had busyEntriesBytes is followed sooner, which spreads the catalog's work.
	slowEntriesEvery, busyEntriesEvery = 5 * time.Second, time.Second
	busyEntriesBytes                   = 1 << 20
	// maxEntriesBytes bounds one log object, and so the memory that a backlog of any length takes.
	maxEntriesBytes = 16 << 20
	// forgetEvery is how often the cursor is cleared of bands that were dropped.
	forgetEvery = time.Minute

	entriesCursorKey = ownPrefix + "entries/cursor"
)

var entriesCursorFormat = envelope.Format{Tag: "TN", Version: 1}

// An entriesCursor is stored in the catalog, after the log objects that it covers.
type entriesCursor struct {
	// Its era and horizon are those of the last Anchor. Its heads are how far the bucket has the entries, which may be further.
	claims.Anchor
	newest catalog.Revision // of the last log object
}

func (c *entriesCursor) encode() []byte {
	return entriesCursorFormat.Seal(appendAnchor(binary.AppendUvarint(nil, uint64(c.newest)), &c.Anchor))
}

func decodeEntriesCursor(data []byte) (entriesCursor, error) {
	payload, err := entriesCursorFormat.Open(data)
	if err != nil {
		return entriesCursor{}, err
	}
	r := envelope.NewReader(payload)
	c := entriesCursor{newest: catalog.Revision(r.AtMost(math.MaxInt64))}
	c.Anchor = *decodeAnchor(r)
	return c, r.Close()
}

// entriesCursorIn takes one that is absent or damaged for the first. That costs a copy of all entries in the catalog.
func entriesCursorIn(item catalog.Item, epoch uint16) (entriesCursor, error) {
	c, err := decodeEntriesCursor(item.Value)
	switch {
	case errors.Is(err, envelope.ErrCorrupt):
		return entriesCursor{Anchor: *firstAnchor(epoch), newest: emptyCatalog}, nil
	case err != nil:
		return c, fmt.Errorf("catalog key %s: %w", entriesCursorKey, err)
	}
	return c, nil
}

// firstAnchor is that of a cluster which has just been founded.
func firstAnchor(epoch uint16) *claims.Anchor {
	return &claims.Anchor{Era: cluster.DecodeEra(epoch, nil), Heads: map[lane.Band]claims.Head{}}
}

// RecordHorizon returns once no restore would adopt a claim from a segment below a horizon that the catalog has reached.
// Record alone does not see to that, since the horizon also moves in an idle cluster.
func (r *Recorder) RecordHorizon(ctx context.Context, horizon cluster.Generation) error {
	item, err := catalog.Get(ctx, r.cfg.Catalog, entriesCursorKey)
	if err != nil {
		return err
	}
	stored, err := entriesCursorIn(item, r.cfg.Cluster.Identity().Epoch)
	if err != nil || stored.Horizon >= horizon {
		return err
	}
	d, err := r.copyEntries(ctx, horizon)
	if err == nil && d.next.Horizon < horizon {
		return fmt.Errorf("no log object has the horizon, since that or an entry is damaged: %w", envelope.ErrCorrupt)
	}
	return err
}

// keepEntries is the step of the duty for entries.
func (r *Recorder) keepEntries(ctx context.Context) (time.Duration, error) {
	d, err := r.copyEntries(ctx, 0)
	if err == nil && d.bytes >= busyEntriesBytes {
		return busyEntriesEvery, nil
	}
	return slowEntriesEvery, err
}

// copyEntries writes log objects until it has caught up, and returns the last draft.
// It writes one without news too, if the last Anchor's horizon is below the given one.
func (r *Recorder) copyEntries(ctx context.Context, horizon cluster.Generation) (*entriesDraft, error) {
	if err := r.copying.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.copying.Release(1)
	for {
		d, err := r.copySomeEntries(ctx, horizon)
		if err != nil || !d.isFull {
			return d, err
		}
	}
}

func (r *Recorder) copySomeEntries(ctx context.Context, horizon cluster.Generation) (*entriesDraft, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// Backups go by this turn's hint, so it also follows the keys.
	awaited := r.entriesTurn.isAwaited() || r.turn.current().through > r.entriesTurn.current().through
	d, err := r.readEntries(ctx)
	if err != nil {
		return nil, err
	}
	if len(d.damaged) > 0 {
		r.reportDamage(errors.Join(d.damaged...))
	}

	reachesHorizon := d.after.Horizon < horizon && horizon <= d.next.Horizon
	switch {
	case len(d.logObject.Log) > 0, d.next.Era != d.after.Era, reachesHorizon:
		if err := r.storeEntries(ctx, d); err != nil {
			return nil, err
		}
	case awaited:
		d.next = d.after
	default:
		d.next = d.after
		return d, nil
	}

	return d, r.confirmEntries(ctx, d)
}

// confirmEntries stores the cursor of a draft whose log object is in the bucket, or was not needed.
func (r *Recorder) confirmEntries(ctx context.Context, d *entriesDraft) error {
	puts := []catalog.Op{catalog.Put(entriesCursorKey, d.next.encode())}
	if !d.isFull {
		puts = append(puts, catalog.Put(entryHints+throughHint, throughFormat.Marshal(d.logObject.Revision)))
	}
	return r.replaceCursor(ctx, catalog.Unchanged(entriesCursorKey, d.replaces), puts)
}

func (r *Recorder) storeEntries(ctx context.Context, d *entriesDraft) error {
	// Entries that were trimmed before any log object had them are in a table or a spill. No
	// Anchor may pass them until the bucket has the keys that say so.
	if d.hasGap {
		if _, err := r.step(ctx); err != nil {
			return err
		}
	}
	if time.Since(r.forgotAt) > forgetEvery {
		r.forgotAt = time.Now()
		if err := d.forgetDropped(ctx, r.cfg.Catalog); err != nil {
			return err
		}
	}
	return r.store(ctx, d.logObject)
}

// forgetDropped takes the bands that the sweep has removed out of the heads.
func (d *entriesDraft) forgetDropped(ctx context.Context, cat catalog.Reader) error {
	bands := slices.Collect(maps.Keys(d.next.Heads))
	probes := make([]catalog.Range, len(bands))
	for i, band := range bands {
		probes[i] = band.Newest()
	}
	view, err := cat.Read(ctx, catalog.Latest, probes...)
	if err != nil {
		return err
	}
	for i, band := range bands {
		if len(view.Ranges[i]) == 0 {
			delete(d.next.Heads, band)
			delete(d.anchor.Heads, band)
		}
	}
	return nil
}

// An entriesDraft is the log object that follows an entriesCursor, while it is being read.
type entriesDraft struct {
	after, next entriesCursor
	replaces    catalog.Revision // of the key that holds after

	anchor    *claims.Anchor // as it was before the entries were read, with their heads
	logObject *LogObject
	bytes     int
	// isFull says that there are more entries, and hasGap that some have been trimmed.
	isFull, hasGap bool
	// stuck are the bands that have a damaged entry. Their heads stay before it, so it is read again.
	stuck   map[lane.Band]bool
	damaged []error
}

var errLogObjectFull = errors.New("the log object is full")

// readEntries drafts the next log object. Entries never change, so it reads them at no one revision, however long that lasts.
func (r *Recorder) readEntries(ctx context.Context) (*entriesDraft, error) {
	id := r.cfg.Cluster.Identity()
	item, readAt, err := r.readOwnKey(ctx, entriesCursorKey)
	if err != nil {
		return nil, err
	}
	after, err := entriesCursorIn(item, id.Epoch)
	if err != nil {
		return nil, err
	}
	view, err := r.cfg.Catalog.Read(ctx, readAt, slices.Concat(standingRanges, anchorRanges)...)
	if err != nil {
		return nil, err
	}
	if err := checkStanding(view, id); err != nil {
		return nil, err
	}
	anchor := anchorIn(view, id.Epoch)

	d := &entriesDraft{
		after: after, next: after, replaces: item.Revision, stuck: map[lane.Band]bool{}, anchor: anchor,
		logObject: &LogObject{Cluster: id, Level: level.Newest, Revision: readAt, Since: after.newest, Follows: after.newest, TakenMs: nowMs(), OnlyEntries: true},
	}
	d.next.Heads = maps.Clone(after.Heads)
	d.next.newest = readAt
	anchor.Heads = maps.Clone(after.Heads)
	err = readPages(ctx, r.cfg.Catalog, catalog.Latest, rangesAfter(after.Heads), d.add)
	d.isFull = errors.Is(err, errLogObjectFull)
	if err != nil && !d.isFull {
		return nil, err
	}
	d.finish()
	return d, nil
}

// rangesAfter returns the keys of the later entries. Each range runs on to the next known band, and so covers any new ones.
func rangesAfter(heads map[lane.Band]claims.Head) []catalog.Range {
	var known []catalog.Range
	for band, head := range heads {
		known = append(known, catalog.Range{Start: band.After(0).Start, End: band.After(head.Position).Start})
	}
	return without([]catalog.Range{entryKeys}, known)
}

func (d *entriesDraft) add(item catalog.Item) error {
	if d.bytes >= maxEntriesBytes {
		return errLogObjectFull
	}
	e, err := decodeBandEntry(item)
	if errors.Is(err, envelope.ErrCorrupt) {
		d.damaged = append(d.damaged, err)
		if band, _, err := lane.ParseBandKey(item.Key); err == nil {
			d.stuck[band] = true
		}
		return nil
	} else if err != nil {
		return err
	}
	if d.stuck[e.Band] && !d.beginsEra() {
		return nil
	}

	d.hasGap = d.hasGap || e.Position > d.anchor.Heads[e.Band].Position+1
	d.anchor.Heads[e.Band] = claims.HeadOf(e)
	if !d.stuck[e.Band] {
		d.next.Heads[e.Band] = claims.HeadOf(e)
	}
	item.Revision = min(item.Revision, d.logObject.Revision) // a log object holds nothing from after its own
	d.logObject.Log = append(d.logObject.Log, item)
	d.logObject.beginsTerm = d.logObject.beginsTerm || e.Kind != lane.KindClaim
	generation, _ := cluster.GenerationOf(e.Segment)
	d.logObject.newestSegment = max(d.logObject.newestSegment, generation)
	d.bytes += len(item.Value)
	return nil
}

func (d *entriesDraft) beginsEra() bool { return d.anchor.Era != d.after.Era }

// finish gives the log object its Anchor, if it has all entries.
//
// Beside a damaged entry the Anchor before must stand: the sweep then waits, and a restore takes that entry
// from its claim. Only a new era goes past it, since no band gets a claim until that is recorded.
func (d *entriesDraft) finish() {
	isStuck := len(d.stuck) > 0
	if d.isFull || isStuck && !d.beginsEra() {
		return
	}
	// The catalog's horizon never falls, so a lower one is damaged.
	if isStuck || d.anchor.Horizon < d.after.Horizon {
		d.anchor.Horizon = d.after.Horizon
	}
	d.logObject.Anchor = d.anchor
	d.next.Era = d.anchor.Era
	d.next.Horizon = d.anchor.Horizon
}
