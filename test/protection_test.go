package test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAProtectedTopicKeepsItsEventsUntilThatIsLifted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	feed := c.Feed("ledger", 1, "deletion.protection=true")
	harness.Must(t, feed.Send(3))
	admin, ctx := kadm.NewClient(c.Client()), t.Context()
	configure := func(name, value string) error {
		answers, err := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: name, Value: &value}}, "ledger")
		if err != nil {
			return err
		}
		return answers[0].Err
	}
	deleteRecords := func() error {
		answers, err := admin.DeleteRecords(ctx, kadm.Offsets{"ledger": {0: {At: -1}}})
		return errors.Join(err, answers["ledger"][0].Err)
	}
	for what, request := range map[string]func() error{
		"deleting records":     deleteRecords,
		"shortening retention": func() error { return configure("retention.ms", "1") },
		"deleting the topic": func() error {
			_, err := admin.DeleteTopic(ctx, "ledger")
			return err
		},
	} {
		harness.Eventually(t, func() error {
			err := request()
			if err == nil {
				t.Fatalf("%s succeeded", what)
			}
			if !errors.Is(err, kerr.PolicyViolation) {
				return fmt.Errorf("%s: %w", what, err)
			}
			return nil
		})
	}
	harness.Eventually(t, func() error {
		starts, err := admin.ListStartOffsets(ctx, "ledger")
		if start := starts["ledger"][0].Offset; start > 0 {
			t.Fatalf("the log starts at %d", start)
		}
		return errors.Join(err, starts.Error())
	})
	harness.Eventually(t, func() error { return configure("deletion.protection", "false") })
	harness.Eventually(t, deleteRecords)
}
