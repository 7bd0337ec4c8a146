package load

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	scrapeEvery   = 2 * time.Second
	scrapeTimeout = 2 * time.Second
	generatorRole = "generator"
)

// The series that are read, by the start of their lines.
const (
	cpuSeconds    = "process_cpu_seconds_total"
	residentBytes = "process_resident_memory_bytes"
	startTime     = "process_start_time_seconds"
	storePuts     = `tarn_s3_requests_total{op="put"`
	storeGets     = `tarn_s3_requests_total{op="get"`
	storeLists    = `tarn_s3_requests_total{op="list"`
	storedBytes   = "tarn_s3_stored_bytes"
	catalogTxns   = "tarn_catalog_txns_total"
	catalogReads  = "tarn_catalog_read_seconds_count"
	catalogBytes  = "tarn_catalog_bytes_written_total"
	// An outside store has no counters, so the nodes' own stand in for them.
	sentPuts  = `tarn_objstore_requests_total{op="put"`
	sentGets  = `tarn_objstore_requests_total{op="get"`
	sentLists = `tarn_objstore_requests_total{op="list"`
)

var (
	counters = []string{cpuSeconds, storePuts, storeGets, storeLists, sentPuts, sentGets, sentLists, catalogTxns, catalogReads, catalogBytes}
	series   = append([]string{residentBytes, startTime, storedBytes}, counters...)
)

// meter follows the nodes' /metrics. Its counters go on rising when a node restarts.
type meter struct {
	config Config

	mu    sync.Mutex
	nodes map[Node]nodeReading
}

type nodeReading struct {
	asked        time.Time
	last, totals map[string]float64
	peakBytes    float64
}

// reading is the cluster at one moment.
type reading struct {
	at    time.Time
	nodes map[Node]nodeReading
}

func newMeter(config Config) *meter {
	if config.Process != 0 {
		config.Nodes = nil
	}
	return &meter{config: config, nodes: map[Node]nodeReading{}}
}

func (m *meter) watch(ctx context.Context) {
	for sleep(ctx, scrapeEvery) {
		m.read(ctx)
	}
}

// read scrapes every node. One that does not answer keeps its last figures.
func (m *meter) read(ctx context.Context) reading {
	now := time.Now()
	var scrapes sync.WaitGroup
	for _, node := range m.config.Nodes {
		scrapes.Go(func() {
			if values, err := m.scrape(ctx, node); err == nil {
				m.record(node, now, values)
			}
		})
	}
	scrapes.Wait()
	var self syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &self) == nil {
		m.record(Node{Role: generatorRole}, now, map[string]float64{
			cpuSeconds:    time.Duration(self.Utime.Nano() + self.Stime.Nano()).Seconds(),
			residentBytes: float64(self.Maxrss) * 1024,
		})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return reading{at: now, nodes: maps.Clone(m.nodes)}
}

func (m *meter) record(node Node, asked time.Time, values map[string]float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.nodes[node]
	if asked.Before(old.asked) {
		return
	}
	if values[startTime] != old.last[startTime] {
		old.last = nil
	}
	totals := map[string]float64{storedBytes: values[storedBytes]}
	for _, name := range counters {
		totals[name] = old.totals[name] + values[name] - old.last[name]
	}
	m.nodes[node] = nodeReading{asked: asked, last: values, totals: totals, peakBytes: max(old.peakBytes, values[residentBytes])}
}

func (m *meter) scrape(ctx context.Context, node Node) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Admin+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := m.config.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", node.Admin, response.Status)
	}
	text, err := io.ReadAll(response.Body)
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		for _, name := range series {
			if strings.HasPrefix(line, name) {
				value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' ')+1:]), 64)
				values[name] += value
			}
		}
	}
	return values, err
}

// since returns by how much a series grew on the nodes with one of the roles, or with no roles, on all.
func (r reading) since(earlier reading, name string, roles ...string) (growth float64) {
	for node, now := range r.nodes {
		if len(roles) == 0 || slices.Contains(roles, node.Role) {
			growth += now.totals[name] - earlier.nodes[node].totals[name]
		}
	}
	return growth
}
