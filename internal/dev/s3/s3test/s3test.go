// Package s3test runs the stand-in object store inside a test's own process.
package s3test

import (
	"context"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/dev/s3"
)

// The bucket and the keys of every Store.
const (
	Bucket    = "tarn"
	AccessKey = "access"
	SecretKey = "secret"
)

// A Store is the nodes of one store, which stop when the test ends.
type Store struct {
	Nodes []*Node
	URLs  []string
}

// A Node is one node of a Store.
type Node struct {
	*s3.Server
	Config  s3.Config
	Metrics *prometheus.Registry
	// Stop returns once the node has let go of its port and its disk.
	Stop func()
}

// Start runs a new store on the profile none. Each of changes can alter that, or
// anything else in a node's Config.
func Start(t testing.TB, nodes int, changes ...func(*s3.Config)) *Store {
	t.Helper()
	store := new(Store)
	var listeners []net.Listener
	for range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		store.URLs = append(store.URLs, "http://"+listener.Addr().String())
	}
	for i, listener := range listeners {
		cfg := s3.Config{
			Dir: t.TempDir(), Identity: s3.Identity{Store: "test", Node: i, Nodes: nodes}, Peers: store.URLs,
			Bucket: Bucket, AccessKey: AccessKey, SecretKey: SecretKey, Profile: "none", Seed: 1,
		}
		for _, change := range changes {
			change(&cfg)
		}
		if err := s3.Format(cfg.Dir, cfg.Identity); err != nil {
			t.Fatal(err)
		}
		store.Nodes = append(store.Nodes, Serve(t, cfg, listener))
	}
	return store
}

// Serve runs one node on a disk that is formatted already.
func Serve(t testing.TB, cfg s3.Config, listener net.Listener) *Node {
	t.Helper()
	registry := prometheus.NewRegistry()
	cfg.Registerer = registry
	server, err := s3.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := server.Serve(ctx, listener); err != nil {
			t.Error(err)
		}
	}()
	stop := func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return &Node{Server: server, Config: cfg, Metrics: registry, Stop: stop}
}
