package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/up"
)

const controlTimeout = 2 * time.Second

// nemesis carries out a schedule.
type nemesis struct {
	cluster     *up.Cluster
	config      Config
	network     *network
	switchboard *switchboard
	// turns has a token for each node, so that a fault that runs late does not meet the next.
	turns map[string]chan struct{}
	// disk is the token for losing a catalog disk. Three members survive one loss at a time.
	disk chan struct{}
	// clock is the token for having a wrong one.
	clock chan struct{}

	mu   sync.Mutex
	done map[Kind]int
	// excused has, by member, the parts of its log in which a crash is no violation.
	excused map[string][]up.LogSpan
}

// running is a fault on one node, if it has targets.
type running struct {
	ctx    context.Context
	node   up.Node
	length time.Duration
}

func (f running) wait() { sleep(f.ctx, f.length) }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (n *nemesis) excuse(node up.Node, span up.LogSpan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.excused[node.Name] = append(n.excused[node.Name], span)
}

func newNemesis(cluster *up.Cluster, switchboard *switchboard, config Config) *nemesis {
	n := &nemesis{
		cluster: cluster, config: config, network: newNetwork(), switchboard: switchboard,
		turns: map[string]chan struct{}{}, disk: make(chan struct{}, 1), clock: make(chan struct{}, 1), done: map[Kind]int{},
		excused: map[string][]up.LogSpan{},
	}
	for _, node := range cluster.Info().Nodes {
		n.turns[node.Name] = make(chan struct{}, 1)
	}
	return n
}

// run returns once ctx has ended and every fault has been undone.
func (n *nemesis) run(ctx context.Context, faults []fault) {
	var all sync.WaitGroup
	defer all.Wait()
	started := time.Now()
	for _, f := range faults {
		if !sleep(ctx, time.Until(started.Add(f.at))) {
			return
		}
		if f.aimed {
			f.targets = []up.Node{n.busiest(ctx, f.targets)}
		}
		fmt.Fprintf(n.config.Progress, "%6v %v\n", f.at.Round(time.Second), f)
		all.Go(func() { n.cause(ctx, f) })
	}
	<-ctx.Done()
}

// cause counts a fault only if it hit something.
func (n *nemesis) cause(ctx context.Context, f fault) {
	targets := f.targets
	if targets == nil {
		targets = []up.Node{{}}
	}
	var each sync.WaitGroup
	var count sync.Once
	for _, node := range targets {
		each.Go(func() {
			if turn := n.turns[node.Name]; turn != nil {
				select {
				case turn <- struct{}{}:
					defer func() { <-turn }()
				case <-ctx.Done():
					return
				}
			}
			if err := f.kind.cause(n, running{ctx: ctx, node: node, length: f.length}); err != nil {
				n.config.Logger.Info("a fault missed", "fault", f.kind.name, "node", node.Name, "reason", err)
				return
			}
			count.Do(func() {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.done[f.kind.name]++
			})
		})
	}
	each.Wait()
}

func (n *nemesis) kill(f running) error {
	return n.whileDown(f, func() error { f.wait(); return nil })
}

func (n *nemesis) whileDown(f running, do func() error) error {
	if err := n.cluster.Hold(f.node.Name); err != nil {
		return err
	}
	return errors.Join(do(), n.cluster.Release(f.node.Name))
}

func (n *nemesis) drain(f running) error {
	if err := n.cluster.Drain(f.node.Name); err != nil {
		return err
	}
	f.wait()
	return n.cluster.Release(f.node.Name)
}

func (n *nemesis) pause(f running) error {
	if err := n.cluster.Signal(f.node.Name, syscall.SIGSTOP); err != nil {
		return err
	}
	f.wait()
	return ignoreDead(n.cluster.Signal(f.node.Name, syscall.SIGCONT))
}

func (n *nemesis) killAll(running) (err error) {
	for _, node := range n.cluster.Info().Nodes {
		err = errors.Join(err, ignoreDead(n.cluster.Signal(node.Name, syscall.SIGKILL)))
	}
	return err
}

func ignoreDead(err error) error {
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}

func (n *nemesis) storm(f running) error {
	return n.controlStore(f,
		func(ctx context.Context, c s3.Control) error { return c.SetProfile(ctx, "storm") },
		func(ctx context.Context, c s3.Control) error { return c.SetProfile(ctx, n.config.Cluster.StoreProfile) })
}

func (n *nemesis) hangStore(f running) error {
	return n.controlStore(f, setMode(s3.ModeHang), setMode(s3.ModeServe))
}

func (n *nemesis) failStore(f running) error {
	return n.controlStore(f, setMode(s3.ModeFail), setMode(s3.ModeServe))
}

type storeChange func(context.Context, s3.Control) error

func setMode(mode s3.Mode) storeChange {
	return func(ctx context.Context, c s3.Control) error { return c.SetMode(ctx, mode) }
}

func (n *nemesis) controlStore(f running, do, undo storeChange) error {
	apply := func(change storeChange) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(f.ctx), controlTimeout)
		defer cancel()
		client := n.cluster.Info().HTTPClient()
		defer client.CloseIdleConnections()
		return change(ctx, s3.Control{Admin: f.node.Admin, HTTP: client})
	}
	err := apply(do)
	if err == nil {
		f.wait()
	}
	if apply(undo) != nil {
		// A restart undoes it too.
		return errors.Join(err, ignoreDead(n.cluster.Signal(f.node.Name, syscall.SIGKILL)))
	}
	return err
}

func (n *nemesis) cutClients(f running) error {
	defer n.network.impair(f.node.Address, cut)()
	f.wait()
	return nil
}

func (n *nemesis) loseReplies(f running) error {
	defer n.network.impair(f.node.Address, deaf)()
	f.wait()
	return nil
}
