package protocol

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// Before 2.10, librdkafka cannot be shown more connections, so it writes five partitions to a broker in each round trip.
func TestAnOldIdempotentLibrdkafkaWritesManyPartitionsInTime(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	const partitions, events, inTime = 300, 3000, 3 * time.Second
	c := harness.Start(t, harness.Options{Brokers: 1})
	c.SetStoreProfile("standard") // a store without delay would hide the round trips
	c.CreateTopic("t", partitions)
	var lines strings.Builder
	for key := range events {
		fmt.Fprintf(&lines, "%d:event\n", key)
	}
	produce := exec.CommandContext(withTimeout(t), harness.Tool(t, "kcat"), "-P", "-K:", "-b", c.Info().Kafka[0], "-t", "t", "-X", "enable.idempotence=true")
	produce.Stdin = strings.NewReader(lines.String())

	began := time.Now()
	harness.Output(t, produce)
	var verdict error
	if took := time.Since(began); took > inTime {
		verdict = fmt.Errorf("%d events took %v", events, took)
	}
	knownbug.Shows(t, verdict)
}
