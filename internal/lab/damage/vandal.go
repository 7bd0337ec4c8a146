package damage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// repairPause is the time between two repairs.
	repairPause = 2 * time.Second
	// headStart is how long damage at rest goes on during a repair. That looks again
	// whenever it finds more, so it would never end, and the tables would stand still.
	headStart = 5 * time.Second
	// longestWait is the most that a segment or table file waits to be put back.
	longestWait = 6 * time.Second
	// listEvery is the time between two listings of the bucket.
	listEvery = 500 * time.Millisecond
	// freshTime is how long an object counts as new. Most older ones only wait for the sweep.
	freshTime = 3 * time.Second
	// callTimeout bounds a call to the store, which other faults may have stopped.
	callTimeout = 5 * time.Second
	// sparedMarks keeps some in the bucket. Without any, all nodes stop until a repair, which has a test of its own.
	sparedMarks = 3
	// maxDoomed bounds the objects that wait to be given up. Each stops its tables.
	maxDoomed      = 4
	maxObjectBytes = 16 << 20
	retryPause     = 500 * time.Millisecond
)

// Config describes the damage of one run.
type Config struct {
	// Store and Catalog are the cluster's, with no damage on the way to them.
	Store   objstore.Store
	Catalog catalog.Reader
	Seed    uint64
	// Every is the average time between two faults at rest, and between two in reads.
	Every time.Duration
	// Kinds are the objects to damage. Empty means all.
	Kinds []Kind
	// AcceptLoss leaves some of the damaged segments and table files as they are, and
	// has their events given up. Otherwise they are all put back.
	AcceptLoss bool
	// Repair runs `tarn repair`, and returns its line of JSON.
	Repair func(ctx context.Context, acceptLoss bool) ([]byte, error)

	Violate func(promise verify.Promise, format string, args ...any)
	Note    func(format string, args ...any)
}

// A Vandal causes the damage, and remembers what was there before.
type Vandal struct {
	config Config

	mu      sync.Mutex
	random  *rand.Rand
	objects map[string]*victim // by name: all that it has damaged at rest
	armed   map[Kind]Harm      // for the next read of each kind
	listed  map[Kind][]listed  // the oldest first
	// sparing says that a loss is being accepted. Whatever events are out of reach
	// then are given up, so only those that are meant to be may be.
	sparing   bool
	repairing time.Time // since when; zero between repairs
	doomed    int       // objects damaged for good since the last repair that left none
	report    Report
	losses    losses
}

// listed is an object, and when it was first seen.
type listed struct {
	name  string
	since time.Time
}

// A victim is an object that was damaged at rest.
type victim struct {
	kind     Kind
	original []byte
	// forGood says that it will not be put back, whatever comes of that.
	forGood bool
	damaged bool // and not put back since
	deleted bool // that was the damage
}

// A Report counts what was done.
type Report struct {
	// Faults has the counts by place and kind, such as "read manifest", and then by harm.
	Faults   map[string]map[Harm]int `json:"faults"`
	Repairs  int                     `json:"repairs"`
	Repaired int                     `json:"mended_by_repair"`
	// Underivable counts the checkpoints that were put back because a repair could not do without them.
	Underivable   int   `json:"checkpoints_put_back"`
	LostEvents    int64 `json:"events_given_up"`
	LostProducers int   `json:"producer_states_given_up"`
}

// New returns a Vandal that has done nothing yet.
func New(config Config) (*Vandal, error) {
	for _, kind := range config.Kinds {
		if !slices.Contains(Kinds, kind) {
			return nil, fmt.Errorf("there is no kind of object %q; choose from %v", kind, Kinds)
		}
	}
	if config.Every <= 0 {
		return nil, errors.New("the time between two faults must be positive")
	}
	if len(config.Kinds) == 0 {
		config.Kinds = Kinds
	}
	return &Vandal{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 2)),
		objects: map[string]*victim{}, armed: map[Kind]Harm{}, listed: map[Kind][]listed{},
		report: Report{Faults: map[string]map[Harm]int{}}, losses: newLosses(),
	}, nil
}

