package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/stream/read"
)

type readerThatTellsAway struct {
	Reader
	away chan time.Duration
}

func (r readerThatTellsAway) Fetch(ctx context.Context, wants []read.PartitionFetch, limits read.Limits) {
	r.away <- limits.Away
	r.Reader.Fetch(ctx, wants, limits)
}

func TestReaderIsToldHowLongAConsumerWasAway(t *testing.T) {
	away := make(chan time.Duration, 1)
	f := newFixture(t, func(cfg *Config) { cfg.Reader = readerThatTellsAway{cfg.Reader, away} })
	c := f.dial()
	began := time.Now()
	ask[kmsg.Response](c, f.fetch(0))
	expect(t, "at first", <-away, 0)

	answered := time.Now()
	ask[kmsg.Response](c, f.produce(batchOf("a")))
	least := time.Since(answered)
	ask[kmsg.Response](c, f.fetch(0))
	if got, most := <-away, time.Since(began); got < least || got > most {
		t.Errorf("got %v, want %v to %v", got, least, most)
	}
}
