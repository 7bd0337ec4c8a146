package restore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
)

const (
	stamped = "stamped"
	// stampedPartitions are of two bands, and give the first enough batches in one request for a lean entry.
	stampedPartitions = 340
	// remembered is how many of a producer's batches a client may have in flight.
	remembered = 5
)

// A stamper is an idempotent producer that sends each batch, of one event, to every partition through any broker.
type stamper struct {
	client  *kgo.Client
	id      int64
	beganMs int64
	offsets [][]int64 // by sequence number and partition, as first acknowledged
}

func (s *stamper) value(sequence int) string { return fmt.Sprintf("%d/%d", s.id, sequence) }

func (s *stamper) encode(sequence int) []byte {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Timestamp: s.beganMs, Value: []byte(s.value(sequence))})
	var batch kmsg.RecordBatch
	must(0, batch.ReadFrom(builder.Finish()))
	batch.ProducerID, batch.ProducerEpoch, batch.FirstSequence = s.id, 0, int32(sequence)
	wire := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(wire[17:], crc32.Checksum(wire[21:], crc32.MakeTable(crc32.Castagnoli)))
	return wire
}

// send retries a new or an old batch until all partitions have acknowledged it. It fails if one gives a second offset.
func (s *stamper) send(ctx context.Context, sequence int) error {
	if sequence == len(s.offsets) {
		s.offsets = append(s.offsets, make([]int64, stampedPartitions))
		for partition := range stampedPartitions {
			s.offsets[sequence][partition] = -1
		}
	}
	wire, offsets := s.encode(sequence), s.offsets[sequence]
	acked := map[int32]bool{}
	var last error
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		topic := kmsg.ProduceRequestTopic{Topic: stamped}
		for partition := range int32(stampedPartitions) {
			if !acked[partition] {
				topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: wire})
			}
		}
		brokers := s.client.SeedBrokers()
		reply, err := brokers[rand.N(len(brokers))].Request(ctx, &kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{topic}})
		if err != nil {
			last = err
			continue
		}
		for _, answer := range reply.(*kmsg.ProduceResponse).Topics[0].Partitions {
			switch err := kerr.ErrorForCode(answer.ErrorCode); {
			case kerr.IsRetriable(err):
				last = err
			case err != nil:
				return fmt.Errorf("event %s in partition %d: %w", s.value(sequence), answer.Partition, err)
			case offsets[answer.Partition] >= 0 && offsets[answer.Partition] != answer.BaseOffset:
				return fmt.Errorf("event %s in partition %d had offset %d, and its retry got %d",
					s.value(sequence), answer.Partition, offsets[answer.Partition], answer.BaseOffset)
			default:
				offsets[answer.Partition] = answer.BaseOffset
				acked[answer.Partition] = true
			}
		}
		if len(acked) == stampedPartitions {
			return nil
		}
	}
	return fmt.Errorf("event %s is not acknowledged: %w", s.value(sequence), errors.Join(ctx.Err(), last))
}

// stampers has some that write all the time, and some that have gone quiet and only retry.
type stampers struct {
	t           *testing.T
	c           *harness.Cluster
	busy, quiet []*stamper
}

func newStampers(t *testing.T, c *harness.Cluster) *stampers {
	c.CreateTopic(stamped, stampedPartitions)
	return &stampers{t: t, c: c}
}

func (all *stampers) withTimeout(do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(all.t.Context(), harness.Timeout)
	defer cancel()
	return do(ctx)
}

func (all *stampers) newStamper() *stamper {
	client := all.c.Client(kgo.MaxVersions(kversion.V3_0_0()), kgo.RequestTimeoutOverhead(time.Second), kgo.ProduceRequestTimeout(3*time.Second))
	s := &stamper{client: client, beganMs: time.Now().UnixMilli()}
	harness.Eventually(all.t, func() error {
		reply, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(all.t.Context(), client)
		if err != nil {
			return err
		}
		s.id = reply.ProducerID
		return kerr.ErrorForCode(reply.ErrorCode)
	})
	return s
}

// flow keeps some stampers busy. Each also repeats batches that were acknowledged. stop waits for the last answers.
func (all *stampers) flow(count int) (stop func()) {
	flowing, cancel := context.WithCancel(all.t.Context())
	var running sync.WaitGroup
	for range count {
		s := all.newStamper()
		all.busy = append(all.busy, s)
		running.Go(func() {
			for ; flowing.Err() == nil; time.Sleep(200 * time.Millisecond) {
				sequence := len(s.offsets)
				if sequence > remembered && rand.N(4) == 0 {
					sequence -= 1 + rand.N(remembered)
				}
				if err := all.withTimeout(func(ctx context.Context) error { return s.send(ctx, sequence) }); err != nil {
					if all.t.Context().Err() == nil {
						all.t.Error(err)
					}
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	all.t.Cleanup(stop)
	return stop
}

// addQuiet has a new stamper send a few batches, of which no later entry will tell.
func (all *stampers) addQuiet() {
	s := all.newStamper()
	all.quiet = append(all.quiet, s)
	for sequence := range 2 {
		harness.Must(all.t, all.withTimeout(func(ctx context.Context) error { return s.send(ctx, sequence) }))
	}
}

// retryQuiet has each quiet stamper send all its batches again.
func (all *stampers) retryQuiet() {
	all.t.Helper()
	errs := make([]error, len(all.quiet))
	var running sync.WaitGroup
	for i, s := range all.quiet {
		running.Go(func() {
			for sequence := 0; sequence < len(s.offsets) && errs[i] == nil; sequence++ {
				errs[i] = all.withTimeout(func(ctx context.Context) error { return s.send(ctx, sequence) })
			}
		})
	}
	running.Wait()
	harness.Must(all.t, errs...)
}

// check follows stop. The stream and the table must have each acknowledged event at its offset, in order, and nothing else.
func (all *stampers) check() {
	all.t.Helper()
	want := map[place]string{}
	for _, s := range append(all.busy, all.quiet...) {
		for sequence, offsets := range s.offsets {
			for partition, offset := range offsets {
				at := place{stamped, int32(partition), offset}
				if want[at] != "" || sequence > 0 && offset <= s.offsets[sequence-1][partition] {
					all.t.Fatalf("event %s got %v, which is taken or out of order", s.value(sequence), at)
				}
				want[at] = s.value(sequence)
			}
		}
	}
	var streamed harness.Digest
	all.c.Stream(stamped, func(r *kgo.Record) {
		if want[placeOf(r)] != string(r.Value) {
			all.t.Fatalf("%v has event %s, and was acknowledged for %q", placeOf(r), r.Value, want[placeOf(r)])
		}
		streamed.Add(r)
	})
	if int(streamed.Rows) != len(want) {
		all.t.Fatalf("the stream has %d events of %d", streamed.Rows, len(want))
	}
	awaitTable(all.t, all.c, "live."+stamped, streamed)
	all.t.Logf("%d events were checked", len(want))
}
