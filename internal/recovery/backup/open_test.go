package backup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A lackingStart is a node's start on a bucket that lacks the last log object and its segment.
type lackingStart struct {
	*scene
	other  *node            // has the scene's bucket, and answers no mark request until it is run
	bucket *objstore.Faulty // of the node that starts
	lost   map[string][]byte
	result chan error
}

func newLackingStart(t *testing.T, onCopy bool) *lackingStart {
	s := &lackingStart{scene: newScene(t), lost: map[string][]byte{}, result: make(chan error, 1)}
	s.other = s.node(false)
	must(0, s.other.Record(s.Ctx))
	s.Append(s.Member, 0)
	must(0, s.other.Record(s.Ctx))

	bucket := s.Store
	if onCopy {
		bucket = objstore.NewMemory()
		for _, object := range s.Store.Objects("") {
			must(0, bucket.Put(s.Ctx, object.Name, must(s.Store.Get(s.Ctx, object.Name, objstore.Whole))))
		}
	}
	for _, name := range must(cataloglog.Newest(s.Ctx, bucket)).Objects {
		if data, err := bucket.Get(s.Ctx, name, objstore.Whole); err == nil {
			s.lost[name] = data
			must(0, bucket.Delete(s.Ctx, name))
		}
	}
	s.bucket = objstore.NewFaulty(bucket, 1)
	return s
}

func (s *lackingStart) begin() {
	member := must(cluster.Join(s.Ctx, s.Catalog, s.bucket))
	go func() {
		_, err := Open(s.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: s.bucket, Cluster: member, Logger: quiet}, Witness{})
		s.result <- err
	}()
}

// beginBeside returns once the node has waited a minute for one that is announced under a key.
func (s *lackingStart) beginBeside(key string) (leave func()) {
	ctx, leave := context.WithCancel(s.Ctx)
	go s.Catalog.Announce(ctx, key, nil, 2*time.Second)
	synctest.Wait()
	s.begin()
	select {
	case err := <-s.result:
		s.T.Fatalf("beside %s, which may yet confirm the bucket, the start ended with %v", key, err)
	case <-time.After(time.Minute):
	}
	return leave
}

func (s *lackingStart) want(want error) {
	s.T.Helper()
	select {
	case err := <-s.result:
		if !errors.Is(err, want) {
			s.T.Errorf("the start ended with %v, want %v", err, want)
		}
	case <-time.After(time.Minute):
		s.T.Errorf("the node still waits, want %v", want)
	}
}

func TestANodeStartsIfWhatItsBucketLackedComesBackDuringItsMarkRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLackingStart(t, false)
		s.begin()
		time.Sleep(time.Second)
		for name, data := range s.lost {
			must(0, s.Store.Put(s.Ctx, name, data))
		}
		s.want(nil)
	})
}

func TestANodeWaitsUntilASilentOneConfirmsItsBucket(t *testing.T) {
	for _, key := range []string{"routes/broker/1", "compactors/one"} {
		synctest.Test(t, func(t *testing.T) {
			s := newLackingStart(t, false)
			s.beginBeside(key)
			go func() { _ = s.other.member.Run(s.Ctx) }()
			s.want(nil)
		})
	}
}

func TestACopyIsRefusedOnceASilentNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLackingStart(t, true)
		s.beginBeside("routes/broker/1")
		go func() { _ = s.other.member.Run(s.Ctx) }()
		s.want(cluster.ErrOldBucket)
	})
}

func TestACopyIsRefusedOnceASilentNodeHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLackingStart(t, true)
		leave := s.beginBeside("routes/broker/1")
		leave()
		s.want(cluster.ErrOldBucket)
	})
}

func TestAnAnswerThatCannotBeReadDoesNotEndAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLackingStart(t, false)
		go func() { _ = s.other.member.Run(s.Ctx) }()
		s.begin()
		until := time.Now().Add(10 * time.Second)
		s.bucket.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if strings.HasPrefix(call.Name, cluster.Folder) && time.Now().Before(until) {
				return objstore.ErrInjected
			}
			return do()
		})
		s.want(nil)
	})
}
