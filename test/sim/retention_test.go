package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// An expiry is a topic "t" with a short retention, whose partitions' starts are held to that.
type expiry struct {
	*testing.T
	client *kgo.Client
	sent   map[int32][]time.Time // the plain events of each partition
}

const (
	shortRetention = time.Minute
	expiryBound    = shortRetention + shortRetention/4 + time.Minute
)

func (w *world) newExpiry(t *testing.T, partitions int32) *expiry {
	retention := strconv.FormatInt(shortRetention.Milliseconds(), 10)
	w.create(topic.Spec{Name: "t", Partitions: partitions, Config: topic.Config{topic.RetentionMs: retention}})
	client := w.kafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	t.Cleanup(client.Close)
	return &expiry{T: t, client: client, sent: map[int32][]time.Time{}}
}

func (e *expiry) start(partition int32) int {
	listed, _ := must(kadm.NewClient(e.client).ListStartOffsets(e.Context(), "t")).Lookup("t", partition)
	must(0, listed.Err)
	return int(listed.Offset)
}

// trickle sends to some partitions every four seconds, and fails if an event leaves early or late.
func (e *expiry) trickle(d time.Duration, partitions ...int32) {
	e.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(4 * time.Second) {
		for _, partition := range partitions {
			e.sent[partition] = append(e.sent[partition], time.Now())
			must(0, e.client.ProduceSync(e.Context(), &kgo.Record{Topic: "t", Partition: partition, Value: []byte("p")}).FirstErr())
			sent, start := e.sent[partition], e.start(partition)
			if start > 0 && time.Since(sent[start-1]) < shortRetention {
				e.Fatalf("offset %d of partition %d has left after %v", start-1, partition, time.Since(sent[start-1]))
			}
			if age := time.Since(sent[start]); age > expiryBound {
				e.Fatalf("offset %d of partition %d is still served after %v", start, partition, age)
			}
		}
	}
}

// The partitions are of two lanes. One gets no more events once the compactors have gone, so only files have its own.
func TestExpiryIsWithinItsBoundWhileNoCompactorRuns(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		e := w.newExpiry(t, 21)
		e.trickle(30*time.Second, 0, 1, 20)
		time.Sleep(20 * time.Second)
		w.compactors()[0].process().kill()
		e.trickle(3*time.Minute, 0, 20)
		if start := e.start(1); start != len(e.sent[1]) {
			t.Errorf("the quiet partition starts at %d of %d", start, len(e.sent[1]))
		}

		w.restartAll(w.compactors())
		time.Sleep(5 * time.Minute)
		w.wantEverywhere(t, "")
	})
}

func TestAnOpenTransactionStopsRetentionOnlyFromItsOwnEventsOn(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		e := w.newExpiry(t, 2)
		x := w.newTransactor(t, "x", 15*time.Minute).write("t", "open")
		e.trickle(4*time.Minute, 1)
		time.Sleep(expiryBound)
		if start := e.start(0); start != 0 {
			t.Fatalf("the partition with the open transaction starts at %d", start)
		}

		x.commit()
		w.wantRead(t, kgo.ReadCommitted(), "t", "open")
	})
}

func TestWithoutACompactorAnEventsAgeCountsFromItsTransactionsCommit(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		w.compactors()[0].process().kill()
		e := w.newExpiry(t, 1)
		w.newTransactor(t, "other", time.Minute).write("t", "aborted").abort()
		x := w.newTransactor(t, "x", 15*time.Minute).write("t", "a", "b")
		time.Sleep(4 * time.Minute)
		x.commit()

		time.Sleep(shortRetention - time.Second)
		if start := e.start(0); start != 1 {
			t.Errorf("just within the retention the partition starts at %d, want 1", start)
		}
		time.Sleep(expiryBound - shortRetention)
		if start := e.start(0); start != 3 {
			t.Errorf("after the retention the partition starts at %d, want 3", start)
		}
	})
}

func (w *world) noLiveRows(t *testing.T) error {
	if rows, _ := w.loadRows(t, "live", "t"); len(rows) > 0 {
		return fmt.Errorf("live has %d rows that have expired", len(rows))
	}
	return nil
}

func TestExpiredRowsLeaveSQLWhileNoCompactorRuns(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		e := w.newExpiry(t, 1)
		e.trickle(30*time.Second, 0)
		w.compactors()[0].process().kill()
		time.Sleep(expiryBound)
		knownbug.Shows(t, w.noLiveRows(t))
	})
}

func TestExpiredRowsLeaveLiveBesideAnOpenTransaction(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		e := w.newExpiry(t, 2)
		w.newTransactor(t, "x", 15*time.Minute).write("t", "open")
		e.trickle(time.Second, 1)
		time.Sleep(expiryBound)
		knownbug.Shows(t, w.noLiveRows(t))
	})
}

func TestALongTransactionsCommitDelaysNoOtherPartitionsExpiry(t *testing.T) {
	tier.Slow(t)
	const retention = 4 * time.Minute
	script(t, calm, func(t *testing.T, w *world) {
		e := w.newExpiry(t, 2)
		longer := []kadm.AlterConfig{{Name: topic.RetentionMs, Value: kadm.StringPtr(strconv.FormatInt(retention.Milliseconds(), 10))}}
		must(kadm.NewClient(e.client).AlterTopicConfigs(t.Context(), longer, "t"))
		x := w.newTransactor(t, "x", 15*time.Minute).write("t", "open")
		e.trickle(time.Second, 1)
		time.Sleep(retention)
		x.commit()
		time.Sleep(retention/4 + time.Minute)
		var verdict error
		if e.start(1) == 0 {
			verdict = fmt.Errorf("a plain event of the other partition is still served after %v", time.Since(e.sent[1][0]))
		}
		knownbug.Shows(t, verdict)
	})
}
