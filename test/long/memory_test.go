package long

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The defaults of --memory-mib.
const brokerMiB, compactorMiB = 2560, 2816

func TestNodesKeepToTheirMemoryAfter8000WideTopicsHaveComeAndGone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// Each deletion waits for the catalog log, so one client would take most of an hour.
	const clients, topicsEach, width = 16, 500, 50_000
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Grace: 2 * time.Second, StoreProfile: "none",
		Flags: map[up.Role][]string{up.Broker: {fmt.Sprint("--max-partitions=", 2*clients*width)}},
	})
	bystander := c.Feed("bystander", 1)
	var churning sync.WaitGroup
	for client := range clients {
		admin, name := kadm.NewClient(c.Client()), fmt.Sprint("scratch-", client)
		churning.Go(func() {
			for range topicsEach {
				_, createErr := admin.CreateTopic(t.Context(), width, 1, nil, name)
				_, deleteErr := admin.DeleteTopic(t.Context(), name)
				if err := errors.Join(createErr, deleteErr); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	churning.Wait()

	expectWithinBounds := func(when string) {
		for name, bound := range map[string]int{"broker-0": brokerMiB, "compactor-0": compactorMiB} {
			peak := peakMiB(t, c, name)
			t.Logf("%s, %s held at most %d MiB", when, name, peak)
			if peak > bound {
				t.Errorf("that is past its bound of %d", bound)
			}
		}
	}
	expectWithinBounds("during the churn")
	c.KillAll()
	c.StartAgain()
	c.SetStoreProfile("standard")
	// That is long enough for routing, folding and several sweeps to have walked the lanes.
	for began := time.Now(); time.Since(began) < 25*time.Second; {
		harness.Must(t, bystander.Send(25))
	}
	expectAll(t, c, bystander, "bystander")
	expectWithinBounds("after a restart")
}

// sendHeaders sends the topic "mine" sixty batches, of 15 million empty headers each. Gzip makes such a batch 30 kB.
func sendHeaders(t *testing.T, brokers []string, perEvent int) (events int64) {
	const batches, perBatch = 60, 15_000_000
	client, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic("mine"), kgo.ProducerLinger(time.Second),
		kgo.ProducerBatchCompression(kgo.GzipCompression()), kgo.ProducerBatchMaxBytes(32<<20))
	harness.Must(t, err)
	defer client.Close()
	_, err = kadm.NewClient(client).CreateTopic(t.Context(), 1, 1, nil, "mine")
	harness.Must(t, err)

	headers := slices.Repeat([]kgo.RecordHeader{{Value: []byte{}}}, perEvent)
	for range batches {
		var batch []*kgo.Record
		for sum := 0; sum < perBatch; sum += perEvent {
			batch = append(batch, &kgo.Record{Headers: headers})
		}
		harness.Must(t, client.ProduceSync(t.Context(), batch...).FirstErr())
		events += int64(len(batch))
	}
	return events
}

func TestACompactorKeepsToItsMemoryWhileItFolds900MillionHeaders(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const boundMiB = 1024
	options := harness.Options{
		Brokers: 1, Compactors: 1, StoreProfile: "none",
		Flags: map[up.Role][]string{up.Compactor: {fmt.Sprint("--memory-mib=", boundMiB)}},
	}
	expectFolded := func(t *testing.T, c *harness.Cluster, events int64) {
		bystander := c.Feed("orders", 20)
		harness.Must(t, bystander.Send(1))
		peak, folded := 0, int64(0)
		for began := time.Now(); folded < events && peak <= 4*boundMiB && time.Since(began) < 2*harness.Timeout; time.Sleep(100 * time.Millisecond) {
			folded, _ = rows(t, c, "tables.mine") // a load that fails is repeated
			peak = peakMiB(t, c, "compactor-0")
		}
		t.Logf("the compactor folded %d of %d events, and held at most %d MiB", folded, events, peak)
		if folded != events || peak > boundMiB {
			t.Fatalf("want all of them, within %d MiB", boundMiB)
		}
		expectAll(t, c, bystander, "orders")
	}

	t.Run("as-many-to-an-event-as-are-taken", func(t *testing.T) {
		c := harness.Start(t, options)
		expectFolded(t, c, sendHeaders(t, c.Info().Kafka, record.MaxHeaders))
	})

	// This release refuses such an event, but has to fold one that is there.
	t.Run("stored-by-the-oldest-release", func(t *testing.T) {
		oldest := harness.Tool(t, "tarn-0abc5be")
		var events int64
		options := options
		options.Prepare = func(dir string) error {
			old, err := up.Start(t.Context(), up.Config{Binary: oldest, Dir: dir, FreePorts: true, Brokers: 1, StoreProfile: "none"})
			if err != nil {
				return err
			}
			defer old.Stop()
			events = sendHeaders(t, old.Info().Kafka, 15_000_000)
			return nil
		}
		c := harness.Start(t, options)
		expectFolded(t, c, events)
	})
}

func TestACompactorWithManyCoresKeepsToItsMemoryWhileItFoldsHeaders(t *testing.T) {
	tier.Long(t)
	const boundMiB = 1024
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, StoreProfile: "none",
		Flags: map[up.Role][]string{up.Compactor: {fmt.Sprint("--memory-mib=", boundMiB)}},
		Env:   map[up.Role][]string{up.Compactor: {"GOMAXPROCS=20"}},
	})
	events := sendHeaders(t, c.Info().Kafka, record.MaxHeaders)
	peak, folded := 0, int64(0)
	for began := time.Now(); folded < events && peak <= boundMiB && time.Since(began) < 2*harness.Timeout; time.Sleep(100 * time.Millisecond) {
		folded, _ = rows(t, c, "tables.mine") // a load that fails is repeated
		peak = peakMiB(t, c, "compactor-0")
	}
	t.Logf("the compactor folded %d of %d events, and held at most %d MiB", folded, events, peak)
	if peak > boundMiB {
		t.Errorf("that is past its bound of %d", boundMiB)
	}
}

