package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/node/upgrade"
)

// Upgrades is broken if a step of docs/upgrading.md does not go as that says, or
// if an event is never acknowledged meanwhile.
const Upgrades verify.Promise = "upgrades"

// fencedFor is how long a node of the old release is watched for becoming ready.
const fencedFor = 3 * time.Second

// An upgrader takes a cluster from an old release to this one while the nemesis
// works: half way, back again, all the way, and then to the new format level.
type upgrader struct {
	old, new string // the two programs

	mu       sync.Mutex
	upgraded map[string]bool // nodes that run the new one at their next start

	nemesis  *nemesis
	raisedAt time.Duration // into the run
	err      error
}

// newUpgrader makes config's cluster start on the old release.
func newUpgrader(config *Config) (*upgrader, error) {
	if config.Cluster.Brokers < 2 || config.Cluster.Compactors < 2 {
		return nil, errors.New("a rolling upgrade needs at least two brokers and two compactors")
	}
	self, err := os.Executable()
	u := &upgrader{old: config.UpgradeFrom, new: cmp.Or(config.Cluster.Binary, self), upgraded: map[string]bool{}}
	config.Cluster.NodeBinary = u.program
	return u, err
}

func (u *upgrader) program(node string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.upgraded[node] {
		return u.new
	}
	return u.old
}

// run spreads its steps over the first two thirds of the load, so that each mix
// of releases does some work. On a slow machine it goes on after the load has ended.
func (u *upgrader) run(ctx context.Context, n *nemesis) {
	u.nemesis = n
	info := n.cluster.Info()
	var half []up.Node
	for _, role := range []up.Role{up.Catalog, up.Compactor, up.Broker} {
		nodes := info.Role(role)
		half = append(half, nodes[:len(nodes)/2]...)
	}
	laggards := []up.Node{last(info.Role(up.Broker)), last(info.Role(up.Compactor))}
	others := slices.DeleteFunc(slices.Clone(info.Nodes), func(node up.Node) bool {
		return node.Name == laggards[0].Name || node.Name == laggards[1].Name
	})

	started := time.Now()
	for _, step := range []struct {
		percent time.Duration
		what    string
		do      func() error
	}{
		{5, "upgrade half of the nodes", func() error { return u.roll(ctx, half, true) }},
		{25, "roll them back", func() error { return u.roll(ctx, half, false) }},
		{35, "upgrade all but two nodes", func() error { return u.roll(ctx, others, true) }},
		{55, "pause those two, and raise the format level", func() error {
			err := u.raisePast(ctx, laggards)
			u.raisedAt = time.Since(started)
			return err
		}},
		{60, "upgrade those two", func() error { return u.roll(ctx, laggards, true) }},
	} {
		sleep(ctx, time.Until(started.Add(n.config.Load.Duration*step.percent/100)))
		fmt.Fprintf(n.config.Progress, "%6v %s\n", time.Since(started).Round(time.Second), step.what)
		if err := step.do(); err != nil {
			u.err = fmt.Errorf("%s: %w", step.what, err)
			return
		}
	}
}

func last(nodes []up.Node) up.Node { return nodes[len(nodes)-1] }

// roll restarts nodes one by one, on the new release or the old.
func (u *upgrader) roll(ctx context.Context, nodes []up.Node, upgraded bool) error {
	cluster := u.nemesis.cluster
	for _, node := range nodes {
		release := u.nemesis.spare(node.Name)
		from := node.LogSize()
		err := errors.Join(cluster.Drain(node.Name), u.excuseOldStop(node, from))
		u.mu.Lock()
		u.upgraded[node.Name] = upgraded
		u.mu.Unlock()
		err = errors.Join(err, cluster.Release(node.Name))
		release()

		if err := errors.Join(err, u.awaitReady(ctx, node.Name)); err != nil {
			return err
		}
	}
	return nil
}

const nilPointerPanic = "panic: runtime error: invalid memory address or nil pointer dereference"

// excuseOldStop lets one crash pass, in a member of the old release that was asked to stop when its log had this size.
// Release 0abc5be closes its database without waiting for calls, and a Status that is under way then reads it.
func (u *upgrader) excuseOldStop(node up.Node, from int) error {
	if u.program(node.Name) == u.new {
		return nil
	}
	crash, err := node.Crash(up.LogSpan{To: from})
	if strings.HasPrefix(crash, nilPointerPanic) && strings.Contains(crash, "(*maintenanceServer).Status(") {
		u.nemesis.excuse(node, up.LogSpan{From: from, To: node.LogSize()})
	}
	return err
}

