package bystander

import (
	"testing"

	"github.com/tarnhq/tarn/internal/lab/attack"
)

func TestAbandonedQuestionsAboutGroupsHoldUpNoProducer(t *testing.T) {
	s := newScene(t)
	s.Run("acl", "allow", "eve", "read", "--group", "mine-*")
	s.endure(attack.UnknownGroups)
}
