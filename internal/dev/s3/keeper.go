package s3

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// putsHeader has the sender's count of PUTs in a request, and the highest that it ever sent in the answer.
	putsHeader = "X-Tarn-Puts"

	// tellTimeout is what a keeper that hangs costs the PUTs of one moment. Later ones do not wait for it.
	tellTimeout = 250 * time.Millisecond
	// verdictTimeout is how long a request waits for the keeper's first answer.
	verdictTimeout = 2 * time.Second
	keeperRetry    = 50 * time.Millisecond
)

// A keeper is the next node of the store, which remembers this node's count of PUTs. That tells
// a whole volume from an older copy of it, which nothing on the volume can. A lone node's is nil.
//
// A node changes nothing and calls nothing missing until its keeper has answered once. After that
// it tells the keeper before it confirms a PUT, unless the keeper is away and must catch up later.
type keeper struct {
	peer     *peer
	disk     *disk
	verified chan struct{} // closed once the disk is known to be the newest
	away     atomic.Bool

	mu   sync.Mutex // held while telling, so that the PUTs which wait share the next request
	told uint64
}

func newKeeper(peers []*peer, d *disk) *keeper {
	next := peers[(d.witness.id.Node+1)%len(peers)]
	if next == nil {
		return nil
	}
	return &keeper{peer: next, disk: d, verified: make(chan struct{})}
}

// run returns an error if the disk is an older copy, and otherwise nil once ctx ends.
func (k *keeper) run(ctx context.Context, complain func(error)) error {
	if k == nil {
		return nil
	}
	remembered, err := k.exchange(ctx, 0, verdictTimeout)
	for err != nil {
		if backoff.Sleep(ctx, keeperRetry) != nil {
			return nil
		}
		if remembered, err = k.exchange(ctx, 0, verdictTimeout); err != nil {
			complain(err)
		}
	}
	if k.disk.witness.puts.Load() < remembered {
		return fmt.Errorf("%s is an older copy of the disk of %v, and lacks objects that %s knows it to have confirmed; refusing to serve. "+
			"Put its newest disk back or, only if the catalog was rolled back with it, stop all nodes and delete the .puts file beside each one's folder",
			k.disk.dir, k.disk.witness.id, k.peer.url)
	}
	close(k.verified)

	// A keeper that was away, or that restarts without its file, learns the count though no PUT follows.
	for pause := time.Duration(0); backoff.Sleep(ctx, pause) == nil; pause = time.Second {
		if _, err := k.exchange(ctx, k.disk.witness.newest(), verdictTimeout); err == nil {
			k.away.Store(false)
		}
	}
	return nil
}

// awaitVerdict returns nil if the disk is known to be the newest.
func (k *keeper) awaitVerdict(ctx context.Context) error {
	if k == nil {
		return nil
	}
	select {
	case <-k.verified:
		return nil
	default:
	}
	select {
	case <-k.verified:
		return nil
	case <-time.After(verdictTimeout):
	case <-ctx.Done():
	}
	return errUnavailable
}

// tell returns once the keeper knows of every PUT so far, or is away.
func (k *keeper) tell(ctx context.Context) {
	if k == nil {
		return
	}
	needed := k.disk.witness.newest()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.told >= needed || k.away.Load() {
		return
	}
	count := k.disk.witness.newest()
	if _, err := k.exchange(context.WithoutCancel(ctx), count, tellTimeout); err != nil {
		k.away.Store(true)
		return
	}
	k.told = count
}

// exchange sends a count, and returns the highest that the keeper has had.
func (k *keeper) exchange(ctx context.Context, count uint64, timeout time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// An earlier release sees an empty task, and remembers nothing.
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(task{}); err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, k.peer.url, &body)
	if err != nil {
		return 0, err
	}
	request.Header.Set(peerHeader, k.peer.token)
	request.Header.Set(putsHeader, strconv.FormatUint(count, 10))
	request.Header["Idempotency-Key"] = nil // so it is sent again if an idle connection turns out to be dead
	response, err := k.peer.proxy.Transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", k.peer.url, err)
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // keeps the connection
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s: %s", k.peer.url, response.Status)
	}
	if answer := response.Header.Get(putsHeader); answer != "" {
		return strconv.ParseUint(answer, 10, 64)
	}
	return 0, nil
}

// keepCount is the keeper's side of exchange.
func (s *Server) keepCount(w http.ResponseWriter, r *http.Request) error {
	count, err := strconv.ParseUint(r.Header.Get(putsHeader), 10, 64)
	if err != nil {
		return errIncompleteBody
	}
	highest, err := s.disk.witness.keep(count)
	if err != nil {
		return err
	}
	w.Header().Set(putsHeader, strconv.FormatUint(highest, 10))
	return nil
}
