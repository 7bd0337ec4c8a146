package sim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/cli/erase"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/settings"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// flippedBit moves a generation on by twelve days.
const flippedBit = 12

// uncheckedKinds hold text that may be anything. A new kind belongs here only if no value of it can do harm.
var uncheckedKinds = []string{"cluster/question", "weights/#"}

var numbersInKey = regexp.MustCompile(`\b[0-9a-f-]*[0-9][0-9a-f-]*\b`)

// keysByKind returns the last key of each kind that has a value.
func (w *world) keysByKind() map[string]string {
	keys := map[string]string{}
	for _, item := range slices.Concat(must(w.catalog.Read(context.Background(), catalog.Latest, cataloglog.OwnKeys()...)).Ranges...) {
		if len(item.Value) > 0 {
			keys[numbersInKey.ReplaceAllString(item.Key, "#")] = item.Key
		}
	}
	return keys
}

// A tenant uses a cluster, and remembers what it was told.
type tenant struct {
	*world
	t           *testing.T
	events      int64
	producerIDs []int64
	erasures    []erasure.Receipt
}

// moveIn leaves a key of every kind that lasts, also those of a restore and of an upgrade.
func (n *tenant) moveIn() {
	ctx := n.t.Context()
	client := n.kafkaClient()
	must(kadm.NewClient(client).CreateTopic(ctx, 1, -1, nil, "t"))
	client.Close()
	n.write()
	n.loseAndRestoreCatalog()
	n.restartAll(n.nodes)
	time.Sleep(rejoinTime)

	transport := &http.Transport{DialContext: n.dial}
	defer transport.CloseIdleConnections()
	registry := must(sr.NewClient(sr.URLs("http://"+anyBroker+":"+httpPort), sr.HTTPClient(&http.Client{Transport: transport})))
	must(registry.RegisterSchema(ctx, "t-value", sr.Schema{Type: sr.TypeJSON, Schema: `{"type":"object","properties":{"n":{"type":"integer"}}}`}, -1, -1))

	client = n.kafkaClient()
	defer client.Close()
	admin := kadm.NewClient(client)
	var first kadm.Offsets
	first.AddOffset("t", 0, 1, -1)
	must(0, admin.CommitAllOffsets(ctx, "group", first))
	must(0, admin.CommitAllOffsets(ctx, "gone", first))
	must(admin.DeleteGroup(ctx, "gone"))
	n.setQuickCommits(n.t)
	must(admin.AlterClientQuotas(ctx, []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "client-id", Name: new("other")}}, Ops: []kadm.AlterClientQuotaOp{{Key: "producer_byte_rate", Value: 1e6}},
	}}))

	n.transact()
	n.erase(transport)
	n.writeAsASecuredBroker(n.t)
	member := must(cluster.Join(ctx, n.catalog, n.store))
	must(settings.SuperUsers.Agree(ctx, member, settings.Wish[[]string]{}, slog.New(slog.DiscardHandler)))
	must(settings.Grace.Agree(ctx, member, settings.Wish[time.Duration]{}, slog.New(slog.DiscardHandler)))
	_, _, err := lane.OpenSecret(ctx, n.catalog, member, nil, 0)
	must(0, err)
	must(0, member.SetUpgrade(ctx, cluster.Upgrade{From: level.Newest - 1, Stage: cluster.Done}))
	must(member.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{cluster.KeepFiles(nil)}}))
	for range 4 {
		n.write()
	}
	time.Sleep(time.Minute)
}

// transact commits one event of the topic "paid" and aborts another, and then gives the ledger a snapshot.
func (n *tenant) transact() {
	n.create(topic.Spec{Name: "paid", Partitions: 1})
	x := n.newTransactor(n.t, "x", time.Minute)
	x.write("paid", "a").commit()
	x.write("paid", "b").abort()
	conn := x.coordinator()
	for n.keysByKind()["txn/base"] == "" {
		x.want(askRaw[*kmsg.InitProducerIDResponse](conn, &kmsg.InitProducerIDRequest{TransactionalID: new("y"), TransactionTimeoutMillis: 1000}).ErrorCode, nil)
	}
}

// erase leaves an erasure open, since the restore has kept older objects.
func (n *tenant) erase(transport *http.Transport) {
	ctx := n.t.Context()
	n.create(topic.Spec{Name: peopleTopic, Partitions: 1})
	client := n.kafkaClient()
	defer client.Close()
	must(0, client.ProduceSync(ctx, &kgo.Record{Topic: peopleTopic, Key: []byte("goes")}, &kgo.Record{Topic: peopleTopic, Key: []byte("stays")}).FirstErr())
	eraser := n.eraser(peopleTopic, transport)
	n.erasures = must(order(ctx, eraser, erase.Wish{Keys: [][]byte{[]byte("goes")}}, false))
	must(0, eraser.Await(ctx, n.erasures, erasure.Stage.IsHidden))
}

