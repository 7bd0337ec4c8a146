package compactor

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestTheTablesOwnRetentionAlsoProtectsRowsThatAreNotFoldedYet(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 1, topic.Config{topic.TableRetentionMs: "-1"})
		s.send(orders)
		s.flow(10 * time.Second) // no compactor runs
		s.deleteTo(orders, map[int32]record.Offset{0: 1})
		if _, err := s.guard(orders, removeTableRetention); !errors.Is(err, topic.ErrInvalidConfig) {
			s.t.Fatalf("removing it gave %v", err)
		}
	})
}
