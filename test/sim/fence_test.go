package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// fences are the changes to the catalog that must stop every write.
var fences = []struct {
	name, key string
	value     []byte
}{
	{"a restore or an upgrade", cluster.IdentityKey, []byte("another")},
	{"the seal", cluster.SealKey, []byte(cluster.SealLost)},
	{"an earlier copy of the catalog", "cluster/generation", []byte{0, 0, 0, 0}},
}

// keyKinds tell writes apart.
var keyKinds = strings.Fields(`cluster/horizon producer-ids topics/ schemas/ access/ band/ checkpoint/
	table/ layout/ proposal/ groups/ routes/cells traffic/ weights/ crew/ pulse/ transcript/ txn/`)

// A fenceProbe is a catalog that tries each write against each fence before it
// lets it through. Nodes never see the fences, so it is as if each write had
// been on its way when one came.
type fenceProbe struct {
	*catalog.Memory
	t *testing.T

	mu      sync.Mutex
	hidden  map[catalog.Revision]bool
	refused map[string]bool // the kinds of write that only a fence stopped
}

func (p *fenceProbe) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if txn.Writes(catalog.Key(cluster.IdentityKey)) {
		return p.Memory.Commit(ctx, txn) // it founds the cluster
	}
	kinds := slices.DeleteFunc(slices.Clone(keyKinds), func(kind string) bool { return !txn.Writes(catalog.Prefix(kind)) })
	kind := strings.Join(kinds, " ")
	for _, fence := range fences {
		// A generation ends only if its key has been left alone for a second. So this
		// fence is tried once on each kind, and not on the write that compares that key's revision.
		if fence.key == "cluster/generation" && (p.refused[kind] || txn.Writes(catalog.Key(fence.key))) {
			continue
		}
		if err := p.whileFenced(fence.key, fence.value, txn); !errors.Is(err, catalog.ErrConflict) {
			p.t.Errorf("a write to %q was not stopped by %s: %v", kind, fence.name, err)
		}
	}
	result, err := p.Memory.Commit(ctx, txn)
	if err == nil {
		p.refused[kind] = true
	}
	return result, err
}

func (p *fenceProbe) whileFenced(key string, value []byte, txn catalog.Txn) error {
	ctx := context.Background()
	change := func(op catalog.Op) {
		p.hidden[must(p.Memory.Commit(ctx, catalog.Txn{Then: []catalog.Op{op}})).Revision] = true
	}
	undo := catalog.Delete(catalog.Key(key))
	if before := must(catalog.Get(ctx, p.Memory, key)); before.Revision != 0 {
		undo = catalog.Put(key, before.Value)
	}
	change(catalog.Put(key, value))
	defer change(undo)
	_, err := p.Memory.Commit(ctx, txn)
	return err
}

func (p *fenceProbe) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Memory.Read(ctx, at, ranges...)
}

func (p *fenceProbe) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return p.Memory.Watch(ctx, r, after, func(changes []catalog.Change) {
		p.mu.Lock()
		changes = slices.DeleteFunc(slices.Clone(changes), func(c catalog.Change) bool { return p.hidden[c.Revision] })
		p.mu.Unlock()
		if len(changes) > 0 {
			deliver(changes)
		}
	})
}

func TestEveryKindOfWriteIsRefusedWhenFenced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		w := newWorld(&scenario{Brokers: 2, Compactors: 1, Grace: time.Second, CheckpointEntries: 2, DelegateBytes: 1})
		probe := &fenceProbe{Memory: w.catalog, t: t, hidden: map[catalog.Revision]bool{}, refused: map[string]bool{}}
		w.link = probe
		w.restartAll(w.nodes)
		defer w.end()
		time.Sleep(5 * time.Second)

		w.writeAsClients(t)
		w.newTransactor(t, "x", time.Minute)
		w.writeAsASecuredBroker(t)
		time.Sleep(time.Minute) // for the sweep to drop the deleted topic's keys

		probe.mu.Lock()
		defer probe.mu.Unlock()
		for what, kind := range map[string]string{
			"a new generation": "cluster/horizon", "producer ids": "producer-ids", "a topic": "topics/", "a schema": "schemas/", "a user": "access/",
			"an append": "band/", "a checkpoint": "band/ checkpoint/", "a layout": "layout/", "a proposal": "proposal/",
			"a table's commit": "table/ proposal/", "DeleteRecords": "table/", "a deleted topic's keys": "band/ checkpoint/ table/ layout/ proposal/",
			"a group": "groups/", "the routing": "routes/cells", "traffic": "traffic/", "a band's weight": "weights/", "a compactor's report": "crew/",
			"the catalog log": "transcript/", "a node's report": "pulse/", "a transaction": "txn/",
		} {
			if !probe.refused[kind] {
				t.Errorf("%s was never written, so never tried; these were: %q", what, slices.Sorted(maps.Keys(probe.refused)))
			}
		}
	})
}

func (w *world) writeAsClients(t *testing.T) {
	ctx := t.Context()
	transport := &http.Transport{DialContext: w.dial}
	defer transport.CloseIdleConnections()
	web := &http.Client{Transport: transport}
	front := "http://" + anyBroker + ":" + httpPort
	client := must(kgo.NewClient(kgo.SeedBrokers(anyBroker+":"+kafkaPort), kgo.Dialer(w.dial),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression())))
	defer client.Close()
	admin := kadm.NewClient(client)
	// Later, two sinks would wait for it on a mutex, which stops simulated time.
	_, _, err := client.ProducerID(ctx)
	must(0, err)

	// Only a tail in two bands is left to the compactors.
	const partitions = index.BandLanes*lane.Slots + 1
	must(admin.CreateTopic(ctx, partitions, -1, nil, "t"))
	schema := sr.Schema{Type: sr.TypeJSON, Schema: `{"type":"object","properties":{"a":{"type":"string"}}}`}
	must(must(sr.NewClient(sr.URLs(front), sr.HTTPClient(web))).RegisterSchema(ctx, "t-value", schema, -1, -1))

	// Enough bytes a second for the band to get a weight.
	value := slices.Concat([]byte(`{"a":"`), bytes.Repeat([]byte("x"), 600_000), []byte(`"}`))
	for range 30 {
		time.Sleep(500 * time.Millisecond)
		must(0, client.ProduceSync(ctx, &kgo.Record{Topic: "t", Value: value}).FirstErr())
	}
	for range 5 {
		must(0, client.ProduceSync(ctx, &kgo.Record{Topic: "t"}, &kgo.Record{Topic: "t", Partition: partitions - 1}).FirstErr())
		must(0, must(web.Get(front+"/v1/namespaces/live/tables/t")).Body.Close())
	}

	var first kadm.Offsets
	first.AddOffset("t", 0, 1, -1)
	must(0, admin.CommitAllOffsets(ctx, "g", first))
	must(0, must(admin.DeleteRecords(ctx, first)).Error())
	time.Sleep(15 * time.Second)
	must(admin.DeleteTopic(ctx, "t"))
}

// writeAsASecuredBroker writes what the simulation's nodes do not.
func (w *world) writeAsASecuredBroker(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	member := must(cluster.Join(ctx, w.link, w.store))
	must(access.Open(ctx, access.Config{
		Catalog: member.Catalog(), Cluster: member, AdminPassword: "secret", Logger: slog.New(slog.DiscardHandler),
	}))
	ready := func(context.Context) error { return nil }
	nodestats.Reporter{Catalog: member.Catalog(), Cluster: member, Metrics: prometheus.NewRegistry(), Ready: ready}.Run(ctx)
}
