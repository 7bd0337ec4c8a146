package sequence_test

// These tests play the writer by hand, message by message.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// moment is long enough for all that waits for no timeout.
const moment = 50 * time.Millisecond

// A puppet is a writer of band 0.
type puppet struct {
	*rig
	own  *broker
	link sequence.Link
	term lane.Position

	mu      sync.Mutex
	replies []sequence.Reply
}

// play runs test with a topic that fills band 0, and two writers that have joined broker 1.
func play(t *testing.T, test func(t *testing.T, a, b *puppet)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := &puppet{rig: r, own: r.start(1, defaults)}
		a.own.create("orders", lane.BandLanes*lane.Slots)
		b := &puppet{rig: r, own: r.start(2, defaults)}
		a.join(a.own, sequence.Nobody)
		b.join(a.own, sequence.Nobody)
		test(t, a, b)
		r.wantRestorable()
	})
}

// wantRestorable checks that the bucket alone gives back every claim that the catalog has.
func (r *rig) wantRestorable() {
	era, _ := r.brokers[0].cluster.CurrentEra()
	sequel := must(claims.Follow(r.t.Context(), r.store, claims.Anchor{Era: era})).Bands[0]
	for _, e := range r.entries() {
		same := func(found *lane.BandEntry) bool {
			return found.Position == e.Position && found.Term == e.Term && found.Segment == e.Segment
		}
		if e.Kind == lane.KindClaim && (sequel == nil || !slices.ContainsFunc(sequel.Entries, same)) {
			r.t.Errorf("a restore would lack entry %d", e.Position)
		}
	}
}

func (r *rig) entries() []*lane.BandEntry {
	view := must(r.catalog.Read(r.t.Context(), catalog.Latest, lane.Band(0).After(0)))
	return must(lane.DecodeBandEntries(view.Ranges[0]))
}

func (p *puppet) Receive(reply sequence.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replies = append(p.replies, reply)
}

func (p *puppet) Closed() {}

// take removes the oldest reply of a type, and returns it or nil.
func take[R sequence.Reply](p *puppet) (none R) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, reply := range p.replies {
		if found, ok := reply.(R); ok {
			p.replies = slices.Delete(p.replies, i, i+1)
			return found
		}
	}
	return none
}

func (p *puppet) send(requests ...sequence.Request) {
	p.link.Send(requests...)
	time.Sleep(moment)
}

func (p *puppet) join(at *broker, replace int32) {
	p.t.Helper()
	if replace != sequence.Nobody {
		time.Sleep(time.Second) // nobody ends a young term
	}
	p.link = at.Sequencer.Connect(p)
	p.send(&sequence.Join{Writer: string('a' + p.own.id), Replace: replace})
	welcome := take[*sequence.Welcome](p)
	if welcome == nil {
		p.t.Fatal("there was no Welcome")
	}
	p.term = welcome.Term
}

func batch(producer record.ProducerID, sequence int32) lane.Batch {
	return lane.Batch{Producer: producer, Sequence: sequence, Count: 1}
}

// newOffer returns one for slot 0, which must keep its order if the batch has no producer.
func (p *puppet) newOffer(b lane.Batch) *sequence.Offer {
	name := segment.Name(p.own.cluster.NewName())
	block := sequence.Block{Offer: lane.Offer{Block: segment.Ref{Segment: name, Length: 1}, BlockBytes: 1, Batches: []lane.Batch{b}}}
	if b.Producer == record.NoProducer {
		block.Unsequenced = []sequence.Unsequenced{{}}
	}
	era, _ := p.own.cluster.CurrentEra()
	return &sequence.Offer{Segment: name, Era: era, Term: p.term, Blocks: []sequence.Block{block}}
}

// offer returns a nil Claim if none comes at once.
func (p *puppet) offer(b lane.Batch) (*sequence.Offer, *sequence.Claim) {
	o := p.newOffer(b)
	p.send(o)
	return o, take[*sequence.Claim](p)
}

func (p *puppet) resend(o *sequence.Offer, report *sequence.Report) {
	again := *o
	again.Term = p.term
	again.Resent = true
	p.send(&again, report)
}

// put stores an offer's segment, with a claim unless that is nil, and returns the Report for it.
func (p *puppet) put(o *sequence.Offer, claim *sequence.Claim) *sequence.Report {
	report := &sequence.Report{Segment: o.Segment, Sealed: true, Stored: true}
	var trailer [][]byte
	if claim != nil {
		report.Carries = claim.Term
		trailer = append(trailer, claim.Encoded)
	}
	must(0, p.store.Put(p.t.Context(), o.Segment, segment.AppendTrailer([]byte("x"), trailer)))
	return report
}

