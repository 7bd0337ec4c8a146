package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type checkCmd struct {
	Depth     check.Depth `default:"stream" enum:"names,files,stream" help:"How much to read. names: all but the events. files: also every event in the store. stream: also every event through the brokers."`
	Bootstrap []string    `placeholder:"HOST:PORT" help:"Brokers of a cluster that has no cluster.json. The flags below then say where the rest is."`

	command.ClusterFlags
	catalogFlags
	storeFlags
}

func (c *checkCmd) Run(ctx context.Context, log *slog.Logger) error {
	bucket := c.storeFlags.settings()
	user, err := c.Over(login.Login{})
	if len(c.Bootstrap) == 0 {
		var info up.Info
		info, err = c.ClusterFlags.Load()
		c.Bootstrap, user = info.Kafka, info.Security.Login
		c.catalogFlags, bucket = catalogOf(info, c.CatalogPrefix), info.S3.Config()
	}
	if err != nil {
		return err
	}
	store, err := objstore.NewS3(ctx, bucket)
	if err != nil {
		return err
	}
	cat, err := c.catalogFlags.open(log)
	if err != nil {
		return err
	}
	defer cat.Close()
	report, err := check.Run(ctx, check.Config{Catalog: cat, Store: store, Bucket: bucket.Bucket, Brokers: c.Bootstrap, Login: user, Depth: c.Depth})
	if err != nil && report.Violations == 0 {
		return err // an audit that is not finished must not print "violations 0"
	}
	return errors.Join(command.PrintVerdict(report.Summary(), report, report.Violations), err)
}
