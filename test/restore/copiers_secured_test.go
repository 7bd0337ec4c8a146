package restore

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// cables carry what brokers and compactors send to other nodes. One that is cut holds the bytes, and delivers them late.
type cables struct {
	t     *testing.T
	gates sync.Map // a *sync.RWMutex for each node and role that it calls
	known sync.Map
}

func (w *cables) gate(from, role string) *sync.RWMutex {
	gate, _ := w.gates.LoadOrStore(from+" "+role, new(sync.RWMutex))
	return gate.(*sync.RWMutex)
}

func (w *cables) detour(from, to, address string) string {
	if !strings.HasPrefix(from, "broker") && !strings.HasPrefix(from, "compactor") {
		return address
	}
	if near, has := w.known.Load(from + address); has {
		return near.(string)
	}
	role, _, _ := strings.Cut(to, "-")
	gate, listener := w.gate(from, role), must(net.Listen("tcp", "127.0.0.1:0"))
	w.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far, gate)
			go carry(far, near, gate)
		}
	}()
	w.known.Store(from+address, listener.Addr().String())
	return listener.Addr().String()
}

type gated struct {
	net.Conn
	gate *sync.RWMutex
}

func (g gated) Write(data []byte) (int, error) {
	g.gate.RLock()
	conn := g.Conn
	g.gate.RUnlock()
	return conn.Write(data)
}

func carry(from, to net.Conn, gate *sync.RWMutex) {
	defer to.Close()
	_, _ = io.Copy(gated{to, gate}, from) // either end may die
}

// cutOff parts each broker and compactor in turn from the catalog, the store or both. Clients still reach it.
func (k *copiers) cutOff(w *cables, random *rand.Rand) {
	for _, node := range workers(k.c) {
		roles := [][]string{{"catalog"}, {"store"}, {"catalog", "store"}}[random.IntN(3)]
		length := time.Duration(3+random.IntN(22)) * time.Second
		k.t.Logf("%s: %s is cut off from %v for %v", time.Now().Format(time.TimeOnly), node, roles, length)
		for _, role := range roles {
			w.gate(node, role).Lock()
		}
		time.Sleep(length)
		for _, role := range roles {
			w.gate(node, role).Unlock()
		}
	}
}

var copiersRights = [][]string{
	{"write", "--topic", "right"},
	{"write", "--transactional-id", "*"},
	{"read", "--group", "*"},
	{"read", "--topic", "input"},
	{"write", "--topic", "left"},
}

// revoke takes each right away for a while, amid transactions.
func (k *copiers) revoke() {
	for _, right := range copiersRights[:4] {
		k.c.Run(slices.Concat([]string{"acl", "delete", "copier"}, right[1:])...)
		time.Sleep(3 * time.Second)
		k.c.Run(slices.Concat([]string{"acl", "allow", "copier"}, right)...)
		k.awaitCommits()
	}
}

func TestStockClientsCopyExactlyOnceOnASecuredCluster(t *testing.T) {
	tier.Long(t)
	commands := copierCommands(t)
	for name, faults := range map[string]func(*copiers, *cables, *rand.Rand){
		"cut-offs": func(k *copiers, w *cables, random *rand.Rand) {
			k.cutOff(w, random)
			k.awaitCommits()
			k.loseTheCatalog()
		},
		"revocations": func(k *copiers, _ *cables, random *rand.Rand) {
			k.revoke()
			k.c.Kill("catalog-0")
			k.c.Restart("catalog-0")
			k.strike(random, 3)
			k.awaitCommits()
			k.putTheCatalogBack()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := &cables{t: t}
			c := harness.Start(t, harness.Options{Secure: true, Brokers: 3, Compactors: 2, Detour: w.detour})
			user := c.AddUser("copier")
			t.Setenv("COPIER_CA", user.CA)
			t.Setenv("COPIER_PASSWORD", user.Password)
			for _, right := range copiersRights {
				c.Run(slices.Concat([]string{"acl", "allow", "copier"}, right)...)
			}
			c.Run("group", "alter", "java", "--config", "commit.durability=catalog")
			defer c.Feed("load", 32).Flow(500)()
			copyThroughFaults(t, c, commands, func(k *copiers) { faults(k, w, rand.New(rand.NewPCG(7, 1))) })
		})
	}
}
