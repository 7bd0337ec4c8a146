package restore

// Erasure and the namespace "latest" as a user meets them, through faults of real processes.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/residue"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	// The first has transactions, the second two bands, and the third is compacted.
	rides, wide, accounts = "rides", "wide", "accounts"

	bystanderKeys = 40
	erasureGrace  = 20 * time.Second
)

var (
	erasedTopics = []string{rides, wide, accounts}
	partitionsOf = map[string]int32{rides: 3, wide: 330, accounts: 2}
)

// A purge is a cluster from which one person is erased, and all that it has acknowledged.
type purge struct {
	t *testing.T
	c *harness.Cluster
	// person is a key and in its values. secret is only in the last value of the key "neighbour".
	person, secret string
	secretAt       place
	receipts       []erasure.Receipt
	stop           func() // ends the flow

	mu      sync.Mutex
	acked   map[place]string // outside transactions, and in committed ones
	aborted map[place]bool
}

func eventText(key, value []byte) string { return fmt.Sprintf("%q=%q", key, value) }

func (p *purge) isDoomed(text string) bool {
	return strings.Contains(text, p.person) || strings.Contains(text, p.secret)
}

// send puts each event into any partition, except in the compacted topic. It returns those that were acknowledged.
func send(ctx context.Context, client *kgo.Client, records ...*kgo.Record) (acked []*kgo.Record) {
	for _, r := range records {
		r.Partition = rand.Int32N(partitionsOf[r.Topic])
		if r.Topic == accounts {
			r.Partition = int32(len(r.Key) % 2)
		}
	}
	for _, result := range client.ProduceSync(ctx, records...) {
		if result.Err == nil {
			acked = append(acked, result.Record)
		}
	}
	return acked
}

func (p *purge) note(records []*kgo.Record, committed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range records {
		if committed {
			p.acked[placeOf(r)] = eventText(r.Key, r.Value)
		} else {
			p.aborted[placeOf(r)] = true
		}
	}
}

func (p *purge) client(options ...kgo.Opt) *kgo.Client {
	return p.c.Client(append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
}

// transact notes nothing if the outcome is unknown.
func (p *purge) transact(ctx context.Context, client *kgo.Client, commit bool, records ...*kgo.Record) error {
	if err := client.BeginTransaction(); err != nil {
		return err
	}
	acked := send(ctx, client, records...)
	commit = commit && len(acked) == len(records)
	err := client.EndTransaction(ctx, kgo.TransactionEndTry(commit))
	if err == nil || !commit {
		p.note(acked, commit)
	}
	return err
}

// bystanders returns events of other keys. Some are tombstones, and each round has a field of its own for a while.
func bystanders(topic string, round, count int) (records []*kgo.Record) {
	for range count {
		r := &kgo.Record{Topic: topic, Key: fmt.Append(nil, rand.IntN(bystanderKeys))}
		if rand.IntN(5) > 0 {
			r.Value = fmt.Appendf(nil, `{"who":"other","n":%d,"f%d":1}`, rand.Int32(), round/40)
		}
		records = append(records, r)
	}
	return records
}

func (p *purge) flow() {
	ctx, cancel := context.WithCancel(p.t.Context())
	var running sync.WaitGroup
	repeat := func(do func(round int)) {
		running.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				do(round)
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	plain := p.client()
	repeat(func(round int) {
		// A batch for nearly every partition of a band makes its entry lean.
		p.note(send(p.t.Context(), plain, slices.Concat(bystanders(rides, round, 5), bystanders(wide, round, 500), bystanders(accounts, round, 5))...), true)
	})
	options := []kgo.Opt{kgo.SeedBrokers(p.c.Info().Kafka...), kgo.TransactionalID("beside"), kgo.RecordPartitioner(kgo.ManualPartitioner())}
	transactional := must(kgo.NewClient(options...))
	repeat(func(round int) {
		if p.transact(p.t.Context(), transactional, round%3 > 0, bystanders(rides, round, 5)...) != nil {
			transactional.Close()
			transactional = must(kgo.NewClient(options...))
		}
	})
	p.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		transactional.Close()
	})
	p.t.Cleanup(p.stop)
}

