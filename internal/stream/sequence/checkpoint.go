package sequence

// Checkpoints keep the catalog small. Sequencers make them and not compactors: they have the
// producers in memory already, and the catalog cannot fill while the compactors are down.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A band is checkpointed when its entries since the last time take a quarter as much as the
// checkpoint would, within these bounds for each lane that they wrote. The catalog then holds at most twice that.
const (
	minCheckpointBytes = 160 << 10
	maxCheckpointBytes = 512 << 10

	// While a table is behind each checkpoint adds a spill, so those of a quiet band may use only this part of MaxBacklog.
	quietBacklogPart = 32

	// Beyond that part, spills must last: MaxBacklog is to be some hours, however fast entries come. So a
	// checkpoint also waits for backlogPace, unless the entries since the last
	// take maxCheckpointBytes for each lane, and minBacklogBytes in all.
	backlogPace     = 50 * time.Second
	minBacklogBytes = 2 << 20

	defaultCheckpointEntries = 256
	// maxLeanAge bounds how long a lane's producers depend on one segment's trailer.
	maxLeanAge = time.Minute

	checkpointTimeout = time.Minute
	checkpointRest    = 2 * time.Second
)

// A checkpointer is the part of a tenure that makes checkpoints, one at a time.
type checkpointer struct {
	checkpointing bool
	staging       bool   // its images are being uploaded
	draft         *draft // set from when the band has been read until the images are committed
	restUntil     time.Time
	failures      catalog.FailureStreak
	remake        bool // a stored checkpoint is damaged, so one is due now

	checkpointed   lane.Position
	checkpointedMs int64 // the time of that entry
	earliness      int   // of the next one, in 256ths of the period
	stateBytes     int
	spills         int // the most that a lane has
	entryBytes     int // a moving average
	tailBytes      int // about those of the entries after checkpointed, were they whole
	lastLean       lane.Position
	leanSinceMs    int64 // no lean entry after checkpointed is older, if there is any

	spillWatch
}

// A draft is a checkpoint in the making. Its images are of the tentative state, which is the only
// one that there is. So they wait until their position is committed, and a cut before that voids them.
type draft struct {
	base     *lane.BandLog
	lanes    [lane.BandLanes]lane.Staged
	position lane.Position // zero while there are no images

	tailBytes int // the checkpointer's, when position was committed
}

// noteCheckpoints takes in the lanes' stored checkpoints.
func (t *tenure) noteCheckpoints(checkpoints *[lane.BandLanes]*lane.Checkpoint) {
	t.earliness = rand.IntN(64)
	t.stateBytes = 0
	t.spills = 0
	for i, c := range checkpoints {
		t.lanes[i].adopt(c)
		t.lanes[i].noteSpills(c.Spills)
		t.checkpointed = max(t.checkpointed, c.Position)
		t.checkpointedMs = max(t.checkpointedMs, c.TimeMs)
		t.stateBytes += int(c.Hot.Range.Length)
		t.spills = max(t.spills, len(c.Spills))
		if len(c.Spills) >= t.s.cfg.MaxBacklog {
			t.lanes[i].reviewDue = true
		}
	}
}

// adopt lets go of the producers that a checkpoint holds as idle, and takes over its hold.
func (l *laneState) adopt(c *lane.Checkpoint) {
	if c.Position >= l.checkpointed {
		l.checkpointed = c.Position
		l.state.Adopt(c)
	}
}

func (t *tenure) noteEntry(bytes int) {
	t.tailBytes += bytes
	if t.entryBytes == 0 {
		t.entryBytes = bytes
	}
	t.entryBytes += (bytes - t.entryBytes) / 16
}

// checkpointDue is early by up to a quarter of the period, so that bands which began together do not stay together.
func (t *tenure) checkpointDue() bool {
	if t.remake || t.hasOldLeanEntry() || t.isQuiet() && (t.hasLongTail() || t.hasSpentSpills()) {
		return true
	}
	entries, written := t.tailEntries(), 0
	for i := range t.lanes {
		if t.lanes[i].lastFilled > t.checkpointed {
			written++
		}
	}
	written = max(written, 1)
	bytes := min(max(t.stateBytes/4, written*minCheckpointBytes), written*maxCheckpointBytes)
	entryBytes := max(t.entryBytes, 1)
	if t.sparesBacklog() && entries*entryBytes < max(written*maxCheckpointBytes, minBacklogBytes) {
		return false
	}
	// Many small entries must not have a large state written again and again.
	period := min(bytes/entryBytes, max(t.s.cfg.CheckpointEntries, (t.stateBytes/4-minCheckpointBytes)/entryBytes))
	return entries > 0 && entries >= period-period*t.earliness/256
}

// noteLean takes in a lean entry that is committed.
func (t *tenure) noteLean(e *lane.BandEntry) {
	if t.lastLean <= t.checkpointed {
		t.leanSinceMs = e.TimeMs
	}
	t.lastLean = e.Position
}

// hasOldLeanEntry is for a band that is never quiet, but takes long over a checkpoint's entries.
func (t *tenure) hasOldLeanEntry() bool {
	age := time.Duration(t.committed.TimeMs-max(t.leanSinceMs, t.checkpointedMs)) * time.Millisecond
	return t.lastLean > t.checkpointed && age >= maxLeanAge && t.mayAddSpill()
}

// mayAddSpill reports whether a checkpoint that the catalog does not need can be afforded.
func (t *tenure) mayAddSpill() bool { return t.spills < t.s.cfg.MaxBacklog/quietBacklogPart }

