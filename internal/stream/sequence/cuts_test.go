package sequence_test

// Four brokers write one band, whose hinted sequencer is the first. Routing never notices a cut.

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest/ingesttest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
	"github.com/tarnhq/tarn/test/tier"
)

var cutStride = flag.Int("cut-stride", 59, "try one in so many of the ways to cut four brokers")

const (
	cutBrokers = 4
	// clientTimeout is how long a client waits for one request by default.
	clientTimeout = 30 * time.Second
	// longIdle outlasts a tenure.
	longIdle = 135 * time.Second
)

// A cutSet has a bit for each writer's link to each sequencer. That to its own stands for the broker's link to the catalog.
type cutSet uint16

func cutOf(from, to int) cutSet { return 1 << (from*cutBrokers + to) }

func (c cutSet) each(do func(from, to int)) {
	for i := range cutBrokers * cutBrokers {
		if c&(1<<i) != 0 {
			do(i/cutBrokers, i%cutBrokers)
		}
	}
}

func (c cutSet) String() string {
	var cuts []string
	c.each(func(from, to int) {
		if from == to {
			cuts = append(cuts, fmt.Sprintf("%d-catalog", from+1))
		} else {
			cuts = append(cuts, fmt.Sprintf("%d-%d", from+1, to+1))
		}
	})
	return strings.Join(cuts, ",")
}

// allCutSets leaves out those that differ from another only in the names of the brokers that are not hinted,
// or in the links of a writer that has no catalog, and so writes nothing here.
func allCutSets() (all []cutSet) {
	for i := range 1 << (cutBrokers * cutBrokers) {
		c, least := cutSet(i), cutSet(i)
		for _, name := range [][cutBrokers]int{{0, 1, 3, 2}, {0, 2, 1, 3}, {0, 2, 3, 1}, {0, 3, 1, 2}, {0, 3, 2, 1}} {
			var renamed cutSet
			c.each(func(from, to int) { renamed |= cutOf(name[from], name[to]) })
			least = min(least, renamed)
		}
		matters := true
		c.each(func(from, to int) { matters = matters && (from == to || c&cutOf(from, from) == 0) })
		if c == least && matters {
			all = append(all, c)
		}
	}
	return all
}

type quartet struct {
	*rig
	topic *topic.Topic
	cuts  cutSet
	fault ingesttest.Fault
	next  [cutBrokers]int32 // of each broker's producer
	worst [cutBrokers]time.Duration
}

func inQuartet(t *testing.T, cuts cutSet, fault ingesttest.Fault, test func(*quartet)) {
	synctest.Test(t, func(t *testing.T) {
		q := &quartet{rig: newRig(t), cuts: cuts, fault: fault}
		q.network.Delay = time.Millisecond
		q.hint.Store(1)
		for i := range int32(cutBrokers) {
			b := q.start(1+i, sequence.Config{CheckpointEntries: 64})
			b.store.SetFaults(usualStore)
			b.catalog.SetFaults(usualCatalog)
		}
		q.topic = q.brokers[0].create("orders", cutBrokers)
		for i := range cutBrokers {
			q.write(i)
		}
		test(q)
		t.Logf("the longest waits were %v", q.worst)
	})
}

func (q *quartet) cut() {
	q.cuts.each(func(from, to int) {
		switch b := q.brokers[from]; {
		case from != to:
			b.CutLinkTo(q.brokers[to].Node, q.fault)
		case q.fault == ingesttest.Refuses:
			b.catalog.SetFaults(catalog.Faults{Latency: usualCatalog.Latency, FailBefore: 1})
		case q.fault == ingesttest.LosesReplies:
			// Its next commit lands, and it hears nothing from then on.
			b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
				b.catalog.CutOff(true)
				_, _ = send()
				return catalog.Result{}, catalog.ErrUnknown
			})
		default:
			b.catalog.CutOff(true)
		}
	})
}

// sound returns the brokers that keep the catalog.
func (q *quartet) sound() (brokers []int) {
	for i := range cutBrokers {
		if q.cuts&cutOf(i, i) == 0 {
			brokers = append(brokers, i)
		}
	}
	return brokers
}

