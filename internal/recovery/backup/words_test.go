package backup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// rejoin opens a broker that outlived its catalog.
func (c *claimer) rejoin(cat catalog.Catalog, w Witness) error {
	member, err := cluster.Join(c.Ctx, cat, c.Store)
	if err == nil {
		_, err = Open(c.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: c.Store, Cluster: member, Logger: quiet}, w)
	}
	return err
}

// startAheadOf restarts a catalog and starts a node, which a broker follows after a delay. It returns how that node fared.
func (c *claimer) startAheadOf(cat catalog.Catalog, late Witness, delay time.Duration) (took time.Duration, _ error) {
	c.Restart(cat)
	var broker sync.WaitGroup
	defer broker.Wait()
	broker.Go(func() {
		time.Sleep(delay)
		_ = c.rejoin(cat, late)
	})
	began := time.Now()
	_, err := c.startOn(cat, c.Store)
	return time.Since(began), err
}

// listedBrokerSeesALoss returns a catalog that lacks a commit, and a broker on its list that saw it.
func (c *claimer) listedBrokerSeesALoss(lose func(string)) (*catalog.Memory, Witness) {
	must(0, Witness{Broker: 7}.enlist(c.Ctx, c.Member))
	old, seen := c.rollBackPastALoss(1, lose)
	return old, Witness{Broker: 7, Log: seen}
}

func TestARollForwardWaitsForTheWordOfABrokerThatKnowsOfALoss(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old, late := c.listedBrokerSeesALoss(lose)
		_, err := c.startAheadOf(old, late, wordTimeout/2)
		c.wantSealed(old, err)
	})
}

// A roll-forward that takes longer than wordTimeout has read the statements by the time that such a broker speaks.
func TestAHearingReadsTheStatementsAgainAfterALateWord(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old, late := c.listedBrokerSeesALoss(lose)
		member := must(cluster.Join(c.Ctx, old, c.Store))
		h := hearing{roller: roller{member, c.Store, quiet}, era: c.era, began: time.Now()}
		must(0, h.listen(c.Ctx))
		must(0, late.word(member, c.Store)(c.Ctx, member.Commit))
		must(0, h.conclude(c.Ctx, member.Commit))
		if len(h.stated) != 1 || len(h.silent) != 0 {
			c.T.Errorf("%d claims are stated, and %d brokers silent", len(h.stated), len(h.silent))
		}
	})
}

// On a busy fleet, living brokers take longer than wordTimeout to stop their parts and join again.
func TestARollForwardWaitsLongerForABrokerThatHasMetTheNewRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		broker := Witness{Broker: 7, Log: witness.NewLog()}
		// meetRestart has the broker run, and read the catalog once after a restart.
		meetRestart := func() {
			member := must(cluster.Await(c.Ctx, cluster.StartConfig{Catalog: c.Catalog, Store: c.Store, OnRestart: func() {}, Logger: quiet}))
			must(Open(c.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: c.Store, Cluster: member, Logger: quiet}, broker))
			must(0, broker.enlist(c.Ctx, member))
			c.Restart(c.Catalog)
			if _, err := member.Catalog().Read(c.Ctx, catalog.Latest); !errors.Is(err, cluster.ErrRestarted) {
				t.Fatalf("its old parts got %v", err)
			}
		}
		for _, delay := range []time.Duration{livingTimeout - 2*time.Second, time.Minute} {
			meetRestart()
			var late sync.WaitGroup
			late.Go(func() {
				time.Sleep(delay)
				_ = c.rejoin(c.Catalog, broker)
			})
			began := time.Now()
			must(c.startOn(c.Catalog, c.Store))
			if took, want := time.Since(began), min(delay, livingTimeout); took < want || took > livingTimeout+wordTimeout {
				t.Errorf("with a broker that joins after %v, a start took %v", delay, took)
			}
			late.Wait()
		}
	})
}

func TestARollForwardWaitsForABrokerThatIsPausedForLong(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old, late := c.listedBrokerSeesALoss(lose)
		var verdict error
		if _, err := c.startAheadOf(old, late, time.Minute); err == nil {
			verdict = errors.New("a node serves a catalog that lacks a commit which a paused broker saw")
		}
		knownbug.Shows(c.T, verdict)
	})
}

