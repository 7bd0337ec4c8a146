// Package fleet runs the whole fleet of the main job as processes on one machine: `make test-fleet`.
//
// Fixes that each pass on a few nodes can bring down 240, because what every node does at once is
// then a load of its own. So these tests keep the fleet's counts of nodes, partitions, producers and
// zones, and send only as much traffic as fits. They assert times, and need the machine to themselves.
//
// They need Linux and root, for a network namespace in which links can be capped, and the programs
// unshare, setpriv, ip, tc and nft.
package fleet

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	brokers   = flag.Int("brokers", 200, "brokers; every other count and rate is in proportion")
	rate      = flag.Float64("rate", 150_000, "events a second that 200 brokers are sent")
	surgeRate = flag.Float64("surge-rate", 250_000, "events a second that 200 brokers are sent before the rate doubles; twice this must be more than the machine carries")
	servers   = flag.String("servers", "", "the tarn program that the nodes run, such as an earlier release's; default: this tree's")
	seed      = flag.Uint64("seed", 1, "seed of the events and of the store's delays")
	keep      = flag.String("keep", "", "a folder for each test's timeline and logs")
	// Without the wait an acknowledgement needs no listing of the bucket, and is about 0.3 s sooner. Off because
	// the wait is the default. Turn it on to tell the wait's cost from any other. See journal/fleet-on-one-machine.md.
	noWait = flag.Bool("no-wait", false, "set ack.after.transcript=false on every topic")
)

// isolatedVariable tells this program that it has been started again, in a network of its own.
const isolatedVariable = "TARN_TEST_FLEET_ISOLATED"

func TestMain(m *testing.M) {
	if tier.FleetIsWanted() {
		if err := isolate(); err != nil {
			fmt.Fprintln(os.Stderr, "making a network namespace, which takes Linux and root:", err)
			os.Exit(1)
		}
	}
	harness.Main(m)
}

// isolate returns only in a process whose network is a loopback of its own.
func isolate() error {
	if os.Getenv(isolatedVariable) != "" {
		// Packets of the usual 64 KiB would each fill the queue of a capped link.
		return run("ip", "link set lo up mtu 9000 gso_max_size 9000\n", "-batch", "-")
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--net"}, os.Args...), append(os.Environ(), isolatedVariable+"=1"))
}