// write sends one event through a broker, again and again as a client does.
func (q *quartet) write(i int) {
	sent := time.Now()
	batch := event(q.topic, int32(i), record.ProducerID(1+i), q.next[i])
	got := q.brokers[i].produce(batch)
	for got.Err != nil && time.Since(sent) < clientTimeout {
		time.Sleep(100 * time.Millisecond)
		got = q.brokers[i].produce(batch)
	}
	q.worst[i] = max(q.worst[i], time.Since(sent))
	if got.Err != nil || got.Offset != record.Offset(q.next[i]) || time.Since(sent) > clientTimeout {
		q.t.Errorf("after %v, event %d of broker %d got offset %d, and %v", time.Since(sent), q.next[i], i+1, got.Offset, got.Err)
	}
	q.next[i]++
}

// wantWritten is write for a client that does not try again.
func (q *quartet) wantWritten(i int) {
	q.t.Helper()
	if got := q.brokers[i].produce(event(q.topic, int32(i), record.NoProducer, 0)); got.Err != nil {
		q.t.Error(got.Err)
	}
}

func (q *quartet) keepBusy() {
	var producers sync.WaitGroup
	for _, i := range q.sound() {
		producers.Go(func() {
			for end := time.Now().Add(clientTimeout + 5*time.Second); time.Now().Before(end); {
				q.write(i)
			}
		})
	}
	time.Sleep(time.Second)
	q.cut()
	producers.Wait()
}

// keepQuiet has one writer at a time, so that none is helped by another's complaint.
func (q *quartet) keepQuiet() {
	time.Sleep(longIdle)
	q.cut()
	for _, pause := range []time.Duration{45 * time.Second, longIdle} {
		for _, i := range q.sound() {
			q.write(i)
			time.Sleep(pause)
		}
	}
}

func TestHoweverLinksAreCutEveryWriterThatHasTheCatalogGetsOn(t *testing.T) {
	tier.Slow(t)
	faults := map[string]ingesttest.Fault{"lost": ingesttest.LosesAll, "one-way": ingesttest.LosesReplies, "refused": ingesttest.Refuses}
	loads := map[string]func(*quartet){"busy": (*quartet).keepBusy, "quiet": (*quartet).keepQuiet}
	all, stride := allCutSets(), *cutStride
	if testing.Short() {
		stride *= 5
	}
	for i := 0; i < len(all); i += stride {
		for faultName, fault := range faults {
			for loadName, load := range loads {
				t.Run(fmt.Sprint(loadName, " ", faultName, " ", all[i]), func(t *testing.T) { inQuartet(t, all[i], fault, load) })
			}
		}
	}
}

// It answers pings, and has no tenure in which to stall.
func TestAQuietBandIsTakenFromABrokerThatHasLostTheCatalog(t *testing.T) {
	inQuartet(t, cutOf(0, 0), ingesttest.LosesAll, (*quartet).keepQuiet)
}

// The second broker hands the band back to the first, and would send the third there too.
func TestAWriterIsNotSentRoundBetweenTheHolderAndTheHintedBroker(t *testing.T) {
	inQuartet(t, cutOf(1, 0)|cutOf(2, 0), ingesttest.LosesAll, (*quartet).keepQuiet)
}

// The second broker's tenure is idle, so it has not learnt that it is over.
func TestABrokerThatBelievesItHasTheBandStillTakesItOver(t *testing.T) {
	inQuartet(t, cutOf(1, 0), ingesttest.LosesAll, func(q *quartet) {
		second := &puppet{rig: q.rig, own: q.brokers[1]}
		first := &puppet{rig: q.rig, own: q.brokers[0]}
		q.brokers[1].BreakLinks() // so that its writer hears of none of this
		second.join(second.own, 1)
		q.hint.Store(0)
		q.write(0) // which tells the first that it is deposed
		time.Sleep(time.Second)
		first.join(first.own, 2)
		q.hint.Store(1)
		q.write(1)
		q.hint.Store(0)
		q.cut()
		q.wantWritten(1)
	})
}
