package group

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAGroupOf2000SettlesWithin30SecondsOfACrash(t *testing.T) {
	tier.Slow(t)
	const members, heartbeatEvery, session, bound = 2000, 3 * time.Second, 10 * time.Second, 30 * time.Second
	simulate(t, func(w *world) {
		b := w.start(sighted)
		b.link.SetFaults(catalog.Faults{Latency: 13 * time.Millisecond})

		// Each member says how many the leader saw, for as long as its generation lasts.
		var sizes [members]atomic.Int32
		take := func(ctx context.Context, i int, who *membership.Caller) error {
			join := joinAs(who.MemberID)
			join.SessionTimeout = session
			joined := b.Join(ctx, "g", join)
			if joined.Err != nil {
				return joined.Err
			}
			*who = membership.Caller{MemberID: joined.MemberID, Generation: joined.Generation}
			plan := map[string][]byte{}
			for _, m := range joined.Members {
				plan[m.ID] = binary.BigEndian.AppendUint32(nil, uint32(len(joined.Members)))
			}
			synced := b.Sync(ctx, "g", membership.Sync{Caller: *who, Assignments: plan})
			if synced.Err != nil {
				return synced.Err
			}
			sizes[i].Store(int32(binary.BigEndian.Uint32(synced.Assignment)))
			defer sizes[i].Store(0)
			for pause := heartbeatEvery * time.Duration(i) / members; ; pause = heartbeatEvery {
				if err := cmp.Or(backoff.Sleep(ctx, pause), b.Heartbeat(ctx, "g", *who)); err != nil {
					return err
				}
			}
		}

		var running sync.WaitGroup
		defer running.Wait()
		alive, stop := context.WithCancel(w.Context())
		defer stop()
		doomed, crash := context.WithCancel(alive)
		defer crash()
		for i := range members {
			ctx := alive
			if i == 0 {
				ctx = doomed
			}
			running.Go(func() {
				var who membership.Caller
				for ctx.Err() == nil {
					if err := take(ctx, i, &who); ctx.Err() == nil && !errors.Is(err, kerr.RebalanceInProgress) {
						w.Errorf("member %d: %v", i, err)
						return
					}
				}
			})
		}

		awaitSize := func(want int) {
			began, txns := time.Now(), value(b.metrics.txns)
			for i := members - want; i < members; i++ {
				for int(sizes[i].Load()) != want {
					if time.Since(began) > bound {
						w.Fatalf("member %d is not one of %d", i, want)
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
			txns = value(b.metrics.txns) - txns
			if w.Logf("%d settled in %v, with %.0f transactions", want, time.Since(began), txns); txns > members/2 {
				w.Error("the members do not share their transactions")
			}
		}
		awaitSize(members)
		crash()
		awaitSize(members - 1)
	})
}
