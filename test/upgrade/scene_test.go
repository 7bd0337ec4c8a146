// Package upgrade runs this release on what earlier ones have stored. Each has a
// small cluster in testdata: see record_test.go. The tests of live_test.go run
// the earlier releases themselves.
package upgrade

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// recordFile is kept in the cluster's folder, and holds a record.
const recordFile = "told.json"

// A record is what clients were told. None of it is read back from the cluster.
type record struct {
	Topics map[string]*topicRecord `json:"topics"`
	// Groups has each group's offset for partition 0 of the topic "orders".
	Groups   map[string]int64 `json:"groups"`
	Password string           `json:"password"` // of the user "reader", who may read only "orders"
	// Retry is the last batch of an idempotent producer, for the topic "retried".
	Retry       []byte `json:"retry"`
	RetryOffset int64  `json:"retry_offset"`
	// Latest has "partition,offset" for each key that `latest` shows of the topic "drivers".
	Latest map[string]string `json:"latest,omitempty"`
}

type topicRecord struct {
	Format     larkfield.Format `json:"format"`
	SchemaID   int              `json:"schema_id"` // zero for a topic with no schema
	Partitions int              `json:"partitions"`
	// Stream covers the events that a consumer gets, and Table those that SQL does.
	Stream harness.Digest `json:"stream"`
	Table  harness.Digest `json:"table"`
	// Sparse topics are those of sparse_test.go.
	Sparse bool `json:"sparse,omitempty"`
}

// A scene is a cluster, and the record of it.
type scene struct {
	*harness.Cluster
	record
	t        *testing.T
	producer *kgo.Client
}

func newScene(t *testing.T, c *harness.Cluster) *scene {
	s := &scene{Cluster: c, t: t, producer: c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))}
	s.Topics = map[string]*topicRecord{}
	s.Groups = map[string]int64{}
	return s
}

// resume starts this release on an earlier one's folder, which that migrates.
func resume(t *testing.T, release string) *scene {
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Secure: true, Grace: 5 * time.Second, StoreProfile: "none",
		Prepare: func(dir string) error { return unpack(archiveOf(release), dir) },
	})
	return recordedIn(t, c)
}

// serve gives a broker and a compactor to a recorded cluster that has had none.
func serve(t *testing.T, c *harness.Cluster) *scene {
	c.KillAll()
	c.Resize(1, 1)
	c.StartAgain()
	return recordedIn(t, c)
}

func recordedIn(t *testing.T, c *harness.Cluster) *scene {
	// The recorded brokers stay listed until their leases end, at ports that another test may have now.
	harness.Eventually(t, func() error {
		nodes := statusOf(t, c).Nodes
		isOlder := func(n migrate.Node) bool { return n.MaxLevel < level.Newest }
		if len(nodes) != 2 || slices.ContainsFunc(nodes, isOlder) {
			return fmt.Errorf("these nodes are listed: %v", nodes)
		}
		return nil
	})
	s := newScene(t, c)
	s.readRecord()
	return s
}

func (s *scene) readRecord() {
	harness.Must(s.t, json.Unmarshal(must(os.ReadFile(s.Dir+"/"+recordFile)), &s.record))
}

func archiveOf(release string) string { return "testdata/" + release + ".tar.zst" }

// courierTopic returns one of Larkfield's topics that has values of a format.
func courierTopic(format larkfield.Format) larkfield.Topic {
	for _, topic := range larkfield.Topics(larkfield.PeakPartitions) {
		if topic.Format == format {
			return topic
		}
	}
	panic(fmt.Sprint("no topic has format ", format))
}

// produce sends n of Larkfield's events to a topic, and adds them to the record.
func (s *scene) produce(name string, n int) {
	s.t.Helper()
	topic := s.Topics[name]
	courier := courierTopic(topic.Format)
	courier.Partitions = topic.Partitions
	feed := larkfield.NewFeed(courier, rand.Uint64(), topic.SchemaID)

	records := make([]*kgo.Record, n)
	for i := range records {
		event := new(larkfield.Source).Make(feed, larkfield.ID{N: uint32(i)}, time.Now().UnixMilli())
		records[i] = &kgo.Record{
			Topic: name, Partition: event.Partition, Key: event.Key, Value: event.Value, Timestamp: time.UnixMilli(event.TimestampMs),
		}
		for _, header := range event.Headers {
			records[i].Headers = append(records[i].Headers, kgo.RecordHeader{Key: string(header.Key), Value: header.Value})
		}
	}
	s.send(records...)
}

