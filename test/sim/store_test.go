package sim

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// writeOnce is broken by a name that is given other bytes.
const writeOnce verify.Promise = "write-once"

// A watchedStore counts what is written and deleted, by folder.
type watchedStore struct {
	*objstore.Memory
	world *world
}

func newWatchedStore(w *world) *watchedStore { return &watchedStore{objstore.NewMemory(), w} }

func folderOf(name string) string {
	folder, _, _ := strings.Cut(name, "/")
	return folder + "/"
}

func (s *watchedStore) Put(ctx context.Context, name string, data []byte) error {
	if old, err := s.Get(ctx, name, objstore.Whole); err == nil && !bytes.Equal(old, data) {
		s.world.violate(writeOnce, "%s was overwritten", name)
	}
	s.world.count("put "+folderOf(name), 1)
	return s.Memory.Put(ctx, name, data)
}

func (s *watchedStore) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		s.world.count("swept "+folderOf(name), 1)
	}
	return s.Memory.Delete(ctx, names...)
}

// getAsEngine takes its time, as a query does, so that the grace period matters.
func (s *watchedStore) getAsEngine(ctx context.Context, url string) ([]byte, error) {
	time.Sleep(s.world.Grace / 4)
	data, err := s.Get(ctx, strings.TrimPrefix(url, "s3://"+bucket+"/"), objstore.Whole)
	if errors.Is(err, objstore.ErrNotFound) {
		err = verify.ErrMissing
	}
	return data, err
}
