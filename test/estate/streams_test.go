package estate

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

const repartitionTopic = "words-by-word-repartition"

// startWordCount starts programs/WordCount.java with no local state.
func startWordCount(t *testing.T, brokers ...string) *harness.Daemon {
	return harness.StartDaemon(t, "WordCount", java(t, "streams", "programs/WordCount.java", strings.Join(brokers, ","), t.TempDir()))
}

// A text is what has been sent to WordCount: how often each word.
type text map[string]int

func (sent text) send(t *testing.T, producer *kgo.Client, lines int) {
	var records []*kgo.Record
	for i := range lines {
		words := []string{"the", fmt.Sprint("common", i%7), fmt.Sprint("rare", i%300)}
		for _, word := range words {
			sent[word]++
		}
		records = append(records, &kgo.Record{Topic: "lines", Key: fmt.Append(nil, i), Value: []byte(strings.Join(words, " "))})
	}
	harness.Must(t, producer.ProduceSync(withTimeout(t), records...).FirstErr())
}

func (sent text) awaitCounts(t *testing.T, counts *follower) {
	harness.Eventually(t, func() error {
		got := text{}
		for _, r := range counts.all() {
			count, err := strconv.Atoi(string(r.Value))
			harness.Must(t, err)
			got[string(r.Key)] = count
		}
		return difference(got, sent)
	})
}

func TestStreamsCountsThroughAKilledBrokerAndRestoresItsState(t *testing.T) {
	c := startTarn(t)
	c.CreateTopic("lines", 4)
	producer, counts, sent := c.Client(kgo.AlwaysRetryEOF()), follow(t, c, "counts"), text{}
	app := startWordCount(t, c.Info().Kafka...)
	sent.send(t, producer, 1000)
	sent.awaitCounts(t, counts)

	sent.send(t, producer, 10_000)
	killLeader(t, c, repartitionTopic)
	sent.send(t, producer, 1000)
	sent.awaitCounts(t, counts)

	// The counts can go on only from the changelog.
	app.Stop(syscall.SIGTERM)
	startWordCount(t, c.Info().Kafka...)
	sent.send(t, producer, 1000)
	sent.awaitCounts(t, counts)

	// A repartition topic never expires. Streams purges it when it commits, and the table must follow.
	tables := c.Tables()
	harness.Eventually(t, func() error {
		table, err := tables.Load(t.Context(), "tables."+repartitionTopic)
		if err != nil {
			return err
		}
		if current := table.Metadata.Current(); current == nil || current.Summary.Rows > 0 {
			return fmt.Errorf("the repartition topic's table is not freed: %+v", current)
		}
		return nil
	})
	check(t, c)
}
