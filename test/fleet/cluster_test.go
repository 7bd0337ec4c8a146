//go:build linux

package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The main job's fleet.
const (
	fullBrokers       = 200
	fullCompactors    = 40
	fullStores        = 20
	fullPartitions    = 20_000
	fullProducers     = 600
	brokersPerMachine = 5

	// These let all the nodes fit into 128 GiB.
	brokerMiB    = 400
	compactorMiB = 768

	grace     = 20 * time.Second
	firstPort = 10000
)

// launcher starts a node. `tarn up` has one machine, so this tells each broker that it is on another.
// The others would have machines of their own. So the catalog gets its cores, and the 240 give way to the store and the clients.
const launcher = `#!/bin/sh
case $1 in
broker) exec nice -n 10 setpriv --pdeathsig keep --regid "$FLEET_GROUP" --keep-groups %[1]q "$@" --machine "$FLEET_MACHINE" ;;
compactor) exec nice -n 10 %[1]q "$@" ;;
catalog) exec taskset --cpu-list %[2]s %[1]q "$@" ;;
*) exec %[1]q "$@" ;;
esac
`

// A shape is the size of a fleet and of its load.
type shape struct {
	brokers, compactors, stores int
	brokersPerMachine           int
	brokerMiB, compactorMiB     int
	partitions, producers       int
}

// A fleet is a cluster that has never had any traffic.
type fleet struct {
	t       *testing.T
	shape   shape
	cluster *up.Cluster
	info    up.Info
	meter   meter
	rate    float64 // the events a second that it is sent, but for a surge
}

// share scales one of the full fleet's figures to -brokers.
func share(full float64) float64 { return full * float64(*brokers) / fullBrokers }

// startFleet starts the main job's fleet, scaled to -brokers.
func startFleet(t *testing.T) *fleet {
	return startShape(t, shape{
		brokers: *brokers, compactors: max(int(share(fullCompactors)), len(zones())), stores: max(int(share(fullStores)), 4),
		brokersPerMachine: brokersPerMachine, brokerMiB: brokerMiB, compactorMiB: compactorMiB,
		partitions: int(share(fullPartitions)), producers: int(share(fullProducers)),
	})
}

func startShape(t *testing.T, s shape) *fleet {
	tier.Fleet(t)
	// One disk would stall under the syncs of twenty store nodes.
	dir, err := os.MkdirTemp("/dev/shm", "tarn-fleet-")
	harness.Must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	program, err := filepath.Abs(cmp.Or(*servers, harness.Binary(t)))
	script := filepath.Join(t.TempDir(), "node")
	harness.Must(t, err, os.WriteFile(script, fmt.Appendf(nil, launcher, program, os.Getenv(catalogCoresVariable)), 0o755))

	cluster, err := up.Start(t.Context(), up.Config{
		Binary: script, Dir: dir, PortBase: firstPort, Seed: *seed, Grace: grace, Zones: zones(),
		Brokers: s.brokers, Compactors: s.compactors, Stores: s.stores, Catalogs: 3,
		Flags: map[up.Role][]string{
			up.Broker:    {"--memory-mib", strconv.Itoa(s.brokerMiB)},
			up.Compactor: {"--memory-mib", strconv.Itoa(s.compactorMiB)},
		},
		Env:     map[up.Role][]string{up.Catalog: {"GOMAXPROCS=6"}}, // as on the fleet's machines
		NodeEnv: s.placeBroker,
	})
	harness.Must(t, err)
	f := &fleet{t: t, shape: s, cluster: cluster, info: cluster.Info()}
	t.Cleanup(func() { f.stop(dir) })
	return f
}

// placeBroker returns the launcher's variables. Zones take brokers in turn, and a machine lies in one zone.
func (s shape) placeBroker(name string) []string {
	var n int
	if _, err := fmt.Sscanf(name, "broker-%d", &n); err != nil {
		return nil
	}
	machine := fmt.Sprint(zones()[n%len(zones())], n/len(zones())/s.brokersPerMachine)
	return []string{"FLEET_MACHINE=" + machine, fmt.Sprint("FLEET_GROUP=", firstGroup+n)}
}

func (f *fleet) stop(dir string) {
	f.cluster.Kill()
	for _, node := range f.info.Nodes {
		if crash, _ := node.Crash(); crash != "" {
			f.t.Errorf("%s crashed:\n%s", node.Name, crash)
		}
	}
	if *keep != "" {
		harness.Must(f.t, os.CopyFS(filepath.Join(*keep, f.t.Name(), "logs"), os.DirFS(filepath.Join(dir, "logs"))))
	}
}

// drive sends Larkfield's traffic from a cold start, with faults beside it, and fails the test for
// any broken promise about data. The test judges the times, by the report that is returned.
// The error says that the cluster never caught up.
func (f *fleet) drive(workload load.Workload, rate float64, duration time.Duration, faults func(context.Context, time.Time)) (*load.Report, error) {
	f.rate = rate
	// A cluster that has collapsed may never catch up.
	ctx, cancel := context.WithTimeout(f.t.Context(), duration+4*time.Minute)
	defer cancel()
	config := f.startClients(ctx, clients{
		Cluster: f.info, Workload: workload, Rate: rate, Duration: duration, Seed: *seed,
		Producers: f.shape.producers, Partitions: f.shape.partitions,
	})
	f.t.Logf("the progress below is that of one of %d processes of clients", clientProcesses)
	config.OnViolation = func(v verify.Violation) { f.t.Errorf("a promise is broken: %+v", v) } // also in a run without a report
	config.Progress = f.t.Output()
	config.During = func(ctx context.Context) {
		began := time.Now()
		faulted := make(chan struct{})
		go func() {
			defer close(faulted)
			faults(ctx, began)
		}()
		f.meter.watch(ctx, f.info, began)
		<-faulted
	}

	report, err := load.Run(ctx, config)
	f.t.Log("\n" + f.meter.table())
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("the cluster never caught up: %w", err)
	}
	harness.Must(f.t, err)
	f.t.Log("\n" + report.Summary())
	f.requireEnoughDescriptors(report)
	if report.Violations > 0 || report.Refused > 0 {
		f.t.Errorf("%d violations, and %d events were never acknowledged", report.Violations, report.Refused)
	}
	f.keepTimeline(report)
	return report, nil
}

func (f *fleet) keepTimeline(report *load.Report) {
	if *keep == "" {
		return
	}
	dir := filepath.Join(*keep, f.t.Name())
	harness.Must(f.t, os.MkdirAll(dir, 0o755))
	file, err := os.Create(filepath.Join(dir, "timeline.csv"))
	harness.Must(f.t, err)
	harness.Must(f.t, report.WriteTimeline(file), file.Close())
}

func noFaults(context.Context, time.Time) {}

// reach waits for a second of the run. It reports false if the traffic has ended.
func reach(ctx context.Context, began time.Time, at time.Duration) bool {
	return backoff.Sleep(ctx, time.Until(began.Add(at))) == nil
}

// stall freezes a node for a while.
func (f *fleet) stall(ctx context.Context, node up.Node, length time.Duration) {
	if err := f.cluster.Signal(node.Name, syscall.SIGSTOP); err != nil {
		f.t.Errorf("stalling %s: %v", node.Name, err)
	}
	_ = backoff.Sleep(ctx, length) // it is woken either way
	if err := f.cluster.Signal(node.Name, syscall.SIGCONT); err != nil {
		f.t.Errorf("waking %s: %v", node.Name, err)
	}
}
