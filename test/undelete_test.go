package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// runUntil repeats a command until it prints some text. An attempt that timed out may
// have taken effect, so any of several texts can show that.
func runUntil(t *testing.T, c *harness.Cluster, command string, texts ...string) {
	t.Helper()
	harness.Eventually(t, func() error {
		out, err := c.Command(strings.Fields(command)...).CombinedOutput()
		for _, text := range texts {
			if strings.Contains(string(out), text) {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("tarn %s printed %q, want one of %q", command, out, texts), err)
	})
}

func TestAProtectedTopicStaysAndADeletedOneComesBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	c.CreateTopic("ledger", 1, "deletion.protection=true")
	runUntil(t, c, "topic delete ledger", "first set deletion.protection=false")
	admin := kadm.NewClient(c.Client())
	harness.Eventually(t, func() error {
		answer, err := admin.DeleteRecords(t.Context(), kadm.Offsets{"ledger": {0: {At: -1}}})
		if err = errors.Join(err, answer["ledger"][0].Err); !errors.Is(err, kerr.PolicyViolation) {
			return errors.Join(errors.New("DeleteRecords was not refused"), err)
		}
		return nil
	})

	feed := c.Feed("orders", 25, "retention.ms=987654321")
	harness.Must(t, feed.Send(1000))
	awaitTable(t, c, feed, "tables.orders")
	c.Kill("compactor-0")
	harness.Must(t, feed.Send(1000)) // these are in no table file
	harness.Eventually(t, func() error {
		if _, err := admin.DeleteTopic(t.Context(), "orders"); !errors.Is(err, kerr.UnknownTopicOrPartition) {
			return err
		}
		return nil
	})
	c.Restart("compactor-0", "broker-1")
	runUntil(t, c, "topic deleted", "orders  25")
	runUntil(t, c, "topic undelete ledger", "its grace period is over")

	c.CreateTopic("orders", 1)
	runUntil(t, c, "topic undelete orders", "--replace")
	id := strings.Fields(c.Run("topic", "deleted"))
	runUntil(t, c, "topic undelete orders --replace --id "+id[len(id)-1], "undeleted orders", "has the id")
	runUntil(t, c, "topic describe orders", "987654321")
	harness.Must(t, feed.Send(1000)) // the same producer carries on
	expectStream(t, c, feed, "orders")
	awaitTable(t, c, feed, "tables.orders")

	runUntil(t, c, "topic purge orders", "add --yes")
	runUntil(t, c, "topic purge orders --yes", "purged orders", "there is no deleted topic")
	runUntil(t, c, "topic undelete orders --replace", "there is no deleted topic")
}
