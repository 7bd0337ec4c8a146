package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const counted = "counted"

// A clerk asks a cluster for identities, and remembers what each was given to.
type clerk struct {
	*harness.Cluster
	t       *testing.T
	catalog *catalog.Etcd
	client  *kgo.Client
	tables  harness.Tables

	mu       sync.Mutex
	given    map[string]string
	sequence int64 // of the newest snapshot that was shown
}

// counters are those of docs/concepts/durability.md.
var counters = map[string]func(*clerk, context.Context) (identity any, givenTo string, _ error){
	"offset":           (*clerk).offset,
	"producer id":      (*clerk).producerID,
	"schema id":        (*clerk).schemaID,
	"slot":             (*clerk).slot,
	"snapshot number":  (*clerk).snapshotNumber,
	"group generation": (*clerk).generation,
}

func (k *clerk) offset(ctx context.Context) (any, string, error) {
	r := &kgo.Record{Topic: counted, Value: []byte(rand.Text())}
	err := k.client.ProduceSync(ctx, r).FirstErr()
	return r.Offset, string(r.Value), err
}

func (k *clerk) producerID(ctx context.Context) (any, string, error) {
	resp, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(ctx, k.client)
	if err != nil {
		return nil, "", err
	}
	return resp.ProducerID, rand.Text(), kerr.ErrorForCode(resp.ErrorCode)
}

// schemaID also takes the id as a producer does that uses the latest version.
func (k *clerk) schemaID(ctx context.Context) (any, string, error) {
	name := "r" + rand.Text()
	text := fmt.Sprintf(`{"type":"record","name":%q,"fields":[{"name":"f","type":"long"}]}`, name)
	registry := must(sr.NewClient(sr.URLs(k.Info().Registry)))
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reading.Go(func() {
		for backoff.Sleep(ctx, 10*time.Millisecond) == nil {
			if latest, err := registry.SchemaByVersion(ctx, name, -1); err == nil {
				k.note("schema id", latest.ID, name)
				return
			}
		}
	})
	registered, err := registry.CreateSchema(ctx, name, sr.Schema{Schema: text})
	return registered.ID, name, err
}

func (k *clerk) slot(ctx context.Context) (any, string, error) {
	name := "t" + rand.Text()
	if _, err := kadm.NewClient(k.client).CreateTopic(ctx, 1, -1, nil, name); err != nil {
		return nil, "", err
	}
	view, err := k.catalog.Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return nil, "", err
	}
	return fmt.Sprint(topic.ReadableSet(view.Ranges[0]).ByName(name).Place(0)), name, nil
}

func (k *clerk) snapshotNumber(ctx context.Context) (any, string, error) {
	table, err := k.tables.Load(ctx, "tables."+counted)
	if err != nil {
		return nil, "", err
	}
	if len(table.Metadata.Snapshots) == 0 {
		return nil, "", errors.New("the table has no snapshot yet")
	}
	newest := table.Metadata.Snapshots[len(table.Metadata.Snapshots)-1]
	if newest.Sequence < k.sequence {
		k.t.Errorf("the table has gone back from snapshot %d to %d", k.sequence, newest.Sequence)
	}
	k.sequence = newest.Sequence
	return newest.Sequence, fmt.Sprint(newest.ID), nil
}

// generation counts only together with the member's id.
func (k *clerk) generation(ctx context.Context) (any, string, error) {
	member := k.Client(kgo.ConsumerGroup("g"), kgo.ConsumeTopics(counted), kgo.DisableAutoCommit(), kgo.SessionTimeout(6*time.Second))
	defer member.Close()
	err := member.PollFetches(ctx).Err()
	id, generation := member.GroupMetadata()
	return fmt.Sprint(generation, " of ", id), rand.Text(), err
}

func (k *clerk) take(ctx context.Context, counter string) error {
	identity, givenTo, err := counters[counter](k, ctx)
	if err != nil {
		return fmt.Errorf("no %s: %w", counter, err)
	}
	k.note(counter, identity, givenTo)
	return nil
}

func (k *clerk) note(counter string, identity any, givenTo string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := fmt.Sprint(counter, " ", identity)
	if earlier, given := k.given[key]; given && earlier != givenTo {
		k.t.Errorf("%s was given to %s, and then to %s", key, earlier, givenTo)
	}
	k.given[key] = givenTo
}

