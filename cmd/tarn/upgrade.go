package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/node/upgrade"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// levelFlag tells those who still set --format-level what to do instead. Ignoring it
// would found a cluster that their earlier release cannot run in.
type levelFlag struct {
	FormatLevel retiredLevel `hidden:""`
}

type retiredLevel string

// UnmarshalText is called by the parser, for the flag and for its variable.
func (*retiredLevel) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	return errors.New("this flag is gone, and so is TARN_FORMAT_LEVEL: a cluster always runs at the newest format level, so remove it. " +
		"To rehearse an upgrade, found the cluster with the earlier release (`tarn up --servers PROGRAM`), and then run `tarn upgrade`")
}

type upgradeCmd struct {
	// Shows whether an upgrade could go ahead; there is no measured gain. Off because the command's job is to upgrade.
	// Turn it on first, since an upgrade cannot be undone. See journal/format-levels.md.
	Status bool   `env:"-" help:"Change nothing: show the cluster's format level, and the highest that each running node can read."`
	Format string `default:"table" enum:"table,json" env:"-" help:"How to print the status: table or json."`
	command.ClusterFile
	durableFlags
}

func (c *upgradeCmd) Run(ctx context.Context, log *slog.Logger, parsed *kong.Context) error {
	if err := c.find(parsed, c.Cluster); err != nil {
		return err
	}
	return c.with(ctx, log, func(cat catalog.Catalog, store objstore.Store) error {
		member, err := backup.Visit(ctx, cat, store)
		if err != nil {
			return err
		}
		if !c.Status {
			before := member.Level()
			if err := upgrade.Run(ctx, member, store, log); err != nil {
				return err
			}
			if member.Level() > before {
				log.Info("raised the format level; earlier releases can no longer run in this cluster", "from", before, "to", member.Level())
			}
		}
		status, err := upgrade.ReadStatus(ctx, member)
		if err != nil {
			return err
		}
		if c.Format == "json" {
			return json.NewEncoder(os.Stdout).Encode(status)
		}
		return printUpgradeStatus(status)
	})
}

func printUpgradeStatus(status upgrade.Status) error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "ROLE\tNODE\tREADS UP TO")
	for _, n := range status.Nodes {
		fmt.Fprintf(out, "%s\t%s\tlevel %d\n", n.Role, n.Name, n.MaxLevel)
	}
	fmt.Fprintf(out, "\nThe cluster is at format level %d", status.Level)
	switch older := status.Older(); {
	case status.Level == status.MaxLevel:
		fmt.Fprintln(out, ", the highest that this release knows.")
	case len(older) > 0:
		fmt.Fprintf(out, ". For level %d, restart these with this release: %s.\n", status.MaxLevel, strings.Join(older, ", "))
	default:
		fmt.Fprintf(out, ". `tarn upgrade` raises it to %d, after which there is no going back.\n", status.MaxLevel)
	}
	return out.Flush()
}
