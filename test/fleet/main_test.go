//go:build linux

// Package fleet runs the whole fleet of the main job as processes on one machine: `make test-fleet`.
//
// Fixes that each pass on a few nodes can bring down 240, because what every node does at once is
// then a load of its own. So these tests keep the fleet's counts of nodes, partitions, producers and
// zones, and send only as much traffic as fits. They assert times, and need the machine to themselves.
//
// They need Linux and root, for a network namespace in which links can be capped, and the programs
// unshare, taskset, setpriv, ip, tc and nft.
package fleet

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	brokers   = flag.Int("brokers", 200, "brokers; every other count and rate is in proportion")
	rate      = flag.Float64("rate", 150_000, "events a second that 200 brokers are sent")
	surgeRate = flag.Float64("surge-rate", 250_000, "events a second that 200 brokers are sent before the rate doubles; twice this must be more than the machine carries")
	zoneNames = flag.String("zones", "a,b,c", "the zones")
	servers   = flag.String("servers", "", "the tarn program that the nodes run, such as an earlier release's; default: this tree's")
	seed      = flag.Uint64("seed", 1, "seed of the events and of the store's delays")
	keep      = flag.String("keep", "", "a folder for each test's timeline and logs")
)

// catalogCoresVariable lists the cores that are the catalog's alone. It is set once this program has been started again.
const catalogCoresVariable = "TARN_TEST_FLEET_CATALOG_CORES"

func zones() []string { return strings.Split(*zoneNames, ",") }

func TestMain(m *testing.M) {
	if path := os.Getenv(clientsVariable); path != "" {
		if err := runClients(path); err != nil {
			fmt.Fprintln(os.Stderr, "a process of clients failed:", err)
			os.Exit(1)
		}
		return
	}
	if tier.FleetIsWanted() {
		if err := isolate(); err != nil {
			fmt.Fprintln(os.Stderr, "making a network namespace, which takes Linux and root:", err)
			os.Exit(1)
		}
	}
	harness.Main(m)
}

// isolate returns only in a process whose network is a loopback of its own, and which keeps off the catalog's cores.
func isolate() error {
	if os.Getenv(catalogCoresVariable) != "" {
		// Packets of the usual 64 KiB would each fill the queue of a capped link.
		return run("ip", "link set lo up mtu 9000 gso_max_size 9000\n", "-batch", "-")
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	catalogs := max(len(cores)/5, 1)
	command := append([]string{"unshare", "--net", "taskset", "--cpu-list", strings.Join(cores[catalogs:], ",")}, os.Args...)
	return syscall.Exec(unshare, command, append(os.Environ(), catalogCoresVariable+"="+strings.Join(cores[:catalogs], ",")))
}
