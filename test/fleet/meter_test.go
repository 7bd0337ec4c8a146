//go:build linux

package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
)

const sampleEvery = 10 * time.Second

// traffic is the fleet's load on the store. The store counts it, so no node's own word is taken.
type traffic struct {
	requests, putBytes float64
	// busiest is the most requests that one store node took.
	busiest float64
}

// A sample is the counters of every store node at one second of the run.
type sample struct {
	at     time.Duration
	stores []traffic
}

// A meter samples the store's counters while the traffic lasts. Read it only afterwards.
type meter struct {
	samples []sample
	err     error
}

func (m *meter) watch(ctx context.Context, info up.Info, began time.Time) {
	for at := time.Duration(0); reach(ctx, began, at); at += sampleEvery {
		pages, err := scrape(ctx, info.Role(up.Store))
		if err != nil {
			if ctx.Err() == nil {
				m.err = err
			}
			return
		}
		s := sample{at: at}
		for _, page := range pages {
			s.stores = append(s.stores, traffic{requests: page.Sum("tarn_s3_requests_total"), putBytes: page.Sum("tarn_s3_bytes_total", "op", "put")})
		}
		m.samples = append(m.samples, s)
	}
}

func scrape(ctx context.Context, nodes []up.Node) ([]admin.Metrics, error) {
	pages := make([]admin.Metrics, len(nodes))
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() { pages[i], errs[i] = admin.Client{HTTP: http.DefaultClient}.Scrape(ctx, node.Admin) })
	}
	all.Wait()
	return pages, errors.Join(errs...)
}

// perSecond returns the mean rates between two seconds of the run, which are multiples of sampleEvery.
func (m *meter) perSecond(from, to time.Duration) (traffic, error) {
	last := int(to / sampleEvery)
	if last >= len(m.samples) {
		return traffic{}, fmt.Errorf("the store's counters were not read at %v: %v", to, m.err)
	}
	before, after := m.samples[from/sampleEvery], m.samples[last]
	seconds := (to - from).Seconds()
	var rates traffic
	for i := range after.stores {
		requests := (after.stores[i].requests - before.stores[i].requests) / seconds
		rates.requests += requests
		rates.busiest = max(rates.busiest, requests)
		rates.putBytes += (after.stores[i].putBytes - before.stores[i].putBytes) / seconds
	}
	return rates, nil
}

func (m *meter) table() string {
	var text strings.Builder
	fmt.Fprintln(&text, " until  store requests/s  at the busiest node  PUT MB/s")
	for i := 1; i < len(m.samples); i++ {
		rates, _ := m.perSecond(m.samples[i-1].at, m.samples[i].at) // both samples are there
		fmt.Fprintf(&text, "%6v %17.0f %20.0f %9.1f\n", m.samples[i].at, rates.requests, rates.busiest, rates.putBytes/1e6)
	}
	return text.String()
}
