package load

import (
	"bytes"
	"testing"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

func TestABatchIsBoundedAndNeverChangesOnceSent(t *testing.T) {
	feed := larkfield.NewFeed(larkfield.Topics(1)[0], 1, 1)
	p := &producer{
		family: families(verify.New(verify.Config{Feeds: []*larkfield.Feed{feed}}).Topics)[0],
		queues: make([]queue, 1), held: make([]held, 1), brokers: []*broker{{}},
	}
	var at bench
	add := func(n int) {
		for range n {
			p.enqueue(p.hold(held{plan: at.source.Plan(feed, larkfield.ID{N: p.made}), timestampMs: 1e12 + int64(p.made)}))
			p.made++
		}
	}
	encode := func(first ref) []byte {
		made := p.make(first, &at, nil)
		return made.AppendTo(nil, wire.Identity{}, p.held[first].sequence)
	}

	add(3)
	first := p.queues[0].head
	sent := encode(first)
	add(1000)
	if !bytes.Equal(encode(first), sent) {
		t.Error("a retry differs from the first attempt")
	}
	second := p.afterBatch(first)
	full := p.make(second, &at, nil)
	if size := full.Size(); size < maxBatchBytes || size > maxBatchBytes+2<<10 || p.held[second].sequence != 3 {
		t.Errorf("the second batch has %d bytes from sequence %d", size, p.held[second].sequence)
	}
	third := p.afterBatch(second)
	if encode(third); p.held[third].sequence != 3+full.Count || p.held[third].plan.ID.N != uint32(3+full.Count) {
		t.Errorf("after %d events comes %+v", 3+full.Count, p.held[third])
	}
}
