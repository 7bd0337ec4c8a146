package compactor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

func slowUploads(ctx context.Context, c objstore.Call, do func() error) error {
	if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, snapshot.Root) {
		if err := backoff.Sleep(ctx, 29*time.Second); err != nil {
			return err
		}
	}
	return do()
}

// Each upload is within a call's deadline, but a file's and its commit's together outlast the sweep's horizon.
func TestTablesAdvanceWhileEveryUploadTakesHalfAMinute(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		n := s.start("x")
		n.store.SetHook(slowUploads)
		s.flow(time.Minute) // until there is a horizon
		s.send(orders)
		s.flow(5 * time.Minute)
		if lag := s.lag(orders); lag > 0 {
			s.t.Errorf("the table is %v behind", lag)
		}

		n.store.SetHook(nil)
		s.caughtUp(time.Minute, orders)
	})
}

// The fence does not cover a pinned file, so only its proposal keeps the sweep from it.
func TestACommitFailsIfThePinnedProposalIsGone(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		s.send(orders)
		proposals := catalog.Prefix(index.ProposalPrefix)
		var dropped atomic.Bool
		s.start("x").catalog.SetHook(func(ctx context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if !txn.Writes(catalog.Prefix(index.RootPrefix)) || !txn.Writes(proposals) || dropped.Swap(true) {
				return send()
			}
			before := s.table(orders).Root.Revision
			_, dropErr := s.member.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Delete(proposals)}})
			result, err := send()
			if dropErr != nil || s.table(orders).Root.Revision != before {
				s.t.Errorf("the table names a file that the sweep was free to delete (%v)", dropErr)
			}
			return result, err
		})
		s.caughtUp(2*time.Minute, orders)
		if !dropped.Load() {
			s.t.Error("no commit took a proposal")
		}
	})
}

// A commit has room to pin only some of these files.
func TestABusyWideTableAdvancesInEveryBandWhileUploadsAreSlow(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		const bands = 40
		wide := s.create("wide", bands*320, nil)
		n := s.start("x")
		n.store.SetHook(slowUploads)
		time.Sleep(time.Minute) // until there is a horizon
		for range 12 {
			for range bands {
				s.send(wide)
			}
			time.Sleep(30 * time.Second)
		}
		s.check()
		if lag := s.lag(wide); lag > 5*time.Minute {
			s.t.Errorf("the table is %v behind", lag)
		}
		s.caughtUp(10*time.Minute, wide)
	})
}
