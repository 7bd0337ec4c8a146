package access

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// Anonymous is the name of every caller of an open cluster, as in Kafka.
const Anonymous = "ANONYMOUS"

// A Session is a user who has logged in from an address. It lasts until the
// credential that they used is changed or deleted. It is safe for concurrent use.
type Session struct {
	registry   *Registry // nil in an open cluster
	user       string
	credential Credential
	from       netip.Addr
	last       atomic.Pointer[verdict]
}

// A verdict is a Session's rights in one Set: nil if it has ended.
type verdict struct {
	set    *Set
	rights *Rights
}

// OpenSession returns the Session of a caller who may do everything: any in an
// open cluster, or another node.
func OpenSession() *Session { return &Session{user: Anonymous} }

func (r *Registry) session(user string, c Credential, remote string) *Session {
	from, _ := netip.ParseAddrPort(remote)
	return &Session{registry: r, user: user, credential: c, from: from.Addr().Unmap().WithZone("")}
}

// User returns the user's name.
func (s *Session) User() string { return s.user }

// Rights returns what the user may do now. It fails with ErrDenied once the
// Session has ended, or with ErrStale. It allocates only after a change.
func (s *Session) Rights() (*Rights, error) {
	r := s.registry
	if r == nil {
		return everything, nil
	}
	// The lease is read first, so that it is never newer than the Set.
	if err := r.Ready(); err != nil {
		return nil, err
	}
	v, set := s.last.Load(), r.Current()
	if v == nil || v.set != set {
		v = &verdict{set: set}
		if c, ok := set.credential(s.user, s.credential.Mechanism); ok && c.is(s.credential) {
			v.rights = set.rights(s.user, s.from)
			v.rights.super = slices.Contains(r.cfg.SuperUsers, s.user)
		}
		s.last.Store(v)
	}
	if v.rights == nil {
		return nil, ErrDenied
	}
	return v.rights, nil
}

// confirmLimit outlasts an election in the catalog, and no client's timeout.
const confirmLimit = 5 * time.Second

// confirmedRights is Rights after a look at the catalog.
func (s *Session) confirmedRights(ctx context.Context) (*Rights, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	if s.registry != nil && s.registry.Sync(ctx) != nil {
		return nil, ErrStale
	}
	return s.Rights()
}

// Wait returns as soon as Rights would fail, or still reports false of them
// (ErrDenied), or ctx ends. It is for connections and streams that stay open.
// still may be nil.
func (s *Session) Wait(ctx context.Context, still func(*Rights) bool) error {
	if s.registry == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	for {
		set := s.registry.Current()
		if rights, err := s.Rights(); err != nil {
			return err
		} else if still != nil && !still(rights) {
			return ErrDenied
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-set.replaced:
		case <-time.After(Lease - s.registry.age()):
		}
	}
}
