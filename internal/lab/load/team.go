package load

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/lab/verify"
)

const (
	// maxProcesses leaves all of the stock consumer's topics to the last process.
	maxProcesses = 50
	newsEvery    = 20 * time.Millisecond
	meetTimeout  = 2 * time.Minute
)

// team is the processes that share a run, each connected to every other. They
// trade their checkers' news, and figures. If one is lost the run has no verdict.
type team struct {
	self    int
	mates   []*mate // by process; nil for this one
	checker atomic.Pointer[verify.Checker]
	// aheadNs is how far process 0's clock is ahead of this one's, less the quickest delivery.
	aheadNs atomic.Int64
	lose    context.CancelCauseFunc
	crew    *crew
}

type mate struct {
	process int
	in      *gob.Decoder
	shares  chan []byte // a mate is at most one gather ahead
	sending sync.Mutex  // keeps news ahead of the share that follows it
	out     *gob.Encoder
}

type letter struct {
	SentNs int64
	News   verify.News
	Share  []byte
}

// meet returns once all processes are connected. It calls lose if one goes away.
func meet(ctx context.Context, c Config, lose context.CancelCauseFunc) (*team, error) {
	t := &team{self: c.Process, mates: make([]*mate, c.processes()), lose: lose, crew: newCrew(ctx)}
	if c.processes() == 1 {
		return t, nil
	}
	meeting, cancel := context.WithTimeout(ctx, meetTimeout)
	defer cancel()
	context.AfterFunc(meeting, func() { c.Listener.Close() })
	for i := range len(t.mates) - 1 {
		m, err := t.connect(meeting, c, i)
		if err != nil {
			t.close()
			return nil, fmt.Errorf("meeting the other processes at %v: %w", c.Peers, err)
		}
		t.mates[m.process] = m
		t.crew.start(func(ctx context.Context) { t.listen(ctx, m) })
		t.crew.start(func(ctx context.Context) {
			for sleep(ctx, newsEvery) && t.send(m, nil) == nil {
			}
		})
	}
	return t, nil
}

// connect makes the ith connection: a process calls those before it, and is called by the rest.
func (t *team) connect(ctx context.Context, c Config, i int) (m *mate, err error) {
	var conn net.Conn
	if i >= t.self {
		conn, err = c.Listener.Accept()
	}
	for i < t.self {
		if conn, err = new(net.Dialer).DialContext(ctx, "tcp", c.Peers[i]); err == nil || !sleep(ctx, retryBackoff) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(t.crew.ctx, func() { conn.Close() })
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	m = &mate{in: gob.NewDecoder(conn), out: gob.NewEncoder(conn), shares: make(chan []byte, 2)}
	type greeting struct {
		Process int
		Run     string
	}
	mine, theirs := greeting{t.self, c.shape()}, greeting{}
	if err := m.out.Encode(mine); err != nil {
		return nil, err
	}
	if err := m.in.Decode(&theirs); err != nil {
		return nil, err
	}
	if m.process = theirs.Process; theirs.Run != mine.Run || m.process == t.self || t.mates[m.process] != nil {
		return nil, fmt.Errorf("this is %+v, and %s is %+v; only --process may differ, and it must", mine, conn.RemoteAddr(), theirs)
	}
	return m, nil
}

func (t *team) close() { t.crew.stop() }

func (t *team) send(m *mate, share []byte) error {
	m.sending.Lock()
	defer m.sending.Unlock()
	l := letter{Share: share, SentNs: time.Now().UnixNano()}
	if checker := t.checker.Load(); checker != nil {
		l.News = checker.TakeNews(m.process)
	}
	return m.out.Encode(l)
}

func (t *team) listen(ctx context.Context, m *mate) {
	for first := true; ; first = false {
		var l letter
		if err := m.in.Decode(&l); err != nil {
			// The shares that came before stay readable, so a mate that ends first is no loss.
			close(m.shares)
			return
		}
		checker := t.checker.Load()
		if ahead := l.SentNs - time.Now().UnixNano(); m.process == 0 && (first || ahead > t.aheadNs.Load()) {
			t.aheadNs.Store(ahead)
		}
		if checker != nil {
			checker.Hear(l.News)
		}
		if l.Share != nil {
			select {
			case m.shares <- l.Share:
			case <-ctx.Done():
			}
		}
	}
}

// gather waits for all processes, and returns what each brought. By then this
// one has heard all the news that they had. If one is lost, ctx ends.
func gather[T any](ctx context.Context, t *team, mine T) []T {
	var share bytes.Buffer
	if err := gob.NewEncoder(&share).Encode(mine); err != nil {
		t.lose(err)
	}
	all := make([]T, len(t.mates))
	all[t.self] = mine
	var mates sync.WaitGroup
	for _, m := range t.mates {
		if m == nil {
			continue
		}
		mates.Go(func() {
			err := t.send(m, share.Bytes())
			select {
			case theirs := <-m.shares:
				if err == nil {
					err = gob.NewDecoder(bytes.NewReader(theirs)).Decode(&all[m.process])
				}
			case <-ctx.Done():
			}
			if err != nil {
				t.lose(fmt.Errorf("lost process %d: %w", m.process, err))
			}
		})
	}
	mates.Wait()
	return all
}

// await waits for all processes to get this far.
func (t *team) await(ctx context.Context) { gather(ctx, t, true) }

// now is the time by process 0's clock, which stamps the events.
func (t *team) now() time.Time { return time.Now().Add(time.Duration(t.aheadNs.Load())) }
