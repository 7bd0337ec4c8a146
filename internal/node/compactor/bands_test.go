package compactor

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// starved stands in for a compactor that is short of CPU: its folds take long, and it is otherwise well.
type starved struct {
	objstore.Store
	abandoned *atomic.Int64
}

const starvedFold = 3 * measureFor / 2

func (s starved) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(name, segment.Folder) {
		select {
		case <-ctx.Done():
			s.abandoned.Add(1)
		case <-time.After(starvedFold):
		}
	}
	return s.Store.Get(ctx, name, r)
}

func TestSlowRoundDoesNotMakeItsBandLookIdleAndMove(t *testing.T) {
	play(t, 1, func(s *scene) {
		wide := s.create("wide", 2500, nil)
		for range 20 {
			s.send(wide)
		}
		heavy := fmt.Sprintf("%s%08x", weightPrefix, 0)
		_, err := s.catalog.Commit(s.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(heavy, []byte("100000000"))}})
		s.must(err)

		var abandoned atomic.Int64
		for _, name := range []string{"x", "y"} {
			s.start(name, func(cfg *Config) { cfg.Store = starved{cfg.Store, &abandoned} })
		}
		time.Sleep(5 * time.Second) // while the two find each other, bands do move
		abandoned.Store(0)
		s.caughtUp(2*starvedFold, wide)
		if n := abandoned.Load(); n > 0 {
			s.t.Errorf("%d reads were thrown away", n)
		}

		s.flow(3 * measureFor)
		view, err := s.catalog.Read(s.t.Context(), catalog.Latest, catalog.Key(heavy))
		s.must(err)
		if weight, err := strconv.Atoi(string(view.Ranges[0][0].Value)); err != nil || weight > minWeight {
			s.t.Errorf("a band that has caught up and is idle weighs %d (%v)", weight, err)
		}
	})
}

// oneCore makes each fold need some seconds of a single core, which all folds share evenly.
type oneCore struct {
	objstore.Store
	sharing *atomic.Int64
}

func (s oneCore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(name, segment.Folder) {
		s.sharing.Add(1)
		defer s.sharing.Add(-1)
		for left := 15 * time.Second; left > 0 && ctx.Err() == nil; left -= time.Second / time.Duration(s.sharing.Load()) {
			time.Sleep(time.Second)
		}
	}
	return s.Store.Get(ctx, name, r)
}

func TestStarvedCompactorFinishesTheOldestFilesFirst(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		for range 12 { // a batch for each hour
			s.send(orders)
			time.Sleep(time.Hour)
		}
		s.start("x", func(cfg *Config) { cfg.Store = oneCore{cfg.Store, new(atomic.Int64)} })
		s.flow(time.Minute)
		if s.table(orders).Root.Commits == 0 {
			s.t.Error("after the time of four batches, none is in the table")
		}
		s.caughtUp(3*time.Minute, orders)
	})
}

func TestStarvedCompactorBeginsABacklogWithASmallFile(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		large := bytes.Repeat([]byte("x"), 700_000)
		s.valueOf = func(*topic.Topic, int32, record.Offset) []byte { return large }
		for range 24 { // 48 MiB, and six minutes of that core
			s.send(orders)
		}
		s.start("x", func(cfg *Config) { cfg.Store = oneCore{cfg.Store, new(atomic.Int64)} })
		s.flow(2 * time.Minute)
		if s.table(orders).Root.Commits == 0 {
			s.t.Error("after a third of the backlog's time, nothing is in the table")
		}
		s.caughtUp(5*time.Minute, orders)
	})
}
