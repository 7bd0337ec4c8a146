// Package chaos runs a cluster of real processes under Larkfield's traffic,
// breaks it on a seeded schedule, heals it, and has package verify judge all
// that the clients sent and got.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/lab/wrongclock"
	"github.com/tarnhq/tarn/internal/node/certs"
)

const (
	// healTimeout is how long nodes have to be ready once the faults have ended.
	healTimeout = 90 * time.Second
	// clientTimeout is shorter than many pauses, so that clients retry elsewhere
	// while their first attempt is still inside a paused broker.
	clientTimeout = 10 * time.Second
)

// Config describes a run.
type Config struct {
	// Cluster is started for the run, and stopped after it.
	Cluster up.Config
	// Load is the traffic. Its addresses are filled in, and its seed is the schedule's too.
	Load load.Config
	// NoSchemas leaves JSON to inference, and other values binary in the tables.
	NoSchemas bool
	// Kinds are the faults to draw from. Empty means all.
	Kinds []Kind
	// WrongClocks builds the nodes anew, with package wrongclock, so that their clocks can be set.
	WrongClocks bool
	// MeanGap is the average time from the start of one fault to that of the next.
	MeanGap time.Duration
	// Longest, if set, bounds each fault, so that a dense schedule is not one long outage.
	Longest time.Duration
	// Drill, if set, replaces the schedule.
	Drill Drill
	// DrillOn is the role of the node that a slow drill hits. It is a broker if this is empty.
	DrillOn up.Role
	// UpgradeFrom, if set, is the tarn program of an earlier release. The cluster
	// starts on that, and is upgraded during the faults.
	UpgradeFrom string
	// Damage, if set, spoils objects, reads and catalog disks beside the other faults.
	Damage *Damage
	// MemoryMiB, if set, is the limit of each broker and compactor, and they are held to it.
	MemoryMiB int
	// Witnesses adds clients that check the registry, groups, new topics, single attempts and rights.
	Witnesses bool
	// SQLProgram adds one that changes a schema and asks SQL. It is a tarn program with tarn-sql beside it.
	SQLProgram string

	Progress io.Writer
	Logger   *slog.Logger
}

// Run returns an error if the run could not be made, and a report otherwise.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.prepare(ctx); err != nil {
		return nil, err
	}
	switchboard := newSwitchboard()
	defer switchboard.close()
	if config.Cluster.Secure {
		switchboard.tls = sync.OnceValues(func() (*certs.Source, error) { return up.NodeTLS(config.Cluster.Dir) })
	}
	config.Cluster.Detour = switchboard.detour
	var spoiler *damager
	if config.Damage != nil {
		spoiler = newDamager(config)
		defer spoiler.close()
		config.Cluster.Detour = spoiler.detour(switchboard.detour)
	}
	var upgrade *upgrader
	if config.UpgradeFrom != "" {
		var err error
		if upgrade, err = newUpgrader(&config); err != nil {
			return nil, err
		}
	}
	cluster, err := up.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	if switchboard.err != nil {
		return nil, switchboard.err
	}
	info := cluster.Info()
	faults, err := plan(config, info)
	if err != nil {
		return nil, err
	}
	n := newNemesis(cluster, switchboard, config)

	traffic := config.traffic(info, n.network.dial)
	stand := newStand(info, n.network.dial, config.Load.OnViolation)
	var witnesses []witness
	if config.Witnesses {
		if witnesses, err = stand.call(ctx, config.SQLProgram); err != nil {
			return nil, err
		}
	}
	compacted, err := stand.startCompacted(ctx, config, traffic.Iceberg)
	if err != nil {
		return nil, err
	}
	if compacted != nil {
		defer compacted.Close()
	}
	cat, err := info.DialCatalog()
	if err != nil {
		return nil, err
	}
	defer cat.Close()
	if spoiler != nil {
		if err := spoiler.attach(ctx, info, cat, &traffic); err != nil {
			return nil, err
		}
	}
	if compacted != nil {
		compacted.MayForget = traffic.MayForget
	}
	var unhealed error
	traffic.During = func(during context.Context) {
		var watching sync.WaitGroup
		watching.Go(func() { stand.watch(during, witnesses) })
		if compacted != nil {
			watching.Go(func() { compacted.Drive(during) })
		}
		if upgrade != nil {
			watching.Go(func() { upgrade.run(ctx, n) })
		}
		healed := make(chan struct{})
		if spoiler != nil {
			watching.Go(func() { spoiler.vandal.Load().Run(ctx, during, healed) })
		}
		n.run(during, faults)
		close(healed)
		watching.Wait()
		healing, cancel := context.WithTimeout(ctx, healTimeout)
		defer cancel()
		unhealed = cluster.WaitReady(healing)
	}
	result, err := load.Run(ctx, traffic)
	if err != nil {
		return nil, err
	}

	report := newReport(result, n.done, config.Load.Duration)
	var concluding sync.WaitGroup
	if compacted != nil {
		concluding.Go(func() { report.Compacted = new(compacted.Conclude(ctx)) })
	}
	stand.conclude(ctx, witnesses)
	concluding.Wait()
	stand.testify(report)
	if upgrade != nil {
		report.judgeUpgrade(upgrade)
	}
	depth := check.Names // the load has compared all events
	if spoiler != nil {
		spoiler.testify(ctx, report)
		depth = check.Files // but with the files as they were written
	}
	if config.Drill != "" {
		report.judgeDrill(config.Drill, config.Load.Duration)
	}
	if self, _ := os.Executable(); config.MemoryMiB > 0 && !hasRaceDetector(cmp.Or(config.Cluster.Binary, self)) {
		report.judgeMemory(cluster.Info(), config.MemoryMiB)
	}
	if unhealed != nil {
		report.Add(verify.Recovers, unhealed.Error())
	} else if err := report.audit(ctx, info, depth); err != nil {
		return nil, err
	}
	if err := report.judgeLogs(info, n.excused); err != nil {
		return nil, err
	}
	return report, nil
}

