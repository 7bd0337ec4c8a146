package upgrade

import (
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The release of level 1 kept something in memory for every lane that there ever was.
func TestAClusterThatChurnOfTopicsHadSpoiltComesBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const deadLanes = 300_000_000
	s := newScene(t, harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Secure: true, StoreProfile: "none"}))

	// This is all that is left of topics that were created and deleted while empty.
	cat := must(s.Info().DialCatalog())
	defer cat.Close()
	free := envelope.Format{Tag: "TC", Version: 1}.Marshal(topic.Cell(deadLanes * lane.Slots))
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(topic.SentinelKey, free)}}))
	late := s.Feed("late", 30)

	carryOn := func() {
		t.Helper()
		harness.Must(t, late.Send(100))
		harness.Eventually(t, func() error {
			contents, err := s.Tables().Read(t.Context(), "tables.late")
			if err != nil {
				return err
			}
			ends, _ := late.Acked()
			return contents.Covers(ends)
		})
		var streamed harness.Digest
		s.Stream("late", streamed.Add)
		if _, acked := late.Acked(); streamed != acked {
			t.Errorf("a consumer got %+v, want %+v", streamed, acked)
		}
		if _, err := s.Check(); err != nil {
			t.Error(err)
		}
		for _, role := range []up.Role{up.Broker, up.Compactor} {
			if resident := s.Sum(role, "process_resident_memory_bytes"); resident >= 4*deadLanes {
				t.Errorf("the %s holds %.0f bytes", role, resident)
			}
		}
	}
	carryOn()
	s.Run("backup")
	s.loseCatalog()
	carryOn()
}
