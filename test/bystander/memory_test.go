package bystander

import (
	"testing"

	"github.com/tarnhq/tarn/internal/lab/attack"
)

var onMemory = map[string]attack.Attack{
	"unread-replies": attack.UnreadReplies,
	"empty-lists":    attack.EmptyLists,
	"wide-polls":     attack.WidePolls,
	"hollow-produce": attack.HollowProduce,
	"request-flood":  attack.RequestFlood,
	"idle-crowd":     attack.IdleCrowd,
	"slow-bodies":    attack.SlowBodies,
	"nested-bodies":  attack.NestedBodies,
}

func TestABrokerKeepsToItsMemory(t *testing.T) {
	for name, run := range onMemory {
		t.Run(name, func(t *testing.T) {
			// The test process can have only so many sockets.
			if name != "idle-crowd" {
				t.Parallel()
			}
			newScene(t).endure(run)
		})
	}
}
