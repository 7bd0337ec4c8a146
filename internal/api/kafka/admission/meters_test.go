package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/quota"
)

func TestAMeterAllowsItsRateAndForgetsWhatIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ms meters
		l, began := quotaLimit{rate: 1000}, time.Now()
		for range 100 {
			time.Sleep(ms.charge(quota.Produce, l, 500))
		}
		expect(t, "the time for 50 seconds' worth", time.Since(began).Round(time.Millisecond), 50*time.Second-quotaBurst)

		for i := range MaxMeters + 10 {
			l.sharers.ClientID = quota.Called(fmt.Sprint(i))
			ms.charge(quota.Produce, l, 1)
		}
		expect(t, "meters", len(ms.byKey), MaxMeters)
		time.Sleep(meterSweepGap)
		ms.charge(quota.Produce, l, 1)
		expect(t, "meters, later", len(ms.byKey), 1)
	})
}
