package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// drainByHand returns when every broker knows of the drain.
func (w *world) drainByHand(t *testing.T, broker string) {
	member := must(cluster.Join(t.Context(), w.catalog, w.store))
	must(0, health.SetDrained(t.Context(), member, string(nodestats.Broker), broker, true))
	time.Sleep(time.Second / 2)
}

func (w *world) clientNamed(software, seed string) *kgo.Client {
	return must(kgo.NewClient(kgo.SeedBrokers(seed+":"+kafkaPort), kgo.Dialer(w.dial), kgo.SoftwareNameAndVersion(software, "4.4.0")))
}

// franz-go and librdkafka hang up on a broker that Metadata leaves out, and send again what it is about to acknowledge.
func TestADrainedBrokerStaysListedForClientsThatWouldHangUpOnIt(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		drained := w.brokers()[0].name
		asked := map[string][]kmsg.MetadataRequestTopic{"one topic": {{Topic: new("t")}}, "all topics": nil, "no topic": {}}
		expect := func(software, question string, want bool) {
			t.Helper()
			client := w.clientNamed(software, w.brokers()[1].name)
			defer client.Close()
			request := kmsg.MetadataRequest{Topics: asked[question], AllowAutoTopicCreation: true}
			reply := must(request.RequestWith(t.Context(), client.SeedBrokers()[0]))
			shown := slices.ContainsFunc(reply.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.Host == drained })
			if shown != want {
				t.Errorf("%s asks about %s, and is shown %v", software, question, reply.Brokers)
			}
		}

		w.drainByHand(t, drained)
		for question := range asked {
			expect("librdkafka", question, true)
			expect("kgo", question, true)
			expect("apache-kafka-java", question, false)
		}

		time.Sleep(20 * time.Second)
		expect("librdkafka", "one topic", false)
		expect("kgo", "no topic", false)
		expect("kgo", "all topics", false)
		expect("kgo", "one topic", false)
	})
}

// plainFranzGo returns a producer without idempotence for a new topic "t", the broker that it writes to, and the other one.
func (w *world) plainFranzGo(t *testing.T) (producer *kgo.Client, leader, other *node) {
	w.create(topic.Spec{Name: "t", Partitions: 20})
	time.Sleep(time.Second)
	producer = must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial), kgo.DisableIdempotentWrite(), kgo.DefaultProduceTopic("t")))
	id := must(kadm.NewClient(producer).ListTopics(t.Context(), "t"))["t"].Partitions[0].Leader
	return producer, w.brokers()[id], w.brokers()[1-id]
}

// produceDuring sends 200 events a second until scene returns, and says how many it sent.
func produceDuring(t *testing.T, producer *kgo.Client, scene func()) (sent int64) {
	ctx, stop := context.WithCancel(t.Context())
	var producing sync.WaitGroup
	producing.Go(func() {
		for ; sleep(ctx, 5*time.Millisecond); sent++ {
			producer.Produce(t.Context(), &kgo.Record{Key: fmt.Append(nil, sent)}, func(_ *kgo.Record, err error) {
				if err != nil {
					t.Errorf("an event failed: %v", err)
				}
			})
		}
	})
	scene()
	stop()
	producing.Wait()
	must(0, producer.Flush(t.Context()))
	return sent
}

// storedOnce returns an error unless "t" has just so many events.
func (w *world) storedOnce(t *testing.T, asked *node, sent int64) error {
	client := w.clientNamed("kgo", asked.name)
	defer client.Close()
	var stored int64
	must(kadm.NewClient(client).ListEndOffsets(t.Context(), "t")).Each(func(end kadm.ListedOffset) { stored += end.Offset })
	if stored != sent {
		return fmt.Errorf("%d events were sent, and %d are stored", sent, stored)
	}
	return nil
}

// Its Ping is the very request with which an admin client learns which brokers to call.
func TestAPingDoesNotMakeFranzGoHangUpOnAStoppingBroker(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		producer, leader, other := w.plainFranzGo(t)
		defer producer.Close()
		sent := produceDuring(t, producer, func() {
			time.Sleep(5 * time.Second)
			leader.process().stop()
			for range 20 {
				time.Sleep(200 * time.Millisecond)
				must(0, producer.Ping(t.Context()))
			}
		})
		if err := w.storedOnce(t, other, sent); err != nil {
			t.Error(err)
		}
	})
}

func TestAPingDoesNotMakeAFranzGoThatWasIdleHangUpOnADrainedBroker(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		producer, leader, other := w.plainFranzGo(t)
		defer producer.Close()
		sent := produceDuring(t, producer, func() { time.Sleep(time.Second) })
		w.drainByHand(t, leader.name)
		time.Sleep(90 * time.Second) // it closes its idle connections, and so never sees one fail
		sent += produceDuring(t, producer, func() {
			time.Sleep(400 * time.Millisecond) // within a second it has learnt where to go
			must(0, producer.Ping(t.Context()))
		})
		if err := w.storedOnce(t, other, sent); err != nil {
			t.Error(err)
		}
	})
}

