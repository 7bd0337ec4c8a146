package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// Kind names a kind of fault.
type Kind string

// kind says what a fault hits and for how long, and how to cause it.
type kind struct {
	name   Kind
	weight int
	// roles are those from which the target is drawn. With none, it has no target.
	roles []up.Role
	// whole says that it hits every node of the drawn role.
	whole   bool
	longest time.Duration
	// cause returns once the fault has been undone, which it does early if its context ends.
	cause func(n *nemesis, f running) error
}

var (
	anyRole  = []up.Role{up.Broker, up.Broker, up.Compactor, up.Catalog, up.Store}
	linked   = []up.Role{up.Broker, up.Broker, up.Compactor, up.Catalog}
	workers  = []up.Role{up.Broker, up.Broker, up.Compactor}
	brokers  = []up.Role{up.Broker}
	catalogs = []up.Role{up.Catalog}
	stores   = []up.Role{up.Store}
)

// A long pause outlasts every lease, the clients' timeout, and the default grace period with its sweep.
var kinds = append([]kind{
	{"kill", 6, anyRole, false, 8 * time.Second, (*nemesis).kill},
	{"drain", 2, anyRole, false, 4 * time.Second, (*nemesis).drain},
	{"pause", 6, anyRole, false, 40 * time.Second, (*nemesis).pause},
	{"kill-role", 1, anyRole, true, 4 * time.Second, (*nemesis).kill},
	{"pause-role", 1, anyRole, true, 12 * time.Second, (*nemesis).pause},
	{"kill-all", 1, nil, false, time.Second, (*nemesis).killAll},
	{"storm", 1, stores, true, 20 * time.Second, (*nemesis).storm},
	{"store-hang", 1, stores, true, 10 * time.Second, (*nemesis).hangStore},
	{"store-fail", 1, stores, true, 10 * time.Second, (*nemesis).failStore},
	{"empty-disk", 1, catalogs, false, 4 * time.Second, (*nemesis).emptyDisk},
	{"old-disk", 1, catalogs, false, 10 * time.Second, (*nemesis).oldDisk},
	{"isolate", 3, linked, false, 30 * time.Second, partition(isolated)},
	{"mute", 3, linked, false, 30 * time.Second, partition(muted)},
	{"deafen", 3, linked, false, 20 * time.Second, partition(deafened)},
	{"split-catalog", 2, catalogs, false, 30 * time.Second, (*nemesis).splitCatalog},
	{"no-catalog", 2, workers, false, 30 * time.Second, partition(cutFrom(up.Catalog))},
	{"no-store", 2, workers, false, 30 * time.Second, partition(cutFrom(up.Store))},
	{"no-uploads", 2, workers, false, 30 * time.Second, (*nemesis).stopUploads},
	{"client-cut", 2, brokers, false, 15 * time.Second, (*nemesis).cutClients},
	{"lost-replies", 3, brokers, false, 5 * time.Second, (*nemesis).loseReplies},
	{"full-disk", 2, []up.Role{up.Catalog, up.Store}, false, 10 * time.Second, (*nemesis).fullDisk},
	{"twin", 2, []up.Role{up.Compactor}, false, 15 * time.Second, (*nemesis).twin},
	{longCut, 2, brokers, false, 20 * time.Second, (*nemesis).cutPastTheLease},
	{wrongClock, 4, linked, false, 40 * time.Second, (*nemesis).setClock},
	{slowDisk, 2, catalogs, false, 30 * time.Second, (*nemesis).slowDisk},
	{rotDisk, 6, catalogs, false, 10 * time.Second, (*nemesis).rotDisk},
	{damagedDisk, 4, catalogs, false, 2 * time.Second, (*nemesis).damagedDisk},
}, slowKinds...)

// allWays are the parts that a node talks to. The last two call on members of the catalog.
var allWays = []up.Role{up.Store, up.Catalog, clients, up.Broker, up.Compactor}

