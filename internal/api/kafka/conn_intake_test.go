package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/stream/intake"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// overload tells f's limiter of slow commits until it has the smallest window, in which
// one large request fits.
func (f *fixture) overload(took time.Duration) {
	limiter := f.cfg.Intake
	ticket := must(limiter.Admit(f.Context(), intake.Request{From: new(intake.Flow), Bytes: 1 << 20}))
	defer ticket.Release()
	f.await("there is a limit", func() bool {
		limiter.Committed(intake.Commit{Bytes: 1, Submitted: time.Now(), Took: took})
		return limiter.Limit() > 0
	})
}

func TestAnOverloadedBrokerHoldsProducersBackAndServesTheRest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	large := batchOf(strings.Repeat("x", 300<<10))
	ask[*kmsg.ProduceResponse](f.dial(), f.produce(large))

	// Commits of this length set a limit only because a consumer is behind, and is kept waiting.
	f.log.locked(func() { f.log.lag = read.Lag{Age: 10 * time.Second} })
	f.await("the consumer is starved", func() bool {
		consumer := f.dial()
		defer consumer.Close()
		f.log.locked(func() {
			consumer.send(f.fetch(0))
			time.Sleep(300 * time.Millisecond) // the fetch waits for the lock
		})
		consumer.receive()
		f.cfg.Intake.Committed(intake.Commit{Bytes: 1, Submitted: time.Now(), Took: 600 * time.Millisecond})
		return f.cfg.Intake.Strained()
	})
	f.overload(600 * time.Millisecond)

	// One that sends half of a request has no place in the window.
	half := framed(f.produce(large), 0)
	must(f.dial().Write(half[:len(half)/2]))
	first, second := f.dial(), f.dial()
	f.log.pause()
	first.send(f.produce(large))
	f.await("the first is let in", func() bool { return f.log.holding() == 1 })

	// While nothing is stored, whoever waits is refused in the end.
	second.send(f.produce(large))
	ask[*kmsg.MetadataResponse](f.dial(), kmsg.NewPtrMetadataRequest())
	f.await("the second is given up", func() bool { return f.log.holding() == 2 })
	f.log.resume()
	expect(t, "the first's error", produced(first.receive().(*kmsg.ProduceResponse))[0].ErrorCode, 0)
	if err := kerr.ErrorForCode(produced(second.receive().(*kmsg.ProduceResponse))[0].ErrorCode); !kerr.IsRetriable(err) {
		t.Errorf("the second got %v", err)
	}

	// Each has given its place back.
	for i := range int64(3) {
		expect(t, "the offset", produced(ask[*kmsg.ProduceResponse](second, f.produce(large)))[0].BaseOffset, 2+i)
	}
}
