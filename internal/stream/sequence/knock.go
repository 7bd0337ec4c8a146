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
	// knockAfterRaces is how many a broker loses, for a writer that insists, before it knocks.
	knockAfterRaces = 3
	// A knock, and so its gap, ends with the takeover. Failing that it lasts for minKnock, or up to maxKnock on a slow catalog.
	minKnock = time.Second
	maxKnock = 5 * time.Second
	// knockSpacing is the time from one knock to the next, in their lengths. It lets the band work between two gaps.
	knockSpacing = 3
	// knockTTL ends the knock of a broker that dies.
	knockTTL = 2 * time.Second
)

// A gap is the part of a tenure that leaves one.
type gap struct {
	lastKnock catalog.Revision
	gapUntil  time.Time
}

func (b *band) knockKey() string { return fmt.Sprintf("%s%08x", knockPrefix, uint32(b.id)) }

func (b *band) knock(ctx context.Context) {
	knocking, stop := context.WithTimeout(ctx, b.takeover.knockLength())
	b.stopKnocking = stop
	b.s.tasks.Go(func() {
		defer stop()
		b.s.cfg.Cluster.Announce(knocking, b.knockKey(), nil, knockTTL)
	})
}

func (s *Sequencer) followKnocks(ctx context.Context) {
	tell := func(knocks []catalog.Item) {
		s.postToAll(func(b *band) {
			if b.tenure != nil {
				b.tenure.hear(knocks)
			}
		})
	}
	catalog.NewMirror(s.cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(knockPrefix), Hint: true, OnChange: tell}).Run(ctx)
}

// hear begins a gap at a new knock, and ends it with the knock.
func (t *tenure) hear(knocks []catalog.Item) {
	key := t.b.knockKey()
	at := slices.IndexFunc(knocks, func(knock catalog.Item) bool { return knock.Key == key })
	switch {
	case at < 0:
		t.gapUntil = time.Time{}
	case knocks[at].Revision > t.lastKnock:
		t.lastKnock = knocks[at].Revision
		t.gapUntil = time.Now().Add(maxKnock)
	}
}

func (t *tenure) leavesGap() bool { return time.Now().Before(t.gapUntil) }
