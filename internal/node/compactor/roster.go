package compactor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// MemberPrefix is followed by the name of each working compactor.
	MemberPrefix = "compactors/"
	// weightPrefix is followed by a band, and holds its work in bytes a second, in
	// decimal. It is only a hint, so a value that does not parse is left out.
	weightPrefix = "weights/"

	// memberTTL is how long a dead or paused compactor keeps its bands.
	memberTTL = 3 * time.Second

	// minWeight is what a band costs by merely being looked after.
	minWeight = 256 << 10
	// A new weight is published only if it is this many times more or less than the old.
	weightChange = 1.25
)

// A roster is this compactor's view of who does what.
type roster struct {
	name    string
	cluster *cluster.Cluster
	topics  *topic.Registry
	mirrors []*catalog.Mirror
	// Each of these has an element if the duties may have changed.
	wakeBands, wakeMover chan struct{}

	mu      sync.Mutex
	members []string
	drained map[string]bool
	reports map[string]storedReport
	plan    crew.Plan
	planned catalog.Revision
	weights map[index.Band]int64
	paused  map[topic.ID]bool
	set     *topic.Set   // that inUse and current are of
	inUse   []index.Band // those that have partitions
	current *duties      // nil if it is out of date
}

type storedReport struct {
	crew.Report
	value []byte
}

// duties are the roster at one moment. They never change.
type duties struct {
	crew.View
	planned catalog.Revision // of the Plan
	owners  map[index.Band]string
	fittest []string
}

func newRoster(name string, cat catalog.Reader, c *cluster.Cluster, topics *topic.Registry) *roster {
	r := &roster{name: name, cluster: c, topics: topics, wakeBands: make(chan struct{}, 1), wakeMover: make(chan struct{}, 1)}
	change := func(apply func()) {
		r.mu.Lock()
		defer r.mu.Unlock()
		apply()
		r.current = nil
		wake.Notify(r.wakeBands)
		wake.Notify(r.wakeMover)
	}
	follow := func(keys catalog.Range, set func([]catalog.Item)) {
		observe := func(items []catalog.Item) { change(func() { set(items) }) }
		r.mirrors = append(r.mirrors, catalog.NewMirror(cat, catalog.MirrorConfig{Range: keys, Hint: true, OnChange: observe}))
	}
	setDrained := func(drained map[string]bool) { change(func() { r.drained = drained }) }
	r.mirrors = append(r.mirrors, health.Follow(cat, string(nodestats.Compactor), setDrained))
	follow(catalog.Prefix(MemberPrefix), r.setMembers)
	follow(catalog.Prefix(crew.Prefix), r.setCrew)
	follow(catalog.Prefix(weightPrefix), r.setWeights)
	follow(catalog.Prefix(index.PausePrefix), r.setPaused)
	return r
}

// Await reads the roster for the first time. It fails only if ctx ends.
func (r *roster) Await(ctx context.Context) error {
	var wg sync.WaitGroup
	for _, mirror := range r.mirrors {
		wg.Go(func() { _ = mirror.Await(ctx) })
	}
	wg.Wait()
	return ctx.Err()
}

// Run follows the catalog until ctx ends.
func (r *roster) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for _, mirror := range r.mirrors {
		wg.Go(func() { mirror.Run(ctx) })
	}
	wg.Wait()
}

func (r *roster) setMembers(items []catalog.Item) {
	r.members = nil
	for _, item := range items {
		r.members = append(r.members, strings.TrimPrefix(item.Key, MemberPrefix))
	}
}

// setCrew decodes only what has changed.
func (r *roster) setCrew(items []catalog.Item) {
	reports := map[string]storedReport{}
	var plan catalog.Item
	for _, item := range items {
		if item.Key == crew.PlanKey {
			plan = item
		}
		name, isReport := strings.CutPrefix(item.Key, crew.ReportPrefix)
		if !isReport {
			continue
		}
		if old, known := r.reports[name]; known && bytes.Equal(old.value, item.Value) {
			reports[name] = old
		} else if report, ok := crew.DecodeReport(item.Value); ok {
			reports[name] = storedReport{report, item.Value}
		}
	}
	r.reports = reports
	if plan.Revision != r.planned {
		r.plan = crew.DecodePlan(plan.Value)
		r.planned = plan.Revision
	}
}

func (r *roster) setWeights(items []catalog.Item) {
	r.weights = map[index.Band]int64{}
	for _, item := range items {
		band, err1 := strconv.ParseUint(strings.TrimPrefix(item.Key, weightPrefix), 16, 32)
		weight, err2 := strconv.ParseInt(string(item.Value), 10, 36)
		if err1 == nil && err2 == nil {
			r.weights[index.Band(band)] = weight
		}
	}
}

func (r *roster) setPaused(items []catalog.Item) {
	r.paused = map[topic.ID]bool{}
	for _, item := range items {
		if id, err := index.TopicOf(item.Key); err == nil {
			r.paused[id] = true
		}
	}
}

