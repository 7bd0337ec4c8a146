package cataloglog

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var quiet = slog.New(slog.DiscardHandler)

type scene struct{ *logtest.Scene }

func newScene(t testing.TB) *scene { return &scene{logtest.New(t)} }

// OpenNode is backup.Open, with which a real node starts. That package imports this one, so open_test.go fills it in.
var OpenNode func(context.Context, Config) (*Recorder, error)

type node struct {
	*Recorder
	member  *cluster.Cluster
	catalog *catalog.Faulty
	store   *objstore.Faulty
}

func (s *scene) node(preferred bool) *node {
	n := &node{catalog: catalog.NewFaulty(s.Link(), 1, catalog.Faults{}), store: objstore.NewFaulty(s.Store, 1)}
	s.T.Cleanup(n.catalog.Close)
	n.member = must(cluster.Join(s.Ctx, n.catalog, n.store))
	n.Recorder = must(OpenNode(s.Ctx, Config{Catalog: n.member.Catalog(), Store: n.store, Cluster: n.member, Preferred: func() bool { return preferred }, Logger: quiet}))
	return n
}

// startOn starts a node, and gives up after a minute.
func (s *scene) startOn(cat catalog.Catalog, store objstore.Store) (*node, error) {
	member := must(cluster.Join(s.Ctx, cat, store))
	ctx, cancel := context.WithTimeout(s.Ctx, time.Minute)
	defer cancel()
	r, err := OpenNode(ctx, Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet})
	return &node{Recorder: r, member: member}, err
}

// run starts a node, and returns how to stop it.
func (s *scene) run(n *node) (stop func()) {
	ctx, cancel := context.WithCancel(s.Ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.Run(ctx); err != nil {
			s.T.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	s.T.Cleanup(stop)
	return stop
}

func (s *scene) find() Found { return must(Find(s.Ctx, s.Store, s.Member.Identity().ID)) }

// recorded counts the entries of a band that the bucket has.
func (s *scene) recorded(id lane.Band) lane.Position {
	return lane.Position(len(must(Search(s.Ctx, s.Store, s.Member.Identity(), id.After(0)))))
}

func timeout(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}
