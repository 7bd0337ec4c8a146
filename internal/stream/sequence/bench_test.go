package sequence_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

const benchProducers = 600

// An eagerWriter stores nothing, and says that it has.
type eagerWriter struct {
	link    sequence.Link
	settled chan error
	next    [lane.BandLanes][lane.Slots][benchProducers]int32
}

func (w *eagerWriter) Closed() {}

func (w *eagerWriter) Receive(reply sequence.Reply) {
	switch r := reply.(type) {
	case *sequence.Welcome:
		w.settled <- nil
	case *sequence.Claim:
		if i := slices.IndexFunc(r.Outcomes, func(o lane.Outcome) bool { return o.Err != nil }); i >= 0 {
			panic(r.Outcomes[i].Err)
		}
		w.link.Send(&sequence.Report{Segment: r.Segment, Sealed: true, Carries: r.Term, Stored: true})
	case *sequence.Result:
		w.settled <- r.Err
	}
}

func (w *eagerWriter) newOffer(member *cluster.Cluster, batches int) *sequence.Offer {
	era, _ := member.CurrentEra()
	o := &sequence.Offer{Segment: segment.Name(member.NewName()), Era: era, Term: 1}
	for _, id := range lane.Band(0).Lanes() {
		block := sequence.Block{Lane: id, Offer: lane.Offer{Block: segment.Ref{Segment: o.Segment, Length: 1}}}
		for range batches / lane.BandLanes {
			slot, producer := rand.N[lane.Slot](lane.Slots), rand.N[record.ProducerID](benchProducers)
			next := &w.next[id][slot][producer]
			block.Batches = append(block.Batches, lane.Batch{Producer: producer, Slot: slot, Sequence: *next, Count: 1, Fingerprint: 1})
			*next++
		}
		slices.SortStableFunc(block.Batches, func(a, b lane.Batch) int { return cmp.Compare(a.Slot, b.Slot) })
		o.Blocks = append(o.Blocks, block)
	}
	return o
}

// One op is one batch, from its offer to its result, checkpoints included, in a band whose every partition
// has every producer. Run it with -cpu 1.
func BenchmarkSequencer(b *testing.B) {
	const inFlight = 64
	for _, batches := range []int{32, 800} {
		b.Run(fmt.Sprint(batches, " to an offer"), func(b *testing.B) {
			ctx, cat, store, log := b.Context(), catalog.NewMemory(), objstore.NewMemory(), slog.New(slog.DiscardHandler)
			member := must(cluster.Join(ctx, cat, store))
			topics := must(topic.Open(ctx, cat, member, log))
			must(topics.Create(ctx, topic.Spec{Name: "orders", Partitions: lane.BandLanes * lane.Slots}))
			s := sequence.New(sequence.Config{
				Catalog: cat, Store: store, Cluster: member, Topics: topics, Now: time.Now, Logger: log, MaxBacklog: 1 << 30,
				PutClaims: func(context.Context, [][]byte) (string, error) { return member.NewName(), nil },
			})
			go s.Run(ctx)
			w := &eagerWriter{settled: make(chan error, inFlight)}
			w.link = s.Connect(w)
			w.link.Send(&sequence.Join{Replace: sequence.Nobody})
			must(0, <-w.settled)

			for _, total := range []int{1_000_000, b.N} { // the first fills the producers' state
				var offers []sequence.Request
				for range 1 + total/batches {
					offers = append(offers, w.newOffer(member, batches))
				}
				b.ResetTimer()
				for window := range slices.Chunk(offers, inFlight) {
					w.link.Send(window...)
					for range window {
						must(0, <-w.settled)
					}
				}
			}
		})
	}
}
