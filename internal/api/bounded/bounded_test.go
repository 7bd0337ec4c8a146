package bounded_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/bounded"
)

// stuck ends a test that would otherwise wait for ever.
const stuck = 2 * time.Minute

var shortLimits = bounded.Limits{Timeout: 300 * time.Millisecond, BodyBytes: 1 << 20, Drain: time.Millisecond}

func serve(t *testing.T, limits bounded.Limits, h http.HandlerFunc) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		if err := bounded.Serve(t.Context(), listener, h, limits); err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func dial(t *testing.T, address, first string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(stuck))
	io.WriteString(conn, first)
	return conn
}

// awaitClose returns all that the server said before it closed the connection.
func awaitClose(t *testing.T, conn net.Conn) string {
	t.Helper()
	said, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the server kept the connection")
	}
	return string(said)
}

func count(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/unread" {
		return
	}
	n, err := io.Copy(io.Discard, r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	fmt.Fprint(w, n)
}

func TestClientsThatTrickleAreCutOff(t *testing.T) {
	t.Parallel()
	address := serve(t, shortLimits, count)
	for name, first := range map[string]string{
		"in the headers":      "GET / HTTP/1.1\r\nHost: x\r\nX-Long: ",
		"in the body":         "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\n",
		"in a body not asked": "POST /unread HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			conn := dial(t, address, first)
			go func() {
				for range time.Tick(20 * time.Millisecond) { // well within the timeout, and far below the rate
					if _, err := conn.Write([]byte("a")); err != nil {
						return
					}
				}
			}()
			awaitClose(t, conn)
		})
	}
	awaitClose(t, dial(t, address, ""))
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	address := serve(t, bounded.Limits{BodyBytes: 1000, Drain: time.Millisecond}, count)
	for request, want := range map[string]string{
		"GET / HTTP/1.1\r\nHost: x\r\nX: " + strings.Repeat("a", 40<<10) + "\r\n\r\n":                                           "431",
		"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 1001\r\n\r\n" + strings.Repeat("a", 1001):                                "too large",
		"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n3e9\r\n" + strings.Repeat("a", 1001) + "\r\n0\r\n\r\n": "too large",
		"POST / HTTP/1.0\r\nContent-Length: 1000\r\n\r\n" + strings.Repeat("a", 1000):                                           "200 OK",
	} {
		if got := awaitClose(t, dial(t, address, request)); !strings.Contains(got, want) {
			t.Errorf("%.70q got %q, want %s", request, got, want)
		}
	}
}

func TestClientThatNeverReadsIsCutOff(t *testing.T) {
	t.Parallel()
	ended := make(chan struct{})
	address := serve(t, shortLimits, func(w http.ResponseWriter, _ *http.Request) {
		defer close(ended)
		for line := make([]byte, 1000); ; {
			if _, err := w.Write(line); err != nil {
				return
			}
		}
	})
	dial(t, address, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	select {
	case <-ended:
	case <-time.After(stuck):
		t.Fatal("the handler is still writing")
	}
}

func TestTheHandlersOwnTimeIsNotHeldAgainstTheClient(t *testing.T) {
	t.Parallel()
	limits := bounded.Limits{Timeout: time.Second, Drain: time.Millisecond}
	body := bytes.Repeat([]byte("tarn"), 300_000)
	address := serve(t, limits, func(w http.ResponseWriter, r *http.Request) {
		dawdle := func() { time.Sleep(limits.Timeout * 3 / 2) }
		dawdle()
		got, _ := io.ReadAll(r.Body)
		r.Body.Read(got)
		w.Write(got[:len(got)/2])
		dawdle()
		if r.Context().Err() == nil {
			io.CopyN(w, bytes.NewReader(got[len(got)/2:]), int64(len(got)/2))
		}
	})
	response, err := http.Post("http://"+address, "", bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, body) {
		t.Errorf("got %d of %d bytes: %v", len(got), len(body), err)
	}
}

func TestSilentConnectionsMakeWayAndBusyOnesDoNot(t *testing.T) {
	t.Parallel()
	const get = "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	entered := make(chan struct{})
	held, release := context.WithCancel(t.Context())
	defer release()
	address := serve(t, bounded.Limits{Connections: 2, Timeout: time.Hour}, func(http.ResponseWriter, *http.Request) {
		entered <- struct{}{}
		<-held.Done()
	})
	silent := []net.Conn{dial(t, address, ""), dial(t, address, "GET / HT")}
	var busy []net.Conn
	for _, conn := range silent {
		busy = append(busy, dial(t, address, get))
		awaitClose(t, conn)
		<-entered
	}
	if said := awaitClose(t, dial(t, address, get)); said != "" {
		t.Errorf("a third client got %q", said)
	}
	release()
	for _, conn := range busy {
		if status, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(status, "200") {
			t.Errorf("a busy client got %q", status)
		}
	}
}

func TestClientsThatFallSilentInsideARequestMakeWay(t *testing.T) {
	t.Parallel()
	for path, header := range map[string]string{
		"/unread": "Content-Length: 1\r\n", "/read": "Content-Length: 1\r\n", "/endless": "",
	} {
		t.Run(path[1:], func(t *testing.T) {
			entered := make(chan struct{}, 1)
			address := serve(t, bounded.Limits{Connections: 1, Timeout: time.Hour}, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == path {
					entered <- struct{}{}
				}
				for r.URL.Path == "/endless" {
					if _, err := w.Write(make([]byte, 1<<20)); err != nil {
						return
					}
				}
				count(w, r)
			})
			dial(t, address, "POST "+path+" HTTP/1.1\r\nHost: x\r\n"+header+"\r\n")
			<-entered

			// Until the kernel's buffers are full, the endless reply is honest work.
			for deadline := time.Now().Add(stuck); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				conn := dial(t, address, "GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
				if strings.Contains(awaitClose(t, conn), "200 OK") {
					return
				}
				conn.Close()
			}
			t.Error("a silent client kept the port's only place")
		})
	}
}
