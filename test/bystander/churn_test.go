package bystander

import (
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/attack"
)

func TestChangingTopicsWithoutRestHoldsUpNoOtherWriter(t *testing.T) {
	for name, run := range map[string]attack.Attack{"settings": attack.FlippedSettings, "topics": attack.TopicChurn} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Run("acl", "allow", "eve", "all", "--topic", "mine*")
			s.endure(run)
			t.Logf("the broker's catalog writes: %v applied, %v conflicted",
				s.Sum(up.Broker, "tarn_catalog_txns_total", "outcome", "applied"), s.Sum(up.Broker, "tarn_catalog_txns_total", "outcome", "conflict"))
		})
	}
}