func (p *puppet) write(b lane.Batch) {
	p.t.Helper()
	o, claim := p.offer(b)
	p.send(p.put(o, claim))
	p.wantCommitted(claim)
}

func (p *puppet) wantCommitted(claim *sequence.Claim) *sequence.Result {
	p.t.Helper()
	got := take[*sequence.Result](p)
	if claim == nil || got == nil || got.Err != nil || got.Term != claim.Term || got.Segment != claim.Segment {
		p.t.Fatalf("got %+v for claim %+v", got, claim)
	}
	return got
}

func (p *puppet) wantOffset(claim *sequence.Claim, want record.Offset) {
	p.t.Helper()
	p.wantCommitted(claim)
	if got := claim.Outcomes[0]; got.Offset != want {
		p.t.Errorf("got %+v, want offset %d", got, want)
	}
}

func (p *puppet) wantRefusal(want error) {
	p.t.Helper()
	if got := take[*sequence.Result](p); got == nil || !errors.Is(got.Err, want) {
		p.t.Errorf("got %+v, want %v", got, want)
	}
}

func (p *puppet) wantNoResult() {
	p.t.Helper()
	if got := take[*sequence.Result](p); got != nil {
		p.t.Fatalf("got %+v too soon", got)
	}
}

func TestClaimsAreCommittedInOrderOnceTheyAreStored(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		first, original := a.offer(batch(7, 0))
		second, duplicate := b.offer(batch(7, 0))
		b.send(b.put(second, duplicate))
		a.wantNoResult()
		b.wantNoResult()
		a.send(a.put(first, original))
		a.wantOffset(original, 0)
		b.wantOffset(duplicate, 0)
		if !duplicate.Outcomes[0].Repeats {
			t.Error("the retry was taken for new")
		}
	})
}

func TestALateClaimIsCommittedOnlyWithItsBlocksAndOnceItIsStored(t *testing.T) {
	play(t, func(_ *testing.T, a, _ *puppet) {
		o, claim := a.offer(batch(7, 0))
		a.send(&sequence.Report{Segment: o.Segment, Sealed: true})
		a.wantNoResult()
		a.send(a.put(o, nil))
		a.wantOffset(claim, 0)

		a.own.before(objstore.OpPut, segment.Folder, func(context.Context) error { return objstore.ErrInjected })
		o, claim = a.offer(batch(7, 1))
		a.send(a.put(o, nil))
		a.wantNoResult()
		a.own.store.SetHook(nil)
		time.Sleep(time.Second)
		a.wantOffset(claim, 1)
	})
}

func TestACutGivesTheOffersBehindItNewOutcomes(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		slow, void := a.offer(batch(7, 0))
		o, duplicate := b.offer(batch(7, 0))
		b.send(b.put(o, duplicate))
		time.Sleep(time.Second)
		again := take[*sequence.Claim](b)
		b.wantOffset(again, 0)
		if again.Outcomes[0].Repeats || again.Term == void.Term || take[*sequence.Claim](a) != nil {
			t.Errorf("after the cut, the claim is %+v", again)
		}

		a.send(a.put(slow, void))
		again = take[*sequence.Claim](a)
		a.wantOffset(again, 0)
		if !again.Outcomes[0].Repeats {
			t.Error("the batch was stored twice")
		}
	})
}

// holdCommits keeps a broker's transactions from the catalog until release is called.
func (b *broker) holdCommits() (release func()) {
	released := make(chan struct{})
	b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		<-released
		return send()
	})
	return func() {
		close(released)
		time.Sleep(moment)
	}
}

func TestNoClaimIsIssuedBeforeItsOpenerIsCommitted(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		failed, _ := a.offer(batch(7, 0))
		release := a.own.holdCommits()
		a.send(&sequence.Report{Segment: failed.Segment, Abandoned: true})
		o, early := b.offer(batch(8, 0))
		release()
		if early != nil || take[*sequence.Deferred](b) == nil {
			t.Fatalf("got %+v, and no word to go without", early)
		}
		b.send(b.put(o, nil))
		b.wantOffset(take[*sequence.Claim](b), 0)
	})
}

func TestADeposedSequencerCommitsNothingMore(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		first, firstClaim := a.offer(batch(7, 0))
		second, secondClaim := a.offer(batch(7, 1))
		b.join(b.own, a.own.id)
		a.send(a.put(second, secondClaim))
		a.send(a.put(first, firstClaim))
		a.wantNoResult()
		if got := take[*sequence.Redirect](a); got == nil || got.To != b.own.id || len(a.entries()) != 2 {
			t.Errorf("got %+v, and %d entries", got, len(a.entries()))
		}
	})
}

