package catalog

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// witnessTimeout is how long a new connection waits for an older one to answer. It is a part of the time for a dial.
const witnessTimeout = time.Second

// redialRest keeps a proxy that hangs up on every connection from being dialled without a pause.
const redialRest = 100 * time.Millisecond

// Breaks is what the function of that name returns.
func (e *Etcd) Breaks() int64 { return e.links.breaks.Load() }

// links counts breaks.
type links struct {
	members []*etcdMember // complete before the first dial
	breaks  atomic.Int64
}

// admit is for a connection that is made, and has had no call yet.
func (l *links) admit(ctx context.Context) {
	if !l.anotherAnswers(ctx) {
		l.breaks.Add(1)
	}
}

// keepConnected dials a member again as soon as its connection ends, until ctx does. gRPC would wait for the next
// call, which for a follower is seconds away. Members that restart in turn could then all be gone by that time.
func (m *etcdMember) keepConnected(ctx context.Context) {
	for backoff.Sleep(ctx, redialRest) == nil {
		state := m.conn.GetState()
		if state == connectivity.Idle {
			m.conn.Connect()
		}
		m.conn.WaitForStateChange(ctx, state)
	}
}

// anotherAnswers reports whether a connection that was admitted before is still alive. That
// it seems so is not enough: a node that was paused has yet to find out that it is closed.
func (l *links) anotherAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var answered atomic.Bool
	for _, m := range l.members {
		if m.conn.GetState() != connectivity.Ready {
			continue
		}
		asking.Go(func() {
			if _, err := pb.NewMaintenanceClient(m.conn).Status(ctx, &pb.StatusRequest{}); err == nil {
				answered.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return answered.Load()
}

// admitting has links admit each connection, as the last step of its handshake.
type admitting struct {
	credentials.TransportCredentials
	links *links
}

func (a admitting) Clone() credentials.TransportCredentials { return a }

func (a admitting) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := a.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err == nil {
		a.links.admit(ctx)
	}
	return conn, info, err
}

// A lastCheck holds one commit to UnlessBroken. It poses as the call's credentials, since only
// those are consulted after gRPC has chosen a connection and before it sends anything.
type lastCheck struct {
	links   *links
	refused atomic.Bool
}

func (c *lastCheck) option() grpc.CallOption { return grpc.PerRPCCredentials(c) }

func (c *lastCheck) RequireTransportSecurity() bool { return false }

func (c *lastCheck) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	err := CheckUnbroken(ctx, c.links.breaks.Load())
	c.refused.Store(err != nil)
	return nil, err
}
