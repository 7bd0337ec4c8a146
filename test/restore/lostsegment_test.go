package restore

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestARollbackPastALostSegmentRepeatsNoOffset(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, how := range []string{"missing", "damaged"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			rollBackPastALostSegment(t, how == "damaged", func(k *clerk) {
				k.mustTake("offset", "offset")
				k.Kill("broker-0")
				k.Kill("catalog-0")
			})
		})
	}
}

// No later claim proves this loss.
func TestARollbackWithItsLastSegmentRepeatsNoOffsetIfABrokerOutlivesTheCatalog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	rollBackPastALostSegment(t, false, func(k *clerk) {
		k.Kill("catalog-0")
		k.Drain("broker-0")
	})
}

// rollBackPastALostSegment calls crash after that segment's commit, to end the broker and the catalog.
func rollBackPastALostSegment(t *testing.T, damaged bool, crash func(*clerk)) {
	dam := &logObjectDam{t: t}
	c := harness.Start(t, harness.Options{Brokers: 1, Detour: dam.detour})
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog}))
	defer cat.Close()
	k := &clerk{Cluster: c, t: t, catalog: cat, client: c.Client(), given: map[string]string{}}
	c.CreateTopic(counted, 1)
	k.mustTake("offset")

	openDam := dam.shutUntil(cat)
	dir, copied := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "copy")
	c.Pause("catalog-0")
	harness.Must(t, os.CopyFS(copied, os.DirFS(dir)))
	c.Resume("catalog-0")
	older := objects(c, segment.Folder)
	k.mustTake("offset")
	lost := objects(c, segment.Folder)
	maps.DeleteFunc(lost, func(name string, _ bool) bool { return older[name] })
	crash(k)
	openDam()
	harness.Must(t, errors.Join(os.RemoveAll(dir), os.Rename(copied, dir)))
	for name := range lost {
		harness.Must(t, c.Store().Delete(t.Context(), name))
		if damaged {
			harness.Must(t, c.Store().Put(t.Context(), name, []byte("damaged")))
		}
	}
	c.Restart("catalog-0")
	k.recover("broker-0")()

	// What has sealed the catalog must not do so again.
	c.Restart("broker-0")
	k.client = c.Client()
	k.mustTake("offset", "offset", "offset")
}
