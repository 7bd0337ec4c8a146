//go:build linux

package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
)

const (
	// The producers have nearly 40,000 connections, and a process is often allowed 20,000 or fewer.
	clientProcesses = 4
	firstClientPort = 9000
	// clientsVariable makes this program one of the other processes. It names a file that holds clients.
	clientsVariable = "TARN_TEST_FLEET_CLIENTS"
)

// clients is one process's part in a run. The test itself is process 0, and its report covers them all.
type clients struct {
	Process               int
	Cluster               up.Info
	Workload              load.Workload
	Rate                  float64
	Producers, Partitions int
	Duration              time.Duration
	Seed                  uint64
}

func (c clients) config() (load.Config, error) {
	config := load.For(c.Cluster)
	for _, broker := range c.Cluster.Role(up.Broker) {
		config.Icebergs = append(config.Icebergs, broker.HTTP)
	}
	config.Nodes = nil // to read every node's metrics every two seconds would take a core
	config.Workload = c.Workload
	config.Rate = c.Rate
	config.Producers = c.Producers
	config.Partitions = c.Partitions
	config.Duration = c.Duration
	config.Seed = c.Seed
	config.Zones = zones()
	config.Grace = grace
	config.Untimed = true
	for process := range clientProcesses {
		config.Peers = append(config.Peers, fmt.Sprint("127.0.0.1:", firstClientPort+process))
	}
	config.Process = c.Process

	var err error
	config.Listener, err = net.Listen("tcp", config.Peers[c.Process])
	return config, err
}

// startClients starts the other processes, which end with ctx, and returns the settings of this one.
func (f *fleet) startClients(ctx context.Context, c clients) load.Config {
	config, err := c.config()
	harness.Must(f.t, err)
	threads := runtime.GOMAXPROCS(clientThreads)
	f.t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	self, err := os.Executable()
	harness.Must(f.t, err)
	for c.Process = 1; c.Process < clientProcesses; c.Process++ {
		encoded, err := json.Marshal(c)
		path := filepath.Join(f.t.TempDir(), "clients.json")
		harness.Must(f.t, err, os.WriteFile(path, encoded, 0o600))

		cmd := exec.CommandContext(ctx, self)
		cmd.Env = append(os.Environ(), clientsVariable+"="+path, fmt.Sprint("GOMAXPROCS=", clientThreads))
		cmd.Stderr = os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		harness.Must(f.t, cmd.Start())
		f.t.Cleanup(func() { _ = cmd.Wait() }) // if one fails, so does the run of process 0
	}
	return config
}

// clientThreads is ample for a quarter of the clients. Idle threads spin, on cores that the nodes need.
const clientThreads = 4

func runClients(path string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var c clients
	if err := json.Unmarshal(encoded, &c); err != nil {
		return err
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	_, err = load.Run(context.Background(), config)
	return err
}

// requireEnoughDescriptors keeps clients that could not connect from passing for a cluster that has collapsed.
func (f *fleet) requireEnoughDescriptors(report *load.Report) {
	if strings.Contains(fmt.Sprint(report.Troubles), syscall.EMFILE.Error()) {
		f.t.Fatal("the clients ran out of file descriptors, so this run says nothing about the cluster; see `ulimit -Hn`")
	}
}
