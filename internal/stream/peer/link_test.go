package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

const sequencerID = 7

// A pair is a writer's Network, and that of a sequencer which answers each Join with a Welcome.
type pair struct {
	writer, sequencer *Network
	// delay is how long each of the writer's writes takes.
	delay          atomic.Int64
	writes, closed atomic.Int32 // by the writer; at the sequencer
}

func newPair(t *testing.T, writersCluster string) *pair {
	p := new(pair)
	logger := slog.New(slog.DiscardHandler)
	p.sequencer = New(Config{Cluster: "ours", Self: sequencerID, Logger: logger, Local: func(to sequence.Receiver) sequence.Link { return echo{p, to} }})
	p.writer = New(Config{Cluster: writersCluster, Logger: logger, Dial: func(_ context.Context, broker int32) (net.Conn, error) {
		if broker < 0 {
			return nil, errors.New("refused")
		}
		near, far := net.Pipe()
		go func() {
			_, _ = io.ReadFull(far, make([]byte, len(Preamble)))
			p.sequencer.Serve(far)
		}()
		return &slowConn{Conn: near, p: p, closed: make(chan struct{})}, nil
	}})
	var running sync.WaitGroup
	running.Go(func() { p.writer.Run(t.Context()) })
	running.Go(func() { p.sequencer.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return p
}

type slowConn struct {
	net.Conn
	p      *pair
	closed chan struct{}
}

func (c *slowConn) Write(data []byte) (int, error) {
	c.p.writes.Add(1)
	select {
	case <-time.After(time.Duration(c.p.delay.Load())):
	case <-c.closed:
	}
	return c.Conn.Write(data)
}

func (c *slowConn) Close() error {
	close(c.closed)
	return c.Conn.Close()
}

type echo struct {
	p  *pair
	to sequence.Receiver
}

func (e echo) Silent() bool { return false }
func (e echo) Close()       { e.p.closed.Add(1) }
func (e echo) Send(requests ...sequence.Request) {
	for _, r := range requests {
		if join, ok := r.(*sequence.Join); ok {
			e.to.Receive(&sequence.Welcome{Band: join.Band})
		}
	}
}

type inbox struct {
	replies chan sequence.Reply
	closed  chan struct{}
}

func (i inbox) Receive(r sequence.Reply) { i.replies <- r }
func (i inbox) Closed()                  { close(i.closed) }

func (p *pair) dial(broker int32) (sequence.Link, inbox) {
	in := inbox{make(chan sequence.Reply, 10_000), make(chan struct{})}
	return p.writer.Dial(broker, in), in
}

// awaitSilence asks as a writer does, and returns how long that took, or else limit.
func awaitSilence(l sequence.Link, limit time.Duration) time.Duration {
	began := time.Now()
	for time.Since(began) < limit && !l.Silent() {
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(began)
}

func TestMessagesArriveInOrderAndAnIdleLinkSendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, "ours")
		l, in := p.dial(sequencerID)
		for band := range lane.Band(5000) {
			l.Send(&sequence.Join{Band: band})
		}
		for band := range lane.Band(5000) {
			if got := (<-in.replies).(*sequence.Welcome); got.Band != band {
				t.Fatalf("reply %d is %+v", band, got)
			}
		}
		writes := p.writes.Load()
		time.Sleep(time.Hour)
		if p.writes.Load() != writes || awaitSilence(l, time.Minute) < time.Minute {
			t.Errorf("an idle link made %d writes, or fell silent", p.writes.Load()-writes)
		}
		l.Close()
		l.Close()
		<-in.closed
		synctest.Wait()
		if p.closed.Load() != 1 {
			t.Error("the sequencer was not told of the end")
		}
	})
}

func TestASequencerThatHangsIsSilentSoonEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, "ours")
		l, in := p.dial(sequencerID)
		for range 3 {
			p.delay.Store(0)
			time.Sleep(5 * time.Second)
			if awaitSilence(l, 5*time.Second) < 5*time.Second {
				t.Fatal("it answers, and is silent")
			}
			p.delay.Store(int64(5 * time.Second))
			if took := awaitSilence(l, time.Minute); took > 700*time.Millisecond {
				t.Fatalf("it was silent after %v", took)
			}
		}
		p.delay.Store(int64(time.Hour))
		time.Sleep(5 * time.Second)
		l.Send(&sequence.Join{})
		began := time.Now()
		<-in.closed
		if time.Since(began) > 2*hangUpAfter {
			t.Errorf("the link closed after %v", time.Since(began))
		}
	})
}

func TestTimeoutFollowsTheRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, "ours")
		l, _ := p.dial(sequencerID)
		for _, delay := range []int64{200, 600, 1500} {
			p.delay.Store(delay * int64(time.Millisecond))
			if awaitSilence(l, 5*time.Second) < 5*time.Second {
				t.Fatalf("a sequencer that takes %d ms was silent", delay)
			}
		}
	})
}

func TestALinkClosesUnlessItReachesTheBrokerThatItIsFor(t *testing.T) {
	for name, c := range map[string]struct {
		cluster string
		broker  int32
	}{"another cluster": {"theirs", sequencerID}, "another broker": {"ours", sequencerID + 1}, "nobody": {"ours", -5}} {
		synctest.Test(t, func(t *testing.T) {
			l, in := newPair(t, c.cluster).dial(c.broker)
			l.Send(&sequence.Join{})
			<-in.closed
			if len(in.replies) > 0 {
				t.Errorf("%s answered", name)
			}
		})
	}
}

func TestALinkThatCannotWriteHoldsABoundedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, "ours")
		p.delay.Store(int64(time.Hour))
		l, in := p.dial(sequencerID)
		synctest.Wait()
		began := time.Now()
		large := &sequence.Join{Writer: string(make([]byte, maxQueuedBytes/32))}
		for range 34 {
			l.Send(large)
		}
		<-in.closed
		if time.Since(began) > farewellTime {
			t.Errorf("it closed after %v", time.Since(began))
		}
	})
}

func TestASequencerHangsUpOnNonsense(t *testing.T) {
	greeting := appendFrame(nil, &hello{Cluster: "ours", Broker: sequencerID})
	for name, sent := range map[string]string{
		"no hello":     string(appendFrame(nil, &sequence.Join{})),
		"a reply":      string(greeting) + string(appendFrame(nil, &sequence.Welcome{})),
		"a huge frame": string(greeting) + string(binary.BigEndian.AppendUint32(nil, maxRequestBytes+1)),
		"no envelope":  string(greeting) + "\x00\x00\x00\x01x",
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			newPair(t, "ours").sequencer.Serve(far)
			_, _ = io.WriteString(near, sent)
			if said, err := io.ReadAll(near); len(said) > 0 || err != nil {
				t.Errorf("%s got %q: %v", name, said, err)
			}
		})
	}
}