// Run damages and repairs until traffic ends. It then waits for healed, which
// must be closed once no other fault is left, and repairs for good.
func (v *Vandal) Run(ctx, traffic context.Context, healed <-chan struct{}) {
	var beside, strikes sync.WaitGroup
	defer beside.Wait()
	// A repair is not cut off when the traffic ends, or its report would be lost.
	bounded, giveUp := context.WithCancel(ctx)
	defer giveUp()
	beside.Go(func() {
		<-healed
		sleep(bounded, timeout)
		giveUp()
	})
	if v.config.AcceptLoss {
		beside.Go(func() { v.followEntries(bounded) })
	}
	strikes.Go(func() { v.armReads(traffic) })
	strikes.Go(func() { v.followObjects(traffic) })
	strikes.Go(func() {
		for sleep(traffic, v.gap()) {
			if name := v.choose(); name != "" {
				strikes.Go(func() { v.strike(traffic, name) })
			}
		}
	})

	for sleep(traffic, repairPause) {
		_ = v.repairOnce(bounded) // new damage keeps coming
	}
	strikes.Wait()
	sleep(bounded, callTimeout) // a slow attempt at the last damage may still land
	<-healed
	if err := v.repairForGood(bounded); err != nil && ctx.Err() == nil {
		v.config.Violate(Repairable, "after the last fault: %v", err)
	}
}

func sleep(ctx context.Context, d time.Duration) bool { return backoff.Sleep(ctx, d) == nil }

// gap returns the time until the next fault.
func (v *Vandal) gap() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return 1 + time.Duration(2*v.random.Float64()*float64(v.config.Every))
}

// followObjects keeps listing the bucket until ctx ends.
func (v *Vandal) followObjects(ctx context.Context) {
	seen := map[string]time.Time{}
	for sleep(ctx, listEvery) {
		byKind, now := map[Kind][]listed{}, time.Now()
		for object, err := range v.config.Store.List(ctx, "") {
			if err != nil {
				break
			}
			if kind := KindOf(object.Name); object.Size <= maxObjectBytes && slices.Contains(v.config.Kinds, kind) {
				if seen[object.Name].IsZero() {
					seen[object.Name] = now
				}
				byKind[kind] = append(byKind[kind], listed{object.Name, seen[object.Name]})
			}
		}
		for _, objects := range byKind {
			slices.SortStableFunc(objects, func(a, b listed) int { return a.since.Compare(b.since) })
		}
		v.mu.Lock()
		v.listed = byKind
		v.mu.Unlock()
	}
}

// choose reserves an object that is sound, or returns "".
func (v *Vandal) choose() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.repairing.IsZero() && time.Since(v.repairing) > headStart {
		return ""
	}
	usable := func(kind Kind) bool {
		v.listed[kind] = slices.DeleteFunc(v.listed[kind], func(o listed) bool { return v.objects[o.name] != nil })
		spared := v.sparing && (kind.holdsEvents() || kind == Checkpoint)
		lastMarks := kind == Mark && len(v.listed[kind]) <= sparedMarks
		return len(v.listed[kind]) > 0 && !spared && !lastMarks
	}
	kind := pick(v.random, v.config.Kinds)
	if !usable(kind) {
		// There are always segments. If they took the turns of the rare kinds, no table would move.
		others := slices.DeleteFunc(slices.Clone(v.config.Kinds), func(k Kind) bool { return k == Segment || !usable(k) })
		if len(others) == 0 {
			return ""
		}
		kind = pick(v.random, others)
	}
	objects := v.listed[kind]
	if newest := objects[len(objects)-1].since; v.random.IntN(4) > 0 {
		objects = objects[slices.IndexFunc(objects, func(o listed) bool { return newest.Sub(o.since) < freshTime }):]
	}
	name := pick(v.random, objects).name
	forGood := kind.holdsEvents() && v.config.AcceptLoss && v.doomed < maxDoomed && v.random.IntN(2) == 0
	if forGood {
		v.doomed++
	}
	v.objects[name] = &victim{kind: kind, forGood: forGood}
	return name
}

// strike damages an object. If that cannot be derived, it puts it back after a
// while, or when traffic ends.
func (v *Vandal) strike(traffic context.Context, name string) {
	ctx := context.WithoutCancel(traffic)
	target, wait := v.spoilObject(ctx, name, harms)
	if target != nil && target.kind == Segment && target.forGood {
		v.loseCopies(ctx, name)
	}
	if target != nil && target.kind.holdsEvents() && !target.forGood {
		sleep(traffic, wait)
		_ = v.putBack(ctx, name) // or else it is done after a repair
	}
}

