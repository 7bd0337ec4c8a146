package main

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
)

// statusEvery is how often --wait looks.
const statusEvery = 200 * time.Millisecond

type statusCmd struct {
	Wait time.Duration `placeholder:"DURATION" help:"First wait up to this long for the cluster to be there and ready."`
	command.ClusterFlags
}

func (c *statusCmd) Run(ctx context.Context) error {
	deadline := time.Now().Add(c.Wait)
	for time.Now().Before(deadline) && ctx.Err() == nil && c.print(ctx, io.Discard) != nil {
		time.Sleep(statusEvery)
	}
	return c.print(ctx, os.Stdout)
}

func (c *statusCmd) print(ctx context.Context, out io.Writer) error {
	info, err := c.Load()
	if err != nil {
		return err
	}
	return client.Status(ctx, out, info)
}
