package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/node/migrate"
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
	// Shows how far the upgrade is; there is no measured gain. Off because the command's job is to upgrade.
	// Turn it on first, since an upgrade cannot be undone. See journal/one-format-level.md.
	Status bool `env:"-" help:"Change nothing: show the cluster's format level, how far its upgrade has got, and the running nodes."`
	// Spares clients one change of the cluster's id; there is no measured gain. Off because tools that parse the id as
	// Kafka's fail on the old one. Turn it on if something has stored the id. See journal/one-format-level.md.
	KeepClusterID bool   `name:"keep-cluster-id" env:"-" help:"Go on showing clients the id of 16 hex digits that a cluster founded below format level 3 has, in place of one of Kafka's form."`
	Format        string `default:"table" enum:"table,json" env:"-" help:"How to print the status: table or json."`
	command.ClusterFile
	durableFlags
}

func (c *upgradeCmd) Run(ctx context.Context, log *slog.Logger, parsed *kong.Context) error {
	if c.Status && c.KeepClusterID {
		return errors.New("--status changes nothing, so it cannot be combined with --keep-cluster-id")
	}
	if err := c.find(parsed, c.Cluster); err != nil {
		return err
	}
	return c.with(ctx, log, func(cat catalog.Catalog, store objstore.Store) error {
		member, err := backup.VisitAnyLevel(ctx, cat, store)
		if err != nil {
			return err
		}
		cfg := migrate.Config{Cluster: member, Store: store, KeepID: c.KeepClusterID, Logger: log}
		if !c.Status {
			if err := migrate.Run(ctx, cfg); err != nil {
				return err
			}
		}
		status, err := migrate.ReadStatus(ctx, cfg)
		if err != nil {
			return err
		}
		if c.Format == "json" {
			return json.NewEncoder(os.Stdout).Encode(status)
		}
		_, err = fmt.Print(status.Text())
		return err
	})
}