func (s *scene) send(records ...*kgo.Record) {
	s.t.Helper()
	harness.Must(s.t, s.producer.ProduceSync(s.t.Context(), records...).FirstErr())
	for _, r := range records {
		s.Topics[r.Topic].Stream.Add(r)
		s.Topics[r.Topic].Table.Add(r)
	}
}

// sendBatch sends a batch to the topic "retried" as it is.
func (s *scene) sendBatch(batch []byte) (offset int64, _ error) {
	request := kmsg.NewPtrProduceRequest()
	request.Acks = -1
	request.TimeoutMillis = int32(harness.Timeout.Milliseconds())
	request.Topics = []kmsg.ProduceRequestTopic{{Topic: "retried", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}}
	// Later versions name a topic by its id.
	versions := kversion.V3_8_0()
	reply := must(request.RequestWith(s.t.Context(), s.Client(kgo.MaxVersions(versions))))
	partition := reply.Topics[0].Partitions[0]
	err := kerr.ErrorForCode(partition.ErrorCode)
	if err != nil && partition.ErrorMessage != nil {
		err = fmt.Errorf("%w: %s", err, *partition.ErrorMessage)
	}
	return partition.BaseOffset, err
}

func (s *scene) registry() *sr.Client {
	return must(sr.NewClient(sr.URLs(s.Info().Registry), sr.HTTPClient(s.HTTP())))
}

func (s *scene) get(url string) *http.Response {
	response := must(s.HTTP().Get(url))
	s.t.Cleanup(func() { response.Body.Close() })
	return response
}

// awaitTable waits until a table, such as "live.orders", holds what was produced.
func (s *scene) awaitTable(namespace, topic string) (contents harness.Contents) {
	s.t.Helper()
	harness.Eventually(s.t, func() (err error) {
		contents, err = s.Tables().Read(s.t.Context(), namespace+"."+topic)
		if want := s.Topics[topic].Table; err == nil && contents.Digest != want {
			return fmt.Errorf("%s.%s holds %+v, want %+v", namespace, topic, contents.Digest, want)
		}
		return err
	})
	return contents
}

// loseCatalog empties the catalog's disk, restores it from the bucket, and accepts that.
func (s *scene) loseCatalog() {
	s.t.Helper()
	s.Kill("catalog-0")
	harness.Must(s.t, os.RemoveAll(s.Node("catalog-0").Dir))
	for _, role := range []up.Role{up.Broker, up.Compactor} {
		for _, node := range s.Info().Role(role) {
			harness.Must(s.t, s.Up.Hold(node.Name), s.Up.Release(node.Name))
		}
	}
	s.Restart("catalog-0")
	restore(s.t, s.Cluster)
}

func restore(t *testing.T, c *harness.Cluster, flags ...string) {
	t.Helper()
	run := func(args ...string) string {
		info := c.Info()
		args = append(args, "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", info.S3.Endpoint,
			"--catalog-ca", info.Security.CA, "--catalog-cert", info.Security.NodeCert, "--catalog-key", info.Security.NodeKey, "--s3-ca", info.Security.CA)
		command := c.Command(append(args, info.S3.LogFlags()...)...)
		command.Env = append(command.Env, "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
		return harness.Output(t, command)
	}
	account := run(append([]string{"restore", "--quiet-for", "1s", "--old-nodes-stopped"}, flags...)...)
	if strings.Contains(account, "DAMAGE") {
		t.Errorf("the restore tells of damage:\n%s", account)
	}
	run("restore", "--accept", regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account)[1])
	harness.Must(t, c.Up.WaitReady(t.Context()))
}