// duties returns the newest. They are the same pointer for as long as nothing changes.
func (r *roster) duties() *duties {
	set := r.topics.Current()
	r.mu.Lock()
	defer r.mu.Unlock()
	if set != r.set {
		r.set = set
		r.inUse = nil
		for _, id := range set.LanesInUse() {
			r.inUse = append(r.inUse, index.BandOf(id))
		}
		r.inUse = slices.Compact(r.inUse)
		r.current = nil
	}
	if r.current == nil {
		view := crew.View{Plan: r.plan, Weights: map[index.Band]int64{}, Members: r.working()}
		for _, band := range r.inUse {
			view.Weights[band] = max(r.weights[band], minWeight)
		}
		r.current = &duties{View: view, planned: r.planned, owners: view.Owners(), fittest: view.Fittest()}
	}
	return r.current
}

// working leaves out the members that are drained, and those that have yet to report, unless that is all of them.
func (r *roster) working() map[string]crew.Report {
	names := r.members
	for _, unfit := range []func(string) bool{
		func(name string) bool { return r.drained[name] },
		func(name string) bool { return r.reports[name].value == nil },
	} {
		if fit := slices.DeleteFunc(slices.Clone(names), unfit); len(fit) > 0 {
			names = fit
		}
	}
	reports := map[string]crew.Report{}
	for _, name := range names {
		reports[name] = r.reports[name].Report
	}
	return reports
}

// heldByAnother reports whether a member that runs has yet to say that it has let go of a band.
func (r *roster) heldByAnother(band index.Band) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.members, func(name string) bool {
		return name != r.name && slices.Contains(r.reports[name].Bands, band)
	})
}

// hasReported reports whether the catalog is known to have any report of this compactor's.
func (r *roster) hasReported() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reports[r.name].value != nil
}

// departed returns the compactors that have left a report behind.
func (r *roster) departed() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.reports)), func(name string) bool { return slices.Contains(r.members, name) })
}

// avoided returns why each member that gets no work gets none. Only a few of the fittest tell.
func (r *roster) avoided() map[string]string {
	const tellers = 3
	d := r.duties()
	if !slices.Contains(d.fittest[:min(len(d.fittest), tellers)], r.name) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	reasons := map[string]string{}
	for _, name := range r.members {
		switch report := r.reports[name]; {
		case r.drained[name]:
			reasons[name] = health.DrainedReason
		case report.value != nil && report.Share == 0:
			reasons[name] = "fold"
		}
	}
	return reasons
}

func (r *roster) isDrained() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.drained[r.name]
}

// OwnsBand reports whether this compactor should fold and merge a band.
func (r *roster) OwnsBand(band index.Band) bool { return r.duties().owners[band] == r.name }

// OwnsTable reports whether this compactor should commit a table.
func (r *roster) OwnsTable(t *topic.Topic) bool {
	r.mu.Lock()
	paused := r.paused[t.ID]
	r.mu.Unlock()
	return !paused && r.OwnsBand(index.FirstBand(t))
}

// Owns reports whether this compactor should do the job that key names.
func (r *roster) Owns(key string) bool {
	fittest := r.duties().fittest
	return len(fittest) > 0 && rank(fittest, key)[0] == r.name
}

// rank returns the members in key's order of preference, by rendezvous hashing.
func rank(members []string, key string) []string {
	scores := make(map[string]uint64, len(members))
	for _, member := range members {
		h := fnv.New64a()
		h.Write([]byte(member + "/" + key))
		// FNV alone ranks names that differ in one digit in much the same order for every key.
		x := h.Sum64()
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		scores[member] = x ^ x>>31
	}
	return slices.SortedFunc(slices.Values(members), func(a, b string) int {
		return cmp.Or(cmp.Compare(scores[a], scores[b]), cmp.Compare(a, b))
	})
}

// isEmpty reports whether no compactor is working.
func (r *roster) isEmpty() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.members) == 0
}

// publish tells the others of bands whose rates have changed much.
func (r *roster) publish(ctx context.Context, rates map[index.Band]int64) {
	var txn catalog.Txn
	r.mu.Lock()
	for band, rate := range rates {
		ratio := float64(max(rate, minWeight)) / float64(max(r.weights[band], minWeight))
		if math.Max(ratio, 1/ratio) >= weightChange && len(txn.Then) < catalog.MaxOps {
			txn.Then = append(txn.Then, catalog.Put(fmt.Sprintf("%s%08x", weightPrefix, uint32(band)), strconv.AppendInt(nil, rate, 10)))
		}
	}
	r.mu.Unlock()
	if len(txn.Then) > 0 {
		_, _ = r.cluster.Commit(ctx, cluster.NoObjects, txn) // if it fails, the next measurement tries again
	}
}
