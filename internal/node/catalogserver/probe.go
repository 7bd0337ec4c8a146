package catalogserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	probePath = "/tarn/v1/probe"

	probeEvery = 200 * time.Millisecond
	// probeTimeout is the longest trip that is measured. The next probe dials anew.
	probeTimeout = 3 * time.Second
	// readingWindow is long enough that pauses once a second never leave it clean.
	readingWindow = time.Second
	maxProbeBytes = 4 << 10
	// stallTick is the longest time between two timers, whose lateness shows how long the process has not run.
	stallTick = 25 * time.Millisecond

	// takeOverTimeout is a little more than Raft gives a hand-over.
	takeOverTimeout = 2 * electionMs * time.Millisecond
)

// recent remembers the durations that were seen in the last readingWindow.
type recent []sighting

type sighting struct {
	at   time.Time
	took time.Duration
}

func (r *recent) add(now time.Time, took time.Duration) {
	*r = slices.DeleteFunc(*r, func(s sighting) bool { return now.Sub(s.at) > readingWindow })
	*r = append(*r, sighting{now, took})
}

func (r recent) worst(now time.Time) (worst time.Duration) {
	for _, s := range r {
		if now.Sub(s.at) <= readingWindow {
			worst = max(worst, s.took)
		}
	}
	return worst
}

func (r recent) sum(now time.Time) (sum time.Duration) {
	for _, s := range r {
		if now.Sub(s.at) <= readingWindow {
			sum += s.took
		}
	}
	return sum
}

// A speedometer holds what a member knows of its own speed and of the others'.
type speedometer struct {
	mu     sync.Mutex
	syncs  recent
	stalls recent
	peers  map[string]*peerSpeed // those that answer probes, however slowly
}

type peerSpeed struct {
	trips  recent
	asked  time.Time // zero unless a probe is under way
	theirs reading
}

// readings has this member's own under self.
func (s *speedometer) readings(now time.Time, self string) readings {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := reading{Sync: s.syncs.worst(now), Stalled: s.stalls.sum(now), Trips: map[string]time.Duration{}}
	all := readings{self: own}
	for name, peer := range s.peers {
		all[name] = peer.theirs
		own.Trips[name] = peer.trips.worst(now)
		if !peer.asked.IsZero() {
			own.Trips[name] = max(own.Trips[name], now.Sub(peer.asked))
		}
	}
	return all
}

func (s *speedometer) synced(now time.Time, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.syncs.add(now, took)
}

// watchStalls runs until ctx ends.
func (s *speedometer) watchStalls(ctx context.Context) {
	for {
		sleep, began := backoff.Jitter(stallTick), time.Now()
		if backoff.Sleep(ctx, sleep) != nil {
			return
		}
		now := time.Now()
		s.mu.Lock()
		s.stalls.add(now, now.Sub(began)-sleep)
		s.mu.Unlock()
	}
}

// measure times one probe of a member.
func (s *speedometer) measure(name string, probe func() (reading, error)) {
	began := time.Now()
	s.mu.Lock()
	peer := s.peers[name]
	if peer == nil {
		peer = new(peerSpeed)
	}
	peer.asked = began
	s.mu.Unlock()

	theirs, err := probe()

	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	peer.asked = time.Time{}
	peer.trips.add(now, now.Sub(began))
	switch {
	case err == nil:
		peer.theirs = theirs
		s.peers[name] = peer
	case now.Sub(began) < probeEvery:
		delete(s.peers, name) // it is down, or recovering, or does not know probes
	}
}

// serveProbe answers once this member has applied all that it knows to be
// committed, as it would have to before it answered a client.
func (m *Member) serveProbe(w http.ResponseWriter, r *http.Request) {
	etcd := m.etcd.Load()
	if etcd == nil {
		http.Error(w, "recovering", http.StatusServiceUnavailable)
		return
	}
	select {
	case <-etcd.ApplyWaitCommit():
	case <-r.Context().Done():
		return
	}
	_ = json.NewEncoder(w).Encode(m.speed.readings(time.Now(), m.cfg.Name)[m.cfg.Name]) // the other member will ask again
}