func (p *purge) eventOf(topic, key, token string) *kgo.Record {
	return &kgo.Record{
		Topic: topic, Key: []byte(key), Value: fmt.Appendf(nil, `{"who":%q,"n":%d}`, token, rand.Int32()),
		Headers: []kgo.RecordHeader{{Key: "who", Value: []byte(token)}},
	}
}

func (p *purge) plant() {
	ctx, plain, transactional := p.t.Context(), p.client(), p.client(kgo.TransactionalID("person"))
	for _, topic := range erasedTopics {
		p.note(send(ctx, plain, p.eventOf(topic, p.person, p.person), p.eventOf(topic, p.person, p.person)), true)
	}
	for _, commit := range []bool{true, false} {
		harness.Must(p.t, p.transact(ctx, transactional, commit, p.eventOf(rides, p.person, p.person), p.eventOf(accounts, p.person, p.person)))
	}
}

// startPurge leaves the person's events in merged files, in new ones, and in segments only.
func startPurge(t *testing.T, options harness.Options) *purge {
	options.Compactors = 2
	options.Grace = cmp.Or(options.Grace, erasureGrace)
	c := harness.Start(t, options)
	p := &purge{t: t, c: c, person: residue.NewToken(), secret: residue.NewToken(), acked: map[place]string{}, aborted: map[place]bool{}}
	c.CreateTopic(rides, partitionsOf[rides], "table.latest=true")
	c.CreateTopic(wide, partitionsOf[wide], "table.latest=true")
	c.CreateTopic(accounts, partitionsOf[accounts], "table.latest=true", "cleanup.policy=compact", "max.compaction.lag.ms=1000")
	p.flow()
	p.plant()
	for _, token := range []string{"earlier", p.secret} {
		acked := send(t.Context(), p.client(), p.eventOf(rides, "neighbour", token))
		p.note(acked, true)
		p.secretAt = placeOf(acked[0])
	}
	harness.Eventually(t, func() error {
		rows, err := p.rows("latest", rides)
		if err == nil && rows[p.secretAt].text == "" {
			err = errors.New("latest lacks the secret")
		}
		return err
	})
	p.plant()
	for _, topic := range erasedTopics {
		must(c.Tables().Read(t.Context(), "live."+topic))
	}
	places := fmt.Sprint(p.search()[p.person])
	for _, folder := range []string{"log/", "/data/", "/latest/"} {
		if !strings.Contains(places, folder) {
			t.Fatalf("the search finds no token in %s, only in %s", folder, places)
		}
	}
	return p
}

// search reads the log buckets' disks, since a client of all three goes by the majority.
func (p *purge) search() residue.Found {
	ctx, info := p.t.Context(), p.c.Info()
	cat := must(info.DialCatalog())
	defer cat.Close()
	disks := objstore.NewMemory()
	for _, store := range info.Role(up.LogStore) {
		for _, file := range must(filepath.Glob(filepath.Join(store.Dir, "objects", "*", "*"))) {
			data, err := os.ReadFile(file)
			if !errors.Is(err, os.ErrNotExist) {
				harness.Must(p.t, err, disks.Put(ctx, path.Join("log", store.Name, filepath.Base(file)), data))
			}
		}
	}
	main := info.S3.Config()
	main.LogBuckets = nil
	return must(residue.Search(ctx, cat, must(objstore.Open(ctx, main)), disks))
}

func (p *purge) erase(topic string, args ...string) (receipts []erasure.Receipt) {
	p.t.Helper()
	harness.Must(p.t, json.Unmarshal([]byte(p.c.Run(append([]string{"erase", topic, "--format", "json"}, args...)...)), &receipts))
	return receipts
}