func (u *upgrader) awaitReady(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	return u.nemesis.cluster.WaitReady(ctx, names...)
}

// raisePast shows that old nodes hold up `tarn upgrade` while they run, and are
// fenced by it if they are paused.
func (u *upgrader) raisePast(ctx context.Context, old []up.Node) error {
	// Other faults would make it unclear which nodes ought to be listed.
	cluster := u.nemesis.cluster
	defer u.nemesis.spare(slices.Sorted(maps.Keys(u.nemesis.turns))...)()
	if err := u.awaitReady(ctx); err != nil {
		return err
	}

	if err := u.awaitOlder(ctx, len(old)); err != nil {
		return err
	}
	if output, err := u.command(ctx).CombinedOutput(); err == nil || !strings.Contains(string(output), upgrade.ErrOlderNodes.Error()) {
		return fmt.Errorf("with older nodes running, `tarn upgrade` said: %s", output)
	}

	paused := map[string]int{}
	for _, node := range old {
		paused[node.Name] = u.pid(node.Name)
		if err := cluster.Signal(node.Name, syscall.SIGSTOP); err != nil {
			return err
		}
	}
	err := u.awaitOlder(ctx, 0)
	if err == nil {
		err = persist(ctx, func() error { return u.command(ctx).Run() })
	}
	for _, node := range old {
		err = errors.Join(err, cluster.Signal(node.Name, syscall.SIGCONT))
	}
	if err != nil {
		return err
	}

	for name, pid := range paused {
		if err := u.awaitFenced(ctx, name, pid); err != nil {
			return err
		}
	}
	return nil
}

// awaitFenced waits for a process to exit by itself, and checks that the one
// which takes its place does not serve.
func (u *upgrader) awaitFenced(ctx context.Context, name string, pid int) error {
	err := persist(ctx, func() error {
		if u.pid(name) == pid {
			return fmt.Errorf("%s, of the old release, still runs after the format level was raised", name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, fencedFor)
	defer cancel()
	if u.nemesis.cluster.WaitReady(brief, name) == nil {
		return fmt.Errorf("%s, of the old release, started after the format level was raised", name)
	}
	return nil
}

// awaitOlder waits until `tarn upgrade --status` lists so many older nodes.
func (u *upgrader) awaitOlder(ctx context.Context, want int) error {
	return persist(ctx, func() error {
		output, err := u.command(ctx, "--status", "--format", "json").Output()
		if err != nil {
			return fmt.Errorf("`tarn upgrade --status`: %w", err)
		}
		var status upgrade.Status
		if err := json.Unmarshal(output, &status); err != nil {
			return err
		}
		if len(status.Older()) != want || status.Level == status.MaxLevel {
			return fmt.Errorf("expected the old level and %d older nodes, and the status is %s", want, output)
		}
		return nil
	})
}

func (u *upgrader) command(ctx context.Context, args ...string) *exec.Cmd {
	args = append([]string{"upgrade", "--cluster", u.nemesis.config.Cluster.Dir}, args...)
	return exec.CommandContext(ctx, u.new, args...)
}

func (u *upgrader) pid(name string) int {
	nodes := u.nemesis.cluster.Info().Nodes
	return nodes[slices.IndexFunc(nodes, func(n up.Node) bool { return n.Name == name })].PID
}

// persist calls try until it succeeds, for at most healTimeout.
func persist(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	for {
		err := try()
		if err == nil || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// spare waits for the nodes' faults to end, and keeps new ones off them until release is called.
func (n *nemesis) spare(names ...string) (release func()) {
	for _, name := range names {
		n.turns[name] <- struct{}{}
	}
	return func() {
		for _, name := range names {
			<-n.turns[name]
		}
	}
}

func (r *Report) judgeUpgrade(u *upgrader) {
	if u.err != nil {
		r.Add(Upgrades, u.err.Error())
		return
	}
	if r.Refused > 0 {
		r.Add(Upgrades, fmt.Sprintf("%d events were never acknowledged", r.Refused))
	}
	r.UpgradedAtS = new(u.raisedAt.Seconds())
}
