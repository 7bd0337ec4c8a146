package expire_test

import (
	"context"
	"errors"
	"fmt"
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

// deleteRecordsWhile raises the start of a topic, and calls meanwhile during each of its uploads.
func deleteRecordsWhile(t *testing.T, meanwhile func(w *tabletest.World, own *topic.Topic)) error {
	w := tabletest.New(t, time.Hour)
	own := w.Create("orders", 1)
	w.Produce(own)
	w.Commit(own)
	unaware, err := topic.Open(t.Context(), w.Catalog, w.Cluster, w.Logger)
	w.Must(err)
	store, turn := objstore.NewFaulty(w.Store, 1), make(chan struct{}, 1)
	store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
		if c.Op == objstore.OpPut {
			turn <- struct{}{}
			meanwhile(w, own)
			<-turn
		}
		return do()
	})
	deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: unaware, Index: index.NewReader(store, 1<<20)}
	_, err = deleter.DeleteRecords(t.Context(), own.ID, map[int32]record.Offset{0: 1})
	return err
}

func TestDeleteRecordsIsNotHeldUpByTheDeletionOfOtherTopics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made := 0
		err := deleteRecordsWhile(t, func(w *tabletest.World, _ *topic.Topic) {
			made++
			w.Must(w.Topics.Delete(t.Context(), w.Create(fmt.Sprint("other", made), 1).ID))
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestDeleteRecordsBringsNoDeletedTopicBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var once sync.Once
		err := deleteRecordsWhile(t, func(w *tabletest.World, own *topic.Topic) {
			once.Do(func() { w.Must(w.Topics.Delete(t.Context(), own.ID)) })
		})
		if !errors.Is(err, topic.ErrNotFound) {
			t.Error(err)
		}
	})
}
