//go:build linux

package fleet

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

const (
	// Broker n runs in the Unix group firstGroup+n, by which the kernel tells its connections from others'.
	firstGroup = 50000
	linkQueue  = 50 * time.Millisecond
)

func run(program, input string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

func port(address string) string {
	_, port, _ := net.SplitHostPort(strings.TrimPrefix(address, "http://"))
	return port
}

// capLinks gives each broker one link for all that it sends and receives: Kafka's traffic, the store's
// and the catalog's. Its admin port stays outside, so that measuring takes nothing from it.
func (f *fleet) capLinks(bitsPerS float64) {
	var shape strings.Builder
	var byGroup, byPort, classes, admins []string
	shape.WriteString("qdisc add dev lo root handle 1: htb\n")
	for i, broker := range f.info.Role(up.Broker) {
		link := i + 1
		fmt.Fprintf(&shape, "class add dev lo parent 1: classid 1:%x htb rate %.0fbit burst 64k cburst 64k quantum 9000\n", link, bitsPerS)
		fmt.Fprintf(&shape, "qdisc add dev lo parent 1:%x bfifo limit %.0f\n", link, bitsPerS/8*linkQueue.Seconds())
		byGroup = append(byGroup, fmt.Sprintf("%d : %d", firstGroup+i, link))
		byPort = append(byPort, fmt.Sprintf("%s : %d", port(broker.Address), link))
		classes = append(classes, fmt.Sprintf("%d : 1:%x", link, link))
		admins = append(admins, port(broker.Admin))
	}
	// A connection is marked by whichever end is a broker's, and the mark then counts for both directions.
	rules := fmt.Sprintf(`table ip links {
		chain output {
			type filter hook output priority 0
			tcp sport { %s } accept
			ct mark 0 ct mark set meta skgid map { %s }
			ct mark 0 ct mark set tcp dport map { %s }
			meta priority set ct mark map { %s }
		}
	}
	`, strings.Join(admins, ","), strings.Join(byGroup, ","), strings.Join(byPort, ","), strings.Join(classes, ","))
	harness.Must(f.t, run("tc", shape.String(), "-batch", "-"), run("nft", rules, "--file", "-"))
	f.t.Cleanup(func() {
		harness.Must(f.t, run("tc", "", "qdisc", "del", "dev", "lo", "root"), run("nft", "", "delete", "table", "ip", "links"))
	})
}