func (n *tenant) requireErased(ctx context.Context) {
	n.t.Helper()
	transport := &http.Transport{DialContext: n.dial}
	defer transport.CloseIdleConnections()
	fetcher := n.fetcher(n.brokers()[0])
	defer fetcher.Close()
	served := fetchAt(ctx, fetcher, place{topic: peopleTopic})
	receipt, err := n.eraser(peopleTopic, transport).Receipt(ctx, n.erasures[0].ID)
	if err != nil || receipt.Request != n.erasures[0].Request || served[place{peopleTopic, 0, 0}] != "" {
		n.t.Fatalf("%v is served after %+v: %v", served, receipt, err)
	}
}

func eventAt(offset int64) []byte { return fmt.Appendf(nil, `{"n":%d}`, offset) }

// write sends the next event as a new producer.
func (n *tenant) write() {
	n.t.Helper()
	client := n.kafkaClient(kgo.ProducerBatchCompression(kgo.NoCompression()))
	defer client.Close()
	defer time.AfterFunc(time.Minute, client.Close).Stop()
	r, err := client.ProduceSync(n.t.Context(), &kgo.Record{Topic: "t", Value: eventAt(n.events)}).First()
	if err != nil || r.Offset != n.events || slices.Contains(n.producerIDs, r.ProducerID) {
		n.t.Fatalf("event %d got offset %d, as producer %d after %v: %v\n%s", n.events, r.Offset, r.ProducerID, n.producerIDs, err, n.lastNotes())
	}
	n.events++
	n.producerIDs = append(n.producerIDs, r.ProducerID)
}

func (n *tenant) lastNotes() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Join(n.diary[max(0, len(n.diary)-20):], "\n")
}

func (n *tenant) requireNothingLost() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	client := n.kafkaClient(kgo.ConsumeTopics("t"))
	defer client.Close()
	for next := int64(0); next < n.events; {
		fetches := client.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			n.t.Fatalf("at offset %d: %v\n%s", next, err, n.lastNotes())
		}
		for _, r := range fetches.Records() {
			if r.Offset != next || !bytes.Equal(r.Value, eventAt(next)) {
				n.t.Fatalf("offset %d has %s, where event %d was due", r.Offset, r.Value, next)
			}
			next++
		}
	}
	offsets, err := kadm.NewClient(client).FetchOffsets(ctx, "group")
	if committed, _ := offsets.Lookup("t", 0); err != nil || committed.At != 1 {
		n.t.Fatalf("the group has %v: %v", offsets, err)
	}
	n.wantRows(n.t, "live", "paid", "a")
	n.requireErased(ctx)
	n.newTransactor(n.t, "y", time.Minute)
}

// stopAndDamage leaves no node running, since those rewrite many keys. It returns "" if there is none of that kind.
func (n *tenant) stopAndDamage(kind string) (key string) {
	n.end()
	ctx := n.t.Context()
	must(0, backup.Keep(ctx, must(backup.Visit(ctx, n.catalog, n.store)), n.store, slog.New(slog.DiscardHandler)))
	key = n.keysByKind()[kind]
	n.note("damaged %s", key)
	n.catalog.FlipBit(key, flippedBit)
	return key
}

func (n *tenant) check() string {
	report := must(check.Run(n.t.Context(), check.Config{Catalog: n.catalog, Store: n.store, Bucket: bucket, Depth: check.Names}))
	if report.Violations == 0 {
		return ""
	}
	return fmt.Sprint(report.Found)
}

func (n *tenant) repair() {
	n.t.Helper()
	report, err := repair.Run(n.t.Context(), repair.Config{Catalog: n.catalog, Store: n.store, Bucket: bucket})
	if found := n.check(); err != nil || report.Violations > 0 || found != "" {
		n.t.Fatalf("the repair ended with %v, and a check then found %q\n%s%s", err, found, report.Summary(), n.lastNotes())
	}
}

func withTenant(t *testing.T, test func(*tenant)) {
	script(t, calm, func(t *testing.T, w *world) {
		n := &tenant{world: w, t: t}
		n.moveIn()
		test(n)
		w.end()
		w.violations = slices.DeleteFunc(w.violations, func(v verify.Violation) bool { return v.Promise == noAlarm })
	})
}

// forEachKind takes the kinds from the catalog, so that a new one is not missed.
func forEachKind(t *testing.T, test func(n *tenant, kind, key string)) {
	withTenant(t, func(n *tenant) {
		n.end()
		keys := n.keysByKind()
		for _, family := range cataloglog.RecordedKeys() {
			if family.Start != lane.EntryPrefix && !slices.ContainsFunc(slices.Collect(maps.Values(keys)), family.Contains) {
				t.Errorf("this test writes no key under %s", family.Start)
			}
		}
		for _, kind := range slices.Sorted(maps.Keys(keys)) {
			if key := n.stopAndDamage(kind); key != "" {
				test(n, kind, key)
			}
		}
	})
}

