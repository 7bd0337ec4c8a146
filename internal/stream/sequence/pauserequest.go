package sequence

// An opener must follow the band's newest entry. A sequencer that is alive and busy adds the next one
// sooner than another broker can read the last and answer, so a broker that cannot reach it would never
// get a turn. That broker requests a pause, through the catalog, and the sequencer leaves a gap. See journal/knocking.md.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	pausePrefix = "knock/"
	// pauseAfterRaces is how many a broker loses, for a writer that insists, before it requests a pause.
	pauseAfterRaces = 3
	// A pause request, and so its gap, ends with the takeover. Failing that it lasts for minPause, or up to maxPause on a slow catalog.
	minPause = time.Second
	maxPause = 5 * time.Second
	// pauseSpacing is the time from one pause request to the next, in their lengths. It lets the band work between two gaps.
	pauseSpacing = 3
	// pauseRequestTTL ends the pause request of a broker that dies.
	pauseRequestTTL = 2 * time.Second
)

// A gap is the part of a tenure that leaves one.
type gap struct {
	lastPauseRequest catalog.Revision
	gapUntil         time.Time
}

func (b *band) pauseKey() string { return fmt.Sprintf("%s%08x", pausePrefix, uint32(b.id)) }

func (b *band) requestPause(ctx context.Context) {
	requesting, stop := context.WithTimeout(ctx, b.takeover.pauseLength())
	b.withdrawPauseRequest = stop
	b.s.tasks.Go(func() {
		defer stop()
		b.s.cfg.Cluster.Announce(requesting, b.pauseKey(), nil, pauseRequestTTL)
	})
}

func (s *Sequencer) followPauseRequests(ctx context.Context) {
	tell := func(requests []catalog.Item) {
		s.postToAll(func(b *band) {
			if b.tenure != nil {
				b.tenure.hear(requests)
			}
		})
	}
	catalog.NewMirror(s.cfg.Catalog, catalog.MirrorConfig{Range: catalog.Prefix(pausePrefix), Hint: true, OnChange: tell}).Run(ctx)
}

// hear begins a gap at a new pause request, and ends it with that.
func (t *tenure) hear(requests []catalog.Item) {
	key := t.b.pauseKey()
	at := slices.IndexFunc(requests, func(request catalog.Item) bool { return request.Key == key })
	switch {
	case at < 0:
		t.gapUntil = time.Time{}
	case requests[at].Revision > t.lastPauseRequest:
		t.lastPauseRequest = requests[at].Revision
		t.gapUntil = time.Now().Add(maxPause)
	}
}

func (t *tenure) leavesGap() bool { return time.Now().Before(t.gapUntil) }
