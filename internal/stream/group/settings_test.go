package group

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// setDurability gives the group "g" one of its own, and the cluster a default. Either may be empty.
func (w *world) setDurability(b *broker, own, clusterDefault groupstore.Durability) {
	must(0, b.Configure(w.Context(), func(s *groupstore.Settings) error {
		s.SetOwn("g", own)
		s.Default = clusterDefault
		return nil
	}))
}

// A quickGroup has CatalogDurability, and offset 100 in the first three partitions. Its catalog log has stalled since.
type quickGroup struct {
	*world
	*broker
	member  membership.Caller
	conn    Connection
	records *recordCounter
	bucket  logObject

	stall, resume func()
}

func (w *world) quickGroup() *quickGroup {
	q := &quickGroup{world: w}
	q.stall, q.resume = w.record()
	q.records = w.countRecords()
	q.broker = w.start(sighted)
	w.setDurability(q.broker, groupstore.CatalogDurability, "")
	q.member, q.conn = w.form(q.broker, "g", 1)[0], q.connect()
	for partition := range int32(3) {
		must(q.Commit(w.Context(), "g", q.conn, q.member, offsetIn(partition, 100)))
	}
	q.stall()
	q.bucket = w.copyOfGroups()
	return q
}

func (q *quickGroup) loseStore() { q.records.SetFaults(objstore.Faults{FailBefore: 1}) }

// step commits in the first partition, as a consumer does that waits for each commit.
func (q *quickGroup) step(at int64) error {
	_, err := q.carryOut(q.Context(), "g", Commit{Caller: q.member, Offsets: offsetIn(0, at), Connection: q.conn, Arrived: time.Now(), InLoop: true})
	return err
}

func TestAQuickGroupsStepsWaitOnlyForTheCatalogThoughItsCoordinatorIsBusy(t *testing.T) {
	for latency, want := range map[time.Duration]int64{time.Millisecond: 400, 3 * time.Millisecond: 150} {
		simulate(t, func(w *world) {
			q := w.quickGroup()
			q.resume()
			await := w.commitEveryFiveSeconds(q.broker, 500, 1, q.stall)
			defer await()
			q.link.SetFaults(catalog.Faults{Latency: latency})
			bucket, puts := w.copyOfGroups(), q.records.puts.Load()

			var steps int64
			for began := time.Now(); time.Since(began) < 2*time.Second; { // in virtual time
				steps++
				w.expectOutcome(q.step(100+steps), nil)
			}
			puts = q.records.puts.Load() - puts
			w.Logf("with a catalog of %v: %d commits and %d PUTs in 2 s", latency, steps, puts)
			if steps < 2*want || puts > 22 {
				w.Error("too few commits, or too many PUTs")
			}

			// The last is recorded just afterwards.
			w.expectOutcome(q.step(1_000_000), nil)
			time.Sleep(100*time.Millisecond + putTime + 10*time.Millisecond)
			w.expectRestored(bucket, "1000000 100 100 start")
		})
	}
}

func TestAQuickGroupConfirmsNothingWhileItsOldestUnstoredOffsetRecordIsASecondOld(t *testing.T) {
	simulate(t, func(w *world) {
		q := w.quickGroup()
		q.loseStore()
		began, at := time.Now(), int64(100)
		var lastConfirmed time.Duration
		for at++; q.step(at) == nil; at++ {
			lastConfirmed = time.Since(began)
			if lastConfirmed > 2*maxRecordLag {
				break
			}
		}
		if lastConfirmed < maxRecordLag-10*time.Millisecond || lastConfirmed > maxRecordLag+10*time.Millisecond {
			w.Fatalf("steps were confirmed for %v", lastConfirmed)
		}

		// Newer offset records do not make up for the lost ones, which may have had other partitions.
		q.records.SetFaults(objstore.Faults{})
		for range 2 * maxUnstored {
			at++
			w.expectOutcome(q.step(at), ErrNotDurable)
			must(0, q.Heartbeat(w.Context(), "g", q.member))
		}
		q.resume()
		w.expectOutcome(q.step(at+1), nil)
	})
}

