package lane

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
)

// A crowd is producers that write to every slot of one lane at random.
type crowd struct {
	state *State
	next  [][Slots]int32 // by producer
}

func newCrowd(id ID, producers int) *crowd {
	return &crowd{state: NewState(id), next: make([][Slots]int32, producers)}
}

func (c *crowd) offer(batches int) []Offer {
	o := Offer{Batches: make([]Batch, batches)}
	for i := range o.Batches {
		o.Batches[i] = Batch{Producer: record.ProducerID(rand.IntN(len(c.next))), Slot: Slot(rand.IntN(Slots)), Count: 1}
	}
	slices.SortStableFunc(o.Batches, func(a, b Batch) int { return int(a.Slot) - int(b.Slot) })
	for i := range o.Batches {
		b := &o.Batches[i]
		b.Sequence = c.next[b.Producer][b.Slot]
		c.next[b.Producer][b.Slot]++
	}
	return []Offer{o}
}

func (c *crowd) commit(tb testing.TB, offers []Offer) {
	c.state.Forgotten(offers, nil)
	entries, _ := c.state.Sequence(offers, nil, 1)
	if err := c.state.Apply(entries[0]); err != nil {
		tb.Fatal(err)
	}
}

// crowds returns lanes in which every one of 240 producers has written to every slot.
func crowds(tb testing.TB, lanes int) (all []*crowd) {
	for id := range ID(lanes) {
		c := newCrowd(id, 240)
		for range 10 {
			c.commit(tb, c.offer(len(c.next)*Slots))
		}
		all = append(all, c)
	}
	return all
}

func TestAProducerCostsUnder100BytesInEachPartition(t *testing.T) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := heap()
	all := crowds(t, 20)
	for _, c := range all {
		c.next = nil
	}
	each := (heap() - before) / float64(len(all)*240*Slots)
	runtime.KeepAlive(all)
	if t.Logf("%.1f bytes", each); each > 100 {
		t.Errorf("a pair takes %.1f bytes", each)
	}
}

// BenchmarkCommit has more state than fits the processor's caches, as a broker does.
func BenchmarkCommit(b *testing.B) {
	const batches = 150
	all := crowds(b, 250)
	offers := make([][]Offer, b.N)
	for i := range offers {
		offers[i] = all[i%len(all)].offer(batches)
	}
	b.ResetTimer()
	for i := range offers {
		all[i%len(all)].commit(b, offers[i])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batches), "ns/batch")
}

// peakEntry returns a claim in the steady state of a band: 1.5M events a second in
// 63 bands, from three zones that each flush ten times a second, one event to a batch.
func peakEntry(tb testing.TB, producers int) (_ *BandEntry, events int) {
	const batches = 1_500_000 / (63 * 3 * 10) / BandLanes
	const usualOffset, usualSpread, lingerMs = 40_000_000, 20_000, 150
	previous := rigBand.Opener(nil, 100, sampleMs)
	var entries []*Entry
	for _, id := range rigBand.Lanes() {
		c := newCrowd(id, producers)
		for range 10 {
			c.commit(tb, c.offer(producers*Slots))
		}
		c.state.Head = previous.Position
		for _, p := range c.state.hot {
			p.last.TimeMs = sampleMs
		}
		for slot := range c.state.Ends {
			c.state.Ends[slot] += record.Offset(usualOffset + rand.IntN(usualSpread))
		}
		previous.set(emptyEntry(id, c.state.Ends))

		offer := c.offer(batches)[0]
		offer.Block = segment.Ref{Segment: sampleSegment, Offset: 500_000, Length: 12_000}
		offer.BlockBytes = 650 * batches
		for i := range offer.Batches {
			offer.Batches[i].Fingerprint = record.Fingerprint(rand.Uint32())
			offer.Batches[i].MaxTimestamp = sampleMs - rand.Int64N(lingerMs)
		}
		sequenced, _ := c.state.Sequence([]Offer{offer}, nil, sampleMs)
		entries = append(entries, sequenced...)
	}
	return must(previous.Claim(0, sampleSegment, sampleMs, entries)), batches * BandLanes
}

// BenchmarkBandEntry reports the bytes for each event, also as lanes' own entries, and times a decode.
func BenchmarkBandEntry(b *testing.B) {
	for _, producers := range []int{240, 2400} {
		claim, events := peakEntry(b, producers)
		value := claim.Encode()
		for _, lanes := range []ID{1, BandLanes} {
			b.Run(fmt.Sprintf("producers=%d/lanes=%d", producers, lanes), func(b *testing.B) {
				for b.Loop() {
					e := must(DecodeBandEntry(value))
					for id := range lanes {
						e.Lane(id)
					}
				}
				bytes := map[string]int{"B/event": len(rigBand.Key(1)) + len(value)}
				for _, id := range rigBand.Lanes() {
					e := claim.Lane(id)
					bytes["own-B/event"] += len(id.entryKey(1)) + len(e.Encode())
					bytes["progress-B/event"] += len(e.progress)
				}
				for unit, size := range bytes {
					b.ReportMetric(float64(size)/float64(events), unit)
				}
			})
		}
	}
}
