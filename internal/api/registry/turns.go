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

type turns struct {
	all chan struct{}

	mu       sync.Mutex
	bySender map[string]*senderTurns
}

type senderTurns struct {
	own      chan struct{}
	requests int // that have a turn or wait for one
}

func newTurns() *turns {
	return &turns{all: make(chan struct{}, maxParsing), bySender: map[string]*senderTurns{}}
}

// run calls do in the sender's turn. It fails if ctx ends first.
func (t *turns) run(ctx context.Context, sender string, do func()) error {
	own := t.enter(sender)
	defer t.leave(sender)
	for _, queue := range []chan struct{}{own, t.all} {
		select {
		case queue <- struct{}{}:
			defer func() { <-queue }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	do()
	return nil
}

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

	sender, _, _ := net.SplitHostPort(r.RemoteAddr)
	if h.secured {
		sender = gate.CallerOf(r).Session.User()
	}
	if h.turns.run(r.Context(), sender, func() { body, err = op(r) }) != nil {
		return nil, fail(codeTimeout, "too many schemas are waiting to be parsed, or the catalog is slow; nothing was changed, so try again")
	}
	return body, err
}
