package kafka

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/codec"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// instantWriter accepts everything and keeps nothing.
type instantWriter struct{}

func (w instantWriter) Open() ingest.Appender { return w }

func (instantWriter) Append(r *ingest.Request) { r.Done() }

// pipelined sends b.N copies of req, a few at a time, and skips the replies.
func pipelined(b *testing.B, c *client, req kmsg.Request) {
	frame := framed(req, 0)
	c.SetDeadline(time.Time{})
	var size [4]byte
	reply := make([]byte, 64<<20)
	b.ReportAllocs()
	b.ResetTimer()
	const inFlight = 5
	for i := range b.N + inFlight {
		if i < b.N {
			c.Write(frame)
		}
		if i >= inFlight {
			must(io.ReadFull(c, size[:]))
			must(io.ReadFull(c, reply[:be.Uint32(size[:])]))
		}
	}
}

func wideFixture(b *testing.B, partitions int32, adjust ...func(*Config)) (*fixture, *kmsg.ProduceRequest) {
	f := newFixture(b, adjust...)
	f.topic = must(f.others.Create(b.Context(), topic.Spec{Name: "wide", Partitions: partitions}))
	return f, f.produce(slices.Repeat([][]byte{batchOf(strings.Repeat("x", 620))}, int(partitions))...)
}

func BenchmarkProduceOf50Batches(b *testing.B) {
	f, req := wideFixture(b, 50, func(cfg *Config) { cfg.WritePath = instantWriter{} })
	pipelined(b, f.dial(), req)
}

func BenchmarkMetadataOf20000Partitions(b *testing.B) {
	f, _ := wideFixture(b, 20_000)
	pipelined(b, f.dial(), &kmsg.MetadataRequest{Version: 12})
}

// sparseReader has one batch for every tenth partition.
type sparseReader struct {
	Reader
	batch []byte
}

func (r sparseReader) Fetch(_ context.Context, wants []read.PartitionFetch, _ read.Limits) {
	for i := 0; i < len(wants); i += 10 {
		wants[i].Batches = append(wants[i].Batches, read.Shifted{Built: r.batch})
	}
}

func BenchmarkFetchOf1000Partitions(b *testing.B) {
	f, _ := wideFixture(b, 1000, func(cfg *Config) { cfg.Reader = sparseReader{batch: batchOf(strings.Repeat("x", 6200))} })
	pipelined(b, f.dial(), f.fetch(make([]int64, 1000)...))
}

func BenchmarkProduceCodec(b *testing.B) {
	f, req := wideFixture(b, 50)
	wire := req.AppendTo(nil)
	f.cfg.Topics.Sync(b.Context())
	b.Run("by hand", func(b *testing.B) {
		var p produceCall
		out := encoder{Encoder: codec.Encoder{Flexible: true}}
		for b.ReportAllocs(); b.Loop(); p.reset() {
			must(0, p.decode(codec.NewDecoder(wire, true), req.Version, f.cfg.Topics.Current()))
			out.Truncate(codec.Mark{})
			p.encode(&out, req.Version, 0)
		}
	})
	b.Run("kmsg", func(b *testing.B) {
		var out []byte
		for b.ReportAllocs(); b.Loop(); {
			in := kmsg.ProduceRequest{Version: req.Version}
			in.ReadFrom(wire)
			partitions := make([]kmsg.ProduceResponseTopicPartition, len(in.Topics[0].Partitions))
			for i := range partitions {
				partitions[i].Default()
			}
			resp := kmsg.ProduceResponse{Version: req.Version, Topics: []kmsg.ProduceResponseTopic{{Topic: "wide", Partitions: partitions}}}
			out = resp.AppendTo(out[:0])
		}
	})
}

func BenchmarkLayoutOf20000PartitionsWithoutTheCache(b *testing.B) {
	f, _ := wideFixture(b, 20_000)
	f.cfg.Topics.Sync(b.Context())
	for b.Loop() {
		layoutKey{topic: f.topic, routes: f.cfg.Router.Current(), offline: true, epochs: true, flexible: true}.encode()
	}
}

// A connection keeps a gap for each partition that has moved away. One op is a request of 16 batches for others.
func BenchmarkSuccessesBesideOldGaps(b *testing.B) {
	var gaps sequenceGaps
	ref := topicRef{name: "orders"}
	for partition := range int32(4) {
		gaps.record(partitionRef{ref, 100 + partition}, 0)
	}
	p := &produceCall{topics: []produceTopic{{ref, 16}}}
	for partition := range int32(16) {
		p.Batches = append(p.Batches, ingest.Batch{Partition: partition})
	}
	for b.Loop() {
		gaps.markResumers(p)
		for i := range p.Batches {
			gaps.review(ref, &p.Batches[i], nil)
		}
	}
}

// BenchmarkFetchInASession names every other partition again, by its topic's name, as a busy consumer does.
func BenchmarkFetchInASession(b *testing.B) {
	const partitions = 1000
	f, _ := wideFixture(b, partitions)
	call := fetchCall{sessionEpoch: newSession}
	var moved []fetchPart
	for p := range int32(partitions) {
		part := fetchPart{partitionRef: partitionRef{topicRef{name: f.topic.Name}, p}}
		call.named = append(call.named, part)
		call.wants = append(call.wants, read.PartitionFetch{Topic: f.topic, Partition: p})
		if p%2 == 0 {
			moved = append(moved, part)
		}
	}
	var session fetchSession
	var marks bookmarks
	if problem := session.apply(&call); problem != nil {
		b.Fatal(problem)
	}
	marks.note(&call)
	for b.Loop() {
		session.update(moved)
		marks.confirmNames(&call, &topicFinder{})
		marks.note(&call)
	}
}
