package restore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	outageBrokers  = flag.Int("outage-brokers", 4, "brokers in the test of a catalog's outages")
	outageRestarts = flag.Int("outage-restarts", 1, "restarts of the catalog in that test")
	outagePortBase = flag.Int("outage-port-base", 0, "the first of its ports, of which a broker takes three; needed for over 50 brokers")
)

// An outage stops all members of a catalog under load, and logs how long the cluster takes to come back.
type outage struct {
	t       *testing.T
	c       *harness.Cluster
	w       *witness
	members []string
}

// With larger flags it measures the outages of a fleet. See journal/one-run.md.
func TestAllNodesComeBackAfterARestartAndARollbackOfThreeMembers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	dam := &logObjectDam{t: t}
	c := harness.Start(t, harness.Options{Brokers: *outageBrokers, Compactors: 1, Catalogs: 3, PortBase: *outagePortBase, Detour: dam.detour})
	o := outage{t: t, c: c, w: newWitness(t, c)}
	for _, member := range c.Info().Role(up.Catalog) {
		o.members = append(o.members, member.Name)
	}
	stop := o.w.flow(c)
	o.w.awaitAcks()

	for range *outageRestarts {
		o.restart()
	}
	o.rollBack(dam, workers(c)) // no node remembers the lost revisions, so claims can make up for them
	o.rollBack(dam, nil)
	stop()
	o.w.check(c)
	t.Logf("%d events were checked", len(o.w.told))
}

func (o outage) restart() {
	joins := o.countJoins()
	pids := map[string]int{}
	for name := range joins {
		pids[name] = o.c.Node(name).PID
	}
	o.eachMember(o.c.Kill)
	back := o.startMembers()
	o.w.awaitAcks()
	written := time.Since(back)
	o.awaitJoins(joins)
	o.t.Logf("restart: writes had caught up after %.1f s, and all nodes were ready after %.1f s", written.Seconds(), time.Since(back).Seconds())

	for name, pid := range pids {
		if now := o.c.Node(name).PID; now != pid {
			o.t.Errorf("%s was process %d, and is now %d", name, pid, now)
		}
	}
}

// rollBack replaces every member's disk with a copy, since which events have been acknowledged that only claims tell of.
// The killed nodes die with the members, and start with them.
func (o outage) rollBack(dam *logObjectDam, killed []string) {
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: o.c.Info().Catalog, Prefix: "/tarn/"}))
	defer cat.Close()
	copyOf := func(member string) string { return filepath.Join(o.c.Dir, "copy-"+member) }
	openDam := dam.shutUntil(cat)
	o.w.awaitAcks()
	o.eachMember(o.c.Pause)
	o.eachMember(func(member string) { harness.Must(o.t, os.CopyFS(copyOf(member), os.DirFS(o.c.Node(member).Dir))) })
	o.eachMember(o.c.Resume)
	o.w.awaitAcks()

	joins := o.countJoins()
	o.eachMember(o.c.Kill)
	for _, name := range killed {
		o.c.Kill(name)
	}
	openDam()
	o.eachMember(func(member string) {
		dir := o.c.Node(member).Dir
		harness.Must(o.t, errors.Join(os.RemoveAll(dir), os.Rename(copyOf(member), dir)))
	})
	back := o.startMembers()
	for _, name := range killed {
		harness.Must(o.t, o.c.Up.Release(name))
	}
	goOnOrRestore(o.t, o.c, o.w, nil)
	o.w.awaitAcks()
	written := time.Since(back)
	o.awaitJoins(joins)
	o.t.Logf("rollback with %d nodes killed: writes had caught up after %.1f s, and all nodes were ready after %.1f s",
		len(killed), written.Seconds(), time.Since(back).Seconds())
}

func (o outage) eachMember(do func(name string)) {
	for _, member := range o.members {
		do(member)
	}
}

// startMembers returns when it started them.
func (o outage) startMembers() time.Time {
	began := time.Now()
	o.eachMember(func(member string) { harness.Must(o.t, o.c.Up.Release(member)) })
	o.awaitReady(o.members...)
	o.t.Logf("the members were ready after %.1f s", time.Since(began).Seconds())
	return began
}

// countJoins returns how often each broker and compactor has joined a run of the catalog.
func (o outage) countJoins() map[string]int {
	joins := map[string]int{}
	for _, name := range workers(o.c) {
		joins[name] = strings.Count(string(must(os.ReadFile(o.c.Node(name).Log))), " is ready")
	}
	return joins
}

func (o outage) awaitJoins(before map[string]int) {
	harness.Eventually(o.t, func() error {
		for name, joins := range o.countJoins() {
			if joins <= before[name] {
				return fmt.Errorf("%s has yet to join again", name)
			}
		}
		return nil
	})
	o.awaitReady()
}

func (o outage) awaitReady(names ...string) {
	ctx, cancel := context.WithTimeout(o.t.Context(), harness.Timeout)
	defer cancel()
	harness.Must(o.t, o.c.Up.WaitReady(ctx, names...))
}
