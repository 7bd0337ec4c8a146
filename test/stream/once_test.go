package stream

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestRetryOnAnotherBrokerKeepsItsOffset(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.CreateTopic("orders", 1)
	p := newProducer(t, c, "orders")

	p.expect(0, 0, 0)
	p.expect(1, 0, 0)
	const batches = 8
	for sequence := int32(1); sequence < batches; sequence++ {
		var both sync.WaitGroup
		for broker := range 2 {
			both.Go(func() { p.expect(broker, sequence, int64(sequence)) })
		}
		both.Wait()
	}

	c.Restart("broker-0", "broker-1")
	var want []string
	for sequence := range int32(batches) {
		want = append(want, p.value(sequence))
		p.expect(int(sequence%2), sequence, int64(sequence))
	}
	if got := values(t, c, "orders")[0]; !slices.Equal(got, want) {
		t.Errorf("the partition holds %q, want %q", got, want)
	}
}

// The producers have written nothing here, as after a quiet day.
func TestAProducerThatThePartitionDoesNotKnowCarriesOnThroughEitherBroker(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.CreateTopic("orders", 1)
	var want []string
	for broker := range 2 {
		p, offset := newProducer(t, c, "orders"), int64(len(want))
		p.expect(broker, 7, offset)
		p.expect(1-broker, 7, offset)
		p.expect(1-broker, 8, offset+1)
		want = append(want, p.value(7), p.value(8))
	}
	if got := values(t, c, "orders")[0]; !slices.Equal(got, want) {
		t.Errorf("the partition holds %q, want %q", got, want)
	}
}

func TestEightBrokersWriteTheSamePartitionsDenselyAndInOrder(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const brokers, producers, partitions, rounds = 8, 32, 30, 24
	c := harness.Start(t, harness.Options{Brokers: brokers, Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries=40"}}})
	c.CreateTopic("orders", partitions)

	var all [producers]*producer
	var acked [producers][rounds][]int64
	var running sync.WaitGroup
	for i := range all {
		all[i] = newProducer(t, c, "orders")
		running.Go(func() {
			for round := range rounds {
				var err error
				if acked[i][round], err = all[i].send((i+round)%brokers, int32(round), partitions); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	if running.Wait(); t.Failed() {
		t.FailNow()
	}

	got := values(t, c, "orders")
	for partition := range int32(partitions) {
		if len(got[partition]) != producers*rounds {
			t.Fatalf("partition %d has %d events", partition, len(got[partition]))
		}
		for i, p := range all {
			for round, offsets := range acked[i] {
				if got[partition][offsets[partition]] != p.value(int32(round)) || round > 0 && offsets[partition] <= acked[i][round-1][partition] {
					t.Fatalf("%s is not at offset %d of partition %d, or is out of order", p.value(int32(round)), offsets[partition], partition)
				}
			}
		}
	}
	if c.Sum(up.Broker, "tarn_ingest_checkpoints_total") == 0 {
		t.Error("no band was trimmed")
	}
}

func TestEveryAcknowledgedEventOutlivesEveryProcess(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{
		Catalogs: 3, Stores: 2, Compactors: 1, Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries=8"}},
	})
	c.CreateTopic("orders", 50)
	type place struct {
		partition int32
		offset    int64
	}
	var mu sync.Mutex
	acked := map[place]string{}

	// One client sends all the time, so the kills find events at every stage.
	client := c.Client(kgo.MaxBufferedRecords(500))
	stop, sent := make(chan struct{}), make(chan int)
	go func() {
		for n := 0; ; n++ {
			select {
			case <-stop:
				sent <- n
				return
			default:
			}
			id := []byte(fmt.Sprint(n))
			client.Produce(t.Context(), &kgo.Record{Topic: "orders", Key: id, Value: id}, func(r *kgo.Record, err error) {
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					acked[place{r.Partition, r.Offset}] = string(r.Value)
				}
			})
		}
	}()
	awaitMore := func() {
		target := -1
		harness.Eventually(t, func() error {
			mu.Lock()
			defer mu.Unlock()
			if target < 0 {
				target = len(acked) + 5000
			}
			if len(acked) < target {
				return fmt.Errorf("only %d events are acknowledged", len(acked))
			}
			return nil
		})
	}
	for range 3 {
		awaitMore()
		c.KillAll()
		c.StartAgain()
	}
	awaitMore()
	close(stop)
	total := <-sent
	must(0, client.Flush(withTimeout(t)))

	stored := 0
	for partition, values := range values(t, c, "orders") {
		for offset, value := range values {
			if stored++; acked[place{partition, int64(offset)}] != value {
				t.Fatalf("offset %d of partition %d holds %s, which was not acknowledged there", offset, partition, value)
			}
		}
	}
	if stored != total || len(acked) != total {
		t.Errorf("sent %d events; %d were acknowledged and %d are stored", total, len(acked), stored)
	}
}
