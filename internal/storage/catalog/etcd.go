package catalog

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

// DefaultPrefix is where a cluster keeps its keys unless told otherwise.
const DefaultPrefix = "/tarn/"

// WindowBytes is the flow-control window of a connection to etcd. Left to size
// it, gRPC follows nearly every message with a ping, which wakes both ends again.
const WindowBytes = 4 << 20

// EtcdConfig says how to reach an etcd cluster.
type EtcdConfig struct {
	Endpoints []string // the client address of each member, as host:port or a URL
	Nearby    string   // the one of them that is in this node's zone, if any
	Prefix    string   // put before every key; DefaultPrefix if empty
	// TLS gives the settings for each dial of an address that is not an http URL.
	// Without it, https URLs trust the system's roots and the rest is plain text.
	TLS func() *tls.Config
	// User and Password are for an etcd that has its own users.
	User, Password string
	// KeepRoom stops writes short of the quota, so that deleting goes on. See checkRoom.
	KeepRoom bool
	// Upkeep is for a client whose writes finish work that others have brought in, and so
	// lead to deletions. With KeepRoom it stops later than they do.
	Upkeep bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Etcd is the Catalog kept in an etcd cluster.
//
// It speaks etcd's gRPC API directly. The stock client spreads calls over all
// connected members, so one paused member stalls its share of them until a
// keepalive fails, ten seconds or more later. Etcd sends everything to one
// member that it has seen answering, the leader if it can. See router.
type Etcd struct {
	prefix  keyPrefix
	router  *router
	links   *links
	nearby  nearby
	metrics etcdMetrics
	stop    func()

	stopPercent int64 // see checkRoom
}

// An etcdMember is the connection to one member.
type etcdMember struct {
	address string
	conn    *grpc.ClientConn
}

func (m *etcdMember) kv() pb.KVClient { return pb.NewKVClient(m.conn) }

func (m *etcdMember) leases() pb.LeaseClient { return pb.NewLeaseClient(m.conn) }

// Dial returns at once; calls wait for the cluster to be reachable. Call Close
// when done.
func Dial(cfg EtcdConfig) (*Etcd, error) {
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("catalog: no address given")
	}
	var members []*etcdMember
	links := new(links)
	closeAll := func() {
		for _, m := range members {
			m.conn.Close()
		}
	}
	for _, endpoint := range cfg.Endpoints {
		m, err := dialMember(endpoint, cfg, links)
		if err != nil {
			closeAll()
			return nil, fmt.Errorf("catalog: address %q: %w", endpoint, err)
		}
		members = append(members, m)
	}
	links.members = members

	e := &Etcd{links: links, stopPercent: cfg.stopPercent(), prefix: keyPrefix(cmp.Or(cfg.Prefix, DefaultPrefix)), metrics: newEtcdMetrics(cfg.Registerer)}
	e.nearby.started = time.Now()
	if i := slices.Index(cfg.Endpoints, cfg.Nearby); i >= 0 {
		e.nearby.member = members[i]
	}
	ctx, cancel := context.WithCancel(context.Background())
	e.router = newRouter(ctx, members, cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)), e.metrics)
	var wg sync.WaitGroup
	wg.Go(e.router.run)
	for _, m := range members {
		wg.Go(func() { m.keepConnected(ctx) })
	}
	e.stop = func() {
		cancel()
		wg.Wait()
		closeAll()
	}
	return e, nil
}

// Prefix returns what is put before every key.
func (e *Etcd) Prefix() string { return string(e.prefix) }

// Under returns the same etcd as it looks under another prefix. It lasts until e is closed.
func (e *Etcd) Under(prefix string) Reader {
	return &Etcd{prefix: keyPrefix(prefix), router: e.router, links: e.links, metrics: e.metrics}
}

// Close ends all calls and connections.
func (e *Etcd) Close() { e.stop() }

func dialMember(endpoint string, cfg EtcdConfig, links *links) (*etcdMember, error) {
	address, secure := strings.CutPrefix(strings.TrimPrefix(endpoint, "http://"), "https://")
	creds := insecure.NewCredentials()
	if cfg.TLS != nil && !strings.HasPrefix(endpoint, "http://") {
		creds = renewedTLS{credentials.NewTLS(nil), cfg.TLS}
	} else if secure {
		creds = credentials.NewTLS(nil)
	}
	m := &etcdMember{address: address}
	var options []grpc.DialOption
	if cfg.User != "" {
		login := newEtcdLogin(cfg.User, cfg.Password, m)
		options = append(options, grpc.WithUnaryInterceptor(login.unary), grpc.WithStreamInterceptor(login.stream))
	}
	conn, err := grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithTransportCredentials(admitting{creds, links}),
		grpc.WithNoProxy(),
		// gRPC may still resend a call that provably never reached the server.
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticStreamWindowSize(WindowBytes),
		grpc.WithStaticConnWindowSize(WindowBytes),
		// Ten seconds is the least that gRPC allows.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	)...)
	m.conn = conn
	return m, err
}
