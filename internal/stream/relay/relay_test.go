package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// A rig is broker 0's Relay, with a Writer and a broker 1 that do as they are told.
type rig struct {
	*testing.T
	sender       ingest.Appender
	topic        *topic.Topic
	ours, theirs int32 // a partition of each broker

	mu      sync.Mutex
	written []*ingest.Request // given to the Writer, and not finished
	answer  func(*record.Batch) (code int16, reply bool)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		var parts sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		cat, quiet := catalog.NewMemory(), slog.New(slog.DiscardHandler)
		defer parts.Wait()
		defer stop()
		member := must(cluster.Join(ctx, cat, objstore.NewMemory()))
		topics := must(topic.Open(ctx, cat, member, quiet))
		r := &rig{T: t, topic: must(topics.Create(ctx, topic.Spec{Name: "t", Partitions: 40 * lane.Slots}))}
		parts.Go(func() { topics.Run(ctx) })
		var router *route.Router
		for _, id := range []int32{1, 0} {
			next := route.New(route.Config{Catalog: cat, Cluster: member, Topics: topics, Self: route.Broker{ID: id}, Logger: quiet})
			parts.Go(func() { next.Run(ctx) })
			router = next
		}
		time.Sleep(time.Minute)
		for p := range int32(40 * lane.Slots) {
			if id, _ := r.topic.Place(p); router.Current().Lane(id).ID == 0 {
				r.ours = p
			} else {
				r.theirs = p
			}
		}
		relay := New(Config{Router: router, Writer: r, Logger: quiet, Dial: func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			parts.Go(func() { r.serve(far) })
			return near, nil
		}})
		parts.Go(func() { relay.Run(ctx) })
		r.sender = relay.Open()
		r.peerAnswers(func(*record.Batch) (int16, bool) { return 0, true })
		test(r)
	})
}

func (r *rig) peerAnswers(answer func(*record.Batch) (int16, bool)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = answer
}

// serve is broker 1. It gives each batch 1000 more than its sequence as its offset.
func (r *rig) serve(socket net.Conn) {
	for {
		frame, err := readReply(socket, nil)
		if err != nil {
			return
		}
		req, resp := kmsg.ProduceRequest{Version: produceVersion}, kmsg.ProduceResponse{Version: produceVersion}
		if err := req.ReadFrom(frame[10+len(ClientID)+1:]); err != nil {
			r.Error(err)
		}
		r.mu.Lock()
		answer, reply := r.answer, true
		r.mu.Unlock()
		for _, t := range req.Topics {
			b := must(record.Parse(t.Partitions[0].Records, 1<<20))
			result := kmsg.ProduceResponseTopicPartition{Partition: t.Partitions[0].Partition, BaseOffset: 1000 + int64(b.Sequence)}
			result.ErrorCode, reply = answer(&b)
			resp.Topics = append(resp.Topics, kmsg.ProduceResponseTopic{TopicID: t.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{result}})
		}
		if body := resp.AppendTo(append(slices.Clone(frame[4:8]), noTags)); reply {
			socket.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
		}
	}
}

func (r *rig) Submit(req *ingest.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written = append(r.written, req)
}

// finishWrites ends what the Writer has with err, and returns the batches' sequences.
func (r *rig) finishWrites(err error) (sequences []int32) {
	r.mu.Lock()
	written := r.written
	r.written = nil
	r.mu.Unlock()
	for _, req := range written {
		for i := range req.Batches {
			b := &req.Batches[i]
			b.Offset, b.Err, sequences = record.Offset(b.Sequence), err, append(sequences, b.Sequence)
		}
		req.Done()
	}
	return sequences
}

func (r *rig) batch(partition int32, producer record.ProducerID, sequence int32) ingest.Batch {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Value: []byte("v")})
	b := ingest.Batch{Topic: r.topic, Partition: partition, Batch: must(record.Parse(builder.Finish(), 1<<20))}
	b.Producer, b.Epoch, b.Sequence = producer, 0, sequence
	return b
}

