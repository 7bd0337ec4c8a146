package restore

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// asOfLevel returns a backup as the release of an earlier level would have taken it.
func asOfLevel(im *backup.Image, l level.Level) *backup.Image {
	type identity struct {
		cluster.Identity
		Level level.Level `json:"Level,omitempty"`
	}
	value := envelope.Format{Tag: "ID", Version: 2}.Marshal(identity{im.Cluster, l})
	if l == level.Oldest {
		value = envelope.Format{Tag: "ID", Version: 1}.Marshal(im.Cluster)
	}
	im.Level = l
	im.Items[slices.IndexFunc(im.Items, func(item catalog.Item) bool { return item.Key == cluster.IdentityKey })].Value = value
	return must(backup.Decode(im.Encode()))
}

func TestABackupOfAnEarlierLevelIsRestoredAtTheNewestAndGivesOutNoOffsetTwice(t *testing.T) {
	for l := level.Oldest; l < level.Newest; l++ {
		w := newWorld(t)
		file, _ := w.fileThatTheSweepOvertakes()
		folded := w.consume()
		w.Produce(w.a)
		before := w.consume()
		w.Must(w.Store.Delete(w.ctx, w.images()...))

		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Backups = []*backup.Image{asOfLevel(file, l)}
		account := must(Run(w.ctx, cfg))
		if p := must(cluster.ReadProgress(w.ctx, cat)); p.Level != level.Newest || p.Upgrade.From != l {
			t.Errorf("level %d is restored as %+v", l, p)
		}
		after := consume(t, cat, w.Store)
		w.Must(after.nowhere(t, before))
		if lost := after.lost(t, folded.events); len(lost) > 0 {
			t.Errorf("level %d: %v are lost", l, lost)
		}
		// At level 1 no acknowledgement waited for an image, so producers never came back with a restore.
		if forgotten := strings.Contains(account, "its producers are forgotten"); forgotten != (l == level.Oldest) {
			t.Errorf("level %d:\n%s", l, account)
		}
	}
}

// The earlier epoch may know other events under the same offsets.
func TestALaterRestoreIgnoresAnEarlierEpoch(t *testing.T) {
	w := newWorld(t)
	var segments []string
	for range 20 {
		segments = append(segments, w.Produce(w.a))
	}
	file := must(backup.Take(w.ctx, w.Catalog))
	w.withHidden(segments, func() { w.restore() })
	w.wantEvents(w.a, 1)
	w.backUp()

	cat := catalog.NewMemory()
	cfg := w.config(cat)
	cfg.Backups = []*backup.Image{file}
	w.adopt(cat, must(Run(w.ctx, cfg)))
	w.wantEvents(w.a, 2)
}
