package bounded_test

import (
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/bounded"
)

// To the kernel, a server that has not begun to accept is the same as one that is paused.
func TestAConnectionCountsFromWhenTheKernelTookIt(t *testing.T) {
	t.Parallel()
	const paused, tick = 300 * time.Millisecond, 50 * time.Millisecond // the kernel's clock is coarse
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dialled := time.Now()
	dial(t, listener.Addr().String(), "DELETE / HTTP/1.1\r\nHost: tarn\r\n\r\n")
	time.Sleep(paused)
	resumed := time.Now()

	opened := make(chan time.Time, 1)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { opened <- bounded.Opened(r) })
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = bounded.Serve(t.Context(), listener, handler, bounded.Limits{}) })
	if got := <-opened; !got.Before(resumed) || got.Before(dialled.Add(-tick)) {
		t.Errorf("it counts from %v after the dial, and the pause ended after %v", got.Sub(dialled), resumed.Sub(dialled))
	}
}
