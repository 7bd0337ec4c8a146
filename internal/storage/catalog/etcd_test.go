package catalog

import (
	"context"
	"errors"
	"net/url"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// startEtcd starts one member with etcd's default limits. What happens when
// members fail is tested on real processes, in node/catalogserver.
func startEtcd(t *testing.T, changes ...func(*embed.Config)) *embed.Etcd {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.UnsafeNoFsync = t.TempDir(), true
	cfg.ListenPeerUrls, cfg.ListenClientUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	for _, change := range changes {
		change(cfg)
	}
	server := must(embed.StartEtcd(cfg))
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return server
}

func dial(t *testing.T, server *embed.Etcd, prefix string) *Etcd {
	cat := must(Dial(EtcdConfig{Endpoints: []string{server.Clients[0].Addr().String()}, Prefix: prefix}))
	t.Cleanup(cat.Close)
	return cat
}

func TestEtcdKeepsTheContract(t *testing.T) {
	runContract(t, func(t *testing.T) backend {
		// Revisions are the whole server's. On a shared one, what an earlier case has left
		// behind, such as a commit that timed out or a lease, could take one at any moment.
		server := startEtcd(t)
		return backend{dial(t, server, "/"+t.Name()+"/"), func() {
			must(server.Server.Compact(t.Context(), &pb.CompactionRequest{Revision: server.Server.KV().Rev(), Physical: true}))
		}}
	})
}

func TestPrefixesKeepClustersApart(t *testing.T) {
	server := startEtcd(t)
	a, b := dial(t, server, "/a/"), dial(t, server, "/b/")
	put(t, a, "k", "a")
	put(t, b, "k", "b")
	must(a.Commit(t.Context(), Txn{Then: []Op{Delete(everything)}}))
	wantItems(t, read(t, b, everything), "k=b")
}

func TestMetricsCountOnlyWhatWasWritten(t *testing.T) {
	cat := dial(t, startEtcd(t), "")
	must(cat.Commit(t.Context(), Txn{Then: []Op{Put("a", []byte("1"))}, Parts: []Part{
		{Then: []Op{Put("b", []byte("22"))}},
		{If: []Cond{Unchanged("c", 7)}, Then: []Op{Put("c", []byte("333"))}},
	}}))
	if keys, bytes := testutil.ToFloat64(cat.metrics.keysWritten), testutil.ToFloat64(cat.metrics.bytesWritten); keys != 2 || bytes != 5 {
		t.Errorf("counted %v keys and %v bytes, want 2 and 5", keys, bytes)
	}
}

func TestAnnouncementComesBackAfterItsLeaseIsLost(t *testing.T) {
	server := startEtcd(t)
	cat := dial(t, server, "")
	announce(t, cat, "node", "up")
	first := awaitValue(t, cat, "node", "up")
	for _, lease := range must(server.Server.LeaseLeases(t.Context(), &pb.LeaseLeasesRequest{})).Leases {
		must(server.Server.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: lease.ID}))
	}
	if again := awaitValue(t, cat, "node", "up"); again.Revision == first.Revision {
		t.Error("the key did not go with its lease")
	}
}

func TestAnnouncementOfACutOffNodeExpires(t *testing.T) {
	server := startEtcd(t)
	node, observer := dial(t, server, ""), dial(t, server, "")
	announce(t, node, "node", "up")
	awaitValue(t, observer, "node", "up")
	node.Close()
	awaitValue(t, observer, "node", "")
}

func TestCommitWithNoMemberGivesUpByItself(t *testing.T) {
	cat := must(Dial(EtcdConfig{Endpoints: []string{"127.0.0.1:1"}}))
	defer cat.Close()
	if _, err := cat.Commit(t.Context(), Txn{}); !errors.Is(err, ErrUnknown) {
		t.Errorf("commit: got %v, want ErrUnknown", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := cat.Read(ctx, Latest); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("read: got %v, want its deadline", err)
	}
}