// The limits are raised, since by default groups get only 256 MiB. An earlier release had none.
func TestACompactorKeepsToItsMemoryWhileItBacksUp880MBOfGroups(t *testing.T) {
	tier.Long(t) // and not in parallel: the catalog and the broker take gigabytes too
	const groups, partitions, metadataBytes = 220, 1000, 4000
	limit := []string{"--max-groups-mib=1024"}
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none", Flags: map[up.Role][]string{
		up.Catalog: {"--quota-mib=16384"}, up.Broker: limit, up.Compactor: append(limit, "--backup-every=10s"),
	}})
	c.Kill("compactor-0")
	c.CreateTopic("wide", partitions)
	admin := kadm.NewClient(c.Client())
	for group := range groups {
		var offsets kadm.Offsets
		for partition := range int32(partitions) {
			noise := make([]byte, metadataBytes/4*3)
			rand.Read(noise)
			offsets.Add(kadm.Offset{Topic: "wide", Partition: partition, LeaderEpoch: -1, Metadata: base64.StdEncoding.EncodeToString(noise)})
		}
		harness.Eventually(t, func() error { return admin.CommitAllOffsets(t.Context(), fmt.Sprint("group-", group), offsets) })
	}

	// A broker that runs could take the backup itself.
	c.Kill("broker-0")
	c.Restart("compactor-0")
	harness.Eventually(t, func() error {
		if c.Sum(up.Compactor, "tarn_backup_images_total", "kind", "backup") == 0 {
			return errors.New("the compactor has taken no backup")
		}
		return nil
	})
	peak, stored := peakMiB(t, c, "compactor-0"), c.Sum(up.Compactor, "tarn_backup_bytes_total")
	t.Logf("the compactor stored %.0f MiB, and held at most %d", stored/(1<<20), peak)
	if noiseBytes := groups * partitions * metadataBytes / 4 * 3; stored < float64(noiseBytes) {
		t.Errorf("that cannot hold the groups' %d MiB of noise", noiseBytes>>20)
	}
	if peak > compactorMiB {
		t.Errorf("that is past its bound of %d", compactorMiB)
	}
}
