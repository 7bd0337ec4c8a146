package kafka

// SaslHandshake, versions 0 and 1, and SaslAuthenticate, versions 0 to 2.
//
//   - The mechanisms are SCRAM-SHA-256, SCRAM-SHA-512 and PLAIN. PLAIN checks the
//     password against the user's SCRAM credential.
//   - A connection logs in once. It has no lifetime, but ends with its credential.
//   - A broker that cannot check a password closes the connection without a reply,
//     because clients take any refusal as final. It does so at SaslHandshake, since some take a later close
//     for a wrong password too. Others are kept waiting first (conn_unsure.go).

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

const plainMechanism = "PLAIN"

// A sasl is how far a login has got.
type sasl struct {
	// step is nil before the handshake.
	step func(context.Context, []byte) ([]byte, *access.Session, error)
	// bare: after version 0 of the handshake, tokens travel in frames of their own.
	bare bool
	// timeout ends a login that takes too long. It is put off at most once.
	timeout *time.Timer
	putOff  sync.Once
}

func (c *conn) handshake(ctx context.Context, talk *sasl, r *request) (kmsg.Response, error) {
	req, err := r.decode()
	if err != nil {
		return nil, err
	}
	resp := &kmsg.SASLHandshakeResponse{}
	if talk.step != nil {
		resp.ErrorCode = kerr.IllegalSaslState.Code
		return resp, fmt.Errorf("%w: a second SaslHandshake", dropUnauthenticated)
	}
	asked := req.(*kmsg.SASLHandshakeRequest).Mechanism
	prepare := c.server.cfg.Users.PrepareLogin
	for _, m := range access.Mechanisms {
		if resp.SupportedMechanisms = append(resp.SupportedMechanisms, m.String()); asked == m.String() {
			exchange := c.server.cfg.Users.Exchange(m, c.socket.RemoteAddr().String())
			talk.step = exchange.Step
			prepare = exchange.Prepare
		}
	}
	if resp.SupportedMechanisms = append(resp.SupportedMechanisms, plainMechanism); asked == plainMechanism {
		talk.step = c.plainStep
	}
	if talk.bare = r.version == 0; talk.step == nil {
		resp.ErrorCode = kerr.UnsupportedSaslMechanism.Code
		return resp, fmt.Errorf("%w: an unknown SASL mechanism", dropUnauthenticated)
	}
	if err := prepare(ctx); err != nil && !c.keepsWaiting(err) {
		return nil, dropUnsure
	}
	return resp, nil
}

// plainStep is RFC 4616: whom to act as, a name and a password.
func (c *conn) plainStep(ctx context.Context, token []byte) ([]byte, *access.Session, error) {
	fields := strings.Split(string(token), "\x00")
	if len(fields) != 3 || fields[0] != "" && fields[0] != fields[1] {
		return nil, nil, access.ErrDenied
	}
	s, err := c.server.cfg.Users.Login(ctx, fields[1], fields[2], c.socket.RemoteAddr().String())
	return nil, s, err
}

// advance takes one token. Its error never says what the client sent, since
// people type passwords where names belong.
func (c *conn) advance(ctx context.Context, talk *sasl, token []byte) (reply []byte, err error) {
	err = c.untilSure(ctx, func() (err error) {
		reply, c.login, err = talk.step(ctx, token)
		if c.keepsWaiting(err) {
			talk.putOff.Do(func() { talk.timeout.Reset(unsureLimit) })
		}
		return err
	})
	switch {
	case errors.Is(err, access.ErrDenied):
		return nil, dropDenied
	case err != nil:
		return nil, dropUnsure
	}
	return reply, nil
}

func (c *conn) authenticate(ctx context.Context, talk *sasl, r *request) (kmsg.Response, error) {
	req, err := r.decode()
	if err != nil {
		return nil, err
	}
	resp := &kmsg.SASLAuthenticateResponse{}
	if talk.step == nil {
		resp.ErrorCode = kerr.IllegalSaslState.Code
		return resp, fmt.Errorf("%w: SaslAuthenticate before SaslHandshake", dropUnauthenticated)
	}
	switch resp.SASLAuthBytes, err = c.advance(ctx, talk, req.(*kmsg.SASLAuthenticateRequest).SASLAuthBytes); err {
	case dropUnsure:
		return nil, err
	case dropDenied:
		resp.ErrorCode, resp.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new(access.ErrDenied.Error())
	}
	return resp, err
}

func (c *conn) answerBareToken(ctx context.Context, talk *sasl, token []byte) error {
	reply, err := c.advance(ctx, talk, token)
	if err == nil {
		c.out.Int32(int32(len(reply)))
		c.out.Share(reply)
	}
	return err
}

func (s *Server) lateHandshake(context.Context, *caller, *kmsg.SASLHandshakeRequest) *kmsg.SASLHandshakeResponse {
	return &kmsg.SASLHandshakeResponse{ErrorCode: errorCode(errLoggedIn)}
}

func (s *Server) lateAuthenticate(context.Context, *caller, *kmsg.SASLAuthenticateRequest) *kmsg.SASLAuthenticateResponse {
	resp := new(kmsg.SASLAuthenticateResponse)
	resp.ErrorCode, resp.ErrorMessage = explained(errLoggedIn)
	return resp
}