func (m *Member) probe(ctx context.Context, name string) (theirs reading, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	urls := m.cfg.peerURLs()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, urls[name]+probePath, nil)
	if err != nil {
		return theirs, err
	}
	req.Header.Set("X-PeerURLs", urls[m.cfg.Name]) // as Raft's own requests say who makes them
	resp, err := m.probes.Do(req)
	if err != nil {
		return theirs, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxProbeBytes))
	if err != nil {
		return theirs, err
	}
	if resp.StatusCode != http.StatusOK {
		return theirs, fmt.Errorf("probing %s: %s", name, resp.Status)
	}
	err = json.Unmarshal(body, &theirs)
	return theirs, err
}

// replaceSlowLeaders probes the other members until ctx ends, and takes the
// leadership when it is this member's turn.
func (m *Member) replaceSlowLeaders(ctx context.Context, etcd *server) {
	if len(m.names) == 1 {
		return
	}
	defer m.probes.CloseIdleConnections()
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() { m.speed.watchStalls(ctx) })
	for _, name := range m.names {
		if name == m.cfg.Name {
			continue
		}
		probing.Go(func() {
			// A fixed pause would fall in step with a CPU quota: each answer comes as the member begins to run.
			for backoff.Sleep(ctx, backoff.Jitter(probeEvery)) == nil {
				m.speed.measure(name, func() (reading, error) { return m.probe(ctx, name) })
			}
		})
	}

	syncs := newSyncMeter()
	judge := succession{members: len(m.names)}
	for backoff.Sleep(ctx, probeEvery/2) == nil {
		now := time.Now()
		m.speed.synced(now, syncs.mean())
		all := m.speed.readings(now, m.cfg.Name)
		m.metrics.observeSpeed(all, m.cfg.Name, len(m.names))

		leaderID := etcd.Leader()
		leader := etcd.Cluster().Member(leaderID)
		if leader == nil || judge.next(now, leader.Name, all) != m.cfg.Name {
			continue
		}
		// A follower may ask, which spares the slow member the work of noticing.
		attempt, cancel := context.WithTimeout(ctx, takeOverTimeout)
		err := etcd.MoveLeader(attempt, uint64(leaderID), uint64(etcd.MemberID()))
		cancel()
		cost, _ := all.cost(leader.Name, len(m.names))
		log := m.log.With("leader", leader.Name, "cause", cost.cause(), "commit", cost.total().Round(time.Millisecond))
		if err != nil {
			log.Info("could not take the leadership from a slow member; will try again", "error", err)
			continue
		}
		m.metrics.takeOvers.Inc()
		log.Info("took the leadership from a slow member")
	}
}

// A syncMeter reads etcd's own timing of its log's syncs, so the disk gets no extra work.
type syncMeter struct {
	histogram prometheus.Metric
	count     uint64
	seconds   float64
}

func newSyncMeter() *syncMeter {
	// etcd exports the histogram only by registering it. Registering its double gives the original.
	double := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "etcd_disk_wal_fsync_duration_seconds", Help: "The latency distributions of fsync called by WAL.",
	})
	meter := &syncMeter{histogram: double}
	if taken, ok := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(double)); ok {
		if original, ok := taken.ExistingCollector.(prometheus.Histogram); ok {
			meter.histogram = original
		}
	}
	meter.mean()
	return meter
}

// mean is of the syncs that have ended since the last call, and zero if none has.
func (s *syncMeter) mean() time.Duration {
	var metric dto.Metric
	_ = s.histogram.Write(&metric) // which never fails
	count, seconds := metric.Histogram.GetSampleCount(), metric.Histogram.GetSampleSum()
	var mean float64
	if count > s.count {
		mean = (seconds - s.seconds) / float64(count-s.count)
	}
	s.count, s.seconds = count, seconds
	return time.Duration(mean * float64(time.Second))
}
