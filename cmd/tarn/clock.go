package main

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/node/clock"
)

// startClock runs a node's clock until stop is called, so that it outlasts a drain.
func startClock(store storeFlags, cat catalogFlags, log *slog.Logger, reg prometheus.Registerer) (c *clock.Clock, stop func()) {
	cfg := clock.Config{Own: time.Now, Logger: log, Registerer: reg}
	urls := store.S3Endpoint
	if len(urls) == 0 {
		urls = []string{"https://s3." + store.S3Region + ".amazonaws.com"}
	}
	for _, url := range urls {
		cfg.Witnesses = append(cfg.Witnesses, clock.HTTP(url))
	}
	for _, member := range cat.Catalog {
		if !strings.Contains(member, "://") {
			member = "http://" + member
		}
		cfg.Witnesses = append(cfg.Witnesses, clock.HTTP(member+"/version"))
	}
	c = clock.New(cfg)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	return c, func() { cancel(); running.Wait() }
}
