package catalogserver

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// Run these with -benchtime=1x.
var loadFor = flag.Duration("load.for", 45*time.Second, "length of each benchmark's load")

const (
	benchLanes = 1000
	trimEvery  = 30 * time.Second
)

// A shape makes the part that appends entry n to a lane.
type shape func(lane string, n int, head store.Revision) store.Part

var benchEntry = make([]byte, 1000)

func entryKey(lane string, n int) string { return fmt.Sprintf("%se/%012d", lane, n) }

func emptyRange(lane string, n int, _ store.Revision) store.Part {
	rest := store.Range{Start: entryKey(lane, n), End: lane + "e0"}
	return store.Part{If: []store.Cond{store.Empty(rest)}, Then: []store.Op{store.Put(rest.Start, benchEntry)}, Else: rest}
}

func headKey(lane string, n int, head store.Revision) store.Part {
	part := emptyRange(lane, n, head)
	part.If = []store.Cond{store.Unchanged(lane+"head", head)}
	part.Then = append(part.Then, store.Put(lane+"head", fmt.Append(nil, n)))
	return part
}

// A laneLoad commits to every lane as brokers do: watched, guarded and trimmed.
type laneLoad struct {
	cat         store.Catalog
	shape       shape
	txns, parts int // transactions a second, and lanes in each

	mu      sync.Mutex
	took    []time.Duration
	unknown int
}

