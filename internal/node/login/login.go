// Package login is how Tarn's own tools reach a secured cluster as one of its users.
package login

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/tarnhq/tarn/internal/node/certs"
)

const (
	timeout       = 15 * time.Second
	maxReplyBytes = 4 << 10
)

// A Login is a user of a secured cluster. The zero value is for an open one.
//
// The password travels by SASL PLAIN inside TLS, which works with whichever
// SCRAM credential the user has.
type Login struct {
	CA       string `json:"ca"` // a PEM file; empty means the system's authorities
	User     string `json:"user"`
	Password string `json:"password"`
}

// A DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// DialTLS returns a dial that trusts the authorities in a file.
func DialTLS(ca string) DialFunc { return sealed(ca, new(net.Dialer).DialContext) }

func sealed(ca string, dial DialFunc) DialFunc {
	load := sync.OnceValues(func() (*certs.Source, error) { return certs.Load(certs.Config{CA: ca}) })
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		source, err := load()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := source.Client()
		config.ServerName, _, _ = net.SplitHostPort(address)
		conn := tls.Client(socket, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return conn, nil
	}
}

// Options makes a franz-go client log in.
func (l Login) Options() []kgo.Opt {
	if l == (Login{}) {
		return nil
	}
	return []kgo.Opt{kgo.Dialer(DialTLS(l.CA)), kgo.SASL(plain.Auth{User: l.User, Pass: l.Password}.AsMechanism())}
}

// Over returns a dial whose connections to brokers are already logged in, for
// clients that know nothing of TLS or SASL.
func (l Login) Over(dial DialFunc) DialFunc {
	if l == (Login{}) {
		return dial
	}
	dial = sealed(l.CA, dial)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		spare := context.AfterFunc(ctx, func() { conn.Close() })
		if err := l.enter(conn); !spare() || err != nil {
			conn.Close()
			return nil, fmt.Errorf("logging in at %s: %w", address, errors.Join(err, ctx.Err()))
		}
		return conn, nil
	}
}

func (l Login) enter(conn net.Conn) error {
	handshake, answer := kmsg.SASLHandshakeResponse{Version: 1}, kmsg.SASLAuthenticateResponse{}
	if err := ask(conn, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}, &handshake); err != nil {
		return err
	} else if handshake.ErrorCode != 0 {
		return kerr.ErrorForCode(handshake.ErrorCode)
	}
	if err := ask(conn, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + l.User + "\x00" + l.Password)}, &answer); err != nil {
		return err
	}
	return kerr.ErrorForCode(answer.ErrorCode)
}

func ask(conn net.Conn, req kmsg.Request, resp kmsg.Response) error {
	if _, err := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, req, 0)); err != nil {
		return err
	}
	var head [8]byte // a size and a correlation id
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(head[:]) - 4
	if size > maxReplyBytes {
		return errors.New("the reply is not a Kafka broker's")
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(conn, body); err != nil {
		return err
	}
	return resp.ReadFrom(body)
}
