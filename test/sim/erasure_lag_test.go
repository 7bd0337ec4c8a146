package sim

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAnErasureDoesNotWaitOutALongTableLag(t *testing.T) {
	withClerk(t, time.Minute, topic.Config{topic.CleanupPolicy: "delete", topic.TableLagMs: "900000"}, func(c *clerk) {
		time.Sleep(10 * time.Second)
		c.write("a=1 P=1")
		ordered := time.Now()
		c.await(c.order(), erasure.Hidden)
		if waited := time.Since(ordered); waited > 2*time.Minute {
			t.Errorf("it was hidden after %v of simulated time", waited)
		}
		c.expect("0:a=1")
	})
}