// prepare fills in defaults, and passes the settings of the run on to its cluster and load.
func (c *Config) prepare(ctx context.Context) error {
	if c.MeanGap <= 0 {
		return errors.New("the gap between faults must be positive")
	}
	if err := c.checkDamage(); err != nil {
		return err
	}
	c.Cluster.StoreProfile = cmp.Or(c.Cluster.StoreProfile, "standard")
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Progress = cmp.Or(c.Progress, io.Discard)
	if dir := c.Cluster.Dir; c.WrongClocks {
		binary, err := wrongclock.Build(ctx, dir)
		if err != nil {
			return err
		}
		c.Cluster.Binary, c.Cluster.NodeEnv = binary, wrongclock.Clocks(dir).Env
	}
	if c.Drill == SurgeDrill {
		c.Load.Workload = load.Surge
	}
	if c.MemoryMiB > 0 {
		c.Cluster.Flags = withMemoryLimit(c.Cluster.Flags, c.MemoryMiB)
	}
	return nil
}

// traffic aims the load at a cluster, through dial.
func (c *Config) traffic(info up.Info, dial wire.DialFunc) load.Config {
	traffic, addresses := c.Load, load.For(info)
	traffic.Kafka, traffic.Iceberg, traffic.Nodes, traffic.Leaderless = addresses.Kafka, addresses.Iceberg, addresses.Nodes, true
	for _, broker := range info.Role(up.Broker) {
		traffic.UnionReaders = append(traffic.UnionReaders, broker.HTTP)
	}
	if !c.NoSchemas {
		traffic.Registry = addresses.Registry
	}
	traffic.Untimed, traffic.Grace, traffic.RequestTimeout = true, c.Cluster.Grace, clientTimeout
	traffic.Dial, traffic.HTTP = info.Security.Over(dial), cmp.Or(traffic.HTTP, addresses.HTTP)
	traffic.Progress, traffic.Logger = c.Progress, c.Logger
	traffic.HearLateAcks = c.Drill == "" // a drill times clients that move at once
	return traffic
}

func withMemoryLimit(flags map[up.Role][]string, mib int) map[up.Role][]string {
	limited := map[up.Role][]string{}
	maps.Copy(limited, flags)
	for _, role := range []up.Role{up.Broker, up.Compactor} {
		limited[role] = append(slices.Clone(flags[role]), "--memory-mib", strconv.Itoa(mib))
	}
	return limited
}
