package bystander

import (
	"testing"

	"github.com/tarnhq/tarn/internal/lab/attack"
)

func TestDearSchemasKeepABrokerWithinItsMemory(t *testing.T) {
	newScene(t).endure(attack.DearSchemas)
}
