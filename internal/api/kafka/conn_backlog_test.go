package kafka

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestRequestsBehindASilenceCountAsOldUntilTheConnectionIsClear(t *testing.T) {
	now := time.Now()
	b := backlog{cleared: now, clearing: now}
	// read returns how old the last of some requests may be.
	read := func(count int, wait, work time.Duration) time.Duration {
		for range count {
			b.noteWait(now.Add(work), now.Add(work+wait))
			now = now.Add(work + wait)
		}
		return now.Sub(b.sentAfter(now))
	}
	const pause, ms = 9 * time.Second, time.Millisecond
	expect(t, "a steady producer's is young", read(100, 100*ms, 0) <= 2*clearingWait, true)
	expect(t, "the first after a pause is old", read(1, pause, 0) >= pause, true)
	expect(t, "so is the last of a backlog that takes 5 s", read(50, 0, 100*ms) >= pause+5*time.Second, true)
	expect(t, "it is young again after some waits", read(10, 100*ms, 0) <= 2*clearingWait, true)
	expect(t, "the age on a connection that was idle", read(1, 5*time.Minute, 0), maxRequestDelay)
}

func TestTheWriterIsToldHowEarlyAProduceMayHaveBeenSent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.log.pause()
	c := f.dial()
	ask[*kmsg.MetadataResponse](c, metadataFor(12, "t"))
	sent := time.Now()
	c.send(f.produce(batchOf("x")))
	f.await("it is submitted", func() bool { return f.log.holding() == 1 })
	f.log.mu.Lock()
	told := f.log.held[0].SentAfter
	f.log.mu.Unlock()
	f.log.resume()
	expect(t, "the moment is given, and precedes the sending", !told.IsZero() && !told.After(sent), true)
}

func TestSaramaIsNotRefusedForHavingWaited(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for name, c := range map[string]*client{"its name": f.dialWith("sarama", "1.62.0"), "its client id": f.dialAs(saramaClientID)} {
		f.log.pause()
		c.send(f.produce(batchOf("x")))
		f.await("it is submitted", func() bool { return f.log.holding() == 1 })
		f.log.mu.Lock()
		told := f.log.held[0].SentAfter
		f.log.mu.Unlock()
		f.log.resume()
		expect(t, "a Sarama that is known by "+name+" is spared", told.IsZero(), true)
	}
}

// It looks like other clients that give no name, and those may overtake a batch that waits.
func TestASaramaWithItsOwnClientIDIsNotRefusedForHavingWaited(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.log.pause()
	request := f.produce(batchOf("x"))
	request.TimeoutMillis = 10_000
	f.dialAs("an-application").send(request)
	f.await("it is submitted", func() bool { return f.log.holding() == 1 })
	f.log.mu.Lock()
	told := f.log.held[0].SentAfter
	f.log.mu.Unlock()
	f.log.resume()

	var verdict error
	if !told.IsZero() {
		verdict = errors.New("after a broker's absence, Sarama can be refused for longer than its retries last")
	}
	knownbug.Shows(t, verdict)
}
