package access

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/state/cluster"
)

// CheckedPermissions are what one request has been allowed. A request may last long, so their Rights
// note every "yes" that they give, and Check asks for each again before anything is done or shown.
// A handler thus needs no second look of its own. A "no" is final only after Confirm.
// They are safe for concurrent use.
type CheckedPermissions struct {
	session *Session

	mu     sync.Mutex
	rights *Rights
	used   []use
	// Invariant: checked allows used[:sound].
	checked *Rights
	sound   int

	refused atomic.Bool // its Rights have said "no"

	confirming  sync.Once
	confirmed   *Rights // nil until Confirm has succeeded; guarded by mu
	unconfirmed error   // likewise, until it has failed
}

// A use is a right on which a request relies.
type use struct {
	op   Operation
	kind Kind
	name string
	or   *use // another that would do as well, or nil

	denialIsFinal bool // the other will not do if an ACL denies this one
}

// A RevokedError says that a request has lost a right on which it relied.
type RevokedError struct {
	Kind Kind // of the resource
}

func (*RevokedError) Error() string {
	return "a right that this request needs was revoked while it was under way"
}

// CheckedPermissions begins a request. It fails as Rights does.
func (s *Session) CheckedPermissions() (*CheckedPermissions, error) {
	p := &CheckedPermissions{session: s}
	return p, p.Renew()
}

// Renew begins a part of the request that does not rest on the parts before it. It takes
// the Rights of this moment, and forgets those that were used. If it fails, nothing changes.
func (p *CheckedPermissions) Renew() error {
	now, err := p.session.Rights()
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rights = p.noting(now)
	if p.confirmed != nil {
		p.confirmed = p.rights
	}
	p.used = nil
	p.sound = 0
	return nil
}

// Detach ends a part of the request whose commit comes later. It returns CheckedPermissions with the rights that
// the part has used, which is only for Check and Guard. p forgets them, so losing one refuses no other part.
func (p *CheckedPermissions) Detach() *CheckedPermissions {
	p.mu.Lock()
	defer p.mu.Unlock()
	part := &CheckedPermissions{session: p.session, rights: p.rights, used: p.used}
	p.used = nil
	p.sound = 0
	return part
}

func (p *CheckedPermissions) noting(source *Rights) *Rights {
	return &Rights{super: source.super, acls: source.acls, permissions: p, source: source}
}

// Confirm returns Rights that have every grant from before the request. Clients take a denial as
// final, and this node may not have heard of a grant, so only these may be the reason for one.
//
// Only the first call asks the catalog. If that fails, Unconfirmed says so too.
func (p *CheckedPermissions) Confirm(ctx context.Context) (*Rights, error) {
	p.confirming.Do(func() {
		now, err := p.session.confirmedRights(ctx)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unconfirmed = err
		if err == nil {
			p.confirmed = p.noting(now)
		}
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.confirmed, p.unconfirmed
}

// Unconfirmed returns the error of Confirm, or nil if that has not failed.
func (p *CheckedPermissions) Unconfirmed() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unconfirmed
}

// ConfirmRefusals is Confirm for a request that has been judged already.
// It returns nil only if the user's ACLs are still those by which it was.
func (p *CheckedPermissions) ConfirmRefusals(ctx context.Context) error {
	confirmed, err := p.Confirm(ctx)
	if err == nil && !slices.Equal(confirmed.acls, p.Rights().acls) {
		return ErrStale
	}
	return err
}

// HasRefused reports whether the Rights have said "no" to anything.
func (p *CheckedPermissions) HasRefused() bool { return p.refused.Load() }

// Rights returns those of the last Renew, so that a handler which asks twice gets one answer.
// They must not outlive the request.
func (p *CheckedPermissions) Rights() *Rights {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rights
}

func (p *CheckedPermissions) note(u use) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A topic is often asked about once for each of its partitions.
	if n := len(p.used); n == 0 || p.used[n-1] != u {
		p.used = append(p.used, u)
	}
}

// Check returns nil if the user still has every right that the request has used.
// Otherwise it returns a *RevokedError, or fails as Session.Rights does.
func (p *CheckedPermissions) Check() error {
	now, err := p.session.Rights()
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now == p.rights.source {
		return nil
	}
	if now != p.checked {
		p.checked = now
		p.sound = 0
	}
	for _, u := range p.used[p.sound:] {
		if !now.has(u) {
			return &RevokedError{u.kind}
		}
		p.sound++
	}
	return nil
}

// Guard returns a context under which no commit is sent unless Check passes.
func (p *CheckedPermissions) Guard(ctx context.Context) context.Context {
	return cluster.WithVeto(ctx, func(context.Context) error { return p.Check() })
}