func TestAPingDoesNotMakeFranzGoHangUpOnABrokerThatIsSlowToStop(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		producer, leader, other := w.plainFranzGo(t)
		defer producer.Close()
		sent := produceDuring(t, producer, func() {
			time.Sleep(5 * time.Second)
			leader.process().store.SetFaults(objstore.Faults{MinDelay: 3 * time.Second, MaxDelay: 4 * time.Second})
			leader.process().stop()
			for range 40 {
				time.Sleep(200 * time.Millisecond)
				must(0, producer.Ping(t.Context()))
			}
		})
		if err := w.storedOnce(t, other, sent); err != nil {
			t.Error(err)
		}
	})
}

// It has been idle since the drain, and goes back to that broker: at once, just before it is unlisted, or much later.
func TestAPingDoesNotMakeFranzGoHangUpOnADrainedBrokerAtAnyMoment(t *testing.T) {
	tier.Slow(t)
	for _, idle := range []time.Duration{0, 9 * time.Second, 10 * time.Minute} {
		script(t, calm, func(t *testing.T, w *world) {
			producer, leader, other := w.plainFranzGo(t)
			defer producer.Close()
			sent := produceDuring(t, producer, func() { time.Sleep(time.Second) })
			w.drainByHand(t, leader.name)
			time.Sleep(idle)
			sent += produceDuring(t, producer, func() {
				for range 40 {
					time.Sleep(200 * time.Millisecond)
					must(0, producer.Ping(t.Context()))
				}
			})
			if err := w.storedOnce(t, other, sent); err != nil {
				t.Errorf("after %v: %v", idle, err)
			}
		})
	}
}

// It calls every broker that it is shown.
func TestAnAdminClientListsGroupsWhileABrokerIsSlowToStop(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		producer, leader, other := w.plainFranzGo(t)
		defer producer.Close()
		produceDuring(t, producer, func() {
			time.Sleep(5 * time.Second)
			leader.process().store.SetFaults(objstore.Faults{MinDelay: 3 * time.Second, MaxDelay: 4 * time.Second})
			leader.process().stop()
			for range 80 {
				time.Sleep(100 * time.Millisecond)
				client := w.clientNamed("kgo", other.name)
				if _, err := kadm.NewClient(client).ListGroups(t.Context()); err != nil {
					t.Error(err)
				}
				client.Close()
			}
		})
	})
}

// It cannot follow Metadata, as behind a load balancer.
func TestADrainedBrokerServesAProducerThatStays(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		drained := w.brokers()[0].name
		w.drainByHand(t, drained)
		dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
			return w.dial(ctx, network, drained+":"+kafkaPort)
		}
		producer := must(kgo.NewClient(kgo.SeedBrokers(drained+":"+kafkaPort), kgo.Dialer(dial), kgo.DisableIdempotentWrite(), kgo.DefaultProduceTopic("t")))
		defer producer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := producer.ProduceSync(ctx, &kgo.Record{}).FirstErr(); err != nil {
			t.Error(err)
		}
	})
}

// The list would send a producer away before it has learnt which of its batches the old broker never read.
func TestLibrdkafkaGetsItsListOfTopicsOnlyOnceADrainedBrokerHasHungUp(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		expect := func(software string, topics []kmsg.MetadataRequestTopic, waits bool) {
			t.Helper()
			client := w.clientNamed(software, w.brokers()[1].name)
			defer client.Close()
			began := time.Now()
			request := kmsg.MetadataRequest{Topics: topics}
			must(request.RequestWith(t.Context(), client.SeedBrokers()[0]))
			if took := time.Since(began); (took > time.Second/4) != waits { // in simulated time
				t.Errorf("%s waits %v for the topics %v", software, took, topics)
			}
		}
		w.drainByHand(t, w.brokers()[0].name)
		expect("librdkafka", []kmsg.MetadataRequestTopic{{Topic: new("t")}}, false)
		expect("kgo", nil, false)
		expect("librdkafka", nil, true)
		expect("librdkafka", nil, false)
	})
}

func TestAStopDuringADrainMakesNoCopies(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 9 * time.Second} {
		script(t, calm, func(t *testing.T, w *world) {
			producer, leader, other := w.plainFranzGo(t)
			defer producer.Close()
			sent := produceDuring(t, producer, func() {
				time.Sleep(5 * time.Second)
				leader.process().store.SetFaults(objstore.Faults{MinDelay: time.Second, MaxDelay: 2 * time.Second})
				w.drainByHand(t, leader.name)
				time.Sleep(after)
				leader.process().stop()
				for range 40 {
					time.Sleep(200 * time.Millisecond)
					must(0, producer.Ping(t.Context()))
				}
			})
			if err := w.storedOnce(t, other, sent); err != nil {
				t.Errorf("with the stop after %v: %v", after, err)
			}
		})
	}
}