func (p *purge) order() {
	for _, topic := range erasedTopics {
		p.receipts = append(p.receipts, p.erase(topic, "--yes", "--key", p.person)...)
	}
	p.receipts = append(p.receipts, p.erase(rides, "--yes", "--offset", fmt.Sprint(p.secretAt.partition, ":", p.secretAt.offset))...)
}

// await returns once all erasures are hidden, or gone.
func (p *purge) await(stage erasure.Stage) {
	p.t.Helper()
	for _, ordered := range p.receipts {
		harness.Eventually(p.t, func() error {
			r := p.erase(ordered.Topic, "--receipt", ordered.ID)[0]
			if r.Stage == stage || r.Stage == erasure.Gone {
				return nil
			}
			time.Sleep(time.Second)
			return fmt.Errorf("%+v", r)
		})
	}
	p.t.Logf("%s: %s", time.Now().Format(time.TimeOnly), stage)
}

type tableRow struct {
	key, text string
	tombstone bool
	commitMs  int64
}

func (p *purge) rows(namespace, topic string) (map[place]tableRow, error) {
	ctx, reader := p.t.Context(), snapshot.Reader{Store: p.c.Store(), Bucket: iceberg.Bucket(p.c.Info().S3.Bucket)}
	table, err := p.c.Tables().Load(ctx, namespace+"."+topic)
	if err != nil || table.Metadata.Current() == nil {
		return nil, err
	}
	rows := map[place]tableRow{}
	for _, m := range must(reader.List(ctx, must(reader.Bucket.Object(table.Metadata.Current().ListURL)))) {
		for _, file := range must(reader.Entries(ctx, m)) {
			if file.Status == iceberg.Deleted {
				continue
			}
			must(tablefile.SurveyEvents(must(reader.Store.Get(ctx, file.Object, objstore.Whole)), func(e *tablefile.Event) error {
				at := place{topic, e.Partition, int64(e.Offset)}
				if _, repeated := rows[at]; repeated {
					p.t.Errorf("%s has %v twice", namespace, at)
				}
				rows[at] = tableRow{string(e.Key), eventText(e.Key, e.Value), e.Value == nil, e.CommitMillis}
				return nil
			}))
		}
	}
	return rows, nil
}

// wantHidden asks the stream and all three namespaces for the erased events.
func (p *purge) wantHidden() {
	p.t.Helper()
	p.wantHiddenFrom("tables", "live", "latest")
}

// wantHiddenWhileReadOnly is for a restore that is not accepted yet. Nothing can make latest again until then.
func (p *purge) wantHiddenWhileReadOnly() {
	p.t.Helper()
	p.wantHiddenFrom("tables", "live")
	if _, err := p.rows("latest", rides); !strings.Contains(fmt.Sprint(err), "tarn restore --accept") {
		p.t.Errorf("a load of latest says: %v", err)
	}
}

func (p *purge) wantHiddenFrom(namespaces ...string) {
	p.t.Helper()
	for _, topic := range erasedTopics {
		p.c.Stream(topic, func(r *kgo.Record) {
			if p.isDoomed(eventText(r.Key, r.Value)) {
				p.t.Errorf("a consumer gets the erased event %v", placeOf(r))
			}
		})
		for _, namespace := range namespaces {
			harness.Eventually(p.t, func() error {
				rows, err := p.rows(namespace, topic)
				for at, row := range rows {
					if p.isDoomed(row.text) {
						p.t.Errorf("%s has the erased event %v", namespace, at)
					}
				}
				return err
			})
		}
	}
}

// wantGone ends the flow, and holds all that is stored against what was acknowledged.
func (p *purge) wantGone() {
	p.t.Helper()
	p.await(erasure.Gone)
	if found := p.search(); len(found) > 0 {
		p.t.Errorf("the receipts say gone, but: %v", found)
	}
	p.stop()
	p.wantHidden()
	for _, topic := range erasedTopics {
		served := map[place]string{}
		p.c.Stream(topic, func(r *kgo.Record) { served[placeOf(r)] = eventText(r.Key, r.Value) })
		p.wantOthers("the stream", topic, func(at place) string { return served[at] })
		p.wantTables(topic)
	}
	if _, err := p.c.Check(); err != nil {
		p.t.Error(err)
	}
}

