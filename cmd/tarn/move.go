package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type moveCmd struct {
	// Lets a cluster leave a bucket that has lost objects, or that is gone; there is no measured gain. Off because an
	// unfinished copy looks just the same. Turn it on if the old bucket lacks them too. See journal/bucket-move.md.
	AcceptMissing bool `env:"-" help:"Move although objects are missing or damaged, because the old bucket lacks them too. Run tarn repair afterwards."`
	durableFlags
}

func (c *moveCmd) Help() string {
	return "Stop all brokers and compactors, and leave the catalog running. Copy the bucket, and give this command the copy's address. " +
		"Then start the nodes with that address. The same goes for a store that has only got another address."
}

func (c *moveCmd) Run(ctx context.Context, log *slog.Logger) error {
	return c.with(ctx, log, func(cat catalog.Catalog, store objstore.Store) error {
		member, err := backup.Visit(ctx, cat, store)
		if errors.Is(err, cluster.ErrOldBucket) {
			return fmt.Errorf("nothing was moved; stop all brokers and compactors, and bring the copy up to date: %w", err)
		} else if err != nil {
			return err
		}
		err = backup.Move(ctx, member, store, func(ctx context.Context) error {
			log.Info("looking for every object that the catalog names")
			audit, err := check.Run(ctx, check.Config{Catalog: cat, Store: store, Bucket: c.S3Bucket, Depth: check.Names})
			if err != nil || audit.Violations == 0 {
				return err
			}
			fmt.Fprint(os.Stderr, audit.Summary())
			if c.AcceptMissing {
				return nil
			}
			return errors.New("nothing was moved, since this bucket is not whole; finish the copy, or give --accept-missing if the old bucket is no better")
		})
		if err != nil {
			return err
		}
		fmt.Printf("the cluster's bucket is now at %s; start the nodes with that address\n", strings.Join(store.Addresses(), ", "))
		return nil
	})
}
