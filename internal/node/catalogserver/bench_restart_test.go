package catalogserver

import (
	"context"
	"sync"
	"testing"
	"time"
)

// BenchmarkRestartOfAll logs how long the catalog takes to come back after all
// its members, and then only one, were killed under load.
func BenchmarkRestartOfAll(b *testing.B) {
	c := startCluster(b, 3)
	ctx, cancel := context.WithCancel(b.Context())
	var wg sync.WaitGroup
	wg.Go(func() { (&laneLoad{cat: c, shape: emptyRange, txns: 500, parts: 20}).run(ctx) })
	time.Sleep(*loadFor)
	leader, _ := c.roles()
	megabytes := leader.status().GetDbSize() / 1e6
	c.kill(c.members...)
	cancel()
	wg.Wait()

	began := time.Now()
	c.start(c.members...)
	c.put("k", nil)
	written := time.Since(began)
	c.awaitReady(c.members...)
	ready := time.Since(began)

	_, followers := c.roles()
	c.kill(followers[0])
	began = time.Now()
	c.start(followers[0])
	c.awaitReady(followers[0])
	b.Logf("%d MB; all: a write after %.1f s, ready after %.1f s; one: ready after %.1f s",
		megabytes, written.Seconds(), ready.Seconds(), time.Since(began).Seconds())
}
