package s3_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

// A pair is two nodes. The first reaches the second through an address that outlives its restarts.
type pair struct {
	t             *testing.T
	first, second *s3test.Node
	firstURL      string
	secondURL     atomic.Pointer[url.URL] // nil while it is down
	keys          int
}

func startPair(t *testing.T) *pair {
	p := &pair{t: t}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if target := p.secondURL.Load(); target != nil {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(front.Close)
	store := s3test.Start(t, 2, func(cfg *s3.Config) {
		cfg.Dir = filepath.Join(cfg.Dir, "disk")
		cfg.Peers = []string{front.URL, front.URL} // the second's own keeper refuses it, which these tests do not need
	})
	p.first, p.second = store.Nodes[0], store.Nodes[1]
	p.firstURL = store.URLs[0]
	p.secondURL.Store(&url.URL{Scheme: "http", Host: strings.TrimPrefix(store.URLs[1], "http://")})
	return p
}

func (p *pair) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	return listener
}

func (p *pair) stopSecond() {
	p.secondURL.Store(nil)
	p.second.Stop()
}

func (p *pair) startSecond() {
	listener := p.listen()
	p.second = s3test.Serve(p.t, p.second.Config, listener)
	p.secondURL.Store(&url.URL{Scheme: "http", Host: listener.Addr().String()})
}

// newKey returns one of the first node's.
func (p *pair) newKey() string {
	for {
		p.keys++
		if key := fmt.Sprint("key", p.keys); p.first.Owner(key) == 0 {
			return key
		}
	}
}

func (p *pair) put() string {
	key := p.newKey()
	eventually(p.t, "a PUT", func() bool { return send(signed(p.firstURL, "PUT", key, "data")).status == http.StatusOK })
	return key
}

func TestNodeRefusesAnOlderCopyOfItsWholeVolume(t *testing.T) {
	for _, keeperIsDown := range []bool{false, true} {
		p := startPair(t)
		volume, old := filepath.Dir(p.first.Config.Dir), filepath.Join(t.TempDir(), "old")
		early := p.put()
		if err := os.CopyFS(old, os.DirFS(volume)); err != nil {
			t.Fatal(err)
		}
		if keeperIsDown {
			p.stopSecond()
		}
		late := p.put()
		if keeperIsDown {
			p.startSecond()
		}
		eventually(t, "the second node has the count", func() bool { return p.second.Kept() == p.first.Puts() })
		p.first.Stop()
		p.stopSecond()
		if err := errors.Join(os.RemoveAll(volume), os.Rename(old, volume)); err != nil {
			t.Fatal(err)
		}

		cfg := p.first.Config
		cfg.Registerer = nil
		node, err := s3.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		listener, ended := p.listen(), make(chan error, 1)
		go func() { ended <- node.Serve(t.Context(), listener) }()
		address := "http://" + listener.Addr().String()
		want(t, signed(address, "GET", early, ""), http.StatusOK, "")
		method := map[bool]string{false: "GET", true: "PUT"}[keeperIsDown]
		if got := send(signed(address, method, late, "")); got.status != http.StatusServiceUnavailable {
			t.Fatalf("before the second node is back, a %s gets %d", method, got.status)
		}
		p.startSecond()
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Errorf("the node ended with %v", err)
		}
	}
}

func TestNodeServesItsNewestVolumeOnceTheNextNodeIsBack(t *testing.T) {
	p := startPair(t)
	p.put()
	p.first.Stop()
	p.stopSecond()
	listener := p.listen()
	p.first = s3test.Serve(t, p.first.Config, listener)
	p.firstURL = "http://" + listener.Addr().String()
	p.startSecond()
	p.put()
	want(t, signed(p.firstURL, "GET", p.newKey(), ""), http.StatusNotFound, "NoSuchKey")
}

func TestNodeRefusesToStartIfItCannotKeepCount(t *testing.T) {
	node := s3test.Start(t, 1).Nodes[0]
	node.Stop()
	cfg := node.Config
	cfg.Registerer = nil
	if err := errors.Join(os.Remove(cfg.Dir+".puts"), os.Mkdir(cfg.Dir+".puts", 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := s3.New(cfg); err == nil || !strings.Contains(err.Error(), "cannot keep count") {
		t.Errorf("the node got %v", err)
	}
}
