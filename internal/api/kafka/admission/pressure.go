package admission

// Go shares processors among goroutines, so a tenant with 300 busy connections gets 300
// shares, and every step of a neighbour's request waits behind all of them. While many
// goroutines wait for a processor, each request therefore first passes its tenant's
// turnstile, which lets a few through for each round of the scheduler's queue. The longer
// that queue, the fewer pass; with a processor to spare, nobody waits.

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// crowdedQueue is the runnable goroutines for each processor that make pressure.
	crowdedQueue = 8
	// Pressure is looked for this often, and lasts this long, since the turnstiles hide it.
	pressureGap  = 20 * time.Millisecond
	pressureLife = 10 * time.Second
)

// pressure says whether the processors have lately been too few.
type pressure struct {
	began         time.Time
	looked, until atomic.Int64 // since began
}

// felt takes the time from its caller, who has just read the clock.
func (p *pressure) felt(now time.Time) bool {
	age, looked := int64(now.Sub(p.began)), p.looked.Load()
	if age-looked >= int64(pressureGap) && p.looked.CompareAndSwap(looked, age) && processorsAreCrowded() {
		p.until.Store(age + int64(pressureLife))
	}
	return age < p.until.Load()
}

func processorsAreCrowded() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > crowdedQueue*samples[1].Value.Uint64()
}

// PassTurnstile waits for the tenant's share of the processors. It is for a connection that holds nothing yet for its next request.
func (c *Conn) PassTurnstile() {
	if c.controller.tenants.count.Load() == 1 {
		return // there is nobody to be fair to
	}
	began := time.Now()
	if !c.controller.pressure.felt(began) {
		return
	}
	// Yielding keeps the place for one round of the scheduler's queue.
	c.tenant.turnstile <- struct{}{}
	runtime.Gosched()
	<-c.tenant.turnstile
	// Every tenant waits for that round. Only one whose turnstile is still full was held back.
	if waited := time.Since(began); waited >= noticedWait && len(c.tenant.turnstile) == cap(c.tenant.turnstile) {
		c.reportSlowed(waited)
	}
}