// missing returns an error unless every other event is at its offset. Of a compacted key, only the last must be.
func (p *purge) missing(topic string, textAt func(place) string) error {
	lastOfKey := map[string]int64{}
	for at, text := range p.acked {
		if key, _, _ := strings.Cut(text, "="); at.topic == topic {
			lastOfKey[key] = max(lastOfKey[key], at.offset)
		}
	}
	for at, text := range p.acked {
		if at.topic != topic || p.isDoomed(text) {
			continue
		}
		key, _, _ := strings.Cut(text, "=")
		got := textAt(at)
		compacted := topic == accounts && got == "" && at.offset < lastOfKey[key]
		if got != text && !compacted {
			return fmt.Errorf("%v is %q, and was acknowledged as %q", at, got, text)
		}
	}
	return nil
}

func (p *purge) wantOthers(where, topic string, textAt func(place) string) {
	if err := p.missing(topic, textAt); err != nil {
		p.t.Errorf("%s: %v", where, err)
	}
}

// wantTables compares the table with what was acknowledged, and the very next load of latest with its fold.
func (p *purge) wantTables(topic string) {
	var rows, got map[place]tableRow
	harness.Eventually(p.t, func() (err error) {
		if rows, err = p.rows("tables", topic); err != nil {
			return err
		}
		if err := p.missing(topic, func(at place) string { return rows[at].text }); err != nil {
			return err
		}
		got, err = p.rows("latest", topic)
		return err
	})
	lastOfKey := map[string]place{}
	for _, at := range slices.SortedFunc(maps.Keys(rows), func(a, b place) int {
		return cmp.Or(cmp.Compare(rows[a].commitMs, rows[b].commitMs), cmp.Compare(a.partition, b.partition), cmp.Compare(a.offset, b.offset))
	}) {
		lastOfKey[rows[at].key] = at
		if p.aborted[at] {
			p.t.Errorf("the table has the aborted event %v", at)
		}
	}
	want := map[place]tableRow{}
	for _, at := range lastOfKey {
		if !rows[at].tombstone {
			want[at] = rows[at]
		}
	}
	if !maps.Equal(got, want) {
		p.t.Errorf("latest.%s has\n%v\nwant\n%v", topic, got, want)
	}
}

// release lets go of all that a restore has kept.
func (p *purge) release() {
	harness.Output(p.t, tool(p.c, "restore", "--release-segments"))
	admin := kadm.NewClient(p.c.Client())
	for _, name := range must(admin.ListTopics(p.t.Context())).Names() {
		if strings.HasPrefix(name, access.SalvagePrefix) {
			must(admin.DeleteTopic(p.t.Context(), name))
		}
	}
}

func (p *purge) loseCatalog() {
	wipeCatalog(p.t, p.c)
	_, accept := restore(p.t, p.c)
	accept()
}

func TestAnErasureOutlastsKillsOfCompactorsAndBrokers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{})
	p.order()
	for _, node := range slices.Repeat([]string{"compactor-0", "broker-0", "compactor-1", "broker-1"}, 2) {
		p.c.Kill(node)
		time.Sleep(rand.N(6 * time.Second))
		p.c.Restart(node)
	}
	p.await(erasure.Hidden)
	p.wantHidden()
	p.c.Restart("compactor-0", "compactor-1")
	p.wantGone()
}

func TestAnErasureOutlastsRestoresBeforeAndAfterItIsHidden(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{})
	p.order()
	p.loseCatalog()
	p.await(erasure.Hidden)
	wipeCatalog(t, p.c)
	_, accept := restore(t, p.c)
	p.wantHiddenWhileReadOnly()
	accept()
	p.release()
	p.wantGone()
}

