package expire_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestRetentionBytesGoesByTheSettingsAtItsCommit(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile topic.Config
		want      record.Offset
	}{
		"unchanged": {nil, 2},
		"raised":    {topic.Config{topic.RetentionBytes: "1000000"}, 0},
		"lifted":    {topic.Config{topic.RetentionBytes: "-1"}, 0},
		"compacted": {topic.Config{topic.CleanupPolicy: "compact"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if got := startAfterApplyingSizes(t, c.meanwhile); got != c.want {
					t.Errorf("the start is %d, and should be %d", got, c.want)
				}
			})
		})
	}
}

// startAfterApplyingSizes limits three files of one event each to one byte. The settings change while the footers are read.
func startAfterApplyingSizes(t *testing.T, meanwhile topic.Config) record.Offset {
	w := tabletest.New(t, time.Hour)
	own := w.Create("orders", 1)
	configure := func(settings topic.Config) {
		w.Must(w.Topics.Configure(t.Context(), own.ID, func(config topic.Config) error {
			maps.Copy(config, settings)
			return nil
		}))
	}
	for range 3 {
		w.Produce(own)
		w.Propose(own)
		w.Commit(own)
	}
	configure(topic.Config{topic.RetentionBytes: "1"})

	unaware, err := topic.Open(t.Context(), w.Catalog, w.Cluster, w.Logger)
	w.Must(err)
	store := objstore.NewFaulty(w.Store, 1)
	var once sync.Once
	store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
		once.Do(func() { configure(meanwhile) })
		return do()
	})
	reader := index.NewReader(w.Store, 1<<20)
	w.Must(expire.NewSizes(expire.SizesConfig{
		Deleter: expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: unaware, Index: reader},
		Store:   store, Merges: oneStretch{}, Owns: func(index.Band) bool { return true },
	}).Apply(t.Context()))
	starts, err := reader.Starts(t.Context(), w.Table(own).Root)
	w.Must(err)
	return starts.At(0)
}

// oneStretch stands for a merger that will join all of a chain's files, some day.
type oneStretch struct{}

func (oneStretch) Expedite(topic.ID, index.Band) {}

func (oneStretch) Stretches(_ *topic.Topic, _ index.Band, files []*index.Node) [][]*index.Node {
	return [][]*index.Node{files}
}
