package query

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAnAnswerIsWithheldOnceItsTableMayNotBeRead(t *testing.T) {
	var revoked atomic.Bool
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case revoked.Load() || r.URL.Path != "/v1/namespaces/live/tables/orders":
			w.WriteHeader(http.StatusNotFound)
		case r.Method == http.MethodHead:
			w.WriteHeader(http.StatusNoContent)
		default:
			fmt.Fprintf(w, `{"metadata": {"location": "s3://bucket/tables/1"}, "config": {"s3.endpoint": "http://%s",
				"client.region": "here", "s3.access-key-id": "id", "s3.secret-access-key": "hush"}}`, r.Host)
		}
	}))
	defer cluster.Close()
	ours, theirs := net.Pipe()
	running, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		client, err := newRelayClient(running, ours)
		if err == nil {
			err = client.get(running, "live/tables/orders", new(any))
		}
		if err != nil {
			t.Error(err)
		}
	}()
	mayShow := Relay(running, theirs, Config{Catalog: cluster.URL, Authorization: "Bearer ann"})

	if err := mayShow(t.Context()); err != nil {
		t.Errorf("with the right: %v", err)
	}
	revoked.Store(true)
	if mayShow(t.Context()) == nil {
		t.Error("the answer may be shown without the right")
	}
}
