package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// KafkaJS commits one partition after another, and reports success even if it has given up halfway.
func TestKafkaJSSetsEveryOffsetThoughItsCoordinatorIsStopped(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	const many = 200
	c := harness.Start(t, harness.Options{Brokers: 3})
	c.CreateTopic(topic, many)
	admin := start(t, []string{"node", "programs/reset_kafkajs.js"}, strings.Join(c.Info().Kafka, ","), topic)
	monitor := kadm.NewClient(c.Client())

	// These are a new group's first offsets, a rewind, and a step forward.
	for round, offset := range []int64{9, 5, 7} {
		_, err := fmt.Fprintln(admin.input, offset)
		harness.Must(t, err)
		harness.Eventually(t, func() error {
			offsets, err := monitor.FetchOffsets(patiently(t), topic)
			for _, o := range offsets[topic] {
				if o.At == offset {
					return nil
				}
			}
			return errors.Join(err, errors.New("no offset is set yet"))
		})
		coordinator := fmt.Sprint("broker-", monitor.FindGroupCoordinators(patiently(t), topic)[topic].NodeID)
		c.Drain(coordinator)
		c.Restart(coordinator)

		admin.await(t, round+1)
		offsets, err := monitor.FetchOffsets(patiently(t), topic)
		harness.Must(t, err)
		set := 0
		for _, o := range offsets[topic] {
			if o.At == offset {
				set++
			}
		}
		if set != many {
			t.Fatalf("%d partitions of %d are set to %d", set, many, offset)
		}
	}
}