func TestAnOfferThatIsSentAgainIsCommittedOnce(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		o, claim := b.offer(batch(record.NoProducer, -1))
		report := b.put(o, claim)
		b.resend(o, report)
		b.wantOffset(claim, 0)
		b.resend(o, report)
		b.wantOffset(claim, 0)
		b.join(b.own, a.own.id)
		b.resend(o, report)
		b.wantOffset(claim, 0)
		if got := len(a.entries()); got != 3 {
			t.Errorf("there are %d entries, want a claim and two openers", got)
		}
	})
}

// trimAfterOffer has b commit an offer, and a trim its entry. It returns a function that sends it again to a new sequencer.
func trimAfterOffer(a, b *puppet) (_ *sequence.Claim, resend func()) {
	o, claim := b.offer(batch(record.NoProducer, -1))
	report := b.put(o, claim)
	b.send(report)
	b.wantOffset(claim, 0)
	trimmer := a.start(3, sequence.Config{CheckpointEntries: 1})
	a.join(trimmer, a.own.id)
	for sequence := range int32(4) {
		a.write(batch(7, sequence))
	}
	if a.entries()[0].Position <= 2 {
		a.t.Fatal("the entry is still there")
	}
	return claim, func() {
		b.join(b.own, trimmer.id)
		b.resend(o, report)
	}
}

func TestAnOfferThatIsSentAgainIsFoundAmongTrimmedEntries(t *testing.T) {
	play(t, func(_ *testing.T, a, b *puppet) {
		claim, resend := trimAfterOffer(a, b)
		resend()
		b.wantOffset(claim, 0)
	})
}

func TestAnOfferThatIsSentAgainIsRefusedIfNothingTellsItsFate(t *testing.T) {
	play(t, func(_ *testing.T, a, b *puppet) {
		_, resend := trimAfterOffer(a, b)
		b.own.before(objstore.OpGet, lane.Folder, func(context.Context) error { return objstore.ErrNotFound })
		resend()
		b.wantRefusal(sequence.ErrForgotten)
	})
}

func TestADeposedSequencerCannotFillAPositionThatWasTrimmed(t *testing.T) {
	play(t, func(_ *testing.T, a, b *puppet) {
		trimAfterOffer(a, b)
		b.send(b.put(b.offer(batch(8, 0))))
		b.wantNoResult()
	})
}

func TestAnOfferThatWasHeldUpWhileTheBandWasElsewhereIsIgnored(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		heldUp := a.newOffer(batch(record.NoProducer, -1))
		b.join(b.own, a.own.id)
		o, claim := a.offer(batch(7, 0))
		a.send(a.put(o, claim))
		time.Sleep(5 * time.Second)
		a.join(a.own, b.own.id)
		a.send(heldUp, a.put(heldUp, nil))
		if got := take[*sequence.Claim](a); got != nil {
			t.Errorf("got %+v", got)
		}
	})
}

func TestACommitWhoseOutcomeIsUnknownIsSettled(t *testing.T) {
	for name, lands := range map[string]bool{"applied": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, a, _ *puppet) {
				a.own.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
					a.own.catalog.SetHook(nil)
					if lands {
						must(send())
					}
					return catalog.Result{}, catalog.ErrUnknown
				})
				a.write(batch(record.NoProducer, -1))
				if got := len(a.entries()); got != 2 || a.count("ingest_unknown_commits_total") != 1 {
					t.Errorf("there are %d entries, want an opener and a claim", got)
				}
			})
		})
	}
}

func TestAClaimThatIsCutMakesNobodyALanesWriter(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		plain := batch(record.NoProducer, -1)
		a.write(plain)
		const seen = 2 // the opener, and that claim

		taking := b.newOffer(plain)
		taking.Broker = 1
		taking.Blocks[0].Unsequenced[0].Arrival = lane.Arrival{Seen: seen, Routed: true}
		b.send(taking)
		take[*sequence.Claim](b)
		behind, claim := a.offer(plain)
		if !errors.Is(claim.Outcomes[0].Err, lane.ErrNotWriter) {
			t.Fatalf("a batch behind the next writer's open claim has %+v", claim.Outcomes[0])
		}

		b.send(&sequence.Report{Segment: taking.Segment, Abandoned: true})
		a.send(a.put(behind, claim))
		a.wantOffset(take[*sequence.Claim](a), 1)
	})
}

