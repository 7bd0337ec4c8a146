package protocol

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A tool that parses the id as Kafka's Uuid fails. See journal/bug-small-wrong-answers.md.
func TestClusterIDIsAUUIDAsKafkasIs(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	metadata, err := kadm.NewClient(c.Client()).BrokerMetadata(patiently(t))
	harness.Must(t, err)
	var verdict error
	if id, err := base64.RawURLEncoding.DecodeString(metadata.Cluster); err != nil || len(id) != 16 {
		verdict = fmt.Errorf("the cluster's id %q is not 16 bytes in base64", metadata.Cluster)
	}
	knownbug.Shows(t, verdict)
}
