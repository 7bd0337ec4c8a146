package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// Once two log buckets have answered, the third may be silent for thirdPatience,
// or for avoidedPatience if it has been so before.
const (
	thirdPatience   = time.Second
	avoidedPatience = 100 * time.Millisecond
)

// A poll puts one request to the log buckets. The requests end with the call's context, and its caller ends those that are left over.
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
	answered []*logBucket
	failures []error
	data     []byte // what a read has found
	tooShort bool   // a read has found the object, but not the range
}

type logReply struct {
	from *logBucket
	data []byte
	err  error
}

func (r logReply) isAnswer() bool { return isAnswer(r.err) || errors.Is(r.err, ErrRange) }

func newPoll(l *LogStore, send func(*logBucket) ([]byte, error)) *poll {
	return &poll{log: l, send: send, began: time.Now(), replies: make(chan logReply, LogBucketCount)}
}

func (p *poll) ask(b *logBucket) {
	if p.asked&b.bit != 0 {
		return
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

func (p *poll) askAll() {
	for _, b := range p.log.buckets {
		p.ask(b)
	}
}

func (p *poll) take(reply logReply) {
	p.pending--
	if !reply.isAnswer() {
		p.failures = append(p.failures, fmt.Errorf("log bucket %s: %w", reply.from.Name, reply.err))
		return
	}
	p.answered = append(p.answered, reply.from)
	p.tooShort = p.tooShort || errors.Is(reply.err, ErrRange)
	if reply.err == nil {
		p.data = reply.data
	}
}

// askFirst gives one bucket a head start.
func (p *poll) askFirst(b *logBucket, patience time.Duration) {
	p.ask(b)
	late := time.NewTimer(patience)
	defer late.Stop()
	select {
	case reply := <-p.replies:
		p.take(reply)
	case <-late.C:
	}
}

// awaitQuorum asks all buckets, and returns nil once two have answered, or a read has its data.
func (p *poll) awaitQuorum() error {
	for len(p.answered) < logQuorum && p.data == nil {
		p.askAll()
		if p.pending == 0 {
			return errors.Join(p.failures...)
		}
		p.take(<-p.replies)
	}
	return nil
}

// awaitVerdict returns nil once a read has its data, or no object can be stored that all who have answered lack.
func (p *poll) awaitVerdict(ctx context.Context) error {
	if err := p.awaitQuorum(); err != nil || p.data != nil {
		return err
	}
	p.awaitThird()
	if len(p.answered) == LogBucketCount {
		return nil
	}

	// The two may speak for the third only if neither has lost anything.
	doubt := checkIntact(ctx, p.answered)
	if doubt == nil {
		p.strikeSilent()
		return nil
	}
	if p.pending > 0 {
		p.take(<-p.replies)
	}
	if len(p.answered) == LogBucketCount {
		return nil
	}
	return errors.Join(append(p.failures, doubt)...)
}

// awaitThird waits for the last bucket for as long as that shows signs of life.
func (p *poll) awaitThird() {
	patience := thirdPatience
	for _, b := range p.log.buckets {
		if b.avoided() {
			patience = avoidedPatience
		}
	}
	for p.pending > 0 {
		before := p.progress.Load()
		select {
		case reply := <-p.replies:
			p.take(reply)
		case <-time.After(patience):
			if p.progress.Load() == before {
				return
			}
			patience = thirdPatience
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
