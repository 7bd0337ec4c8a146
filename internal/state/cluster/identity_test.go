package cluster

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestTheIDThatClientsSeeOutlastsAnUpgradeAndARestore(t *testing.T) {
	for l := level.Oldest; l <= level.Newest; l++ {
		ctx, store := t.Context(), objstore.NewMemory()
		c := must(JoinAt(ctx, catalog.NewMemory(), store, l))
		shown := c.Identity().KafkaID()
		if l < level.KafkaID && shown != c.Identity().ID {
			t.Errorf("level %d: older brokers show %s, and this one %s", l, c.Identity().ID, shown)
		}
		must(0, c.RaiseLevel(ctx, level.Newest))
		if after := must(BeginEpoch(ctx, store, must(ReadClaim(ctx, store)))).Identity().KafkaID(); after != shown {
			t.Errorf("level %d: %s became %s", l, shown, after)
		}
	}
	golden.Equal(t, "kafka-id.golden", []byte(Identity{ID: "KABCDEFGHIJKLMNO"}.KafkaID()))
}

// Mending it would change the id, which the test above forbids.
func TestTheIDOfAClusterThatWasFoundedAtLevelTwoIsAUUID(t *testing.T) {
	shown := must(JoinAt(t.Context(), catalog.NewMemory(), objstore.NewMemory(), level.KafkaID-1)).Identity().KafkaID()
	var verdict error
	if id, err := base64.RawURLEncoding.DecodeString(shown); err != nil || len(id) != 16 {
		verdict = fmt.Errorf("%q is not 16 bytes in base64", shown)
	}
	knownbug.Shows(t, verdict)
}