// send returns a function that waits for the request's results.
func (r *rig) send(batches ...ingest.Batch) func() []ingest.Batch {
	done := make(chan struct{})
	r.sender.Append(&ingest.Request{Batches: batches, Done: func() { close(done) }})
	time.Sleep(3 * gatherTime)
	return func() []ingest.Batch { <-done; return batches }
}

func TestOnlyIdempotentBatchesOfOthersLanesAreRelayed(t *testing.T) {
	withRig(t, func(r *rig) {
		results := r.send(r.batch(r.theirs, 5, 1), r.batch(r.ours, 5, 2), r.batch(r.theirs, record.NoProducer, 3))
		r.finishWrites(nil)
		for i, want := range []record.Offset{1001, 2, 3} {
			if b := results()[i]; b.Err != nil || b.Offset != want {
				r.Errorf("batch %d got offset %d and %v, want %d", i, b.Offset, b.Err, want)
			}
		}
	})
}

func TestAVerdictOnASequenceIsPassedOn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.peerAnswers(func(*record.Batch) (int16, bool) { return kerr.OutOfOrderSequenceNumber.Code, true })
		if b := r.send(r.batch(r.theirs, 5, 9))()[0]; !errors.Is(b.Err, lane.ErrOutOfOrder) {
			r.Errorf("got %v", b.Err)
		}
	})
}

func TestWhatTheOtherBrokerDoesNotDecideIsWrittenHereInOrder(t *testing.T) {
	for name, answer := range map[string]func(*record.Batch) (int16, bool){
		"silent": func(b *record.Batch) (int16, bool) { return 0, b.Sequence < 1 },
		"refusing": func(b *record.Batch) (int16, bool) {
			return []int16{0, kerr.NotLeaderForPartition.Code, kerr.OutOfOrderSequenceNumber.Code}[min(b.Sequence, 2)], true
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.peerAnswers(answer)
				r.send(r.batch(r.theirs, 5, 0))
				doubted := r.send(r.batch(r.theirs, 5, 1))
				time.Sleep(answerTimeout)
				if got := r.finishWrites(ingest.ErrRefused); !slices.Equal(got, []int32{1}) {
					r.Errorf("the Writer got %v, want batch 1", got)
				}
				// Broker 1 may write it yet, so "not written" could be a lie.
				if err := doubted()[0].Err; !errors.Is(err, ingest.ErrUnknown) || errors.Is(err, ingest.ErrRefused) {
					r.Errorf("got %v, want an unknown outcome", err)
				}
			})
		})
	}
}

func TestALaneChangesPathOnlyWithNothingInFlight(t *testing.T) {
	withRig(t, func(r *rig) {
		r.peerAnswers(func(*record.Batch) (int16, bool) { return 0, false })
		for sequence := range int32(3) {
			r.send(r.batch(r.theirs, 5, sequence))
		}
		time.Sleep(answerTimeout + restAfterFailure)

		r.peerAnswers(func(*record.Batch) (int16, bool) { return 0, true })
		next := make(chan ingest.Batch, 1)
		go func() { next <- r.send(r.batch(r.theirs, 5, 3))()[0] }()
		if time.Sleep(time.Second); len(next) > 0 {
			r.Error("batch 3 overtook those that are being written here")
		}
		if got := r.finishWrites(nil); !slices.Equal(got, []int32{0, 1, 2}) {
			r.Errorf("the Writer got %v, want batches 0, 1 and 2", got)
		}
		if b := <-next; b.Offset != 1003 {
			r.Errorf("batch 3 got offset %d and %v, want it relayed again", b.Offset, b.Err)
		}
	})
}

func TestTheOtherBrokerLearnsAllThatARetryIsJudgedBy(t *testing.T) {
	for _, sent := range []ingest.Batch{
		{Resumes: true},
		{Restamping: ingest.RestampsEach},
		{Restamping: ingest.RestampsTogether, WriteOnly: true, Author: record.AuthorOf("ann")},
	} {
		var got ingest.Batch
		tags := kmsg.ReadTags(&kbin.Reader{Src: appendPartitionTags(nil, &sent)})
		tags.Each(func(tag uint32, value []byte) { ReadTag(&got, tag, value) })
		if !reflect.DeepEqual(got, sent) {
			t.Errorf("got %+v, want %+v", got, sent)
		}
	}
}
