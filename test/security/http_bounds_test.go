package security

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
)

func TestEveryListenerCutsOffSlowAndOversizedUnauthenticatedClients(t *testing.T) {
	t.Parallel()
	w := startWeb(t, harness.Options{Brokers: 1, Compactors: 1, SQL: true})
	info, feed := w.Info(), w.Feed(secret, 1)
	ports := []string{info.Iceberg, info.Registry, info.Console, info.SQL, info.S3.Endpoint, w.Node("broker-0").HTTP}
	for _, n := range info.Nodes {
		ports = append(ports, n.Admin)
	}

	var clients sync.WaitGroup
	// torment sends first and then a byte now and then, until it is cut off.
	torment := func(what, address string, secure bool, first string) {
		clients.Go(func() {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				t.Error(err)
				return
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(harness.Timeout))
			if secure {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			go func() {
				for next := first; next != ""; next = "a" {
					if _, err := io.WriteString(conn, next); err != nil {
						return
					}
					time.Sleep(time.Second)
				}
			}()
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s kept a client that %s", address, what)
			}
		})
	}
	for _, address := range append(ports, info.Kafka[0], w.Node("catalog-0").Address) {
		address, web := strings.CutPrefix(address, "https://")
		torment("says nothing", address, false, "")
		torment("trickles its handshake", address, false, "\x16\x03\x01\x10\x00")
		if !web {
			torment("trickles a request", address, true, "\x00\x00\x01\x00\x00\x12\x00\x00")
			torment("announces 2 GiB", address, true, "\x7f\xff\xff\xff")
			continue
		}
		torment("trickles its headers", address, true, "GET / HTTP/1.1\r\nHost: x\r\nX: ")
		torment("trickles a body", address, true, "POST /v1/oauth/tokens HTTP/1.1\r\nHost: x\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 9000\r\n\r\n")
		torment("sends endless headers", address, true, "GET / HTTP/1.1\r\nHost: x\r\nX: "+strings.Repeat("a", 1<<20))
	}

	// More silent connections than an admin port has places.
	crowded := w.Node("broker-0").Admin
	for range 300 {
		torment("is one of a crowd", strings.TrimPrefix(crowded, "https://"), false, "")
	}
	harness.Eventually(t, func() error { return w.expect(http.StatusOK, "", "GET", crowded+"/healthz") })
	w.must(feed.Send(100))
	w.must(w.expect(http.StatusOK, w.admin, "GET", info.Iceberg+"/v1/namespaces/live/tables/"+secret))
	clients.Wait()
}