// Time is simulated, so these durations are exact.
func TestAfterACrashARollForwardWaitsOnlyForSilentBrokersAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		_, live := c.listedBrokerSeesALoss(func(string) {})
		stopped, dead := Witness{Broker: 8}, Witness{Broker: 9}
		must(0, stopped.enlist(c.Ctx, c.Member))
		must(0, stopped.Withdraw(c.Ctx, c.Member))
		const delay = wordTimeout / 10
		quick := must(c.startAheadOf(c.Catalog, live, delay))
		if len(must(readWords(c.Ctx, c.Catalog)).silent) != 1 {
			t.Error("the live broker is off the list, or its word would count for the next roll-forward")
		}
		must(c.Catalog.Commit(c.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(dead.key(listedPrefix), nil)}}))
		slow := must(c.startAheadOf(c.Catalog, live, delay))
		next := must(c.startAheadOf(c.Catalog, live, delay))
		if slow-quick < wordTimeout/2 || slow-quick > wordTimeout+delay || slow-next < wordTimeout/2 {
			t.Errorf("a start took %v, then %v with a dead broker, and then %v", quick, slow, next)
		}
	})
}

func TestAStatementThatLandsAfterTheRollForwardSealsOnlyACatalogThatLacksIt(t *testing.T) {
	for _, lost := range []bool{true, false} {
		eachLoss(t, func(c *claimer, lose func(string)) {
			if !lost {
				lose = func(string) {}
			}
			old, seen := c.rollBackPastALoss(1, lose)
			started := must(c.startOn(old, c.Store))
			ctx, cancel := context.WithTimeout(c.Ctx, 2*time.Minute)
			defer cancel()
			time.AfterFunc(15*time.Second, func() { c.leave(seen) })
			if err := started.Run(ctx); lost {
				c.wantSealed(old, err)
			} else if err != nil {
				c.T.Errorf("on a sound catalog a node got %v", err)
			}
		})
	}
}

// goOnAndTrim opens a term in a catalog, and has several checkpoints trim all but its newest entry.
func (c *claimer) goOnAndTrim(member *cluster.Cluster, cat catalog.Catalog) {
	log := lane.Log{Catalog: cat, Store: c.Store}
	c.era, _ = member.CurrentEra()
	c.tip = c.band.Opener(must(log.ReadNewest(c.Ctx, c.band)), 0, 0)
	c.committed = c.tip.Position
	// Only a lane that has a checkpoint gets a trail without events.
	id := c.band.FirstLane()
	var lanes [lane.BandLanes]lane.Staged
	for i := range lanes {
		lanes[i].Folded = lane.FoldedTo(0, 0)
	}
	for range 3 {
		last := c.tip
		for _, e := range []*lane.BandEntry{last, c.claim()} {
			must(cat.Commit(c.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(c.band.Key(e.Position), e.Encode())}}))
		}
		band := must(log.ReadBand(c.Ctx, c.band))
		band.Checkpoints[id.InBand()].Position = max(band.Checkpoints[id.InBand()].Position, 1)
		_, txn, err := log.StageBand(c.Ctx, band, &lanes, member.NewName)
		must(0, err)
		must(cat.Commit(c.Ctx, txn))
	}
}

// returnAfterTrim has a broker join a catalog that others have rolled forward and trimmed.
func (c *claimer) returnAfterTrim(cat catalog.Catalog, seen *witness.Log) error {
	member := must(c.startOn(cat, c.Store)).member
	c.goOnAndTrim(member, cat)
	return c.verifyAsABroker(member, seen)
}

// verifyAsABroker does what one does as it joins, which must pass, and then what it does in the background.
func (c *claimer) verifyAsABroker(member *cluster.Cluster, seen *witness.Log) error {
	must(0, VerifyWitnessed(c.Ctx, member, seen))
	ctx, cancel := context.WithTimeout(c.Ctx, time.Second)
	defer cancel()
	Witness{Log: seen}.KeepVerifying(ctx, member, c.Store)
	_, err := member.Catalog().Read(c.Ctx, catalog.Latest, cluster.Keys)
	return err
}

func TestARollbackIsNoticedByABrokerThatReturnsAfterThePositionIsTrimmed(t *testing.T) {
	eachLoss(t, func(c *claimer, lose func(string)) {
		old, seen := c.rollBackPastALoss(1, lose)
		if c.returnAfterTrim(old, seen) == nil {
			c.T.Error("a broker serves a catalog that lacks a commit which it saw")
		}
		if _, err := Visit(c.Ctx, old, c.Store); !errors.Is(err, cluster.ErrMismatch) {
			c.T.Errorf("a tool got %v", err)
		}
	})
}

func TestATrailThatHasWhatABrokerSawSealsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScene(t).newClaimer(0)
		old, seen := c.rollBackPastALoss(1, func(string) {})
		must(0, c.returnAfterTrim(old, seen))
		if left := seen.Unverified(c.era); len(left) != 0 {
			t.Errorf("%d claims are still unverified", len(left))
		}
		if silent := must(readWords(c.Ctx, old)).silent; len(silent) != 1 {
			t.Errorf("the listed brokers are %v", silent)
		}
	})
}
