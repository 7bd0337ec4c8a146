package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type repairCmd struct {
	// Shows the damage and the plan without a write; there is no measured gain. Off because a repair is safe, and is
	// run to fix. Turn it on to look first. See journal/repair.md.
	DryRun bool `help:"Change nothing, and say what would be done."`
	// Lets a table and its consumers go on past events that are gone; that gain was not measured. Off because a hole
	// is for good, and an object may yet be put back. Turn it on once a plain repair has named the offsets and no copy
	// is left. See journal/repair.md.
	AcceptLoss bool `env:"-" help:"Give up what cannot be derived: lost offsets become a hole, and producers whose sequence numbers are lost go on."`
	// Gets back the live rows of a compacted file that was lost together with its hole map; there is no measured gain. Off because
	// a deleted key may come back for good. Turn it on if that is the lesser harm. See journal/recovery-refuses-to-guess.md.
	AcceptRevivedKeys bool        `env:"-" help:"If a compacted file is lost with its hole map, or an erasure's order is lost, take rows from older objects, though deleted keys may come back."`
	Depth             check.Depth `default:"files" enum:"names,files" help:"How much to read. names: all but the table files. files: those too."`
	Topic             []string    `narrows:"" placeholder:"NAME" help:"Look only at these topics, and their lanes."`
	Object            []string    `narrows:"" placeholder:"NAME" help:"Read no other table files, and accept no other losses."`

	command.ClusterFile
	durableFlags
}

func (c *repairCmd) Run(ctx context.Context, log *slog.Logger, parsed *kong.Context) error {
	if err := c.find(parsed, c.Cluster); err != nil {
		return err
	}
	bucket := cmp.Or(c.bucket, new(c.settings())).Bucket
	return c.with(ctx, log, func(cat catalog.Catalog, store objstore.Store) error {
		cfg := repair.Config{Catalog: cat, Store: store, Bucket: bucket, DryRun: c.DryRun, AcceptLoss: c.AcceptLoss, Topics: c.Topic, Logger: log}
		cfg.AcceptRevivedKeys = c.AcceptRevivedKeys
		cfg.AcceptOnlyIn = c.Object
		if c.Depth == check.Names || len(c.Object) > 0 {
			cfg.Reads = func(object string) bool { return slices.Contains(c.Object, object) }
		}
		report, err := repair.Run(ctx, cfg)

		// A repair must not say that all is well while the check finds what it does not know how to fix.
		if err == nil && report.Violations == 0 && len(c.Topic) == 0 {
			var audit *check.Report
			audit, err = check.Run(ctx, check.Config{Catalog: cat, Store: store, Bucket: bucket, Depth: check.Names})
			for _, v := range audit.Found {
				report.Unrepaired = append(report.Unrepaired, repair.Problem{In: v.In, What: v.What})
			}
			report.Violations += audit.Violations
		}
		if err != nil {
			// What was done is told, but one that is not finished must not print a verdict.
			if len(report.Repaired)+len(report.Accounts) > 0 {
				fmt.Fprint(os.Stderr, report.Summary())
			}
			return fmt.Errorf("the repair is not finished; it is safe to run it again: %w", err)
		}

		fmt.Print(report.Summary())
		if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
		if report.Violations > 0 {
			return errors.New("damage remains; docs/operate/repair.md says what can be done")
		}
		return nil
	})
}
