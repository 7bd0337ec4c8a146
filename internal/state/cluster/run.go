package cluster

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A node's Cluster belongs to one run of the catalog, which IncarnationKey names. It never takes up
// another: all its reads and commits fail from then on, and the node joins again with fresh parts.
// A broken connection, a new leader or overload changes no incarnation, and so ends no run.
//
// The Cluster first holds the new run against the bucket and against what it has seen (clear.go),
// since only it may be able to prove a loss.

// ErrRestarted is the ErrReplaced after which a node need only join again.
var ErrRestarted error = restartedError{}

type restartedError struct{}

func (restartedError) Error() string {
	return "the catalog has restarted, and this node is joining it again"
}
func (restartedError) Unwrap() error { return ErrReplaced }

// A Process is what a node's Clusters pass on to each other, from run to run. The zero value is that of a new process.
type Process struct {
	// introducedTo is the cluster whose own bucket this process has been shown to have. That is
	// a fact about the bucket, which a restart of the catalog does not change.
	introducedTo atomic.Pointer[Identity]
}

// rejoins reports whether an earlier run has introduced this process, at an address that is still the bucket's.
func (c *Cluster) rejoins(ctx context.Context) bool {
	earlier := c.process.introducedTo.Load()
	return earlier != nil && *earlier == c.identity && c.VerifyAddress(ctx) == nil
}

// IsOfEarlierRun reports whether a revision is from before the run that c joined. Whatever parts wrote it have stopped.
func (c *Cluster) IsOfEarlierRun(revision catalog.Revision) bool { return revision < c.runBegan }

// keepToOneRun has onRestart called when c's run ends. It fails if c has met two runs already.
func (c *Cluster) keepToOneRun(onRestart func()) (err error) {
	c.verifier.apply(func(t *trust) {
		if t.changedRun {
			err = fmt.Errorf("while joining: %w", ErrRestarted)
			return
		}
		t.oneRun = true
		c.verifier.endRun = func() { c.endRun(onRestart) }
	})
	return err
}

func (c *Cluster) endRun(onRestart func()) {
	if c.void.Load() {
		return // the node stops for a loss
	}
	onRestart() // first, so that the node knows why its parts fail
	c.restarted.Store(true)
	c.void.Store(true)
	c.stop(ErrRestarted)
}

// whyVoid is the error of every call once c is void.
func (c *Cluster) whyVoid() error {
	if c.restarted.Load() {
		return ErrRestarted
	}
	return c.whyLost()
}
