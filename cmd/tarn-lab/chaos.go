package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/damage"
	"github.com/tarnhq/tarn/internal/lab/load"
)

type chaosCmd struct {
	Duration time.Duration `default:"2m" help:"How long to send traffic and cause faults. Healing and the final checks come after."`
	Seed     *uint64       `placeholder:"N" help:"Seed of the faults, the data and the store's delays. Default: a new one."`
	Faults   []chaos.Kind  `placeholder:"KIND" help:"Kinds of fault to draw from; docs/internals/testing.md lists them. Default: all but the attacks."`
	// Checks that no answer rests on one clock; what more that finds was not measured. Off because it needs Go and the
	// repository. Turn it on after a change to leases, retention or time. See journal/agreed-time.md.
	WrongClocks bool          `help:"Also set nodes' clocks a day wrong, and make the catalog's disks slow. This builds them anew, so it needs Go and must run in the repository."`
	MeanGap     time.Duration `default:"3s" help:"Average time between the starts of two faults."`
	Longest     time.Duration `help:"Bound on the length of a fault. With a short --mean-gap, it lets the cluster serve between faults."`
	// Times the way back from one fault; there is no measured gain. Off because times need an idle machine. Set it on
	// one, after a change to overload or to slow nodes. See journal/slow-catalog-leader.md and
	// journal/slow-compactors.md.
	Drill   chaos.Drill `placeholder:"NAME" help:"In place of the faults, one minute of surge, store-hang or store-fail, and time the way back to normal. Needs --duration 135s or more. Or a slow fault, such as slow-network, on one node, and time how long events are late."`
	DrillOn string      `default:"broker" enum:"broker,compactor,catalog" help:"The node that a slow drill hits: a broker that writes, the busiest compactor, or the catalog's leader."`

	// Finds what kills and pauses cannot, such as a bucket without marks, in 6 of some 100 seeds. Off because it needs
	// repairs, as the other faults must not. Turn it on after a change to a format, a checksum or the repair. See
	// journal/damage-faults.md.
	Damage      bool          `group:"Damage" help:"Also flip bits in, truncate and lose objects, the nodes' reads of them, and one catalog disk at a time. Run 'tarn repair' every few seconds."`
	DamageEvery time.Duration `group:"Damage" default:"100ms" help:"Average time between two damaged objects, and between two damaged reads."`
	DamageKinds []damage.Kind `group:"Damage" placeholder:"KIND" help:"Kinds of object to damage; docs/internals/testing.md lists them. Default: all."`
	// Exercises holes; what more that finds was not measured. Off because the run then loses events on purpose. Turn
	// it on with --damage after a change to holes or the repair. See journal/damage-faults.md.
	AcceptLoss bool `group:"Damage" help:"Put back only some of the damaged segments and table files, and give up the events of the rest."`

	Workload  string        `default:"larkfield" enum:"larkfield,surge,crowd,many-tables,json-only,spray" group:"Traffic" help:"Traffic to send: larkfield, surge, crowd, many-tables, json-only or spray."`
	Scale     float64       `default:"0.05" group:"Traffic" help:"Share of the full load, as for 'tarn load'."`
	Retention time.Duration `group:"Traffic" help:"retention.ms of the topics. It must outlast the longest outage, or consumers miss events."`
	// Puts inferred columns under faults; there is no measured gain. Off because Larkfield registers its schemas. Turn
	// it on after a change to inference. See journal/inferred-columns.md.
	NoSchemas bool   `group:"Traffic" help:"Register no schemas."`
	Timeline  string `group:"Traffic" type:"path" placeholder:"FILE" help:"Write each second's rates, latency and table lag to this CSV file."`

	Dir          string        `group:"Cluster" type:"path" placeholder:"DIR" help:"Folder for the cluster, which is kept. Default: a temporary one, kept only if something went wrong."`
	Program      string        `group:"Cluster" type:"existingfile" placeholder:"FILE" help:"The tarn program that the nodes run, such as one built with -race. Default: the one beside this program."`
	MemoryMib    int           `group:"Cluster" default:"2560" help:"MiB of memory that each broker and compactor must stay within."`
	Brokers      int           `group:"Cluster" default:"4" help:"Brokers."`
	Compactors   int           `group:"Cluster" default:"2" help:"Compactors."`
	Catalogs     int           `group:"Cluster" default:"3" help:"Catalog members."`
	Stores       int           `group:"Cluster" default:"2" help:"Store nodes."`
	StoreProfile string        `group:"Cluster" default:"standard" enum:"none,standard,storm,spells,fast" help:"The store's latency and errors: none, standard, storm, spells or fast."`
	Grace        time.Duration `group:"Cluster" default:"10s" help:"How long replaced files are kept. Short, so that pauses outlast sweeps."`
	// Puts TLS, logins and lent keys under faults; what more that finds was not measured. Off because it costs about
	// 15% of the events a core-second. Turn it on after a change to any of them. See journal/tls.md.
	Secure      bool   `group:"Cluster" help:"Run with TLS, logins and lent keys, as 'tarn up --secure' does."`
	BrokerFlags string `group:"Cluster" placeholder:"FLAGS" help:"More flags for each broker, as in --broker-flags=--writers=all."`
}

func (c *chaosCmd) Run(ctx context.Context, log *slog.Logger) (err error) {
	tarn, err := command.Find("tarn")
	if err != nil {
		return err
	}
	dir, seed := c.Dir, seedOr(c.Seed)
	if dir == "" {
		if dir, err = os.MkdirTemp("", "tarn-chaos-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				os.RemoveAll(dir)
			} else {
				log.Info("the cluster's logs and data are kept", "dir", dir)
			}
		}()
	}
	log.Info("starting a cluster", "dir", dir, "seed", seed)
	var spoil *chaos.Damage
	if c.Damage || c.AcceptLoss {
		spoil = &chaos.Damage{Every: c.DamageEvery, Kinds: c.DamageKinds, AcceptLoss: c.AcceptLoss}
	}
	report, err := chaos.Run(ctx, chaos.Config{
		Cluster: up.Config{
			Binary: cmp.Or(c.Program, tarn), Dir: dir, Brokers: c.Brokers, Compactors: c.Compactors, Catalogs: c.Catalogs, Stores: c.Stores,
			Seed: seed, Grace: c.Grace, FreePorts: true, Secure: c.Secure, StoreProfile: c.StoreProfile,
			Flags: map[up.Role][]string{up.Broker: strings.Fields(c.BrokerFlags)},
		},
		Load: load.Config{
			Workload: load.Workload(c.Workload), Scale: c.Scale, Duration: c.Duration, Seed: seed,
			Retention: c.Retention, ReadBackEverywhere: c.Drill == "", OnViolation: logViolation(log),
		},
		NoSchemas: c.NoSchemas, Kinds: c.Faults, WrongClocks: c.WrongClocks, MeanGap: c.MeanGap, Longest: c.Longest,
		Damage: spoil, Drill: c.Drill, DrillOn: up.Role(c.DrillOn), MemoryMiB: c.MemoryMib, Witnesses: true, SQLProgram: withSQL(log, tarn), Progress: os.Stderr, Logger: log,
	})
	if err != nil {
		return err
	}
	return errors.Join(command.PrintVerdict(report.Summary(), report, report.Violations), writeTimeline(c.Timeline, report.Report))
}

// withSQL returns the tarn program, if it can answer SQL.
func withSQL(log *slog.Logger, tarn string) string {
	if _, err := command.Find("tarn-sql"); err != nil {
		log.Warn("SQL answers will not be checked", "error", err)
		return ""
	}
	return tarn
}
