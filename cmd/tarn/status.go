package main

import (
	"context"
	"os"

	"github.com/tarnhq/tarn/internal/lab/client"
)

type statusCmd struct{ clusterFlags }

func (c *statusCmd) Run(ctx context.Context) error {
	info, err := c.load()
	if err != nil {
		return err
	}
	return client.Status(ctx, os.Stdout, info)
}
