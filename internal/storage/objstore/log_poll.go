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

// awaitQuorum asks all buckets, and returns nil once two have answered.
func (p *poll) awaitQuorum(enough func() bool) error {
	for len(p.answers) < logQuorum && !enough() {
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
	isSettled := func() bool { return len(p.answers) == LogBucketCount || enough() }
	p.awaitThird(enough)
	if isSettled() {
		return nil
	}

	// The two may speak for the third only if neither has lost anything.
	doubt := errors.New("all log buckets must answer")
	if ctx.Value(everyBucketKey{}) == nil {
		doubt = checkIntact(ctx, p.answers)
	}
	if doubt == nil {
		p.strikeSilent()
		return nil
	}
	if p.pending > 0 {
		p.take(<-p.replies)
	}
	if isSettled() {
		return nil
	}
	return errors.Join(append(p.failures, doubt)...)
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
