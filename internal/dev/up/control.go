package up

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"
)

// Signal sends a signal to a node. The error wraps os.ErrProcessDone if the node
// is down. A node that dies of the signal is restarted.
func (c *Cluster) Signal(name string, sig os.Signal) error {
	return c.with(name, func(p *process) error { return p.signal(sig) })
}

// Hold kills a node with SIGKILL, and keeps it down until Release. It returns
// once the node is dead.
func (c *Cluster) Hold(name string) error {
	return c.with(name, func(p *process) error { p.hold(syscall.SIGKILL, stopTimeout)(); return nil })
}

// Drain is like Hold, but asks the node to stop with SIGTERM.
func (c *Cluster) Drain(name string) error {
	return c.with(name, func(p *process) error { p.hold(syscall.SIGTERM, stopTimeout)(); return nil })
}

// Release lets a held node start again. It does not wait for it.
func (c *Cluster) Release(name string) error {
	return c.with(name, func(p *process) error { p.release(); return nil })
}

func (c *Cluster) with(name string, do func(*process) error) error {
	for _, p := range c.processes {
		if p.node.Name == name {
			return do(p)
		}
	}
	return fmt.Errorf("the cluster has no node named %q", name)
}

// WaitReady waits until the named nodes are ready, or with no names, all that
// are not held.
func (c *Cluster) WaitReady(ctx context.Context, names ...string) error {
	var chosen []*process
	for _, name := range names {
		if err := c.with(name, func(p *process) error { chosen = append(chosen, p); return nil }); err != nil {
			return err
		}
	}
	for _, p := range c.processes {
		if _, _, held := p.state(); len(names) == 0 && !held {
			chosen = append(chosen, p)
		}
	}
	return awaitReady(ctx, chosen, false)
}

func awaitReady(ctx context.Context, processes []*process, failFast bool) error {
	for _, p := range processes {
		var hopeless *process
		remarkAt := time.Now().Add(slowStart)
		err := poll(ctx, func() error {
			if failFast && time.Now().After(remarkAt) {
				remarkAt = time.Now().Add(slowStart)
				p.log.Warn("node is not ready yet", "node", p.node.Name, "log", p.node.Log, "ends", p.node.LogTail(1))
			}
			for _, other := range processes {
				if _, failures, _ := other.state(); failFast && failures >= maxStartFailures {
					hopeless = other
					return nil
				}
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readyTimeout)
			defer cancel()
			return p.admin.Ready(ctx, p.node.Admin)
		})
		if hopeless != nil {
			return fmt.Errorf("%s cannot start. %s ends:\n%s", hopeless.node.Name, hopeless.node.Log, hopeless.node.LogTail(3))
		}
		if err != nil {
			return fmt.Errorf("%s is not ready (%w). %s ends:\n%s", p.node.Name, err, p.node.Log, p.node.LogTail(10))
		}
	}
	return nil
}

// poll calls try until it succeeds. If ctx ends first, it returns try's last error.
func poll(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return err
		}
	}
}
