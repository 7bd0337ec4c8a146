package scanplan

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

func inList(value string, n int) *Expression {
	return &Expression{[]byte(`{"type":"in","term":"_kafka_offset","values":[` + strings.Repeat(value+",", n) + value + `]}`)}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAFilterTakesNoMoreMemoryThanItClaims(t *testing.T) {
	for _, value := range []string{`12`, `"\""`, `{}`, `{"v":1}`, `[[[[]]]]`, `{"a":{"b":{}}}`, `{"type":"literal","value":12}`} {
		e, before := inList(value, 20_000), liveBytes()
		f, err := e.decode()
		bound := f.bind(column.Own(), false)
		if took := liveBytes() - before; took > e.memory() || err != nil {
			t.Errorf("a list of %s takes %d bytes (%v), and claims %d", value, took, err, e.memory())
		}
		runtime.KeepAlive(f)
		runtime.KeepAlive(bound)
	}
}

func TestLargePlanFiltersKeepABrokerWithinItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := inList(`{"v":1}`, 10_000)
		p := New(snapshot.Reader{}, large.memory())
		p.filters.TryAcquire(1) // another plan's
		plan := func(e *Expression) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := p.Plan(ctx, nil, Request{Filter: e})
			return err
		}
		if err := plan(large); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a large filter did not wait for its memory: %v", err)
		}
		if err := plan(inList(`{"v":1}`, 10_001)); !errors.Is(err, ErrLargeFilter) {
			t.Errorf("one that can never fit was not refused: %v", err)
		}
		if err := plan(inList(`1`, 1000)); errors.Is(err, context.DeadlineExceeded) {
			t.Error("a small one waited")
		}
	})
}
