package sequence

// An opener must follow the band's newest entry. A sequencer that is alive and busy adds the next one
// sooner than another broker can read the last and answer, so a broker that cannot reach it would never
// get a turn. That broker knocks, through the catalog, and the sequencer leaves a gap. See journal/knocking.md.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	knockPrefix = "knock/"
	// knockAfter is how long a broker loses every race before it knocks. A turn holds up all
	// the band's other writers, so a broker that is merely sick should lose its lanes first.
	knockAfter = 2 * time.Second
	// maxKnock bounds a knock, and the gap that is left for one.
	maxKnock = time.Second
)

// A knocker is the part of a band that asks for a gap.
type knocker struct {
	firstLoss, lastLoss time.Time // of a run of lost races
	lostTo              int32
	endKnock            context.CancelFunc
}

// A gap is the part of a tenure that leaves one.
type gap struct {
	knock    catalog.Revision // the last that was heard
	gapUntil time.Time
}

func (b *band) knockKey() string { return fmt.Sprintf("%s%08x", knockPrefix, uint32(b.id)) }

// noteLostRace is for an opener that has lost to the sequencer which it was to replace.
func (b *band) noteLostRace(ctx context.Context, holder int32) {
	if holder != b.lostTo || time.Since(b.lastLoss) > knockAfter {
		b.firstLoss = time.Now()
	}
	b.lostTo = holder
	b.lastLoss = time.Now()
	if time.Since(b.firstLoss) < knockAfter {
		return
	}
	b.firstLoss = time.Now().Add(maxKnock) // so that the band works between two gaps
	knocking, end := context.WithTimeout(ctx, maxKnock)
	b.endKnock = end
	b.s.tasks.Go(func() {
		defer end()
		b.s.cfg.Cluster.Announce(knocking, b.knockKey(), nil, knockAfter)
	})
}

func (b *band) stopKnocking() {
	if b.endKnock != nil {
		b.endKnock()
	}
	b.knocker = knocker{}
}

func (s *Sequencer) followKnocks(ctx context.Context) {
	tell := func(knocks []catalog.Item) {
		if len(knocks) > 0 {
			s.knocked.Store(new(time.Now()))
		}
		s.postToAll(func(b *band) {
			if b.tenure != nil {
				b.tenure.hear(knocks)
			}
		})
	}
	catalog.NewMirror(s.cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(knockPrefix), Hint: true, OnChange: tell}).Run(ctx)
}

func (s *Sequencer) hasJustHeardAKnock() bool {
	at := s.knocked.Load()
	return at != nil && time.Since(*at) < maxKnock+knockAfter
}

// hear begins a gap at a new knock, and ends it with the knock.
func (t *tenure) hear(knocks []catalog.Item) {
	key := t.b.knockKey()
	at := slices.IndexFunc(knocks, func(knock catalog.Item) bool { return knock.Key == key })
	switch {
	case at < 0 && t.leavesGap():
		t.gapUntil = time.Now()
	case at >= 0 && knocks[at].Revision > t.knock:
		t.knock = knocks[at].Revision
		t.gapUntil = time.Now().Add(maxKnock)
	}
}

func (t *tenure) leavesGap() bool { return time.Now().Before(t.gapUntil) }
