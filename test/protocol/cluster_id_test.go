package protocol

import (
	"encoding/base64"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
)

// Tools parse the id as Kafka's Uuid.
func TestClusterIDIsAUUIDAsKafkasIs(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	metadata, err := kadm.NewClient(c.Client()).BrokerMetadata(withTimeout(t))
	harness.Must(t, err)
	if id, err := base64.RawURLEncoding.DecodeString(metadata.Cluster); err != nil || len(id) != 16 {
		t.Errorf("the cluster's id %q is not 16 bytes in base64", metadata.Cluster)
	}
}
