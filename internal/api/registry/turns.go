package registry

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/tarnhq/tarn/internal/api/gate"
)

// Parsing and comparing a large schema takes about a second of a core and 100 MiB,
// whatever the size of the request. So few requests do it at once, and since one
// sender has only so many among those who wait, nobody waits behind a whole flood.
const (
	maxParsing       = 4
	maxParsingBySame = 2
)

// A registration that only waits for its commit gives its turn back, so that hundreds can share a
// transaction. Those may keep maxCommittingBytes of text in all, which is less than one large schema has.
const (
	maxCommittingBytes = 512 << 10
	minCommittingBytes = 1 << 10
)

type turns struct {
	all chan struct{}

	mu       sync.Mutex
	bySender map[string]*senderTurns
	// committing has at most one for a subject. A second would be compared with the first while all changes wait.
	committing      map[string]bool
	committingBytes int
}

type senderTurns struct {
	own      chan struct{}
	requests int // that have a turn or wait for one
}

func newTurns() *turns {
	return &turns{all: make(chan struct{}, maxParsing), bySender: map[string]*senderTurns{}, committing: map[string]bool{}}
}

// A turn is one request's.
type turn struct {
	of        *turns
	held      []chan struct{}
	bodyBytes int
	synced    bool // the schemas were read after the request came
	// leaveCommitting is nil until it has been given back early.
	leaveCommitting func()
}

type turnKey struct{}

// run calls do in the sender's turn. It fails if ctx ends first.
func (t *turns) run(ctx context.Context, sender string, do func(*turn)) error {
	own := t.enter(sender)
	defer t.leave(sender)
	mine := &turn{of: t}
	defer mine.end()
	for _, queue := range []chan struct{}{own, t.all} {
		select {
		case queue <- struct{}{}:
			mine.held = append(mine.held, queue)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	do(mine)
	return nil
}

func (t *turn) giveBack() {
	for _, queue := range t.held {
		<-queue
	}
	t.held = nil
}

func (t *turn) end() {
	t.giveBack()
	if t.leaveCommitting != nil {
		t.leaveCommitting()
	}
}

// awaitCommit gives the turn back, if there is room for the request to wait without it.
func (t *turn) awaitCommit(subject string, textBytes int) {
	all, bytes := t.of, max(textBytes, t.bodyBytes, minCommittingBytes)
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.committing[subject] || all.committingBytes+bytes > maxCommittingBytes {
		return
	}
	all.committing[subject] = true
	all.committingBytes += bytes
	t.leaveCommitting = func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.committing, subject)
		all.committingBytes -= bytes
	}
	t.giveBack()
}

// turnOf returns the turn of a request that parsesSchemas.
func turnOf(r *http.Request) *turn { return r.Context().Value(turnKey{}).(*turn) }

func (t *turns) enter(sender string) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bySender[sender] == nil {
		t.bySender[sender] = &senderTurns{own: make(chan struct{}, maxParsingBySame)}
	}
	t.bySender[sender].requests++
	return t.bySender[sender].own
}

func (t *turns) leave(sender string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bySender[sender].requests--
	if t.bySender[sender].requests == 0 {
		delete(t.bySender, sender)
	}
}

// parsesSchemas reports whether answering r may take that.
func parsesSchemas(r *http.Request) bool {
	return r.Method == http.MethodPost || r.URL.Query().Get("format") == "serialized"
}

// inTurn runs op, after waiting for a turn if r needs one.
func (h *handler) inTurn(op operation, r *http.Request) (body any, err error) {
	if !parsesSchemas(r) {
		return op(r)
	}
	// A slow sender must not hold a turn. If reading fails, it fails again for op.
	sent, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(sent), r.Body))

	// Nor must a round trip, which all who wait can share. If it fails, op makes its own.
	synced := h.Schemas.Sync(r.Context()) == nil

	sender, _, _ := net.SplitHostPort(r.RemoteAddr)
	if h.secured {
		sender = gate.CallerOf(r).Session.User()
	}
	answer := func(t *turn) {
		t.bodyBytes = len(sent)
		t.synced = synced
		body, err = op(r.WithContext(context.WithValue(r.Context(), turnKey{}, t)))
	}
	if h.turns.run(r.Context(), sender, answer) != nil {
		return nil, fail(codeTimeout, "too many schemas are waiting to be parsed, or the catalog is slow; nothing was changed, so try again")
	}
	return body, err
}
