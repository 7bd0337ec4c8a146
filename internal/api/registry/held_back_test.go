package registry

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The test is the proxy: it has seen one reply, and delivers the client's next request late.
func TestADeletionThatAProxyHeldBackOnAUsedConnectionSparesANewerSubject(t *testing.T) {
	routes := newHandlers(t, catalog.NewMemory())[0]
	server := httptest.NewServer(routes)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	replies := bufio.NewReader(conn)
	send := func(request string) (announcedClose bool, err error) {
		if _, err := io.WriteString(conn, request+" HTTP/1.1\r\nHost: localhost\r\n\r\n"); err != nil {
			return false, err
		}
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return false, err
		}
		return reply.Close, reply.Body.Close()
	}

	play(t, `POST /subjects/s/versions {"schema":"\"int\""} -> 200 ...`, routes)
	if announcedClose, err := send("GET /subjects"); err != nil || !announcedClose {
		t.Errorf("a living client is not told to reconnect: %v", err)
	}
	play(t, `DELETE /subjects/s -> 200 [1]
		POST /subjects/s/versions {"schema":"\"long\""} -> 200 ...`, routes)
	if _, err := send("DELETE /subjects/s"); err == nil {
		t.Error("the late deletion is answered")
	}
	play(t, `GET /subjects/s/versions -> 200 [2]`, routes)
}
