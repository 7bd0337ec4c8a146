package chaos

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// Upgrades is broken if a step of docs/operate/upgrading.md does not go as that says, or
// if an event is never acknowledged meanwhile.
const Upgrades verify.Promise = "upgrades"

// fencedFor is how long a node that must not serve is watched for becoming ready.
const fencedFor = 3 * time.Second

// An upgrader takes a cluster from an old release to this one while the nemesis
// works: it tries the new program on half of the nodes, goes back, and then migrates.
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
		return nil, errors.New("an upgrade needs at least two brokers and two compactors")
	}
	self, err := os.Executable()
	u := &upgrader{old: config.UpgradeFrom, new: cmp.Or(config.Cluster.Binary, self), upgraded: map[string]bool{}}
	config.Cluster.NodeBinary = u.program
	return u, err
}

func (u *upgrader) program(node string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.upgraded[node] || strings.HasPrefix(node, string(up.Store)) {
		return u.new
	}
	return u.old
}

// install chooses the release that a node runs from its next start.
func (u *upgrader) install(node string, upgraded bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.upgraded[node] = upgraded
}

// run spreads its steps over the first two thirds of the load, so that each mix
// of releases does some work. On a slow machine it goes on after the load has ended.
func (u *upgrader) run(ctx context.Context, n *nemesis) {
	u.nemesis = n
	info := n.cluster.Info()
	members, brokers, compactors := info.Role(up.Catalog), info.Role(up.Broker), info.Role(up.Compactor)
	early := slices.Concat(firstHalf(compactors), firstHalf(brokers))
	laggards := []up.Node{last(brokers), last(compactors)}
	others := slices.Concat(brokers[:len(brokers)-1], compactors[:len(compactors)-1])

	started := time.Now()
	for _, step := range []struct {
		percent int
		what    string
		do      func() error
	}{
		{5, "upgrade half of the catalog", func() error { return u.roll(ctx, firstHalf(members), true) }},
		{10, "start half of the other nodes too early", func() error { return u.startEarly(ctx, early) }},
		{25, "roll them all back", func() error { return u.roll(ctx, slices.Concat(early, firstHalf(members)), false) }},
		{35, "upgrade the catalog", func() error { return u.roll(ctx, members, true) }},
		{55, "pause two nodes, and migrate", func() error {
			err := u.migratePast(ctx, laggards, others)
			u.raisedAt = time.Since(started)
			return err
		}},
		{60, "upgrade those two", func() error { return u.roll(ctx, laggards, true) }},
	} {
		sleep(ctx, time.Until(started.Add(n.config.Load.Duration*time.Duration(step.percent)/100)))
		fmt.Fprintf(n.config.Progress, "%6v %s\n", time.Since(started).Round(time.Second), step.what)
		if err := step.do(); err != nil {
			u.err = fmt.Errorf("%s: %w", step.what, err)
			return
		}
	}
}

func last(nodes []up.Node) up.Node { return nodes[len(nodes)-1] }

func firstHalf(nodes []up.Node) []up.Node { return nodes[:len(nodes)/2] }

// roll restarts nodes one by one, on the new release or the old.
func (u *upgrader) roll(ctx context.Context, nodes []up.Node, upgraded bool) error {
	for _, node := range nodes {
		if err := errors.Join(u.restart(node, upgraded), u.awaitReady(ctx, node.Name)); err != nil {
			return err
		}
	}
	return nil
}

func (u *upgrader) restart(node up.Node, upgraded bool) error {
	defer u.nemesis.spare(node.Name)()
	from := node.LogSize()
	err := errors.Join(u.nemesis.cluster.Drain(node.Name), u.excuseOldStop(node, from))
	u.install(node.Name, upgraded)
	return errors.Join(err, u.nemesis.cluster.Release(node.Name))
}

// startEarly restarts nodes on the new release before the migration. They must wait.
func (u *upgrader) startEarly(ctx context.Context, nodes []up.Node) error {
	for _, node := range nodes {
		if err := u.restart(node, true); err != nil {
			return err
		}
		if u.becomesReady(ctx, node.Name) {
			return fmt.Errorf("%s, of the new release, started before the migration", node.Name)
		}
	}
	return nil
}

func (u *upgrader) becomesReady(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, fencedFor)
	defer cancel()
	return u.nemesis.cluster.WaitReady(ctx, name) == nil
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

// migratePast runs `tarn upgrade` while the laggards are paused, and shows that it has fenced them.
// The faults go on for all other nodes, the catalog and the store among them.
func (u *upgrader) migratePast(ctx context.Context, laggards, others []up.Node) error {
	cluster := u.nemesis.cluster
	paused := map[string]int{}
	for _, node := range laggards {
		defer u.nemesis.spare(node.Name)()
		if err := u.awaitReady(ctx, node.Name); err != nil {
			return err
		}
		paused[node.Name] = u.pid(node.Name)
		if err := cluster.Signal(node.Name, syscall.SIGSTOP); err != nil {
			return err
		}
	}
	for _, node := range others {
		u.install(node.Name, true)
	}

	err := persist(ctx, func() error { return u.migrateUntil(ctx, "are fenced") })
	if err == nil {
		err = persist(ctx, func() error {
			if output, err := u.command(ctx).CombinedOutput(); err != nil {
				return fmt.Errorf("`tarn upgrade`: %w: %s", err, output)
			}
			return nil
		})
	}
	for name := range paused {
		err = errors.Join(err, cluster.Signal(name, syscall.SIGCONT))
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

// migrateUntil kills `tarn upgrade` once it has logged some text.
func (u *upgrader) migrateUntil(ctx context.Context, text string) error {
	command := u.command(ctx)
	stderr, err := command.StderrPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	var said string
	for log := bufio.NewScanner(stderr); log.Scan(); {
		said = log.Text()
		if strings.Contains(said, text) {
			_ = command.Process.Kill() // it may have ended
			_ = command.Wait()
			return nil
		}
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("`tarn upgrade`: %w: %s", err, said)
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
	if u.becomesReady(ctx, name) {
		return fmt.Errorf("%s, of the old release, started after the format level was raised", name)
	}
	return nil
}

func (u *upgrader) command(ctx context.Context) *exec.Cmd {
	return exec.CommandContext(ctx, u.new, "upgrade", "--cluster", u.nemesis.config.Cluster.Dir)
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
