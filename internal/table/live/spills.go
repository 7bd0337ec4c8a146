package live

import (
	"bytes"
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxSurveyGets bounds the spills that all loads read at once to find where their tails begin.
	maxSurveyGets = 96
	// So many of those reads are remembered, of up to so many bytes each.
	maxRememberedReads = 32
	maxRememberedBytes = 256 << 10
)

// A surveyStore reads the spills in which tails begin. While a table is behind, each of its loads
// needs the same ones before it can do anything else, so the last few are remembered.
type surveyStore struct {
	objstore.Store
	gets  *semaphore.Weighted
	reads *lru.Cache[lane.Extent, []byte]
}

func newSurveyStore(store objstore.Store) *surveyStore {
	reads, _ := lru.New[lane.Extent, []byte](maxRememberedReads) // fails only for a size of zero
	return &surveyStore{Store: store, gets: semaphore.NewWeighted(maxSurveyGets), reads: reads}
}

func (s *surveyStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	extent := lane.Extent{Object: name, Range: r}
	if data, ok := s.reads.Get(extent); ok {
		return bytes.Clone(data), nil
	}
	if err := s.gets.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.gets.Release(1)
	data, err := s.Store.Get(ctx, name, r)
	if err == nil && len(data) <= maxRememberedBytes {
		s.reads.Add(extent, bytes.Clone(data))
	}
	return data, err
}

// forget is for when a read has turned out damaged. The object may be sound, or be put back.
func (s *surveyStore) forget() { s.reads.Purge() }
