package clients

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// resumeAfterALateAnswer runs programs/late_start_librdkafka.py, given a broker that advertises the relay's port.
func resumeAfterALateAnswer(t *testing.T, broker, relay string) error {
	cmd := exec.CommandContext(withTimeout(t), installed(t, "bin/python"), "programs/late_start_librdkafka.py", broker, relay, "t")
	if read := strings.TrimSpace(harness.Output(t, cmd)); read != "5 6 7" {
		return fmt.Errorf("a member that was given its partition at offset 5 has read %s", read)
	}
	return nil
}

func TestLibrdkafkaResumesAtItsCommittedOffsetThoughAnOldLookUpIsAnsweredLate(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	relay := strconv.Itoa(harness.FreePorts(t))
	c := harness.Start(t, harness.Options{Brokers: 1, Flags: map[up.Role][]string{up.Broker: {"--advertise", "127.0.0.1:" + relay}}})
	knownbug.Shows(t, resumeAfterALateAnswer(t, c.Info().Kafka[0], relay))
}

func TestApacheKafkaTooSendsLibrdkafkaBackAfterALateLookUp(t *testing.T) {
	tier.Long(t)
	relay := strconv.Itoa(harness.FreePorts(t))
	kafka := harness.StartKafka(t, "advertised.listeners=PLAINTEXT://127.0.0.1:"+relay)
	err := resumeAfterALateAnswer(t, kafka, relay)
	if err == nil {
		t.Error("the member has resumed at its offset")
	}
	t.Log(err)
}
