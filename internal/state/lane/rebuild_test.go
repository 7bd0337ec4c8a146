package lane

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestAProducerThatHasLostBatchesMayRetryTheOthersAndSkipOnce(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.send(s, Batch{Producer: 2, Count: 1})
	s.Adopt(must(r.ForgetLost(ctx, s, r.checkpoint(s), 1, [Slots]record.Offset{2}, r.name)))

	expect(t, r.send(s, Batch{Producer: 1, Count: 1}), 0, nil)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 5, Count: 1}), -1, ErrUnknownProducer)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 5, Count: 1, Resumes: true}), 2, nil)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 9, Count: 1, Resumes: true}), -1, ErrOutOfOrder)
	expect(t, r.send(s, Batch{Producer: 2, Sequence: 1, Count: 1}), 3, nil)
	expect(t, r.send(r.load(), Batch{Producer: 1, Sequence: 5, Count: 1}), 2, nil)
}

func TestABatchThatARestoreHasLostDoesNotPassForStored(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1})
	must(r.ForgetLost(ctx, s, r.checkpoint(s), 1, [Slots]record.Offset{1}, r.name))

	expect(t, r.send(s, Batch{Producer: 1, Count: 1}), 0, nil)
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1}), 2, nil)
}
