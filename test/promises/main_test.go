// Package promises runs the load generator and its checker against real
// processes, scaled down to fit a small machine.
package promises

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
