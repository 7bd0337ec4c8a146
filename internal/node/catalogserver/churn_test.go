package catalogserver

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	store "github.com/tarnhq/tarn/internal/storage/catalog"

	"github.com/tarnhq/tarn/test/tier"
)

var (
	churnSeed   = flag.Uint64("churn.seed", 0, "seed of the fault schedule; random if zero")
	churnRounds = flag.Int("churn.rounds", 8, "rounds of faults")
)

// A ledger records every write that was acknowledged.
type ledger struct {
	mu    sync.Mutex
	acked map[string]store.Revision
	high  store.Revision
}

// write commits new keys until ctx ends. No answer may come from a revision
// older than one that was acknowledged before the request was sent.
func (l *ledger) write(ctx context.Context, c *cluster, writer int) {
	for n := 0; ctx.Err() == nil; n++ {
		l.mu.Lock()
		floor := l.high
		l.mu.Unlock()
		if view, err := c.Read(ctx, store.Latest, store.Key("k")); err == nil && view.Revision < floor {
			c.Errorf("read revision %d after %d was acknowledged", view.Revision, floor)
		}
		key := fmt.Sprintf("ledger/%d/%d", writer, n)
		result, err := c.Commit(ctx, store.Txn{If: []store.Cond{store.Unchanged(key, 0)}, Then: []store.Op{store.Put(key, make([]byte, 200))}})
		if err == store.ErrConflict {
			c.Errorf("%s lost to itself: it was sent twice", key)
		} else if err != nil {
			continue
		} else if result.Revision <= floor {
			c.Errorf("wrote revision %d after %d was acknowledged", result.Revision, floor)
		}
		l.mu.Lock()
		l.acked[key], l.high = result.Revision, max(l.high, result.Revision)
		l.mu.Unlock()
	}
}

func TestNothingAcknowledgedIsLostWhileMembersAndDisksComeAndGo(t *testing.T) {
	tier.Slow(t)
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n, " members"), func(t *testing.T) {
			seed := *churnSeed
			if seed == 0 {
				seed = rand.Uint64()
			}
			t.Logf("-churn.seed=%d", seed)
			churn(newCluster(t, n), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func churn(c *cluster, random *rand.Rand) {
	l := ledger{acked: map[string]store.Revision{}}
	ctx, cancel := context.WithCancel(c.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for i := range 8 {
		writers.Go(func() { l.write(ctx, c, i) })
	}
	some := func(n int) (chosen []*process) {
		for _, i := range random.Perm(len(c.members))[:n] {
			chosen = append(chosen, c.members[i])
		}
		return chosen
	}
	// The pauses only spread the faults over the moments of a recovery.
	interrupt := func() {
		for range random.IntN(5) {
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			victims := some(1 + random.IntN(2))
			if random.IntN(4) == 0 {
				c.signal(syscall.SIGSTOP, victims...)
				time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
				c.signal(syscall.SIGCONT, victims...)
				continue
			}
			c.kill(victims...)
			c.start(victims...)
		}
		c.awaitReady(c.members...)
	}

	c.start(c.members...)
	interrupt()
	backups := map[*process]func(){}
	for range *churnRounds {
		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		down := some(1 + random.IntN(len(c.members)))
		c.kill(down...)
		for i, p := range down {
			// Only a minority of the disks fail in one round.
			switch fails := i < len(c.members)/2; {
			case fails && random.IntN(3) == 0:
				p.wipe()
			case fails && backups[p] != nil:
				backups[p]()
			case backups[p] == nil:
				backups[p] = c.backUp(p)
			}
		}
		c.start(down...)
		interrupt()
	}
	cancel()
	writers.Wait()

	c.wantSameData()
	found := map[string]store.Revision{}
	for _, item := range must(c.Read(c.Context(), store.Latest, store.Prefix("ledger/"))).Ranges[0] {
		found[item.Key] = item.Revision
	}
	for key, rev := range l.acked {
		if found[key] != rev {
			c.Fatalf("%s was acknowledged at revision %d, and now has revision %d", key, rev, found[key])
		}
	}
	if c.Logf("%d writes were acknowledged", len(l.acked)); len(l.acked) == 0 {
		c.Error("nothing was tested")
	}
}