// loseCopies removes the other copies of a segment for good. With one left, no event would be lost.
func (v *Vandal) loseCopies(ctx context.Context, name string) {
	looking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	others, _ := copies.Others(looking, v.config.Store, name) // one that it misses stays sound
	for _, second := range others {
		v.mu.Lock()
		isFree := v.objects[second] == nil
		if isFree {
			v.objects[second] = &victim{kind: Segment, forGood: true}
		}
		v.mu.Unlock()
		if isFree {
			v.spoilObject(ctx, second, []Harm{Lose})
		}
	}
}

func (v *Vandal) spoilObject(ctx context.Context, name string, harms []Harm) (target *victim, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	original, err := v.config.Store.Get(ctx, name, objstore.Whole)
	if err != nil {
		return nil, 0 // it has been swept, or the store is away
	}
	v.mu.Lock()
	target = v.objects[name]
	target.original, target.damaged = append([]byte{}, original...), true
	harm := pick(v.random, harms)
	target.deleted = harm == Lose
	spoilt := harm.apply(original, v.random)
	wait = time.Duration(v.random.Int64N(int64(longestWait)))
	v.mu.Unlock()

	if harm == Lose {
		err = v.config.Store.Delete(ctx, name)
	} else {
		err = v.config.Store.Put(ctx, name, spoilt)
	}
	// A call that failed may have acted, so the object stays a victim, uncounted.
	v.config.Note("damage: %s %s (for good: %v, error: %v)", harm, name, target.forGood, err)
	if err == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.count("stored", target.kind, harm)
	}
	return target, wait
}

// putBack undoes the damage to an object, as from a bucket's versions.
func (v *Vandal) putBack(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	original, _ := v.Original(name)
	if err := v.config.Store.Put(ctx, name, original); err != nil {
		return err
	}
	v.config.Note("damage: put back %s", name)
	v.mu.Lock()
	defer v.mu.Unlock()
	target := v.objects[name]
	if target.kind == Checkpoint && target.damaged {
		v.report.Underivable++
	}
	target.damaged = false
	return nil
}

// count is called with the lock held.
func (v *Vandal) count(place string, kind Kind, harm Harm) {
	what := place + " " + string(kind)
	if v.report.Faults[what] == nil {
		v.report.Faults[what] = map[Harm]int{}
	}
	v.report.Faults[what][harm]++
}

// HasDeleted reports whether the run has deleted an object. It may have put it back since.
func (v *Vandal) HasDeleted(name string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	target := v.objects[name]
	return target != nil && target.deleted
}

// Original returns what an object held before it was damaged at rest, if it was.
func (v *Vandal) Original(name string) ([]byte, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if target := v.objects[name]; target != nil && target.original != nil {
		return target.original, true
	}
	return nil, false
}

// Get is how the checker reads a table's files: as Tarn wrote them. So it judges
// whatever Tarn has built on damaged bytes, and not those bytes themselves.
func (v *Vandal) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := v.config.Store.Get(ctx, name, objstore.Whole)
	// Asking afterwards covers damage that was done during the read.
	if original, ok := v.Original(name); ok {
		return slices.Clone(original), nil
	}
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, verify.ErrMissing
	}
	return data, err
}

// Total is the number of faults.
func (r Report) Total() (n int) {
	for _, byHarm := range r.Faults {
		for _, count := range byHarm {
			n += count
		}
	}
	return n
}

// Summary is the report for people.
func (r Report) Summary() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d faults of damage in objects (flipped, truncated, lost):\n", r.Total())
	for _, kind := range Kinds {
		stored, read := r.Faults["stored "+string(kind)], r.Faults["read "+string(kind)]
		if len(stored)+len(read) > 0 {
			fmt.Fprintf(&b, "  %-14s stored %4d %4d %4d   read %4d %4d %4d\n", kind,
				stored[Flip], stored[Truncate], stored[Lose], read[Flip], read[Truncate], read[Lose])
		}
	}
	fmt.Fprintf(&b, "%d repairs fixed %d things, and needed %d checkpoints put back\n", r.Repairs, r.Repaired, r.Underivable)
	fmt.Fprintf(&b, "given up: %d events, and producer state %d times\n", r.LostEvents, r.LostProducers)
	return b.String()
}
