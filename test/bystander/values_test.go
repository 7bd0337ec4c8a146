package bystander

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/attack"
	"github.com/tarnhq/tarn/test/harness"
)

var onFolding = map[string]attack.Attack{
	"endless-nulls":   attack.EndlessNulls,
	"wide-nulls":      attack.WideNulls,
	"empty-objects":   attack.EmptyObjects,
	"empty-messages":  attack.EmptyMessages,
	"abandoned-loads": attack.AbandonedLoads,
}

func TestCostlyValuesHoldUpNoOtherTable(t *testing.T) {
	for name, run := range onFolding {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t)
			s.endure(run)
			harness.Eventually(t, func() error {
				if s.Sum(up.Compactor, "tarn_fold_costly_topic", "topic", "mine") == 0 {
					return errors.New("no metric names the attacker's topic")
				}
				return nil
			})

			s.Run("topic", "delete", "mine")
			harness.Eventually(t, func() error {
				folds := s.Sum(up.Compactor, "tarn_fold_tables_aside") + s.Sum(up.Broker, "tarn_live_builds")
				if folds > 0 {
					return fmt.Errorf("%v folds of the deleted topic go on", folds)
				}
				return nil
			})
		})
	}
}

func TestCostlyValuesInManyBandsKeepToTheMemory(t *testing.T) {
	t.Parallel()
	s := newScene(t)
	s.CreateTopic("wide", 10_000)
	s.Run("acl", "allow", "eve", "read", "write", "--topic", "wide")
	s.target.Topic = "wide"
	s.endure(attack.EmptyMessages)
}
