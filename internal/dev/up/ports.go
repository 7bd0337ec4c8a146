package up

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	// Free ports come in blocks from this range.
	firstFreePort = 10000
	lastFreePort  = 32000
	blockPorts    = 200

	// portTimeout lets the nodes of a cluster that was just killed finish dying.
	portTimeout = 5 * time.Second
)

// ReservePorts finds free ports for one cluster, and returns them as a
// Config.PortBase. Until release is called, no process that calls ReservePorts is
// given the same ones: listening on a block's first port is the lock.
func ReservePorts() (base int, release func(), err error) {
	for _, first := range blocks(ephemeralPorts()) {
		lock, err := net.Listen("tcp", loopback(first))
		if err != nil {
			continue
		}
		for port := first + 1; port < first+blockPorts && err == nil; port++ {
			err = checkFree(port)
		}
		release := func() { _ = lock.Close() }
		if err == nil {
			return first + 1, release, nil
		}
		release()
	}
	return 0, nil, errors.New("found no free block of ports")
}

// blocks returns the first port of every block, in random order but with those that
// overlap the ephemeral range last. Within that range, an outgoing connection could
// take a node's port before the node starts, or while it restarts.
func blocks(lowEphemeral, highEphemeral int) []int {
	var safe, exposed []int
	for _, block := range rand.Perm((lastFreePort - firstFreePort) / blockPorts) {
		if first := firstFreePort + block*blockPorts; first+blockPorts <= lowEphemeral || first > highEphemeral {
			safe = append(safe, first)
		} else {
			exposed = append(exposed, first)
		}
	}
	return append(safe, exposed...)
}

// ephemeralPorts returns zeros where the kernel does not say. The usual ranges begin above lastFreePort.
func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &low, &high)
	return low, high
}

// ports hands out a cluster's ports: counting up from next, or the usual ones if
// that is 0.
type ports struct {
	next  int
	taken []int
}

func (p *ports) take(usual int) int {
	port := usual
	if p.next != 0 {
		port = p.next
	}
	for slices.Contains(p.taken, port) {
		port++
	}
	p.taken = append(p.taken, port)
	return port
}

// awaitFree fails if something else listens on one of the ports. Without this
// check, another cluster's answers could pass for this one's readiness.
func (p *ports) awaitFree(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, portTimeout)
	defer cancel()
	for _, port := range p.taken {
		if err := poll(ctx, func() error { return checkFree(port) }); err != nil {
			return fmt.Errorf("%w. Stop what is using that port, or choose others with --port-base", err)
		}
	}
	return nil
}

func checkFree(port int) error {
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
