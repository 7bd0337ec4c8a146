package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/dev/demo"
	"github.com/tarnhq/tarn/internal/dev/up"
)

type demoCmd struct {
	Dir      string `placeholder:"DIR" help:"Folder for data, logs and cluster.json. Default: .tarn, which becomes the default cluster."`
	PortBase int    `placeholder:"PORT" help:"Count all ports up from this one, if the usual ones are taken."`
}

func (c *demoCmd) Run(ctx context.Context, log *slog.Logger) error {
	sql, err := command.Find("tarn-sql")
	if err != nil {
		return err
	}
	err = demo.Run(ctx, demo.Config{Cluster: up.Config{Dir: c.Dir, PortBase: c.PortBase, Migrate: true, Logger: log}, SQL: sql, Out: os.Stdout})
	if ctx.Err() != nil {
		return nil
	}
	return err
}
