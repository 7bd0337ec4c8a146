package cluster

import (
	"encoding/base64"
	"testing"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/test/golden"
)

func TestAnUpgradedClustersIDIsOfKafkasFormUnlessItIsKept(t *testing.T) {
	for from := level.Oldest; from < level.Newest; from++ {
		for _, keep := range []bool{false, true} {
			cat, store := upgradedFrom(t, from, Upgrade{From: from, Stage: Done, KeepID: keep})
			node := must(Join(t.Context(), cat, store))
			shown := node.KafkaID()
			if keep && from < 3 {
				if shown != node.Identity().ID {
					t.Errorf("level %d: earlier releases showed %s, and this one shows %s", from, node.Identity().ID, shown)
				}
			} else if id, err := base64.RawURLEncoding.DecodeString(shown); err != nil || len(id) != 16 {
				t.Errorf("level %d: %q is not 16 bytes in base64", from, shown)
			}

			restored := restoredFrom(t, cat, store)
			if after := must(Join(t.Context(), restored, store)).KafkaID(); after != shown {
				t.Errorf("level %d: a restore has made %s of %s", from, after, shown)
			}
		}
	}
}

func TestTheIDOfKafkasFormNeverChanges(t *testing.T) {
	golden.Equal(t, "kafka-id.golden", []byte(Identity{ID: "KABCDEFGHIJKLMNO"}.kafkaID()))
}
