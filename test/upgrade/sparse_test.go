package upgrade

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/test/harness"
)

// What level 6 added: topics that do not show all that was written to them, and tables that rest.

// restingAbove is the count of topics above which a table that nobody loads commits only once a minute.
const restingAbove = 512

func (s *scene) createSparseTopics() {
	for name, partitions := range map[string]int{"paid": 2, "erased": 1, "drivers": 2} {
		s.CreateTopic(name, int32(partitions), "retention.ms=-1", fmt.Sprint("table.latest=", name == "drivers"))
		s.Topics[name] = &topicRecord{Format: larkfield.Text, Partitions: partitions, Sparse: true}
	}
}

// A transaction has written an event to each partition of the topic "paid".
type transaction struct {
	client *kgo.Client
	events []*kgo.Record
}

func (s *scene) begin(id string, timeout time.Duration) transaction {
	client := s.Client(kgo.TransactionalID(id), kgo.TransactionTimeout(timeout), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	events := []*kgo.Record{{Topic: "paid", Value: []byte("debit")}, {Topic: "paid", Partition: 1, Value: []byte("credit")}}
	harness.Must(s.t, client.BeginTransaction(), client.ProduceSync(s.t.Context(), events...).FirstErr())
	return transaction{client, events}
}

func (s *scene) commit(txn transaction) {
	harness.Must(s.t, txn.client.EndTransaction(s.t.Context(), kgo.TryCommit))
	for _, event := range txn.events {
		s.Topics["paid"].Stream.Add(event)
		s.Topics["paid"].Table.Add(event)
	}
}

// transact leaves an aborted transaction between two committed ones.
func (s *scene) transact() {
	s.commit(s.begin("teller", time.Minute))
	harness.Must(s.t, s.begin("teller", time.Minute).client.EndTransaction(s.t.Context(), kgo.TryAbort))
	s.commit(s.begin("teller", time.Minute))
}

// erase writes events of a person and of another, and orders the person's erased.
func (s *scene) erase(person string, flags ...string) {
	for range 3 {
		harness.Must(s.t, s.producer.ProduceSync(s.t.Context(), &kgo.Record{Topic: "erased", Key: []byte(person), Value: []byte("secret")}).FirstErr())
		s.send(&kgo.Record{Topic: "erased", Key: []byte("bystander"), Value: []byte("kept")})
	}
	s.Run(append([]string{"erase", "erased", "--yes", "--key", person}, flags...)...)
}

// awaitErasures waits for both of the recording's. It stopped before a compactor had seen the second.
func (s *scene) awaitErasures() {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		listed := s.Run("erase", "erased", "--list")
		if strings.Count(listed, " hidden")+strings.Count(listed, " gone") != 2 {
			return fmt.Errorf("the erasures are:\n%s", listed)
		}
		return nil
	})
}

// changeDrivers gives `latest` keys that are new, updated, deleted, and moved to another partition.
func (s *scene) changeDrivers(suffix string) {
	if s.Latest == nil {
		s.Latest = map[string]string{}
	}
	for _, change := range []struct {
		key       string
		partition int32
		value     []byte
	}{
		{"new", 0, []byte("1")}, {"updated", 1, []byte("1")}, {"deleted", 0, []byte("1")}, {"moved", 0, []byte("1")},
		{"updated", 1, []byte("2")}, {"deleted", 0, nil}, {"moved", 1, []byte("2")},
	} {
		event := &kgo.Record{Topic: "drivers", Partition: change.partition, Key: []byte(change.key + suffix), Value: change.value}
		s.send(event)
		s.Latest[string(event.Key)] = fmt.Sprint(event.Partition, ",", event.Offset)
		if change.value == nil {
			delete(s.Latest, string(event.Key))
		}
	}
}

// awaitLatest waits until `latest` has the rows of the record.
func (s *scene) awaitLatest() {
	s.t.Helper()
	harness.NeedSQL(s.t)
	var want []string
	for _, key := range slices.Sorted(maps.Keys(s.Latest)) {
		want = append(want, key+","+s.Latest[key])
	}
	harness.Eventually(s.t, func() error {
		query := s.Command("sql", "--format", "csv", "SELECT decode(_kafka_key), _kafka_partition, _kafka_offset FROM latest.drivers ORDER BY 1")
		output, err := query.CombinedOutput()
		if rows := strings.Fields(string(output)); err != nil || !slices.Equal(rows[1:], want) {
			return fmt.Errorf("latest has %s (%v), want %v", output, err, want)
		}
		return nil
	})
}

// leaveARestingTable has a compactor fold some events that it does not commit yet.
func (s *scene) leaveARestingTable() {
	var idle []string
	for i := range restingAbove {
		idle = append(idle, fmt.Sprint("idle-", i))
	}
	for names := range slices.Chunk(idle, 64) {
		harness.Must(s.t, must(kadm.NewClient(s.producer).CreateTopics(s.t.Context(), 1, 1, nil, names...)).Error())
	}
	s.CreateTopic("resting", 1, "retention.ms=-1")
	s.Topics["resting"] = &topicRecord{Format: larkfield.Text, Partitions: 1}
	for !s.has("^resting/") {
		s.produce("resting", 1)
		time.Sleep(500 * time.Millisecond)
	}
}

// A recording's open transaction has timed out long ago, so this one is made by the release itself.
func TestATransactionThatIsOpenAtTheUpgradeCommitsWhole(t *testing.T) {
	t.Parallel()
	s := newScene(t, harness.Start(t, harness.Options{Release: "0e9b042", Brokers: 1, Compactors: 1, StoreProfile: "none"}))
	s.createSparseTopics()
	s.transact()
	open := s.begin("clerk", 10*time.Minute)

	s.Upgrade()
	s.commit(open)
	s.awaitTable("tables", "paid")
	s.wantStream("paid")
	must(s.Check())
}
