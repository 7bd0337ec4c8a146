// Package admin is the operator's port that every node has: /metrics,
// /healthz, /readyz and /debug/pprof.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// readyTimeout bounds one readiness check, which may wait on another node.
	readyTimeout  = 2 * time.Second
	headerTimeout = 10 * time.Second
)

// A Server answers from the moment Listen returns, so that a node that is slow
// to start can be watched and profiled, and until Close, so that one that
// drains can be too.
type Server struct {
	// Registry is served on /metrics. It starts with the Go runtime's and the
	// process's metrics.
	Registry *prometheus.Registry

	addr    net.Addr
	mux     *http.ServeMux
	http    *http.Server
	ready   atomic.Pointer[func(context.Context) error]
	stopped chan struct{}
}

// Listen serves on addr. /readyz fails until SetReady is called.
func Listen(addr string) (*Server, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("admin port: %w", err)
	}
	s := &Server{
		Registry: prometheus.NewRegistry(),
		addr:     listener.Addr(),
		mux:      http.NewServeMux(),
		stopped:  make(chan struct{}),
	}
	s.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.SetReady(func(context.Context) error { return errors.New("starting") })

	s.mux.Handle("GET /metrics", promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}))
	s.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	s.mux.HandleFunc("GET /readyz", s.serveReady)
	s.mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)

	s.http = &http.Server{Handler: s.mux, ReadHeaderTimeout: headerTimeout}
	go func() {
		defer close(s.stopped)
		_ = s.http.Serve(listener) // retries accept errors itself, and returns at Close
	}()
	return s, nil
}

// SetReady gives /readyz its check, which returns nil while the node should be
// sent work, and otherwise the reason why not.
func (s *Server) SetReady(check func(context.Context) error) { s.ready.Store(&check) }

// Handle adds a route of the node's own. The pattern is an http.ServeMux's.
func (s *Server) Handle(pattern string, h http.Handler) { s.mux.Handle(pattern, h) }

// URL is where the server listens.
func (s *Server) URL() string { return "http://" + s.addr.String() }

// Close stops the server and closes its connections.
func (s *Server) Close() {
	_ = s.http.Close()
	<-s.stopped
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	if err := (*s.ready.Load())(ctx); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
