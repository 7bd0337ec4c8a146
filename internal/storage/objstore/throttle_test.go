package objstore

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/time/rate"
)

var errSlowDown = &smithy.GenericAPIError{Code: "SlowDown"}

func storeBehind(client *s3.Client) *S3 {
	return &S3{hedger: newHedger(defaultPolicy, newMetrics(nil)), endpoints: []*endpoint{{client: &s3Driver{client: client, bucket: "bucket"}}}, deletes: newDeletePace()}
}

// A crowd is nodes that each keep four urgent PUTs under way.
type crowd struct {
	nodes                      []*S3
	sent, stored, failed, slow atomic.Int64
}

func newCrowd(nodes int) *crowd {
	c := &crowd{}
	for range nodes {
		c.nodes = append(c.nodes, storeBehind(new(s3.Client)))
	}
	return c
}

func (c *crowd) write(ctx context.Context, d time.Duration, accepts func() bool) {
	for _, count := range []*atomic.Int64{&c.sent, &c.stored, &c.failed, &c.slow} {
		count.Store(0)
	}
	put := func(ctx context.Context, _ driver) (any, error) {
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
				if _, err := request(Urgent(ctx), c.nodes[i/4], OpPut, fmt.Sprintf("log/%02x/a", rand.N(64)), 1000, put); err != nil {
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
}

func TestNodesTogetherSendLittleMoreThanARangeAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, budget, seconds = 20, 300, 60
		c := newCrowd(nodes) // it would store 800 a second, with as many twins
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

// bulkDeletes answers them in place of a store. It gives each key the code that it returns, or deletes it for none.
type bulkDeletes func(key string) (code string)

func (judge bulkDeletes) Do(r *http.Request) (*http.Response, error) {
	var asked struct{ Object []struct{ Key string } }
	if err := xml.NewDecoder(r.Body).Decode(&asked); err != nil {
		return nil, err
	}
	var body strings.Builder
	for _, o := range asked.Object {
		if code := judge(o.Key); code != "" {
			fmt.Fprintf(&body, "<Error><Key>%s</Key><Code>%s</Code></Error>", o.Key, code)
		} else {
			fmt.Fprintf(&body, "<Deleted><Key>%s</Key></Deleted>", o.Key)
		}
	}
	time.Sleep(500 * ms)
	result := strings.NewReader("<DeleteResult>" + body.String() + "</DeleteResult>")
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(result)}, nil
}

func (judge bulkDeletes) store() *S3 {
	return storeBehind(s3.New(s3.Options{
		HTTPClient: judge, BaseEndpoint: aws.String("http://store.invalid"), Region: "test", Credentials: aws.AnonymousCredentials{}, Retryer: aws.NopRetryer{},
	}))
}

func TestDeletionsLeaveARangeRoomForWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, writesASecond = 60, 1000
		budget := rate.NewLimiter(3500, 3500)
		var sent, deleted, writes, refusedWrites atomic.Int64
		s := bulkDeletes(func(string) string {
			sent.Add(1)
			if !budget.Allow() {
				return "SlowDown"
			}
			deleted.Add(1)
			return ""
		}).store()

		writing, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for sleep(writing, time.Second/writesASecond) == nil {
				writes.Add(1)
				if !budget.Allow() {
					refusedWrites.Add(1)
				}
			}
		}()
		var deletes sync.WaitGroup
		for batch := range batches {
			deletes.Go(func() {
				names := make([]string, maxDeleteNames)
				for i := range names {
					names[i] = fmt.Sprint(batch, "-", i)
				}
				if err := s.Delete(t.Context(), names...); err != nil {
					t.Error(err)
				}
			})
		}
		deletes.Wait()
		t.Logf("%d keys were sent, and %d of %d writes refused", sent.Load(), refusedWrites.Load(), writes.Load())
		if deleted.Load() != batches*maxDeleteNames || sent.Load() > deleted.Load()*11/10 || refusedWrites.Load() > writes.Load()/100 {
			t.Errorf("%d deletions were done", deleted.Load())
		}
	})
}

func TestANameThatMayNotBeDeletedIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := 0
		s := bulkDeletes(func(string) string {
			sent++
			return "AccessDenied"
		}).store()
		s.hedger.policy.maxHedges = 0
		if err := s.Delete(t.Context(), "a"); sent != 1 || err == nil || !strings.Contains(err.Error(), "AccessDenied") {
			t.Errorf("it was sent %d times, and gave %v", sent, err)
		}
	})
}
