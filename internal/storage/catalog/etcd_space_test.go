package catalog

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

var addition = Txn{Then: []Op{Put("added", make([]byte, 2*tinyBytes))}}

func TestANearlyFullCatalogTakesWritesAgainThoughNobodyWrites(t *testing.T) {
	// Values are smaller than a page, so that the file has no gaps and stays within the quota.
	const quota, valueBytes = 16 << 20, 900
	server := startEtcd(t, func(cfg *embed.Config) { cfg.QuotaBackendBytes = quota })
	// The scene is set inside the server, where a busy machine meets no client's deadline.
	write := func(txn Txn) { must(server.Server.Txn(t.Context(), keyPrefix(DefaultPrefix).txn(txn))) }
	hoards := 0
	for ; !isOver(fullPercent+1, server.Server.Backend().SizeInUse(), quota); hoards++ {
		var hoard Txn
		for i := range 100 {
			hoard.Then = append(hoard.Then, Put(fmt.Sprint("hoard/", hoards, "/", i), make([]byte, valueBytes)))
		}
		write(hoard)
		server.Server.Backend().ForceCommit()
	}
	// A reader that is still open keeps the pages from being counted as free by the compaction's own commits.
	reader := server.Server.Backend().ConcurrentReadTx()
	for n := range hoards {
		write(Txn{Then: []Op{Delete(Prefix(fmt.Sprint("hoard/", n, "/")))}})
	}
	must(server.Server.Compact(t.Context(), &pb.CompactionRequest{Revision: server.Server.KV().Rev(), Physical: true}))
	reader.RUnlock()

	node := must(Dial(EtcdConfig{Endpoints: []string{server.Clients[0].Addr().String()}, KeepRoom: true}))
	defer node.Close()
	must(node.Read(t.Context(), Latest, everything))
	if _, err := node.Commit(t.Context(), addition); err == nil {
		t.Fatal("the catalog did not seem full to begin with")
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for {
		_, err := node.Commit(ctx, addition)
		if err == nil {
			return
		}
		wake.Notify(node.router.prompt) // which spares the test the seconds between probes
		if backoff.Sleep(ctx, probeRest) != nil {
			t.Fatalf("with everything deleted: %v", err)
		}
	}
}

// Folding is what frees a catalog that is full of entries, and it begins with writes that delete nothing.
func TestUpkeepGoesOnAfterOtherWritesHaveStopped(t *testing.T) {
	deletion := Txn{Then: append([]Op{Delete(Key("old"))}, addition.Then...)}
	for _, c := range []struct {
		usedPercent int64
		upkeep      bool
		txn         Txn
		taken       bool
	}{
		{84, false, addition, true},
		{86, false, addition, false},
		{95, false, Txn{Then: addition.Then, Replaces: true}, true},
		{86, true, addition, true},
		{89, true, addition, false}, // up to 90%, a member that is full makes room by itself
		{91, false, deletion, true},
	} {
		e := &Etcd{router: &router{}, stopPercent: EtcdConfig{KeepRoom: true, Upkeep: c.upkeep}.stopPercent()}
		e.router.space.quota.Store(100 << 20)
		e.router.space.used.Store(c.usedPercent << 20)
		if err := e.checkRoom(c.txn); (err == nil) != c.taken {
			t.Errorf("at %d%%, with Upkeep %v and %d operations: got %v", c.usedPercent, c.upkeep, len(c.txn.Then), err)
		}
	}
}
