package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// Once two log buckets have answered, the third may be silent for thirdWait,
// or for avoidedWait if it has been so before.
const (
	thirdWait   = time.Second
	avoidedWait = 100 * time.Millisecond
)

// A poll puts one request to the log buckets. The requests end with the call's context, and its caller ends those that are left over.
// Its waits take a function, enough, which tells when the answers so far make the others needless.
type poll struct {
	log     *LogStore
	send    func(*logBucket) ([]byte, error)
	began   time.Time
	replies chan logReply
	// progress is raised by a request that takes many round trips, to show that it is alive.
	progress atomic.Int64
	heard    atomic.Uint32 // the buckets that have answered, also after the call has returned

	asked    uint8
	failed   uint8
	pending  int
	answers  []logReply // successes, and what a bucket has said of the object
	failures []error
}

type logReply struct {
	from *logBucket
	data []byte
	err  error
}

func (r logReply) isAnswer() bool { return isAnswer(r.err) || errors.Is(r.err, ErrRange) }

func never() bool { return false }

func newPoll(l *LogStore, send func(*logBucket) ([]byte, error)) *poll {
	return &poll{log: l, send: send, began: time.Now(), replies: make(chan logReply, LogBucketCount)}
}

func (p *poll) ask(buckets []*logBucket) {
	for _, b := range buckets {
		if p.asked&b.bit != 0 {
			continue
		}
		p.asked |= b.bit
		p.pending++
		go func() {
			reply := logReply{from: b}
			reply.data, reply.err = p.send(b)
			if reply.isAnswer() {
				p.heard.Or(uint32(b.bit))
				b.clear()
			}
			p.replies <- reply
		}()
	}
}

func (p *poll) take(reply logReply) {
	p.pending--
	if reply.isAnswer() {
		p.answers = append(p.answers, reply)
	} else {
		p.failed |= reply.from.bit
		p.failures = append(p.failures, fmt.Errorf("log bucket %s: %w", reply.from.Name, reply.err))
	}
}

// first returns the first answer with some error, or the first success for nil. It is nil if there is none.
func (p *poll) first(err error) *logReply {
	for i, reply := range p.answers {
		if errors.Is(reply.err, err) {
			return &p.answers[i]
		}
	}
	return nil
}

// askFirst gives some buckets a head start.
func (p *poll) askFirst(buckets []*logBucket, hedgeDelay time.Duration) {
	p.ask(buckets)
	late := time.NewTimer(hedgeDelay)
	defer late.Stop()
	for p.pending > 0 {
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-late.C:
			return
		}
	}
}

// awaitStored asks all buckets, and returns nil once their PUTs have stored an object. Where
// they share a zone, the main bucket stands in for one that fails or is late.
func (p *poll) awaitStored(size int, putInMain func() error) error {
	p.ask(p.log.buckets)
	var late <-chan time.Time // nil unless the main bucket has yet to be asked
	if p.log.sharesAZone() {
		late = time.After(p.log.headStart(size))
	}
	var fromMain chan error // nil unless its answer is awaited
	askMain := func() {
		answer := make(chan error, 1)
		go func() { answer <- putInMain() }()
		late, fromMain = nil, answer
	}

	for {
		switch {
		case p.first(ErrExists) != nil:
			return ErrExists // a refusal is an answer too, but is no copy
		case p.log.isStoredIn(setOf(p.answers)):
			return nil
		case late != nil && !p.log.isStoredIn(p.asked&^p.failed):
			askMain()
		case p.pending == 0 && fromMain == nil:
			return errors.Join(p.failures...)
		}
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-late:
			askMain()
		case err := <-fromMain:
			if isAnswer(err) {
				return err
			}
			p.failures = append(p.failures, err)
			fromMain = nil
		}
	}
}

// awaitQuorum asks all buckets, and returns nil once those of all zones but one have answered.
func (p *poll) awaitQuorum(enough func() bool) error {
	for !p.log.speaksForAll(setOf(p.answers)) && !enough() {
		p.ask(p.log.buckets)
		if p.pending == 0 {
			return errors.Join(p.failures...)
		}
		p.take(<-p.replies)
	}
	return nil
}

type everyBucketKey struct{}

// FromEveryBucket has a listing fail unless all log buckets answer. Otherwise it may lack objects
// that were deleted while one was away, and whose bytes are still there. Without log buckets it changes nothing.
func FromEveryBucket(ctx context.Context) context.Context {
	return context.WithValue(ctx, everyBucketKey{}, true)
}

// awaitVerdict returns nil once no object can be stored that all who have answered lack.
func (p *poll) awaitVerdict(ctx context.Context, enough func() bool) error {
	if err := p.awaitQuorum(enough); err != nil || enough() {
		return err
	}
	p.awaitThird(enough)
	for len(p.answers) < LogBucketCount && !enough() {
		// Some may speak for the others only if they have lost nothing.
		doubt := errors.New("all log buckets must answer")
		if ctx.Value(everyBucketKey{}) == nil {
			doubt = p.log.checkIntact(ctx, p.answers)
		}
		if doubt == nil {
			p.strikeSilent()
			return nil
		}
		// Only a further answer can end the doubt.
		for heard := len(p.answers); len(p.answers) == heard; p.take(<-p.replies) {
			if p.pending == 0 {
				return errors.Join(append(p.failures, doubt)...)
			}
		}
	}
	return nil
}

// awaitThird waits for the last bucket for as long as that shows signs of life.
func (p *poll) awaitThird(enough func() bool) {
	p.ask(p.log.buckets)
	hedgeDelay := thirdWait
	for _, b := range p.log.buckets {
		if b.avoided() {
			hedgeDelay = avoidedWait
		}
	}
	for p.pending > 0 && !enough() {
		before := p.progress.Load()
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-time.After(hedgeDelay):
			if p.progress.Load() == before {
				return
			}
			hedgeDelay = thirdWait
		}
	}
}

// strikeSilent counts against each bucket that has not answered, where others have.
func (p *poll) strikeSilent() {
	for _, b := range p.log.buckets {
		p.strikeIfSilent(b)
	}
}

func (p *poll) strikeIfSilent(b *logBucket) {
	if p.heard.Load()&uint32(b.bit) == 0 {
		b.strike(p.began)
	}
}
