package catalogserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

const (
	reportPath  = "/tarn/v1/report"
	copyPath    = "/tarn/v1/copy"
	entriesPath = "/tarn/v1/entries"

	peerDialTimeout = time.Second
	// peerIdleTimeout is how long another member may stay silent in an answer.
	peerIdleTimeout = 10 * time.Second
	// donorWait is how long a survey that has found a donor waits for more.
	donorWait = 50 * time.Millisecond
)

func newPeerClient(source *certs.Source) (*http.Client, error) {
	t, err := transport.NewTimeoutTransport(transport.TLSInfo{}, peerDialTimeout, peerIdleTimeout, peerIdleTimeout)
	if err != nil {
		return nil, err
	}
	t.Proxy, t.DisableKeepAlives = nil, true
	if source != nil {
		sealDials(t, source)
	}
	return &http.Client{Transport: t}, nil
}

func newProbeClient(source *certs.Source) (*http.Client, error) {
	client, err := newPeerClient(source)
	if err != nil {
		return nil, err
	}
	t := client.Transport.(*http.Transport)
	t.DisableKeepAlives = false
	t.MaxIdleConnsPerHost = 1
	return client, nil
}

// servePeers listens for the other members. The port is this package's, not
// etcd's, because a member must answer on it before etcd may start.
func (m *Member) servePeers(fail func(error)) (stop func(), err error) {
	listener, err := transport.NewListenerWithOpts(m.cfg.PeerListen, "http",
		transport.WithTimeout(rafthttp.ConnReadTimeout, peerIdleTimeout))
	if err != nil {
		return nil, fmt.Errorf("peer port: %w", err)
	}
	listener = m.cfg.TLS.ListenForNodes(listener)
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, m.serveReport)
	mux.HandleFunc("GET "+probePath, m.serveProbe)
	mux.HandleFunc("POST "+copyPath, m.serveCopy)
	mux.HandleFunc("POST "+entriesPath, m.serveEntries)
	mux.HandleFunc("POST "+rafthttp.RaftSnapshotPrefix, m.serveSnapshot)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if etcd := m.etcd.Load(); etcd != nil {
			etcd.peers.ServeHTTP(w, r)
			return
		}
		http.Error(w, "recovering", http.StatusServiceUnavailable)
	})
	srv := &http.Server{Handler: m.cfg.refuseBrowsers(mux), ReadHeaderTimeout: greetingTimeout, ErrorLog: slog.NewLogLogger(m.log.Handler(), slog.LevelDebug)}
	var wg sync.WaitGroup
	wg.Go(func() { fail(fmt.Errorf("peer port: %w", srv.Serve(listener))) })
	return func() {
		srv.Close()
		wg.Wait()
	}, nil
}

func (m *Member) serveReport(w http.ResponseWriter, _ *http.Request) {
	self, err := m.report()
	if err != nil {
		if self.Running {
			m.unreadable.Do(func() { m.log.Warn("cannot tell a recovering member how far this member's log goes", "error", err) })
		}
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	self.Override = m.override.Load()
	_ = json.NewEncoder(w).Encode(self) // the other member will ask again
}

func (m *Member) report() (report, error) {
	etcd := m.etcd.Load()
	if etcd == nil {
		if self := m.evidence.Load(); self != nil {
			return self.report, nil
		}
		return report{}, errors.New(*m.waiting.Load())
	}
	// A leader may send entries before it stores them, and remembers who
	// acknowledged what. Only once it has stepped down does its disk tell all,
	// so look for a leader first and read the log second.
	self := report{Name: m.cfg.Name, Cluster: etcd.cluster, Stage: stageLogged, Running: true, Led: etcd.led(), Serving: etcd.isOpen()}
	self.Opening = !self.Serving
	if self.Led {
		return self, nil
	}
	log, err := etcddisk.ReadLog(m.disk.member())
	if err == nil && !log.Begun() {
		return report{}, errors.New("starting etcd")
	}
	self.Last, self.Term = log.Last(), log.State.GetTerm()
	return self, err
}

// survey returns the reports of the other members that give one, and why the
// rest did not. It does not wait for slow ones once it has heard of a leader.
func (m *Member) survey(ctx context.Context) (reports map[string]report, silent []string) {
	type answer struct {
		report
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(m.names))
	for _, name := range m.names {
		if name != m.cfg.Name {
			go func() {
				r, err := m.askReport(ctx, name)
				answers <- answer{r, err}
			}()
		}
	}
	reports = map[string]report{}
	for range len(m.names) - 1 {
		a := <-answers
		if a.err != nil {
			silent = append(silent, a.err.Error())
			continue
		}
		if reports[a.Name] = a.report; a.Led {
			defer time.AfterFunc(donorWait, cancel).Stop()
		}
	}
	return reports, silent
}

func (m *Member) askReport(ctx context.Context, name string) (r report, err error) {
	body, err := m.ask(ctx, http.MethodGet, name, reportPath)
	if err == nil {
		err = errors.Join(json.NewDecoder(body).Decode(&r), body.Close())
	}
	if err == nil && r.Name != name {
		err = fmt.Errorf("its address belongs to %q", r.Name)
	}
	if err != nil {
		return report{}, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

func (m *Member) ask(ctx context.Context, method, name, path string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, m.cfg.peerURLs()[name]+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := m.peers.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return nil, peerRefusal{status: resp.StatusCode, text: strings.TrimSpace(string(text))}
	}
	return resp.Body, nil
}

// A peerRefusal is another member's answer that is not a success.
type peerRefusal struct {
	status int
	text   string
}

func (r peerRefusal) Error() string { return r.text }
