package admission

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/stream/traffic"
)

func TestMetricsNameOnlyTheLatestOffenders(t *testing.T) {
	o := newOffenders(slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	for i := range 3 * maxOffenders {
		name := Name{ClientID: Clipped(fmt.Sprint("\xff", i))}
		o.slowed(name, fairShare, time.Second)
		o.shed(name, 1)
	}
	expect(t, "series", testutil.CollectAndCount(o.seconds)+testutil.CollectAndCount(o.closed), 2*maxOffenders)
}

func TestLimitedProducersAreNamedWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		o := newOffenders(slog.New(slog.NewTextHandler(&log, nil)), nil)
		for i := range 1000 {
			o.limited(traffic.Limited{ClientID: fmt.Sprint("job-", i/2), Setting: "batch.size"}, "orders", 5*time.Second, slog.LevelWarn)
		}
		expect(t, "series", testutil.CollectAndCount(o.limitedSeconds), maxOffenders)
		expect(t, "lines", strings.Count(log.String(), "topic=orders setting=batch.size"), maxOffenders)
		expect(t, "lines about the first", strings.Count(log.String(), "client_id=job-0 "), 1)
	})
}
