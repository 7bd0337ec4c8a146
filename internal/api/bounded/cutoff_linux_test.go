package bounded_test

import (
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/bounded"
	"github.com/tarnhq/tarn/internal/api/cutoff/cutofftest"
)

func TestARequestKnowsThatItsClientWasCutOff(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	requests := make(chan *http.Request, 1)
	keep := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { requests <- r })
	var serving sync.WaitGroup
	serving.Go(func() { _ = bounded.Serve(t.Context(), listener, keep, bounded.Limits{}) })
	t.Cleanup(serving.Wait)

	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	if _, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: test\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	r := <-requests
	if bounded.CutOff(r) {
		t.Fatal("a sound connection counts as cut off")
	}
	cutofftest.Deafen(t, client.(*net.TCPConn))
	for deadline := time.Now().Add(time.Minute); !bounded.CutOff(r); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the cut is not noticed")
		}
	}
}
