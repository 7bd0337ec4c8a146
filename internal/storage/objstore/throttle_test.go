package objstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/time/rate"
)

var errSlowDown = &smithy.GenericAPIError{Code: "SlowDown"}

// A crowd is nodes that each keep four urgent PUTs under way.
type crowd struct {
	nodes                      []*S3
	sent, stored, failed, slow atomic.Int64
}

func newCrowd(nodes int) *crowd {
	c := &crowd{}
	for range nodes {
		c.nodes = append(c.nodes, &S3{hedger: newHedger(defaultPolicy, newMetrics(nil)), endpoints: []*endpoint{{client: new(s3.Client)}}})
	}
	return c
}

func (c *crowd) write(ctx context.Context, d time.Duration, accepts func() bool) {
	for _, count := range []*atomic.Int64{&c.sent, &c.stored, &c.failed, &c.slow} {
		count.Store(0)
	}
	put := func(ctx context.Context, _ *s3.Client) (any, error) {
		c.sent.Add(1)
		accepted := accepts()
		if err := sleep(ctx, 70*ms+rand.N(60*ms)); err != nil || accepted {
			return nil, err
		}
		return nil, errSlowDown
	}
	var writers sync.WaitGroup
	for i := range 4 * len(c.nodes) {
		writers.Go(func() {
			for end := time.Now().Add(d); time.Now().Before(end); {
				began := time.Now()
				if _, err := request(Urgent(ctx), c.nodes[i/4], OpPut, fmt.Sprintf("log/%x/a", rand.N(keyRanges)), 1000, put); err != nil {
					c.failed.Add(1)
				} else {
					c.stored.Add(1)
				}
				if time.Since(began) > 3*time.Second {
					c.slow.Add(1)
				}
			}
		})
	}
	writers.Wait()
	time.Sleep(eagerLinger)
}

func TestNodesTogetherSendLittleMoreThanARangeAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, budget, seconds = 20, 300, 60
		c := newCrowd(nodes) // it would store 800 a second, with as many eager hedges
		c.write(t.Context(), seconds*time.Second, rate.NewLimiter(budget, budget).Allow)
		sent, stored := c.sent.Load()/seconds, c.stored.Load()/seconds
		t.Logf("%d sent and %d stored a second; %d calls took over 3 s", sent, stored, c.slow.Load())
		if sent > budget*3/2 || stored < budget*9/10 || c.failed.Load() > 0 || c.slow.Load() > c.stored.Load()/200 {
			t.Errorf("the range allows %d, and %d calls failed", budget, c.failed.Load())
		}

		c.write(t.Context(), 2*throttleHold, func() bool { return true })
		c.write(t.Context(), time.Second, func() bool { return true })
		if c.stored.Load() < 750 {
			t.Errorf("after the range was split, %d were stored in a second", c.stored.Load())
		}
	})
}

func TestAFewSlowDownsSlowNothingDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(5)
		var requests atomic.Int64
		c.write(t.Context(), time.Minute, func() bool { return requests.Add(1)%80 != 0 })
		if c.stored.Load() < 5*40*60 || c.sent.Load() < c.stored.Load()*19/10 {
			t.Errorf("%d were stored by %d requests", c.stored.Load(), c.sent.Load())
		}
	})
}