// confirmBucket is `tarn move`. With no node running, only an operator can tell the bucket from a copy.
func (n *tenant) confirmBucket() {
	ctx := n.t.Context()
	member := must(backup.Visit(ctx, n.catalog, n.store))
	must(0, backup.Move(ctx, member, backup.MoveConfig{
		Store: n.store, Bucket: bucket, Logger: slog.New(slog.DiscardHandler),
		Find:   func(context.Context) error { return nil },
		Retire: func(context.Context, cluster.Move) error { return nil }, // the bucket stays where it is
	}))
}

func TestEveryKindOfDamagedKeyIsNamedAndRepaired(t *testing.T) {
	tier.Slow(t)
	forEachKind(t, func(n *tenant, kind, key string) {
		if found := n.check(); !strings.Contains(found, key) && !slices.Contains(uncheckedKinds, kind) {
			n.t.Errorf("%s is damaged, and a check finds %q", key, found)
		}
		if key == "cluster/addresses" {
			n.confirmBucket()
		}
		n.repair()
	})
}

func TestNoKindOfDamagedKeyLosesAnything(t *testing.T) {
	tier.Slow(t)
	// These are what a producer needs. Beside any other, it must not wait for an operator.
	stopWrites := []string{"cluster/identity", "cluster/addresses", "topics/"}
	forEachKind(t, func(n *tenant, _, key string) {
		n.restartAll(n.nodes)
		time.Sleep(rejoinTime)
		if key == "cluster/addresses" {
			n.confirmBucket()
		}
		if slices.ContainsFunc(stopWrites, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			n.repair()
			time.Sleep(rejoinTime)
		}
		n.write()
		n.repair()
		n.requireNothingLost()
	})
}

func TestADamagedFenceStopsNoWriteWithoutACompactor(t *testing.T) {
	withTenant(t, func(n *tenant) {
		for _, key := range []string{"cluster/horizon", "cluster/generation"} {
			n.stopAndDamage(key)
			n.restartAll(n.brokers())
			time.Sleep(rejoinTime)
			n.write()
			n.requireNothingLost()
		}
	})
}

func (n *tenant) trimBesideDamage(worsen func(key string)) error {
	// The damaged lane is not the one that is written to, so no producer's need brings on the repair.
	client := n.kafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
	must(kadm.NewClient(client).CreateTopic(n.t.Context(), 2*lane.Slots, -1, nil, "wide"))
	must(0, client.ProduceSync(n.t.Context(), &kgo.Record{Topic: "wide", Partition: 2*lane.Slots - 1}).FirstErr())
	client.Close()
	busy := func() {
		for range 10 {
			n.write()
			time.Sleep(5 * time.Second)
		}
	}
	busy()
	key := n.stopAndDamage("checkpoint/#")
	worsen(key)
	if strings.HasSuffix(key, "0") {
		n.t.Fatalf("%s is not of another lane of the band", key)
	}
	newest := n.keysByKind()["band/#/#"]
	n.restartAll(n.nodes)
	time.Sleep(rejoinTime)
	busy()
	if must(catalog.Get(n.t.Context(), n.catalog, newest)).Revision != 0 {
		return fmt.Errorf("%s has not been trimmed", newest)
	}
	return nil
}

func TestABandIsTrimmedThoughOneLanesCheckpointKeyIsDamaged(t *testing.T) {
	withTenant(t, func(n *tenant) {
		if err := n.trimBesideDamage(func(string) {}); err != nil {
			n.t.Errorf("%v\n%s", err, n.lastNotes())
		}
	})
}

func TestABandIsTrimmedThoughNoLogObjectHasItsDamagedCheckpoint(t *testing.T) {
	withTenant(t, func(n *tenant) {
		knownbug.Shows(n.t, n.trimBesideDamage(func(key string) {
			must(n.catalog.Commit(n.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(key, []byte("damaged as it was written"))}}))
		}))
	})
}

func TestADamagedEntryThatNoLogObjectHasIsTakenFromItsClaim(t *testing.T) {
	withTenant(t, func(n *tenant) {
		for _, following := range []int{0, 2} {
			n.write()
			n.delayLogObjects(time.Hour)
			n.write()
			key := n.keysByKind()["band/#/#"]
			for range following {
				n.write()
			}
			n.end()
			n.catalog.FlipBit(key, flippedBit)
			if following > 0 {
				// Now nothing is left to recognise it by.
				n.catalog.FlipBit(key, 8*len(must(catalog.Get(n.t.Context(), n.catalog, key)).Value)-1)
			}
			n.restartAll(n.nodes)
			time.Sleep(rejoinTime)
			n.write()
			n.requireNothingLost()
		}
	})
}

func TestARepairGetsInThoughBothRecordsOfTheLastUpgradeAreDamaged(t *testing.T) {
	withTenant(t, func(n *tenant) {
		n.stopAndDamage("cluster/upgrade")
		n.catalog.FlipBit("cluster/upgrade-copy", flippedBit)
		n.repair()
	})
}
