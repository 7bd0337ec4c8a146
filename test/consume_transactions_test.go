package test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestConsumeShowsOnlyCommittedEventsAndStopsAtTheirEnd(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("t", 1)
	client := c.Client(kgo.TransactionalID("x"), kgo.TransactionTimeout(10*time.Minute))
	write := func(value string) {
		harness.Must(t, client.BeginTransaction(), client.ProduceSync(t.Context(), &kgo.Record{Topic: "t", Value: []byte(value)}).FirstErr())
	}
	write("committed")
	harness.Must(t, client.EndTransaction(t.Context(), kgo.TryCommit))
	write("aborted")
	harness.Must(t, client.EndTransaction(t.Context(), kgo.TryAbort))
	write("open")

	if shown := c.Run("consume", "t", "--exit"); shown != "committed\n" {
		t.Errorf("it shows %q", shown)
	}
	if shown := c.Run("consume", "t", "--exit", "--from=-1", "--isolation", "uncommitted"); shown != "open\n" {
		t.Errorf("with --isolation uncommitted it shows %q", shown)
	}
}
