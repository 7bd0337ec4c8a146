package intake

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const backpressureWarning = "applying backpressure"

// commitAfter passes some bytes through a Limiter, and reports a time for their commit.
func commitAfter(t *testing.T, l *Limiter, size int, took time.Duration) {
	ticket, err := l.Admit(t.Context(), Request{From: new(Flow), Bytes: size})
	if err != nil {
		t.Fatal(err)
	}
	submitted := time.Now()
	time.Sleep(took)
	l.Committed(Commit{Bytes: size, Submitted: submitted, Took: took})
	ticket.Release()
}

func TestAProbeThatFindsNoLastingQueueLogsNothing(t *testing.T) {
	for name, afterwards := range map[string]time.Duration{"a slow path": 3500 * ms, "a passing delay": 100 * ms} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log bytes.Buffer
				l := New(Config{Logger: slog.New(slog.NewTextHandler(&log, nil))})
				for l.Limit() == 0 {
					commitAfter(t, l, 4*minWindowBytes, 3500*ms)
				}
				for l.Limit() != 0 {
					commitAfter(t, l, 1<<10, afterwards)
				}
				if log.Len() > 0 {
					t.Errorf("it logged:\n%s", &log)
				}
			})
		})
	}
}

func TestALimitThatKeepsHoldingProducersBackIsLoggedOnce(t *testing.T) {
	inModel(t, "store", bottlenecks["store"], func(t *testing.T, m *model) {
		var log bytes.Buffer
		m.limiter.mu.Lock()
		m.limiter.logger = slog.New(slog.NewTextHandler(&log, nil))
		m.limiter.mu.Unlock()
		m.run(3*capacity, 30*time.Second)

		m.limiter.mu.Lock()
		defer m.limiter.mu.Unlock()
		if strings.Count(log.String(), backpressureWarning) != 1 {
			t.Errorf("it logged:\n%s", &log)
		}
	})
}
