package upkeep

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// spoilKeys flips a bit in each value under the prefixes, on all members alike,
// and restarts the nodes so that none remembers it. undo reverts that.
func spoilKeys(t *testing.T, c *harness.Cluster, prefixes ...string) (undo func()) {
	cat := dialCatalog(t, c)
	nodes := []string{"broker-0", "compactor-0"}
	write := func(ops []catalog.Op) {
		_, err := cat.Commit(withTimeout(t), catalog.Txn{Then: ops})
		harness.Must(t, err)
		c.Restart(nodes...)
	}
	for _, node := range nodes {
		c.Kill(node)
	}
	var good, bad []catalog.Op
	for _, prefix := range prefixes {
		items := keys(t, cat, prefix)
		if len(items) == 0 {
			t.Fatalf("there is no key %s", prefix)
		}
		for _, item := range items {
			wrong := slices.Clone(item.Value)
			wrong[len(wrong)/2] ^= 4
			good = append(good, catalog.Put(item.Key, item.Value))
			bad = append(bad, catalog.Put(item.Key, wrong))
		}
	}
	write(bad)
	return func() {
		for _, node := range nodes {
			c.Kill(node)
		}
		write(good)
	}
}

// One topic shares a lane with the bystander, and the other has one to itself.
// Both have events in their tables and in the tail, and a group has offsets.
func TestKeysThatCannotBeReadStopOnlyWhatTheyDescribe(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: time.Second, Flags: brokerFlags("--checkpoint-entries", "4")})
	bystander := c.Feed("bystander", 3)
	victims := map[string]*harness.Feed{"victim-shared": c.Feed("victim-shared", 3), "victim-alone": c.Feed("victim-alone", 20)}
	admin := kadm.NewClient(c.Client())
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	register := func(subject, kind string) error {
		_, err := registry.CreateSchema(withTimeout(t), subject, sr.Schema{Schema: `"` + kind + `"`})
		return err
	}
	harness.Must(t, register("sound", "int"), register("spoilt", "long"))
	commit := func(group string, topics ...string) {
		var offsets kadm.Offsets
		for _, topic := range topics {
			offsets.AddOffset(topic, 0, 7, -1)
		}
		harness.Must(t, admin.CommitAllOffsets(withTimeout(t), group, offsets))
	}
	commit("sound", "bystander", "victim-alone")
	commit("spoilt", "bystander")
	for name, feed := range victims {
		harness.Must(t, feed.Send(100))
		awaitTable(t, c, feed, name)
	}
	c.Kill("compactor-0")
	for _, feed := range victims {
		harness.Must(t, feed.Send(100))
	}
	details, err := admin.ListTopics(withTimeout(t))
	harness.Must(t, err)
	id := details["victim-shared"].ID
	shared := fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])

	carryOn := func() {
		t.Helper()
		checkpoints := func() float64 { return c.Sum(up.Broker, "tarn_ingest_checkpoints_total") }
		harness.Eventually(t, func() error {
			if err := bystander.Send(10); err != nil || checkpoints() < 3 {
				return errors.Join(err, errors.New("the lane is not checkpointed"))
			}
			return nil
		})
		awaitTable(t, c, bystander, "bystander")
		expectStream(t, c, bystander, "bystander")
	}

	undo := spoilKeys(t, c, "topics/name/victim", "schemas/subject/spoilt", "groups/head/spoilt")
	carryOn()
	if n := c.Sum(up.Broker, "tarn_catalog_unreadable_keys"); n < 2 {
		t.Errorf("%v keys are reported", n)
	}
	ask := kmsg.NewPtrMetadataRequest()
	ask.Topics = []kmsg.MetadataRequestTopic{{Topic: new("victim-alone")}}
	answer, err := ask.RequestWith(withTimeout(t), c.Client(kgo.RequestRetries(0)))
	if harness.Must(t, err); answer.Topics[0].ErrorCode != kerr.LeaderNotAvailable.Code {
		t.Errorf("asked for the topic: %v", kerr.ErrorForCode(answer.Topics[0].ErrorCode))
	}
	if _, err := admin.CreateTopic(withTimeout(t), 1, -1, nil, "victim-alone"); err == nil {
		t.Error("the topic was overwritten")
	}
	c.CreateTopic("newcomer", 20)
	harness.Must(t, register("sound", "int"))
	if err := register("spoilt", "string"); err == nil {
		t.Error("the subject was overwritten")
	}
	var refusal *sr.ResponseError
	if _, err := registry.SchemaByVersion(withTimeout(t), "spoilt", 1); !errors.As(err, &refusal) || refusal.StatusCode < http.StatusInternalServerError {
		t.Errorf("asked for the subject: %v", err)
	}
	// So many commits make the group write all its offsets anew.
	for range 200 {
		commit("sound", "bystander")
	}
	groups, err := admin.ListGroups(withTimeout(t))
	if harness.Must(t, err); strings.Join(groups.Groups(), ",") != "sound" {
		t.Errorf("the groups are %v", groups.Groups())
	}
	harness.Eventually(t, func() error {
		if c.Sum(up.Compactor, "tarn_sweep_failures_total") < 4 {
			return errors.New("the sweep has not tried yet")
		}
		return nil
	})
	undo()

	undo = spoilKeys(t, c, "table/"+shared, "topics/free")
	carryOn()
	undo()

	for name, feed := range victims {
		harness.Must(t, feed.Send(10))
		awaitTable(t, c, feed, name)
		expectStream(t, c, feed, name)
	}
	offsets, err := admin.FetchOffsets(withTimeout(t), "sound")
	if harness.Must(t, err); offsets["victim-alone"][0].At != 7 {
		t.Errorf("the group's offsets are %+v", offsets)
	}
}
