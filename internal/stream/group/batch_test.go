package group

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// putTime is how long an offset record takes to store.
const putTime = 80 * time.Millisecond

// A recordCounter is a store for offset records, which takes putTime for each.
type recordCounter struct {
	*objstore.Faulty
	puts atomic.Int64
}

// countRecords gives the next brokers such a store.
func (w *world) countRecords() *recordCounter {
	store := &recordCounter{Faulty: objstore.NewFaulty(w.store, 1)}
	store.SetFaults(objstore.Faults{MinDelay: putTime, MaxDelay: putTime})
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, groupstore.OffsetRecordFolder) {
			store.puts.Add(1)
		}
		return do()
	})
	w.recordStore = store
	return store
}

func TestABatchOfCommitsTakesOneTransactionAndOneOffsetRecord(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		store := w.countRecords()
		b := w.start(sighted)
		member, conn := w.readTo100(b)
		stall()
		bucket := w.copyOfGroups()
		txns, puts := value(b.metrics.txns), store.puts.Load()

		var batch []Commit
		for i := range 1000 {
			offsets := offsetIn(int32(i%4), int64(101+i))
			batch = append(batch, Commit{Context: w.Context(), Group: "g", Caller: member, Offsets: offsets, Connection: conn, Arrived: time.Now()})
		}
		for _, outcome := range b.BeginCommits(batch...) {
			w.expectOutcome(outcome.Err, nil)
			w.expectOutcome(outcome.Each[0], nil)
			w.expectOutcome(b.Confirm(w.Context(), outcome.Receipt), nil)
		}
		w.expectRestored(bucket, "1097 1098 1099 1100")
		if txns, puts := value(b.metrics.txns)-txns, store.puts.Load()-puts; txns != 1 || puts != 1 {
			w.Errorf("they took %.0f transactions and %d PUTs", txns, puts)
		}
	})
}

// The client sends the refused one again over a new connection, and that must not undo the one behind it.
func TestNoCommitOfABatchOvertakesOneThatIsRefusedForItsConnection(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		held := b.connect()
		held.HeldSince = time.Now()
		time.Sleep(time.Second)
		w.commit(b, outside, 9)

		undoes := Commit{Context: w.Context(), Group: "g", Caller: outside, Offsets: offsetIn(0, 5), Connection: held, Arrived: time.Now()}
		behind := undoes
		behind.Offsets = offsetIn(1, 6)
		for _, outcome := range b.BeginCommits(undoes, behind) {
			w.expectOutcome(outcome.Err, ErrOldConnection)
		}
		w.expectRestored(w.copyOfGroups(), "9 none none none")
	})
}

func TestAnIdleCoordinatorWritesACommitAndItsOffsetRecordAtOnce(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		w.countRecords()
		b := w.start(sighted)
		member, conn := w.readTo100(b)
		stall()
		time.Sleep(time.Second)
		for at := range int64(20) {
			began := time.Now()
			w.expectOutcome(w.tryOver(b, conn, member, 101+at), nil)
			if took := time.Since(began); took > putTime+minTxnGap { // in virtual time
				w.Fatalf("commit %d took %v, of which its PUT took %v", at, took, putTime)
			}
		}
	})
}

// commitEveryFiveSeconds has so many groups commit, each at its own moments, for some rounds. It returns once they have begun.
func (w *world) commitEveryFiveSeconds(b *broker, groups, rounds int, stall func()) (await func()) {
	const period = 5 * time.Second
	var formed, done sync.WaitGroup
	start := make(chan struct{})
	for n := range groups {
		formed.Add(1)
		done.Go(func() {
			name, conn := fmt.Sprint("service-", n), b.connect()
			must(b.Commit(w.Context(), name, conn, outside, offsetIn(0, 0)))
			formed.Done()
			<-start
			next := time.Now().Add(rand.N(period))
			for at := range int64(rounds) {
				time.Sleep(time.Until(next))
				next = next.Add(period)
				if _, err := b.Commit(w.Context(), name, conn, outside, offsetIn(0, 1+at)); err != nil {
					w.Error(err)
				}
			}
		})
	}
	formed.Wait()
	stall()
	close(start)
	return done.Wait
}

// This is one coordinator's share of 20,000 consumers, each in a group of its own.
func TestABusyCoordinatorStoresTenNotesASecond(t *testing.T) {
	const groups, rounds, seconds = 20_000 / route.MaxCoordinators, 2, 10
	simulate(t, func(w *world) {
		stall, _ := w.record()
		store := w.countRecords()
		b := w.start(sighted)
		await := w.commitEveryFiveSeconds(b, groups, rounds, stall)
		txns, puts := value(b.metrics.txns), store.puts.Load()
		await()
		txnRate, putRate := (value(b.metrics.txns)-txns)/seconds, float64(store.puts.Load()-puts)/seconds
		w.Logf("a second: %.1f PUTs and %.1f transactions", putRate, txnRate)
		if putRate > 10.5 || txnRate > 50 {
			w.Error("that is too much")
		}
	})
}

func TestOnlyTwelveBrokersHaveGroups(t *testing.T) {
	simulate(t, func(w *world) {
		for range route.MaxCoordinators + 3 {
			w.start(sighted)
		}
		names := make([]string, 500)
		for i := range names {
			names[i] = fmt.Sprint("service-", i)
		}
		coordinators := map[int32]bool{}
		for _, b := range must(w.brokers[0].Find(w.Context(), names...)) {
			coordinators[b.ID] = true
		}
		if len(coordinators) != route.MaxCoordinators {
			w.Errorf("these have groups: %v", coordinators)
		}

		// A broker that had a group before there were so few gives it up.
		former := w.start(blind)
		w.commit(former, outside, 5)
		if next := w.coordinator(w.brokers[0], "g"); !coordinators[next.self.Broker] {
			w.Errorf("the group stays with broker %d", next.self.Broker)
		}
	})
}

// The commits name a partition twice, one that does not exist, and metadata that is too large.
func TestABatchEndsAsItsCommitsWouldOneByOne(t *testing.T) {
	partitions := []int32{0, 1, 0, 2, 99}
	metadata := []string{"", "", "", "a", strings.Repeat("x", 5000)}
	simulate(t, func(w *world) {
		random := rand.New(rand.NewPCG(1, 1))
		b := w.start(sighted)
		conn := b.connect()
		offsets := make([]Offset, len(partitions))
		for i, p := range partitions {
			offsets[i].Partition = Partition{"t", p}
		}
		for range 50 {
			var together []Commit
			var oneByOne [][]error
			for range 5 {
				offsets = slices.Clone(offsets)
				offsets[random.IntN(len(offsets))].Offset = groupstore.Offset{At: random.Int64N(5), Metadata: metadata[random.IntN(len(metadata))]}
				together = append(together, Commit{Context: w.Context(), Group: "together", Caller: outside, Offsets: offsets, Connection: conn})
				oneByOne = append(oneByOne, must(b.Commit(w.Context(), "one by one", conn, outside, offsets)))
			}
			for i, outcome := range b.BeginCommits(together...) {
				if outcome.Err != nil || !slices.Equal(outcome.Each, oneByOne[i]) {
					w.Fatalf("commit %d ends with %v and %v, and not %v", i, outcome.Err, outcome.Each, oneByOne[i])
				}
			}
			if got, want := must(b.FetchAll(w.Context(), "together")), must(b.FetchAll(w.Context(), "one by one")); !slices.Equal(got, want) {
				w.Fatalf("the group has %v, and not %v", got, want)
			}
		}
	})
}
