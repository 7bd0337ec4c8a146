package protocol

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

func TestTheWritersFlagSaysHowManyBrokersWrite(t *testing.T) {
	for mode, want := range map[string]int{"auto": 2, "all": 3} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 3, Flags: map[up.Role][]string{up.Broker: {"--writers", mode}}})
			feed := c.Feed("t", 120)
			harness.Eventually(t, func() error {
				harness.Must(t, feed.Send(240))
				wrote := 0
				for i := range 3 {
					if c.Metrics(fmt.Sprint("broker-", i)).Sum("tarn_ingest_records_total") > 0 {
						wrote++
					}
				}
				// With auto, more may have written by now if one was avoided for being slow.
				writers := c.Metrics("broker-0").Sum("tarn_route_writers")
				if wrote < want || int(writers) != want {
					return fmt.Errorf("%d brokers have written, and %v are writers", wrote, writers)
				}
				return nil
			})
		})
	}
}
