package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestATopicThatIsCreatedBesideADamagedValueTakesEvents(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		ctx, client := t.Context(), w.kafkaClient()
		defer client.Close()
		produce := func(topic string) error {
			answer := make(chan error, 1)
			client.Produce(context.Background(), &kgo.Record{Topic: topic, Value: []byte("x")}, func(_ *kgo.Record, err error) { answer <- err })
			select {
			case err := <-answer:
				return err
			case <-time.After(30 * time.Second): // in simulated time
				return errors.New(topic + " acknowledged nothing in 30 s")
			}
		}
		admin := kadm.NewClient(client)
		must(admin.CreateTopic(ctx, 1, -1, nil, "before"))
		defer w.spoilASubject(ctx)()
		must(admin.CreateTopic(ctx, 1, -1, nil, "after"))

		must(0, produce("before"))
		if err := produce("after"); err != nil {
			t.Error(err)
		}
	})
}
