package bystander

import (
	"os"
	"regexp"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/attack"
	"github.com/tarnhq/tarn/test/harness"
)

// expectNamed checks that the broker's log and metrics say that eve was slowed, and why.
func (s *scene) expectNamed(reason string) {
	if s.Metrics("broker-0").Sum("tarn_kafka_throttled_seconds_total", "user", "eve", "reason", reason) == 0 {
		s.t.Errorf("no metric says that eve was slowed for %s", reason)
	}
	log, err := os.ReadFile(s.Node("broker-0").Log)
	harness.Must(s.t, err)
	if !regexp.MustCompile(`throttling a Kafka client" user=eve .*reason=` + reason).Match(log) {
		s.t.Errorf("the log does not say so:\n%s", log)
	}
}

func TestABrokerUnderPressureSharesFairly(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	s.endure(attack.CompressedBatches)
	s.expectNamed("fair_share")
}

func TestAQuotaHoldsAClientThatIgnoresItAndOutlivesARestart(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	s.Run("quota", "set", "*", "--produce", "1GiB", "--request-percent", "400")
	s.Run("quota", "set", "eve", "--produce", "5MB", "--fetch", "1MiB")
	s.Run("quota", "delete", "eve", "--fetch")
	s.Restart("broker-0")
	if got := s.Run("quota", "list"); !regexp.MustCompile(`\neve +- +5000000 +- +-\n\* +- +1073741824 +- +400\n$`).MatchString(got) {
		t.Errorf("tarn quota list printed:\n%s", got)
	}
	s.endure(attack.CompressedBatches)
	s.expectNamed("producer_byte_rate")
}