func TestOffersThatCanNeverBeCommittedAreRefused(t *testing.T) {
	play(t, func(_ *testing.T, a, _ *puppet) {
		for _, spoil := range []func(*sequence.Offer){
			func(o *sequence.Offer) { o.Blocks = nil },
			func(o *sequence.Offer) { o.Blocks[0].Unsequenced = []sequence.Unsequenced{{Index: 1}} },
			func(o *sequence.Offer) { o.Blocks[0].Unsequenced = []sequence.Unsequenced{{}} },
			func(o *sequence.Offer) { o.Blocks = append(o.Blocks, o.Blocks[0]) },
			func(o *sequence.Offer) { o.Blocks[0].Lane = lane.BandLanes },
			func(o *sequence.Offer) { o.Blocks[0].Block.Length = -1 },
			func(o *sequence.Offer) { o.Blocks[0].Batches[0].Slot = lane.Slots },
			func(o *sequence.Offer) { o.Blocks[0].Batches[0].Count = 0 },
			func(o *sequence.Offer) {
				o.Blocks[0].Batches = slices.Repeat(o.Blocks[0].Batches, sequence.MaxOfferBatches+1)
			},
		} {
			o := a.newOffer(batch(7, 0))
			spoil(o)
			a.send(o)
			a.wantRefusal(sequence.ErrUnavailable)
		}
		o := a.newOffer(batch(7, 0))
		o.Era++
		a.send(o)
		a.wantRefusal(sequence.ErrOtherEra)
		a.write(batch(7, 0))
	})
}

func TestASweptSegmentIsRefusedAndTheOthersGoOn(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		old, claim := b.offer(batch(7, 0))
		fence := must(a.own.cluster.Fence(t.Context()))
		must(a.own.cluster.Advance(t.Context(), fence, fence.Generation+1))
		report := b.put(old, claim)
		b.send(report)
		b.wantNoResult()
		b.join(a.own, sequence.Nobody)
		b.resend(old, report)
		b.wantRefusal(sequence.ErrSwept)
		a.join(a.own, sequence.Nobody)
		a.write(batch(8, 0))
	})
}

// Rolling forward would not read it.
func TestAnOldSegmentIsRefusedThoughTheHorizonStandsStill(t *testing.T) {
	play(t, func(t *testing.T, a, b *puppet) {
		old, claim := b.offer(batch(7, 0))
		fence := must(a.own.cluster.Fence(t.Context()))
		for named := fence.Generation; fence.OldestSegment() <= named; {
			fence = must(a.own.cluster.Advance(t.Context(), fence, 0))
		}
		report := b.put(old, claim)
		b.send(report)
		b.wantNoResult()
		b.join(a.own, sequence.Nobody)
		b.resend(old, report)
		b.wantRefusal(sequence.ErrSwept)
	})
}

func TestEventsOfADeletedTopicAreNotConfirmed(t *testing.T) {
	for name, partitions := range map[string]int32{"beside another": 1, "in a band that dies": 2 * lane.BandLanes * lane.Slots} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				b := r.start(1, defaults)
				doomed, other := b.create("doomed", partitions), b.create("other", 1)
				must(0, b.produce(event(doomed, 0, 7, 0)).Err)
				must(0, r.start(2, defaults).topics.Delete(t.Context(), doomed.ID))
				for sequence := range int32(2) {
					got := b.submit(event(doomed, 0, 7, 1), event(other, 0, 7, sequence))()
					if !errors.Is(got[0].Err, topic.ErrNotFound) || got[1].Err != nil {
						t.Errorf("got %v and %v", got[0].Err, got[1].Err)
					}
				}
			})
		})
	}
}

// Its PUT seems to fail, and lands. So a restore would adopt the claim.
func TestABatchThatHasAClaimIsNeverSaidNotToBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		b := r.start(1, defaults)
		orders := b.create("orders", 1)
		must(0, b.produce(event(orders, 0, record.NoProducer, 0)).Err)
		b.store.SetFaults(objstore.Faults{FailAfter: 1})
		got := b.produce(event(orders, 0, record.NoProducer, 1))

		era, _ := b.cluster.CurrentEra()
		adopted := must(claims.Follow(t.Context(), r.store, claims.Anchor{Era: era})).Bands[0].Entries
		if len(adopted) != 2 || !errors.Is(got.Err, ingest.ErrUnknown) {
			t.Errorf("a restore has %d batches, and the second got %v", len(adopted), got.Err)
		}
	})
}
