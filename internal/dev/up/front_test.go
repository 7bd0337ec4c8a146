package up

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestFrontPassesOverBrokersThatAreDeadOrPaused(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	paused, err := net.Listen("tcp", "127.0.0.1:0") // connects, but never answers
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	live := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Host, r.RequestURI) }))
	defer live.Close()

	f := &front{brokers: []Node{{HTTP: dead.URL}, {HTTP: "http://" + paused.Addr().String()}, {HTTP: live.URL}}}
	reply := httptest.NewRecorder()
	f.ServeHTTP(reply, httptest.NewRequest("GET", "http://front/v1/a%1Fb?c=d", nil))
	if got := reply.Body.String(); got != "front/v1/a%1Fb?c=d" {
		t.Errorf("got %d %q", reply.Code, got)
	}

	f = &front{brokers: f.brokers[:1]}
	reply = httptest.NewRecorder()
	if f.ServeHTTP(reply, httptest.NewRequest("GET", "/", nil)); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("with no broker: %d", reply.Code)
	}
}