func (l *laneLoad) run(ctx context.Context) {
	var guards []store.Cond
	for _, key := range []string{"epoch", "horizon", "topics"} {
		must(l.cat.Commit(ctx, store.Txn{Then: []store.Op{store.Put(key, []byte("1"))}}))
		guards = append(guards, store.Equal(key, []byte("1")))
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	var lanes []string
	for i := range benchLanes {
		lane := fmt.Sprintf("lane/%04d/", i)
		lanes = append(lanes, lane)
		wg.Go(func() {
			for ctx.Err() == nil {
				if view, err := l.cat.Read(ctx, store.Latest); err == nil {
					_ = l.cat.Watch(ctx, store.Prefix(lane+"e/"), view.Revision, func([]store.Change) {})
				}
			}
		})
	}
	writers := benchLanes / l.parts
	period := time.Second * time.Duration(writers) / time.Duration(l.txns)
	for i := range writers {
		wg.Go(func() {
			time.Sleep(period * time.Duration(i) / time.Duration(writers))
			l.write(ctx, guards, lanes[i*l.parts:][:l.parts], period, i)
		})
	}
}

func (l *laneLoad) write(ctx context.Context, guards []store.Cond, lanes []string, period time.Duration, phase int) {
	tick := time.NewTicker(period)
	defer tick.Stop()
	var head store.Revision
	perTrim := int(trimEvery / period)
	for n := 0; ctx.Err() == nil; n++ {
		<-tick.C
		txn := store.Txn{If: guards}
		for i, lane := range lanes {
			txn.Parts = append(txn.Parts, l.shape(lane, n, head))
			if old := n - perTrim/3; old > 0 && (n+phase*l.parts+i)%perTrim == 0 {
				txn.Then = append(txn.Then, store.Delete(store.Range{Start: entryKey(lane, 0), End: entryKey(lane, old)}))
			}
		}
		began := time.Now()
		result, err := l.cat.Commit(ctx, txn)
		took := time.Since(began)
		if head = result.Revision; err != nil || !result.Parts[0].Applied {
			item, _ := store.Get(ctx, l.cat, lanes[0]+"head")
			head = item.Revision
		}
		l.mu.Lock()
		if err == nil {
			l.took = append(l.took, took)
		} else if ctx.Err() == nil {
			l.unknown++
		}
		l.mu.Unlock()
	}
}

func BenchmarkLaneCommits(b *testing.B) {
	for _, mix := range [][2]int{{3000, 1}, {2000, 5}, {100, 100}} {
		for _, c := range []struct {
			name        string
			shape       shape
			viaFollower bool
		}{{"empty-range", emptyRange, false}, {"head-key", headKey, false}, {"empty-range-via-follower", emptyRange, true}} {
			b.Run(fmt.Sprintf("%dx%d/%s", mix[0], mix[1], c.name), func(b *testing.B) {
				measure(b, &laneLoad{shape: c.shape, txns: mix[0], parts: mix[1]}, c.viaFollower)
			})
		}
	}
}

func measure(b *testing.B, load *laneLoad, viaFollower bool) {
	c := startCluster(b, 3)
	leader, followers := c.roles()
	load.cat = c
	if viaFollower {
		cat := must(store.Dial(store.EtcdConfig{Endpoints: []string{followers[0].Config.Listen}}))
		defer cat.Close()
		load.cat = cat
	}
	ctx, cancel := context.WithTimeout(b.Context(), *loadFor)
	defer cancel()
	load.run(ctx)

	b.ReportMetric(float64(leader.status().GetDbSize())/1e6, "db-MB")
	b.ReportMetric(leader.metric("etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_sum")/1e3, "compacting-s")
	b.ReportMetric(leader.metric("etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_count"), "compactions")
	var total float64
	for _, p := range append(followers, leader) {
		cmd := p.cmd
		c.kill(p)
		cores := float64(cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()) / float64(*loadFor)
		total += cores
		b.ReportMetric(cores, "leader-cores")
	}
	slices.Sort(load.took)
	b.ReportMetric(total, "all-cores")
	b.ReportMetric(float64(len(load.took))/loadFor.Seconds(), "txn/s")
	b.ReportMetric(float64(load.unknown), "unknown")
	b.ReportMetric(load.took[len(load.took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(load.took[len(load.took)*99/100].Seconds()*1e3, "p99-ms")
}

// metric reads one of etcd's own.
func (p *process) metric(name string) (value float64) {
	_, rest, _ := strings.Cut(get("http://"+p.Config.Listen+"/metrics"), "\n"+name+" ")
	must(fmt.Sscan(rest, &value))
	return value
}

// BenchmarkLosingTheLeader logs, under load, how long writes stall when the
// leader is killed or paused, and how long it then takes to be ready again.
func BenchmarkLosingTheLeader(b *testing.B) {
	c := startCluster(b, 3)
	ctx, cancel := context.WithCancel(b.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { (&laneLoad{cat: c, shape: emptyRange, txns: 1000, parts: 5}).run(ctx) })

	var killed, paused, restarts []time.Duration
	since := func(t time.Time) time.Duration { return time.Since(t).Round(10 * time.Millisecond) }
	for round := range 12 {
		time.Sleep(*loadFor / 12)
		leader, _ := c.roles()
		began := time.Now()
		if round%2 == 0 {
			c.signal(syscall.SIGSTOP, leader)
			c.put("k", nil)
			paused = append(paused, since(began))
			c.signal(syscall.SIGCONT, leader)
			c.awaitReady(leader)
			continue
		}
		c.kill(leader)
		c.put("k", nil)
		killed, began = append(killed, since(began)), time.Now()
		c.start(leader)
		c.awaitReady(leader)
		restarts = append(restarts, since(began))
	}
	b.Logf("stall after a kill %v, after a pause %v; restarts %v; database %d MB", killed, paused, restarts, c.members[0].status().GetDbSize()/1e6)
}

// BenchmarkRestart logs how long a killed follower takes to be ready under
// load, with recovery and as plain etcd would start it.
func BenchmarkRestart(b *testing.B) {
	c := startCluster(b, 3)
	ctx, cancel := context.WithCancel(b.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { (&laneLoad{cat: c, shape: emptyRange, txns: 1000, parts: 10}).run(ctx) })
	time.Sleep(*loadFor)

	for round := range 2 {
		leader, followers := c.roles()
		p := followers[0]
		c.kill(p)
		p.Unguarded = round%2 == 1
		began := time.Now()
		c.start(p)
		c.await("a start", func() bool { return p.report().Running })
		started := time.Since(began)
		c.awaitReady(p)
		b.Logf("plain etcd=%v: started after %.1f s, ready after %.1f s; database %d MB",
			p.Unguarded, started.Seconds(), time.Since(began).Seconds(), leader.status().GetDbSize()/1e6)
	}
}