func TestARestoreFromAFileOlderThanAnErasureBringsNothingBack(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, stage := range []erasure.Stage{erasure.Hidden, erasure.Gone} {
		t.Run(string(stage), func(t *testing.T) {
			t.Parallel()
			p := startPurge(t, harness.Options{})
			c, file := p.c, filepath.Join(t.TempDir(), "backup")
			harness.Output(t, tool(c, "backup", "--to", file))
			p.order()
			p.stop()
			p.await(stage)

			for _, name := range append(workers(c), "catalog-0") {
				c.Kill(name)
			}
			c.Restart("store-0") // or a log object that a killed node had sent could land after the others are deleted
			harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
			harness.Must(t, c.Store().Delete(t.Context(), slices.Collect(maps.Keys(objects(c, cataloglog.Folder)))...))
			c.Restart("catalog-0")
			for _, name := range workers(c) {
				harness.Must(t, c.Up.Release(name))
			}
			_, accept := restore(t, c, "--from", file)
			p.wantHiddenWhileReadOnly()
			accept()
			harness.Output(t, tool(c, "repair", "--accept-loss")) // of the producers' state
			p.wantHidden()
			p.release()
			p.wantGone()
		})
	}
}

func TestARepairOfTheFilesThatAnErasureWroteBringsNothingBack(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{Grace: time.Minute})
	p.order()
	p.stop()
	p.await(erasure.Hidden)
	for _, topic := range erasedTopics {
		for _, file := range must(p.c.Tables().Read(t.Context(), "tables."+topic)).Files {
			data := must(p.c.Store().Get(t.Context(), file.Object, objstore.Whole))
			if info := must(tablefile.Describe(data, file.Size)); info.Holes().Of(hole.Erased) > 0 {
				harness.Must(t, p.c.Store().Delete(t.Context(), file.Object))
			}
		}
	}
	if report := harness.Output(t, tool(p.c, "repair")); !strings.Contains(report, "events again") {
		t.Errorf("no file was repaired: %s", report)
	}
	p.wantHidden()
	// This grace period takes longer than the harness waits.
	for _, r := range p.receipts {
		p.erase(r.Topic, "--receipt", r.ID, "--wait-gone")
	}
	p.wantGone()
}

func TestAnErasureWaitsForALogBucketThatIsDown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{LogStoreProfile: "fast"})
	p.c.Kill("log-store-1")
	p.order()
	p.await(erasure.Hidden)
	p.wantHidden()
	// The other two may delete their copies meanwhile.
	time.Sleep(4 * erasureGrace)
	for _, ordered := range p.receipts {
		if r := p.erase(ordered.Topic, "--receipt", ordered.ID)[0]; r.Stage != erasure.Hidden {
			t.Errorf("while a log bucket that has the events is down: %+v", r)
		}
	}
	p.c.Restart("log-store-1")
	p.wantGone()
}

func TestAnErasureOutlastsTheLossOfALogBucketAndThenTheCatalog(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{LogStoreProfile: "fast"})
	p.c.Kill("log-store-2")
	p.order()
	p.loseCatalog()
	emptyLogStore(t, p.c, "log-store-2")
	p.await(erasure.Hidden)
	p.wantHidden()
	p.release()
	p.wantGone()
}

func TestLatestLosesTheKeysThatExpireWhileItsCompactorsAreKilled(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	p := startPurge(t, harness.Options{})
	p.c.Run("topic", "alter", rides, "-c", "retention.ms=20000")
	harness.Eventually(t, func() error {
		p.c.Restart("compactor-0", "compactor-1")
		time.Sleep(10 * time.Second)
		rows, err := p.rows("latest", rides)
		if err == nil && (len(rows) == 0 || rows[p.secretAt].text != "") {
			err = fmt.Errorf("latest has %d rows, and the idle key's is %q", len(rows), rows[p.secretAt].text)
		}
		return err
	})
	p.stop()
	harness.Eventually(t, func() error {
		rows, err := p.rows("latest", rides)
		if err == nil && len(rows) > 0 {
			err = fmt.Errorf("latest still has %d rows", len(rows))
		}
		return err
	})
	p.wantTables(wide)
}
