package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/node/clock"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var (
	calmCatalog = catalog.Faults{Latency: 3 * time.Millisecond}
	calmStore   = objstore.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 150 * time.Millisecond}

	errDead = errors.New("the process is dead")
)

// A process is one life of a broker or compactor. Goroutines cannot be stopped
// or killed, so faults act at its doors: a paused process gets nothing in or
// out while its timers run on, and nothing that a dead one does has any effect.
type process struct {
	world *world
	name  string
	stop  context.CancelFunc
	ended chan struct{}

	catalog *catalog.Faulty
	store   *objstore.Faulty
	clock   *clock.Clock
	ports   map[string]*port

	dead                       atomic.Bool
	skew                       atomic.Int64 // of its time of day
	frozen, noStore, noCatalog gate
	noPuts, noGets             gate
	fromClients, towardClients gate
	fromPeers, towardPeers     gate

	mu    sync.Mutex
	cuts  int
	traps []*trap
	peers []*conn // an end of each connection between its writer or sequencer and another's
}

// A trap springs just before or just after one call to the catalog or the store.
type trap struct {
	call   string // a prefix of what at is given
	skip   int
	after  bool
	spring func()
}

func (w *world) newProcess(name string, seed uint64) *process {
	p := &process{
		world: w, name: name, ended: make(chan struct{}),
		catalog: catalog.NewFaulty(w.link, seed, calmCatalog), store: objstore.NewFaulty(w.nodesStore(), seed),
	}
	p.ports = map[string]*port{kafkaPort: newPort(&p.fromClients, &p.towardClients), httpPort: newPort(&p.fromClients, &p.towardClients)}
	p.catalog.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (result catalog.Result, err error) {
		if p.around("commit", func() { result, err = send() }) != nil {
			return catalog.Result{}, fmt.Errorf("%w: %w", catalog.ErrUnknown, errDead)
		}
		return result, err
	})
	p.clock = p.newClock()
	p.store.SetFaults(calmStore)
	p.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) (err error) {
		if err := p.noStore.pass(ctx); err != nil {
			return err
		}
		if way := map[objstore.Op]*gate{objstore.OpPut: &p.noPuts, objstore.OpGet: &p.noGets}[c.Op]; way != nil {
			if err := way.pass(ctx); err != nil {
				return err
			}
		}
		if err := p.around(string(c.Op)+" "+c.Name, func() { err = do() }); err != nil {
			return err
		}
		return err
	})
	return p
}

// around makes a call unless the process dies first. It ignores the caller's
// context, as a request does that has already left.
func (p *process) around(call string, do func()) error {
	if err := p.at(call, false); err != nil {
		return err
	}
	p.world.calls.Add(1)
	do()
	return p.at(call, true)
}

func (p *process) at(call string, after bool) error {
	if t := p.sprung(call, after); t != nil {
		t.spring()
	}
	_ = p.frozen.pass(context.Background())
	if p.dead.Load() {
		return errDead
	}
	return nil
}

func (p *process) sprung(call string, after bool) *trap {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.traps {
		if t.after == after && strings.HasPrefix(call, t.call) {
			if t.skip--; t.skip == -1 {
				return t
			}
		}
	}
	return nil
}

// arm sets a trap. disarm reports whether it has sprung.
func (p *process) arm(t *trap) (disarm func() bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.traps = append(p.traps, t)
	return func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		sprung := t.skip < 0
		t.skip = -1
		return sprung
	}
}

func (p *process) cutCatalog() (heal func()) {
	count := func(by int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.cuts += by
		p.catalog.CutOff(p.cuts > 0)
	}
	count(1)
	return all(p.noCatalog.shut(), func() { count(-1) })
}

func (p *process) pause() (resume func()) {
	return all(p.frozen.shut(), p.cutCatalog(), p.noStore.shut(), p.fromClients.shut(), p.towardClients.shut(), p.fromPeers.shut(), p.towardPeers.shut())
}

// dialPeer connects p's writer to another broker's sequencer. The faults of either process act on that.
func (p *process) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	dialed, err := p.world.brokerDialer(p)(ctx, address)
	if err != nil {
		return nil, err
	}
	c, _ := dialed.(*conn)
	host, _, _ := net.SplitHostPort(address)
	p.addPeer(c)
	for _, n := range p.world.brokers() {
		if n.name == host {
			n.process().addPeer(c.peer)
		}
	}
	if p.world.isOdd(host) != p.world.isOdd(p.name) {
		for _, end := range []*conn{c, c.peer} {
			end.change(func() { end.gates = append(end.gates, &p.world.rift) })
		}
	}
	return c, nil
}

// addPeer takes p's own end of a connection.
func (p *process) addPeer(c *conn) {
	c.change(func() { c.gates = append(c.gates, &p.fromPeers) })
	c.peer.change(func() { c.peer.gates = append(c.peer.gates, &p.towardPeers) })
	p.mu.Lock()
	p.peers = append(p.peers, c)
	p.mu.Unlock()
	if p.dead.Load() {
		p.resetPeers()
	}
}

func (p *process) resetPeers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.peers {
		c.reset()
	}
	p.peers = nil
}

func (p *process) kill() {
	p.dead.Store(true)
	p.closePorts()
	p.stop()
}

func (p *process) closePorts() {
	for _, port := range p.ports {
		_ = port.Close()
		port.reset()
	}
	p.resetPeers()
}

// newClock has the store and the catalog tell the true time, whatever the process's own clock says.
func (p *process) newClock() *clock.Clock {
	witness := func(name string, reach *gate) clock.Witness {
		return clock.Witness{Name: name, Machine: name, Ask: func(ctx context.Context) (time.Time, error) {
			time.Sleep(hop)
			err := reach.pass(ctx)
			return time.Now().Truncate(time.Second), err
		}}
	}
	return clock.New(clock.Config{
		Own:       func() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) },
		Witnesses: []clock.Witness{witness("store", &p.noStore), witness("catalog", &p.noCatalog)}, Logger: p.logger(),
	})
}

// catalogDoor adds what catalog.Faulty's hook does not reach.
type catalogDoor struct {
	*catalog.Faulty
	p *process
}

func (d catalogDoor) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (view catalog.View, err error) {
	if err := d.p.around("read", func() { view, err = d.Faulty.Read(ctx, at, ranges...) }); err != nil {
		time.Sleep(time.Millisecond)
		return catalog.View{}, err
	}
	return view, err
}

// Announce leaves a dead process's key in place until its lease runs out.
func (d catalogDoor) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	lease, revoke := context.WithCancel(context.WithoutCancel(ctx))
	defer revoke()
	context.AfterFunc(ctx, func() {
		if d.p.dead.Load() {
			time.Sleep(ttl)
		}
		revoke()
	})
	if !d.p.dead.Load() {
		d.Faulty.Announce(lease, key, value, ttl)
	}
}

func all(steps ...func()) func() {
	return func() {
		for _, step := range steps {
			step()
		}
	}
}
