// Package attack is clients that behave badly on purpose, one in each file.
// Tests and `tarn chaos` run them beside ordinary clients, which must not notice.
package attack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/node/login"
)

// ClientID is what an attacker calls itself.
const ClientID = "attacker"

const (
	// redialGap is how long an attacker waits after it has lost a connection.
	redialGap = 200 * time.Millisecond
	// maxDialling keeps the attacker's own handshakes from taking the machine that it shares with its target.
	maxDialling = 16
)

// A Target is one broker, and what the attacker has there.
type Target struct {
	Kafka string      // host:port
	HTTP  string      // the URL of its registry, Iceberg and console routes
	Login login.Login // the zero value in an open cluster
	Topic string      // exists, and the attacker may read and write it
}

// An Attack goes on until ctx ends, or until it has nothing more to try. A broker
// that refuses it or goes away is no error: an error means that it never began.
type Attack func(ctx context.Context, t Target) error

// dial returns a connection to the Kafka port that is logged in.
func (t Target) dial(ctx context.Context) (net.Conn, error) {
	return t.Login.Over(dialWithSmallBuffer)(ctx, "tcp", t.Kafka)
}

// dialWithSmallBuffer keeps the attacker's kernel from taking replies off the broker's hands.
func dialWithSmallBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	tcp := conn.(*net.TCPConn)
	// Closing leaves no port waiting, of which a machine has too few for an attack.
	return conn, errors.Join(tcp.SetReadBuffer(4096), tcp.SetLinger(0))
}

// crowd keeps count connections busy with use until ctx ends, and replaces each that fails.
func crowd(ctx context.Context, count int, dial func(context.Context) (net.Conn, error), use func(net.Conn) error) error {
	var all sync.WaitGroup
	var connected atomic.Bool
	var refusal atomic.Pointer[error]
	dialling := make(chan struct{}, maxDialling)
	for range count {
		all.Go(func() {
			for ctx.Err() == nil {
				dialling <- struct{}{}
				conn, err := dial(ctx)
				<-dialling
				if err != nil {
					refusal.CompareAndSwap(nil, &err)
				} else {
					connected.Store(true)
					spare := context.AfterFunc(ctx, func() { conn.Close() })
					_ = use(conn) // being dropped is what an attacker expects
					spare()
					conn.Close()
				}
				sleep(ctx, redialGap)
			}
		})
	}
	all.Wait()
	if err := refusal.Load(); err != nil && !connected.Load() {
		return fmt.Errorf("the attacker never got a connection: %w", *err)
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// frame returns a request as it is sent.
func frame(req kmsg.Request) []byte {
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID(ClientID)).AppendRequest(nil, req, 0)
}

// exchange sends a frame, and throws its reply away.
func exchange(conn net.Conn, frame []byte) error {
	if _, err := conn.Write(frame); err != nil {
		return err
	}
	var size [4]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(size[:])))
	return err
}

// neverReading sends a frame again and again, until the broker closes the connection.
func neverReading(frame []byte) func(net.Conn) error {
	return func(conn net.Conn) error {
		for {
			if _, err := conn.Write(frame); err != nil {
				return err
			}
		}
	}
}

// ignoringReplies sends a frame again as soon as the last is answered, whatever the answer.
func ignoringReplies(frame []byte) func(net.Conn) error {
	return func(conn net.Conn) error {
		for {
			if err := exchange(conn, frame); err != nil {
				return err
			}
		}
	}
}
