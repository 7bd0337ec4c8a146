package access

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"sync"
	"time"
)

const (
	// hashers is how many passwords are hashed at once, and so how many cores
	// wrong ones can take.
	hashers = 1
	// loginTimeout bounds a login's wait for the catalog, and then for a hasher.
	loginTimeout = 4 * time.Second
	// refusalDelay slows a client that tries one wrong password after another.
	refusalDelay = 100 * time.Millisecond
	// MaxPasswordBytes bounds a password that is sent as it is.
	MaxPasswordBytes = 1024
)

// passwords remembers, for each user, a keyed digest of the password that was
// last found right, so that HTTP clients do not pay for hashing at each request.
type passwords struct {
	key     []byte
	hashing chan struct{}
	right   *sync.Map // user → digest; at most one for each user who has logged in
}

func newPasswords() passwords {
	return passwords{key: []byte(rand.Text()), hashing: make(chan struct{}, hashers), right: new(sync.Map)}
}

func (p passwords) digest(c Credential, password string) []byte {
	return SHA256.sign(p.key, string(c.StoredKey)+password)
}

func (p passwords) remembers(user string, c Credential, password string) bool {
	known, ok := p.right.Load(user)
	return ok && hmac.Equal(known.([]byte), p.digest(c, password))
}

func (p passwords) check(ctx context.Context, user string, c Credential, password string) error {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	select {
	case p.hashing <- struct{}{}:
		defer func() { <-p.hashing }()
	case <-ctx.Done():
		return ErrStale
	}
	if !p.remembers(user, c, password) && !c.admits(password) {
		return ErrDenied
	}
	p.right.Store(user, p.digest(c, password))
	return nil
}

// Login checks a password. remote is the caller's "ip:port". It fails with
// ErrDenied or ErrStale. A password that was right before costs a microsecond.
func (r *Registry) Login(ctx context.Context, user, password, remote string) (*Session, error) {
	if r == nil {
		return OpenSession(), nil
	}
	if len(password) > MaxPasswordBytes {
		return r.conclude(remote, nil, ErrDenied)
	}
	c := r.Current().passwordCredential(user)
	if !r.passwords.remembers(user, c, password) || r.Ready() != nil {
		confirmed := r.confirm(ctx)
		if !confirmed && r.Ready() != nil {
			return r.conclude(remote, nil, ErrStale)
		}
		c = r.Current().passwordCredential(user)
		if err := r.passwords.check(ctx, user, c, password); err != nil {
			if !confirmed {
				err = ErrStale // the lease is enough to admit somebody, but not to refuse
			}
			return r.conclude(remote, nil, err)
		}
	}
	return r.conclude(remote, r.session(user, c, remote), nil)
}

// PrepareLogin fails with ErrStale if Login would, whatever the password.
func (r *Registry) PrepareLogin(ctx context.Context) error {
	if r.Ready() != nil && !r.confirm(ctx) {
		_, err := r.conclude("", nil, ErrStale)
		return err
	}
	return nil
}

// confirm comes before any refusal. Clients give up for good when they are
// refused, so a password that was just set through another node must be found.
func (r *Registry) confirm(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	return r.Sync(ctx) == nil
}

// conclude counts a login, and makes sure that its Session has not ended meanwhile.
func (r *Registry) conclude(remote string, s *Session, err error) (*Session, error) {
	if err == nil {
		_, err = s.Rights()
	}
	switch {
	case err == nil:
		r.logins.WithLabelValues("ok").Inc()
		return s, nil
	case errors.Is(err, ErrDenied):
		r.logins.WithLabelValues("denied").Inc()
		r.logFailure(remote)
		time.Sleep(refusalDelay)
	default:
		r.logins.WithLabelValues("unavailable").Inc()
	}
	return nil, err
}

// logFailure leaves out the user's name, since people type passwords where names belong.
func (r *Registry) logFailure(remote string) {
	if unlogged, ok := r.countFailure(); ok {
		r.cfg.Logger.Warn("login failed", "remote", remote, "failures_not_logged", unlogged)
	}
}

// countFailure reports whether a failure may be logged, and how many before it were not.
func (r *Registry) countFailure() (unlogged int, ok bool) {
	r.failuresMu.Lock()
	defer r.failuresMu.Unlock()
	if !r.failureLogs.Allow() {
		r.unloggedFailures++
		return 0, false
	}
	unlogged = r.unloggedFailures
	r.unloggedFailures = 0
	return unlogged, true
}

// passwordCredential is the one that a plain password is checked against.
func (s *Set) passwordCredential(user string) Credential {
	for _, m := range Mechanisms {
		if c, ok := s.credential(user, m); ok {
			return c
		}
	}
	return s.decoy(user, SHA256)
}

// decoy stands in for a credential that does not exist, so that an unauthenticated client's
// login looks the same, and takes as long, as one with a wrong password.
func (s *Set) decoy(user string, m Mechanism) Credential {
	key := m.sign([]byte(rand.Text()), "")
	return Credential{m, MinIterations, m.sign(s.head.Pepper, user)[:saltBytes], key, key}
}
