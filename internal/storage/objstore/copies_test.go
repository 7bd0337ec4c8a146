package objstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// One of the store's twenty nodes hangs. With one endpoint, nothing tells which names are on it.
func TestAPutWithSeveralNamesPassesANodeThatHangs(t *testing.T) {
	const nodes, hung, calls = 20, 7, 2000
	for _, endpoints := range []int{1, nodes} {
		t.Run(fmt.Sprint(endpoints, " endpoints"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &S3{hedger: newHedger(defaultPolicy, newMetrics(nil))}
				for range endpoints {
					s.endpoints = append(s.endpoints, &endpoint{client: new(s3.Client)})
				}
				var requests atomic.Int64
				send := func(ctx context.Context, _ *s3.Client, name string) (string, error) {
					requests.Add(1)
					if home(name, nodes) == hung {
						return "", sleep(ctx, forever)
					}
					return name, sleep(ctx, 100*ms)
				}
				var wg sync.WaitGroup
				for i := range calls {
					choice := new(nameChoice)
					for n := range 8 {
						choice.names = append(choice.names, fmt.Sprint(i, ".", n))
					}
					wg.Go(func() {
						began := time.Now()
						name, err := requestAny(Foreground(t.Context()), s, OpPut, choice, 0, send)
						if err != nil || home(name, nodes) == hung || time.Since(began) > time.Second {
							t.Errorf("call %d took %v, and ended with %q and %v", i, time.Since(began), name, err)
						}
					})
					time.Sleep(100 * ms)
				}
				wg.Wait()
				if each := float64(requests.Load()) / calls; each > 1.1 {
					t.Errorf("%.2f requests a call", each)
				}
			})
		})
	}
}