func TestAQuickGroupStillWaitsForTheBucketWhereALossCouldSkipEvents(t *testing.T) {
	for name, c := range map[string]struct {
		commit    Commit
		partition int32
		to        int64
	}{
		"a first commit": {Commit{}, 3, 7},
		"a step back":    {Commit{}, 0, 10},
		"a seek back":    {Commit{SeeksOneByOne: true}, 0, 10},
		"a seek forward": {seekOfKafkaJS, 0, 200},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				q := w.quickGroup()
				q.loseStore()
				commit := c.commit
				commit.Context, commit.Group, commit.Caller, commit.Connection = w.Context(), "g", q.member, q.conn
				commit.Offsets, commit.Arrived = offsetIn(c.partition, c.to), time.Now()
				outcome := q.BeginCommits(commit)[0]
				w.expectOutcome(outcome.Err, nil)

				// The bucket still has the old offset, so a step from the new one is no safer.
				step := Commit{Caller: q.member, Offsets: offsetIn(c.partition, c.to+1), Connection: q.conn, Arrived: time.Now()}
				if !q.MustWait(outcome.Receipt) {
					w.Error("it is confirmed without the bucket")
				}
				_, err := q.carryOut(w.Context(), "g", step)
				w.expectOutcome(err, ErrNotDurable)
				w.expectOutcome(q.Confirm(w.Context(), outcome.Receipt), ErrNotDurable)
			})
		})
	}
}

func TestAQuickGroupsResetWaitsForTheBucket(t *testing.T) {
	simulate(t, func(w *world) {
		q := w.quickGroup()
		must(q.Leave(w.Context(), "g", []membership.Caller{q.member}))
		w.expectOutcome(w.tryOver(q.broker, q.connect(), outside, 200), ErrNotDurable)
	})
}

func TestACommitGoesByTheSettingsThatWereStoredBeforeIt(t *testing.T) {
	const bucket, quick = groupstore.BucketDurability, groupstore.CatalogDurability
	simulate(t, func(w *world) {
		q := w.quickGroup()
		other := w.start(blind)
		at := int64(100)
		expectWait := func(what string, want bool) {
			at++
			began := time.Now()
			w.expectOutcome(q.step(at), nil)
			if waited := time.Since(began) >= putTime; waited != want {
				w.Errorf("with %s, a step waits for its offset record: %v", what, waited)
			}
			time.Sleep(time.Second)
		}
		for _, c := range []struct {
			own, clusterDefault groupstore.Durability
			waits               bool
		}{{"", "", true}, {"", quick, false}, {bucket, quick, true}, {quick, bucket, false}} {
			w.setDurability(other, c.own, c.clusterDefault)
			expectWait(string("its own "+c.own+" and the default "+c.clusterDefault), c.waits)
		}

		must(w.catalog.Commit(w.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(groupstore.SettingsKey, []byte("damaged"))}}))
		expectWait("damaged settings", true)
	})
}

func TestSettingsThatAreChangedAtOnceThroughSeveralBrokersAreAllKept(t *testing.T) {
	simulate(t, func(w *world) {
		brokers := []*broker{w.start(sighted), w.start(sighted), w.start(sighted)}
		done := make(chan error)
		const each = 10
		for n := range each * len(brokers) {
			go func() {
				done <- brokers[n%len(brokers)].Configure(w.Context(), func(s *groupstore.Settings) error {
					s.SetOwn(string(rune('a'+n)), groupstore.CatalogDurability)
					return nil
				})
			}()
		}
		var errs []error
		for range each * len(brokers) {
			errs = append(errs, <-done)
		}
		w.expectOutcome(errors.Join(errs...), nil)
		if got := must(brokers[0].Settings(w.Context())).Groups; len(got) != each*len(brokers) {
			w.Errorf("these are left: %v", got)
		}
	})
}