func (t *tenure) tailEntries() int {
	return int(t.committed.Position - min(t.checkpointed, t.committed.Position))
}

// sparesBacklog reports whether a table is far behind, and it is too soon for another spill.
func (t *tenure) sparesBacklog() bool {
	cfg := &t.s.cfg
	since := time.Duration(t.committed.TimeMs-t.checkpointedMs) * time.Millisecond
	// An operator who has asked for fewer entries wants a small catalog above all.
	mayKeepMore := cfg.CheckpointEntries >= defaultCheckpointEntries
	return mayKeepMore && t.spills > cfg.MaxBacklog/quietBacklogPart && since < backlogPace
}

// wantsImage reports whether a checkpoint needs all lanes in memory.
func (t *tenure) wantsImage() bool { return t.checkpointing && !t.staging }

// maintain takes the next step of a checkpoint, if there is one.
func (t *tenure) maintain() {
	if !t.checkpointing && t.resigning.IsZero() && time.Now().After(t.restUntil) && t.checkpointDue() {
		t.beginCheckpoint()
	}
	d := t.draft
	if d == nil {
		return
	}
	if d.position == 0 {
		t.takeImages(d)
	}
	if d.position == 0 || d.position > t.committed.Position {
		return
	}
	t.draft = nil
	t.staging = true
	d.tailBytes = t.tailBytes
	t.spawn(func(ctx context.Context) func() {
		next, err := t.s.commitCheckpoint(ctx, t.b.id, d)
		return func() {
			if err == nil {
				t.checkpointed = d.position
				t.tailBytes -= d.tailBytes
				t.shedAt = t.foldedAt
				t.noteCheckpoints(&next)
			}
			t.endCheckpoint(err)
		}
	})
}

func (t *tenure) beginCheckpoint() {
	t.checkpointing = true
	t.spawn(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
		defer cancel()
		base, err := t.s.log.ReadBand(ctx, t.b.id)
		if err == nil {
			err = errors.Join(base.Damaged[:]...)
		}
		return func() {
			if err != nil {
				t.b.reportIfDamage(err)
				t.endCheckpoint(err)
				return
			}
			t.draft = &draft{base: base}
		}
	})
}

func (t *tenure) endCheckpoint(err error) {
	t.checkpointing = false
	t.staging = false
	t.s.tidyClaims()
	worthReporting := t.failures.Persists(err)
	if err == nil {
		t.s.metrics.checkpoints.Inc()
		return
	}
	t.restUntil = time.Now().Add(backoff.Jitter(checkpointRest))
	if errors.Is(err, catalog.ErrConflict) {
		return
	}
	t.s.metrics.checkpointErrors.Inc()
	if worthReporting {
		t.s.warn("cannot checkpoint a band; will retry", "band", t.b.id, "error", err)
	}
}

// tidyClaims lets go of the trailers that takeovers have read, and of the claims of bands that have left.
func (s *Sequencer) tidyClaims() { s.log.Claims.Tidy(time.Now().Add(-idleTenureLife)) }

// takeImages does so once every lane is loaded that can be. The others keep their checkpoints.
func (t *tenure) takeImages(d *draft) {
	topics := t.s.cfg.Topics.Current()
	ready := true
	for i := range t.lanes {
		l := &t.lanes[i]
		if !topics.Dead(l.id) && !t.ensureLoaded(l) && !l.isBroken() {
			ready = false
		}
	}
	if !ready {
		return
	}
	if slices.ContainsFunc(d.base.Checkpoints[:], func(c *lane.Checkpoint) bool { return c.Position > t.committed.Position }) {
		t.startOver() // another sequencer made it
		return
	}
	// Claims wait meanwhile.
	var images sync.WaitGroup
	for i, base := range d.base.Checkpoints {
		d.lanes[i].Image = nil
		if l := &t.lanes[i]; l.loaded {
			images.Go(func() {
				l.state.Adopt(base)
				d.lanes[i].Image = l.state.Image(base)
			})
		}
	}
	images.Wait()
	d.position = t.tip().Position
	t.remake = false
}

// voidImagesFrom is for a cut at a position.
func (t *tenure) voidImagesFrom(cut lane.Position) {
	if t.draft != nil && t.draft.position >= cut {
		t.draft.position = 0
	}
}

func (s *Sequencer) commitCheckpoint(ctx context.Context, band lane.Band, d *draft) (next [lane.BandLanes]*lane.Checkpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()

	topics := s.cfg.Topics.Current()
	if isDead(topics, band) {
		return next, catalog.ErrConflict
	}
	folded, err := index.ReadBandFolded(ctx, s.cfg.Catalog, topics, band)
	if err != nil {
		return next, err
	}
	var tenants []topic.Tenant
	for i, id := range band.Lanes() {
		tenants = append(tenants, topics.Tenants(id)...)
		d.lanes[i].Dead = topics.Dead(id)
		d.lanes[i].Folded = folded[i]
	}
	oldest := s.cfg.Cluster.Generation() // before anything is named
	next, txn, err := s.log.StageBand(ctx, d.base, &d.lanes, s.cfg.Cluster.NewName)
	if err != nil {
		return next, err
	}
	keepsTenants := func(newer *topic.Set) bool {
		for _, id := range band.Lanes() {
			if newer.Dead(id) != topics.Dead(id) {
				return false
			}
		}
		return !slices.ContainsFunc(tenants, func(t topic.Tenant) bool { return newer.ByID(t.Topic.ID) == nil })
	}
	return next, s.cfg.Topics.CommitGuarded(ctx, topics, keepsTenants, oldest, txn)
}
