package catalog

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"
)

// A relay is one of several addresses of an etcd. It stands in for a member.
type relay struct {
	net.Listener
	to       *atomic.Pointer[string]
	accepted chan net.Conn
	frozen   *sync.Mutex // while it is held, no bytes get through
}

type freezable struct {
	to     io.Writer
	frozen *sync.Mutex
}

func (f freezable) Write(b []byte) (int, error) {
	f.frozen.Lock()
	defer f.frozen.Unlock()
	return f.to.Write(b)
}

func startRelay(t *testing.T, to string) relay {
	r := relay{must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Pointer[string]), make(chan net.Conn, 100), new(sync.Mutex)}
	r.to.Store(&to)
	var copying sync.WaitGroup
	pipe := func(dst, src net.Conn) {
		_, _ = io.Copy(freezable{dst, r.frozen}, src)
		dst.Close()
	}
	copying.Go(func() {
		for client, err := r.Accept(); err == nil; client, err = r.Accept() {
			r.accepted <- client
			server := must(net.Dial("tcp", *r.to.Load()))
			copying.Go(func() { pipe(server, client) })
			copying.Go(func() { pipe(client, server) })
		}
	})
	t.Cleanup(func() {
		r.Close()
		copying.Wait()
	})
	return r
}

// restart does to connections what a member's restart would.
func (r relay) restart() {
	for range len(r.accepted) {
		(<-r.accepted).Close()
	}
}

func awaitConnections(t *testing.T, cat *Etcd) {
	for _, m := range cat.links.members {
		for state := m.conn.GetState(); state != connectivity.Ready; state = m.conn.GetState() {
			m.conn.Connect()
			m.conn.WaitForStateChange(t.Context(), state)
		}
	}
}

// awaitRedial returns once a restarted relay's member is connected again.
func (r relay) awaitRedial(t *testing.T, cat *Etcd) {
	for len(r.accepted) == 0 {
		awaitConnections(t, cat)
		read(t, cat, everything)
	}
	awaitConnections(t, cat)
}

func TestOnlyARestartOfAllMembersIsABreak(t *testing.T) {
	server := startEtcd(t).Clients[0].Addr().String()
	a, b := startRelay(t, server), startRelay(t, server)
	cat := must(Dial(EtcdConfig{Endpoints: []string{a.Addr().String(), b.Addr().String()}}))
	defer cat.Close()
	awaitConnections(t, cat)
	unbroken := UnlessBroken(t.Context(), Breaks(cat))

	for _, r := range []relay{a, b, a} {
		r.restart()
		r.awaitRedial(t, cat)
	}
	if err := CheckUnbroken(unbroken, Breaks(cat)); err != nil {
		t.Errorf("after restarts in turn: %v", err)
	}

	b.frozen.Lock() // its connection seems open, as to a node that was paused
	a.restart()
	b.restart()
	b.frozen.Unlock()
	a.awaitRedial(t, cat)
	b.awaitRedial(t, cat)
	if _, err := cat.Commit(unbroken, Txn{Then: []Op{Put("late", nil)}}); !errors.Is(err, ErrBroken) {
		t.Errorf("a commit from before the restart got %v", err)
	}
	wantItems(t, read(t, cat, everything))
}

// A node that waited for its next probe could find all members restarted by then, and would have to verify the catalog again.
func TestAMemberIsDialledAgainWithoutACall(t *testing.T) {
	r := startRelay(t, startEtcd(t).Clients[0].Addr().String())
	links := new(links)
	m := must(dialMember(r.Addr().String(), EtcdConfig{}, links))
	defer m.conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var dialling sync.WaitGroup
	defer dialling.Wait()
	defer cancel()
	dialling.Go(func() { m.keepConnected(ctx) })

	for range 3 {
		select {
		case conn := <-r.accepted:
			for state := m.conn.GetState(); state != connectivity.Ready && m.conn.WaitForStateChange(ctx, state); {
				state = m.conn.GetState()
			}
			conn.Close()
		case <-ctx.Done():
			t.Fatal("the member was not dialled")
		}
	}
}
