package migrate

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// wantJoinedLanesClosed spells out the keys, since the earlier releases have fixed where they must lie.
func (s *scene) wantJoinedLanesClosed() (joined int) {
	s.t.Helper()
	for _, id := range s.Topics.Current().LanesInUse() {
		prefix := fmt.Sprintf("entry/%08x/", uint32(id))
		view := must(s.Catalog.Read(s.t.Context(), catalog.Latest, id.Band().Newest(), catalog.Prefix(prefix)))
		if len(view.Ranges[0]) == 0 {
			continue
		}
		joined++
		if first := view.First(1).Key; first != prefix+"moved" {
			s.t.Errorf("the first key of lane %d is %q", id, first)
		}
	}
	return joined
}

func TestNoLaneLosesItsEntriesBeforeItIsClosed(t *testing.T) {
	joined := 0
	for n, killed := int64(1), true; killed && !t.Failed(); n++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, level.Oldest)
			killed = s.killedAt(n)
			joined = s.wantJoinedLanesClosed()
		})
	}
	if joined == 0 {
		t.Error("no lane was joined")
	}
}

func TestALaneBehindManyEmptyOnesIsClosedAndJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{World: tabletest.New(t, 0), t: t, from: level.Oldest}
		s.Create("empty", 300*lane.Slots)
		s.Produce(s.Create("last", 1))
		s.Must(lanetest.SplitBands(t.Context(), s.Catalog))
		s.lowerLevel()
		s.migrate()
		if s.wantJoinedLanesClosed() == 0 {
			t.Error("no lane was joined")
		}
	})
}
