package chain

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// newSceneWithSlowLinks is as with log buckets: only links take time.
func newSceneWithSlowLinks(t *testing.T, trail uint32) *scene {
	s := newScene(t, 1)
	s.horizon.Store(s.generation.Load() - trail)
	s.link.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
		if strings.HasPrefix(c.Name, Folder) {
			time.Sleep(storeTakes)
		}
		return do()
	})
	go s.LinkAhead(t.Context())
	synctest.Wait()
	s.put()
	return s
}

func TestNoSegmentOfABusyWriterWaitsForALinkThatIsStoredAhead(t *testing.T) {
	const seconds, perSecond = 30, 20
	for trail, links := range map[uint32]int{2: seconds, 45: seconds / (maxLag + 1)} {
		synctest.Test(t, func(t *testing.T) {
			s := newSceneWithSlowLinks(t, trail)
			for range seconds {
				for range perSecond {
					began := time.Now()
					if name := s.put(); time.Since(began) > 0 {
						t.Errorf("%s took %v", name, time.Since(began))
					}
					time.Sleep(time.Second / perSecond)
				}
				s.tick(1)
			}
			if stored := len(s.bucket.Objects(Folder)); stored > links+1 {
				t.Errorf("with a trail of %d there are %d links, want %d", trail, stored, links+1)
			}
		})
	}
}

// A writer freezes at each step of two links' lives. Then a restore comes, to which no segment is listed.
func TestSegmentsThatAreLinkedAheadAreFoundOrFenced(t *testing.T) {
	for frozenAt := range 12 {
		synctest.Test(t, func(t *testing.T) {
			s := newSceneWithSlowLinks(t, 45)
			var confirmed []string
			for range frozenAt {
				s.tick(1)
				confirmed = append(confirmed, s.put())
				time.Sleep(time.Second)
			}
			s.restored.Store(true)
			found := firstCopies(must(s.walk(s.bucket.Objects(Folder)).Fence(t.Context())).Segments)
			for _, name := range confirmed {
				if !found[name] {
					t.Errorf("%s is not found", name)
				}
			}
			for range 2 * maxLag {
				s.tick(1)
				if name := s.Name(false); s.putCopy(name, 0) == nil {
					t.Errorf("%s counts as stored after the restore", name)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestLogBucketsTakeSegmentsAndNotesAndTellThemFromFences(t *testing.T) {
	if least := len(segment.AppendTrailer(nil, nil)); len(fence) > objstore.MaxFenceBytes || least <= objstore.MaxFenceBytes {
		t.Errorf("a fence has %d bytes, and an empty segment %d", len(fence), least)
	}
	main := objstore.NewMemory()
	var buckets [objstore.LogBucketCount]objstore.LogBucket
	for i := range buckets {
		buckets[i].Store = objstore.NewMemory()
	}
	store := objstore.NewLogStore(main, "main", buckets)
	for number := range uint64(100) {
		for _, kind := range []Kind{{}, Keys(1)} {
			must(0, store.Put(t.Context(), kind.names(1, place{Number: number})[0], []byte("some events")))
		}
	}
	if left := main.Objects(""); len(left) > 0 {
		t.Errorf("the main bucket has %v", left)
	}
}
