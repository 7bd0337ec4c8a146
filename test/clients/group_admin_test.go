package clients

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/base/backoff"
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
			offsets, err := monitor.FetchOffsets(withTimeout(t), topic)
			for _, o := range offsets[topic] {
				if o.At == offset {
					return nil
				}
			}
			return errors.Join(err, errors.New("no offset is set yet"))
		})
		coordinator := fmt.Sprint("broker-", monitor.FindGroupCoordinators(withTimeout(t), topic)[topic].NodeID)
		c.Drain(coordinator)
		c.Restart(coordinator)

		admin.await(t, round+1)
		offsets, err := monitor.FetchOffsets(withTimeout(t), topic)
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

// A pause of the catalog can look like an absence to the coordinator. KafkaJS would drop its other seeks if that closed its connection.
func TestAKafkaJSRewindOutlastsAPauseOfTheCatalog(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	const pause = 7 * time.Second
	c := harness.Start(t, harness.Options{Brokers: 3})
	c.CreateTopic(topic, partitions)
	admin := start(t, []string{"node", "programs/reset_kafkajs.js"}, strings.Join(c.Info().Kafka, ","), topic)
	monitor := kadm.NewClient(c.Client())
	countSetTo := func(offset int64) (set int, err error) {
		offsets, err := monitor.FetchOffsets(withTimeout(t), topic)
		for _, o := range offsets[topic] {
			if o.At == offset {
				set++
			}
		}
		return set, err
	}

	// A lag monitor's reads make the coordinator notice the pause.
	watcher := kadm.NewClient(c.Client())
	watching, stop := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer stop()
	reads.Go(func() {
		for backoff.Sleep(watching, 10*time.Millisecond) == nil {
			_, _ = watcher.FetchOffsets(watching, topic)
		}
	})

	for round, offset := range []int64{9, 5, 1} {
		_, err := fmt.Fprintln(admin.input, offset)
		harness.Must(t, err)
		harness.Eventually(t, func() error {
			if set, err := countSetTo(offset); set == 0 {
				return errors.Join(err, errors.New("no offset is set yet"))
			}
			return nil
		})
		c.Pause("catalog-0")
		time.Sleep(pause)
		c.Resume("catalog-0")

		admin.await(t, round+1)
		set, err := countSetTo(offset)
		harness.Must(t, err)
		if set != partitions {
			t.Fatalf("%d partitions of %d are set to %d", set, partitions, offset)
		}
	}
}
