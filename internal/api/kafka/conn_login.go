package kafka

// Logging in: TLS, then ApiVersions, SaslHandshake and SaslAuthenticate.
//
// All of it happens before a connection's two goroutines start, so no other
// code ever sees a request from an unauthenticated client.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/access"
)

// What an unauthenticated client gets.
const (
	loginLimit       = 10 * time.Second
	maxLoginBytes    = 4 << 10 // in one request
	maxLoginRequests = 8
)

const (
	dropHandshake       drop = "TLS handshake"
	dropUnauthenticated drop = "not logged in"
	dropDenied          drop = "wrong credentials"
	dropRevoked         drop = "credentials changed"
	dropUnsure          drop = "cannot check rights"
)

// logIn returns nil once c.login is set.
func (c *conn) logIn(draining context.Context) error {
	s := c.server
	if !s.cfg.Users.Secured() && c.sealed == nil {
		c.login = access.OpenSession()
		return nil
	}
	known, ok := s.admission.BeginLogin(c.who.host)
	defer known()
	if !ok {
		return dropCrowded
	}
	ctx, cancel := context.WithCancel(draining)
	defer cancel()
	talk := &sasl{timeout: time.AfterFunc(loginLimit, cancel)}
	defer talk.timeout.Stop()
	spare := context.AfterFunc(ctx, c.abort)
	err := c.converse(ctx, talk, known)
	switch late := !spare() && draining.Err() == nil; {
	case c.sealed != nil && c.sealed.heard == 0: // a health check, and not worth a report
		return io.EOF
	case late:
		return fmt.Errorf("%w within %v", dropUnauthenticated, loginLimit)
	}
	return err
}

// converse calls known before it tells a client that it is logged in, since the client may then open its next connection.
func (c *conn) converse(ctx context.Context, talk *sasl, known func()) error {
	if c.sealed != nil {
		if err := c.sealed.Handshake(); err != nil {
			return fmt.Errorf("%w: %v", dropHandshake, err)
		}
		c.sealed.done = true
	}
	c.peer = c.sealed != nil && len(c.sealed.ConnectionState().VerifiedChains) > 0
	if !c.server.cfg.Users.Secured() || c.peer {
		c.login = access.OpenSession()
		return nil
	}
	user := *c.who
	user.isUser = true
	c.who = &user
	for range maxLoginRequests {
		frame, err := c.readSmallFrame()
		if err != nil {
			return err
		}
		c.out = encoders.Get().(*encoder)
		if talk.bare {
			err = c.answerBareToken(ctx, talk, frame)
		} else {
			err = c.answerUnauthenticated(ctx, talk, frame)
		}
		if c.login != nil {
			known()
		}
		c.flush()
		if err != nil || c.login != nil {
			return err
		}
	}
	return fmt.Errorf("%w after %d requests", dropUnauthenticated, maxLoginRequests)
}

func (c *conn) readSmallFrame() ([]byte, error) {
	head, err := c.in.Peek(sizeBytes)
	if err != nil {
		return nil, err
	}
	size := be.Uint32(head)
	if size > maxLoginBytes {
		return nil, fmt.Errorf("%w: a frame of %d bytes", dropUnauthenticated, size)
	}
	frame := make([]byte, sizeBytes+size)
	_, err = io.ReadFull(c.in, frame)
	return frame[sizeBytes:], err
}

// answerUnauthenticated leaves a reply in c.out, even with some errors.
func (c *conn) answerUnauthenticated(ctx context.Context, talk *sasl, frame []byte) (err error) {
	if len(frame) < minRequestBytes {
		return fmt.Errorf("%w: a frame of %d bytes", dropMalformed, len(frame))
	}
	r := &request{version: int16(be.Uint16(frame[2:]))}
	if r.api, err = c.server.apis.find(int16(be.Uint16(frame)), r.version); err != nil {
		return err
	}
	if err := r.parseHeader(frame, c.who); err != nil {
		return err
	}
	start := c.out.beginFrame(r)
	var resp kmsg.Response
	switch r.api.key {
	case kmsg.ApiVersions:
		if err = c.answerAPIVersions(r, c.out); err == nil {
			c.out.EndFrame(start)
			return nil
		}
	case kmsg.SASLHandshake:
		resp, err = c.handshake(ctx, talk, r)
	case kmsg.SASLAuthenticate:
		resp, err = c.authenticate(ctx, talk, r)
	default:
		err = fmt.Errorf("%w: it sent %s", dropUnauthenticated, r.api.key.Name())
	}
	if resp == nil {
		c.out.Truncate(start)
		return err
	}
	resp.SetVersion(r.version)
	err = errors.Join(err, c.out.Message(resp))
	c.out.EndFrame(start)
	return err
}

// watchLogin closes the connection as soon as its login is no longer good. If the connection may have
// ended the login itself, it first gets a moment to say so. No other request is carried out meanwhile: see begin.
func (c *conn) watchLogin() {
	err := c.login.Wait(c.writing, nil)
	for c.keepsWaiting(err) && backoff.Sleep(c.writing, unsurePoll) == nil {
		err = c.login.Wait(c.writing, nil)
	}
	if c.writing.Err() == nil {
		c.report(loginOver(err))
		select {
		case c.changingUsers <- struct{}{}:
			<-c.changingUsers
		case <-time.After(durableGrace):
		}
		c.abort()
	}
}

// authorised returns who with the rights of this moment.
func (c *conn) authorised(who *caller) (*caller, error) {
	var rights *access.Rights
	err := c.untilSure(c.working, func() (err error) {
		rights, err = c.login.Rights()
		return err
	})
	if err != nil {
		return who, loginOver(err)
	}
	if rights != who.rights {
		renewed := *who
		renewed.login = c.login
		renewed.rights = rights
		who = &renewed
	}
	return who, nil
}

func loginOver(err error) drop {
	if errors.Is(err, access.ErrDenied) {
		return dropRevoked
	}
	return dropUnsure
}

var errLoggedIn = refusal{kerr.IllegalSaslState, "this connection is logged in, or the cluster has no logins"}
