// Package slowparts tests that work leaves a slow or drained node.
package slowparts

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