// slowKinds leave a node working, but badly.
var slowKinds = []kind{
	{"slow-network", 2, linked, false, 30 * time.Second, slowWays(delayed, allWays...)},
	{"slow-to-store", 1, workers, false, 30 * time.Second, slowWays(delayed, up.Store)},
	{"slow-to-catalog", 1, workers, false, 30 * time.Second, slowWays(delayed, up.Catalog)},
	{"slow-to-clients", 1, brokers, false, 15 * time.Second, slowWays(delayed, clients)},
	{"lossy", 1, linked, false, 30 * time.Second, slowWays(lossy, allWays...)},
	{"capped", 1, linked, false, 30 * time.Second, slowWays(capped, allWays...)},
	{"slow-cpu", 1, linked, false, 30 * time.Second, stopping(80*time.Millisecond, 20*time.Millisecond)},
	{"stutter", 1, linked, false, 30 * time.Second, stopping(400*time.Millisecond, 600*time.Millisecond)},
}

// Kinds lists the faults that a run draws from unless it is told otherwise.
func Kinds() (names []Kind) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

const shortestFault = 500 * time.Millisecond

// fault is one step of a schedule.
type fault struct {
	kind       *kind
	at, length time.Duration
	targets    []up.Node
	// aimed faults hit only the one of their targets that is busiest when they begin.
	aimed bool
}

func (f fault) String() string {
	var names []string
	for _, node := range f.targets {
		names = append(names, node.Name)
	}
	return fmt.Sprintf("%s %v for %v", f.kind.name, names, f.length.Round(100*time.Millisecond))
}

// plan draws a schedule, which depends only on the configuration. Faults
// overlap, but not on one node.
func plan(config Config, info up.Info) ([]fault, error) {
	if config.Drill != "" {
		return planDrill(config, info)
	}
	deck, err := deckOf(config, info)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(config.Load.Seed, 0))
	gap := func() time.Duration { return time.Duration((0.2 + 1.6*random.Float64()) * float64(config.MeanGap)) }

	var faults []fault
	busyUntil := map[string]time.Duration{}
	for at := gap(); at < config.Load.Duration; at += gap() {
		f := fault{kind: deck[random.IntN(len(deck))], at: at}
		// Lengths are even on a log scale: short faults find races, and long ones find timeouts.
		longest := min(f.kind.longest, cmp.Or(config.Longest, f.kind.longest))
		f.length = time.Duration(float64(shortestFault) * math.Pow(float64(longest)/float64(shortestFault), random.Float64()))
		if roles := f.kind.roles; roles != nil {
			f.targets = slices.DeleteFunc(info.Role(roles[random.IntN(len(roles))]), func(n up.Node) bool { return busyUntil[n.Name] > at })
			if len(f.targets) == 0 {
				continue
			}
			if !f.kind.whole {
				f.targets = []up.Node{f.targets[random.IntN(len(f.targets))]}
			}
		}
		for _, node := range f.targets {
			busyUntil[node.Name] = at + f.length
		}
		faults = append(faults, f)
	}
	return faults, nil
}

// deckOf has each wanted kind as many times as it weighs.
func deckOf(config Config, info up.Info) (deck []*kind, err error) {
	wanted := config.Kinds
	for _, name := range wanted {
		if known := slices.Concat(Kinds(), attackKinds()); !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no fault %q; choose from %v", name, known)
		}
		if flag := flagLacking(config, name); flag != "" {
			return nil, fmt.Errorf("the fault %q needs %s", name, flag)
		}
	}
	for i := range kinds {
		k := &kinds[i]
		// No system survives the loss of its only disk.
		survivable := !slices.Equal(k.roles, catalogs) || len(info.Role(up.Catalog)) >= 3
		if survivable && flagLacking(config, k.name) == "" && (len(wanted) == 0 || slices.Contains(wanted, k.name)) {
			deck = append(deck, slices.Repeat([]*kind{k}, k.weight)...)
		}
	}
	for i := range attacks {
		if slices.Contains(wanted, attacks[i].name) || slices.Contains(wanted, allAttacks) {
			deck = append(deck, &attacks[i])
		}
	}
	if len(deck) == 0 {
		return nil, errors.New("faults of the catalog need at least three catalog members")
	}
	return deck, nil
}

// flagLacking returns the flag without which a kind cannot be caused, if it was not given.
func flagLacking(config Config, name Kind) string {
	switch {
	case (name == wrongClock || name == slowDisk) && !config.WrongClocks:
		return "--wrong-clocks"
	case name == longCut && !config.Cluster.Secure:
		return "--secure"
	case (name == rotDisk || name == damagedDisk) && config.Damage == nil:
		return "--damage"
	}
	return ""
}
