package catalog

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
)

// loginTimeout allows for etcd's bcrypt, which is slow on purpose.
const loginTimeout = 10 * time.Second

// renewedTLS asks for its settings at each handshake, so that they can change.
type renewedTLS struct {
	credentials.TransportCredentials
	config func() *tls.Config
}

func (r renewedTLS) Clone() credentials.TransportCredentials { return r }

func (r renewedTLS) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.config()).ClientHandshake(ctx, authority, socket)
}

// An etcdLogin gives one member's calls the token of an etcd user.
type etcdLogin struct {
	token atomic.Pointer[string]
	renew *Fresh[*string]
}

func newEtcdLogin(user, password string, m *etcdMember) *etcdLogin {
	l := new(etcdLogin)
	l.renew = NewFresh(func(ctx context.Context) (*string, error) {
		if token := l.token.Load(); token != nil {
			return token, nil
		}
		// It outlasts a caller that gives up, so that the next one finds a token.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loginTimeout)
		defer cancel()
		reply, err := pb.NewAuthClient(m.conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
		if err != nil {
			return nil, err
		}
		l.token.Store(&reply.Token)
		return &reply.Token, nil
	})
	return l
}

func (l *etcdLogin) attach(ctx context.Context) (_ context.Context, token *string, err error) {
	if token = l.token.Load(); token == nil {
		if token, err = l.renew.Get(ctx); err != nil {
			return ctx, nil, err
		}
	}
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token), token, nil
}

// unary sends a call again if its token has lapsed. That is safe even for a
// commit, which etcd refuses in these ways only without applying it.
func (l *etcdLogin) unary(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	if _, login := req.(*pb.AuthenticateRequest); login {
		return invoke(ctx, method, req, reply, conn, opts...)
	}
	for again := true; ; again = false {
		signed, token, err := l.attach(ctx)
		if err != nil {
			return err
		}
		err = invoke(signed, method, req, reply, conn, opts...)
		if !slices.Contains([]error{rpctypes.ErrInvalidAuthToken, rpctypes.ErrAuthOldRevision}, rpctypes.Error(err)) {
			return err
		}
		if l.token.CompareAndSwap(token, nil); !again {
			return err
		}
	}
}

// stream leaves a lapsed token to be found by the read that comes before each watch.
func (l *etcdLogin) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	signed, _, err := l.attach(ctx)
	if err != nil {
		return nil, err
	}
	return open(signed, desc, conn, method, opts...)
}
