package access

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/state/cluster"
)

// A Warrant is what one request has been allowed. A request may last long, so its Rights
// note every "yes" that they give, and Check asks for each again before anything is done or shown.
// A handler thus needs no second look of its own. A "no" is final only after Confirm.
// It is safe for concurrent use.
type Warrant struct {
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

// Warrant begins a request. It fails as Rights does.
func (s *Session) Warrant() (*Warrant, error) {
	w := &Warrant{session: s}
	return w, w.Renew()
}

// Renew begins a part of the request that does not rest on the parts before it. It takes
// the Rights of this moment, and forgets those that were used. If it fails, nothing changes.
func (w *Warrant) Renew() error {
	now, err := w.session.Rights()
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rights = w.noting(now)
	if w.confirmed != nil {
		w.confirmed = w.rights
	}
	w.used = nil
	w.sound = 0
	return nil
}

// Detach ends a part of the request whose commit comes later. It returns a Warrant with the rights that
// the part has used, which is only for Check and Guard. w forgets them, so losing one refuses no other part.
func (w *Warrant) Detach() *Warrant {
	w.mu.Lock()
	defer w.mu.Unlock()
	part := &Warrant{session: w.session, rights: w.rights, used: w.used}
	w.used = nil
	w.sound = 0
	return part
}

func (w *Warrant) noting(source *Rights) *Rights {
	return &Rights{super: source.super, acls: source.acls, warrant: w, source: source}
}

// Confirm returns Rights that have every grant from before the request. Clients take a denial as
// final, and this node may not have heard of a grant, so only these may be the reason for one.
//
// Only the first call asks the catalog. If that fails, Unconfirmed says so too.
func (w *Warrant) Confirm(ctx context.Context) (*Rights, error) {
	w.confirming.Do(func() {
		now, err := w.session.confirmedRights(ctx)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.unconfirmed = err
		if err == nil {
			w.confirmed = w.noting(now)
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.confirmed, w.unconfirmed
}

// Unconfirmed returns the error of Confirm, or nil if that has not failed.
func (w *Warrant) Unconfirmed() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unconfirmed
}

// ConfirmRefusals is Confirm for a request that has been judged already.
// It returns nil only if the user's ACLs are still those by which it was.
func (w *Warrant) ConfirmRefusals(ctx context.Context) error {
	confirmed, err := w.Confirm(ctx)
	if err == nil && !slices.Equal(confirmed.acls, w.Rights().acls) {
		return ErrStale
	}
	return err
}

// HasRefused reports whether the Rights have said "no" to anything.
func (w *Warrant) HasRefused() bool { return w.refused.Load() }

// Rights returns those of the last Renew, so that a handler which asks twice gets one answer.
// They must not outlive the request.
func (w *Warrant) Rights() *Rights {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rights
}

func (w *Warrant) note(u use) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A topic is often asked about once for each of its partitions.
	if n := len(w.used); n == 0 || w.used[n-1] != u {
		w.used = append(w.used, u)
	}
}

// Check returns nil if the user still has every right that the request has used.
// Otherwise it returns a *RevokedError, or fails as Session.Rights does.
func (w *Warrant) Check() error {
	now, err := w.session.Rights()
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if now == w.rights.source {
		return nil
	}
	if now != w.checked {
		w.checked = now
		w.sound = 0
	}
	for _, u := range w.used[w.sound:] {
		if !now.has(u) {
			return &RevokedError{u.kind}
		}
		w.sound++
	}
	return nil
}

// Guard returns a context under which no commit is sent unless Check passes.
func (w *Warrant) Guard(ctx context.Context) context.Context {
	return cluster.WithVeto(ctx, func(context.Context) error { return w.Check() })
}