func (k *clerk) mustTake(names ...string) {
	k.t.Helper()
	for _, counter := range names {
		harness.Eventually(k.t, func() error {
			ctx, cancel := context.WithTimeout(k.t.Context(), harness.Timeout/2)
			defer cancel()
			return k.take(ctx, counter)
		})
	}
}

// commitToTable returns once the catalog has a new snapshot, which nobody has been shown yet.
func (k *clerk) commitToTable() {
	k.t.Helper()
	before := must(k.catalog.Read(k.t.Context(), catalog.Latest, topic.Keys))
	root := index.RootKey(topic.ReadableSet(before.Ranges[0]).ByName(counted).ID)
	k.mustTake("offset")
	harness.Eventually(k.t, func() error {
		if item, err := catalog.Get(k.t.Context(), k.catalog, root); item.Revision <= before.Revision {
			return errors.Join(err, errors.New("the table has no new commit"))
		}
		return nil
	})
}

var (
	// confirmedByLogObjects wait for the bucket. The others are given out at once.
	confirmedByLogObjects = []string{"schema id", "slot", "snapshot number"}
	givenAtOnce           = []string{"producer id", "producer id", "group generation"}
)

// askInVain gives the cluster a chance to confirm what it should not. No verdict depends on how long that is.
func (k *clerk) askInVain() {
	ctx, cancel := context.WithTimeout(k.t.Context(), time.Second)
	defer cancel()
	var asking sync.WaitGroup
	for _, counter := range confirmedByLogObjects {
		asking.Go(func() { _ = k.take(ctx, counter) })
	}
	asking.Wait()
}

// recover restores the catalog, unless the nodes go on with it.
func (k *clerk) recover(nodes ...string) (accept func()) {
	k.t.Helper()
	var refused bool
	before := must(k.catalog.Read(k.t.Context(), catalog.Latest)).Revision
	for _, name := range nodes {
		harness.Must(k.t, k.Up.Release(name))
	}
	harness.Eventually(k.t, func() error {
		era, err := catalog.Get(k.t.Context(), k.catalog, cluster.EraKey)
		refused = isRefusing(k.Cluster, nodes[0])
		if !refused && era.Revision <= before {
			return errors.Join(err, errors.New("the cluster has neither gone on nor stopped"))
		}
		return nil
	})
	k.t.Logf("needs a restore: %v", refused)
	if !refused {
		return func() {}
	}
	_, accept = restore(k.t, k.Cluster)
	return accept
}

func isRefusing(c *harness.Cluster, node string) bool {
	return strings.Contains(c.Node(node).LogTail(1), "do not belong together")
}

func TestNoIdentityIsGivenOutTwice(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, mishap := range map[string]struct{ rollback, logObjectsSince bool }{
		"the catalog is lost":                               {},
		"it is rolled back to after the newest log object":  {rollback: true},
		"it is rolled back to before the newest log object": {rollback: true, logObjectsSince: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dam, nodes := &logObjectDam{t: t}, []string{"broker-0", "compactor-0"}
			c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Detour: dam.detour})
			cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog}))
			defer cat.Close()
			k := &clerk{Cluster: c, t: t, catalog: cat, client: c.Client(), tables: c.Tables(), given: map[string]string{}}
			takeAll := func() {
				k.commitToTable()
				k.mustTake(givenAtOnce...)
				k.mustTake(confirmedByLogObjects...)
			}
			c.CreateTopic(counted, 1)
			takeAll()

			dir, copied := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "copy")
			copyDisk := func() {
				c.Pause("catalog-0")
				harness.Must(t, os.CopyFS(copied, os.DirFS(dir)))
				c.Resume("catalog-0")
			}
			if mishap.logObjectsSince {
				copyDisk()
				takeAll()
			}
			// This stretches the half second for which no log object has the newest changes.
			openDam := dam.shutUntil(cat)
			if !mishap.logObjectsSince {
				copyDisk()
			}
			k.commitToTable()
			k.mustTake(givenAtOnce...)
			k.askInVain()

			for _, name := range append(nodes, "catalog-0") {
				c.Kill(name)
			}
			openDam()
			harness.Must(t, os.RemoveAll(dir))
			if mishap.rollback {
				harness.Must(t, os.Rename(copied, dir))
			}
			c.Restart("catalog-0")
			accept := k.recover(nodes...)
			k.mustTake("snapshot number")
			accept()
			takeAll()
		})
	}
}
