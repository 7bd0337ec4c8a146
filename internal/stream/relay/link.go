package relay

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// gatherTime lets many producers' batches share a request.
	gatherTime = 4 * time.Millisecond
	// requestBytes is the size at which a request takes no more parts.
	requestBytes = 1 << 20
	dialTimeout  = time.Second
	// answerTimeout is above what a healthy write takes, slow store included.
	answerTimeout = 3 * time.Second
)

var (
	errGone   = errors.New("it left the routing")
	errSilent = errors.New("it did not answer in time")
)

// A link is a queue of parts for one other broker. Once it has failed it is a
// queue for this broker's Writer, for ever, so the order of parts is kept.
//
// What it holds is bounded by the requests that its callers have in flight.
type link struct {
	r    *Relay
	peer route.Broker
	wake chan struct{}

	mu      sync.Mutex
	stop    func() // nil until the first part
	waiting []*part
	flights []*flight // oldest first
	failed  time.Time
}

// A flight is one request to the other broker.
type flight struct {
	id      int32
	parts   []*part
	timeout *time.Timer
}

func newLink(r *Relay, peer route.Broker) *link {
	return &link{r: r, peer: peer, wake: make(chan struct{}, 1)}
}

func (l *link) send(p *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.failed.IsZero() {
		l.r.cfg.Writer.Submit(&p.Request)
		return
	}
	if l.stop == nil {
		var ctx context.Context
		ctx, l.stop = context.WithCancel(context.Background())
		l.r.tasks.Go(func() { l.fail(l.run(ctx)) })
	}
	l.waiting = append(l.waiting, p)
	if len(l.waiting) == 1 {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *link) failedAt() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failed
}

// fail gives all that is not answered to this broker's Writer.
func (l *link) fail(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.failed.IsZero() {
		return
	}
	l.failed = time.Now()
	if l.stop != nil {
		l.stop()
	}
	l.r.breaks.Add(1)
	var parts []*part
	for _, f := range l.flights {
		f.timeout.Stop()
		parts = append(parts, f.parts...)
	}
	parts = append(parts, l.waiting...)
	if len(parts) > 0 {
		l.r.failures.Inc()
		l.r.cfg.Logger.Info("writing another broker's lanes here for now", "broker", l.peer.ID, "reason", reason)
	}
	l.flights = nil
	l.waiting = nil
	for _, p := range parts {
		l.r.cfg.Writer.Submit(&p.Request)
	}
}

// run writes requests until the link fails.
func (l *link) run(ctx context.Context) error {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	socket, err := l.r.cfg.Dial(dialing, net.JoinHostPort(l.peer.Host, strconv.Itoa(int(l.peer.Port))))
	cancel()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	l.r.tasks.Go(func() { l.fail(l.readReplies(bufio.NewReader(socket))) })

	var request []byte
	for id := int32(0); ; id++ {
		request = l.takeOff(request[:0], id)
		if len(request) > 0 {
			if _, err := socket.Write(request); err != nil {
				return err
			}
			if len(request) >= requestBytes {
				request = nil // and more is waiting
				continue
			}
		} else {
			select {
			case <-l.wake:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		time.Sleep(gatherTime)
	}
}

// takeOff encodes the next request, if any part waits. It does so under the
// lock, since after a failure the parts' bytes may be used for something else.
func (l *link) takeOff(dst []byte, id int32) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, batches := 0, 0
	for bytes := 0; n < len(l.waiting) && bytes < requestBytes; n++ {
		p := l.waiting[n]
		p.sent = true
		batches += len(p.Batches)
		for i := range p.Batches {
			bytes += len(p.Batches[i].Records)
		}
	}
	if n == 0 {
		return dst
	}
	f := &flight{id: id, parts: slices.Clone(l.waiting[:n]), timeout: time.AfterFunc(answerTimeout, func() { l.fail(errSilent) })}
	l.waiting = slices.Delete(l.waiting, 0, n)
	l.flights = append(l.flights, f)
	l.r.batches.Add(float64(batches))
	return f.appendRequest(dst, batches)
}

func (l *link) readReplies(in *bufio.Reader) error {
	var reply []byte
	for {
		var err error
		if reply, err = readReply(in, reply); err != nil {
			return err
		}
		if err := l.land(reply); err != nil {
			return err
		}
	}
}

// land finishes the oldest flight's parts, up to the first that the other
// broker could not decide.
func (l *link) land(reply []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.flights) == 0 {
		return errStrayReply
	}
	f := l.flights[0]
	decided, err := f.readResults(reply)
	for _, p := range f.parts[:decided] {
		p.sent = false
		p.finish()
	}
	f.parts = f.parts[decided:]
	if err == nil {
		f.timeout.Stop()
		l.flights = slices.Delete(l.flights, 0, 1)
	}
	return err
}
