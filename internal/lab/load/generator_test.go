package load

import (
	"slices"
	"testing"
	"time"
)

func TestLateGeneratorsAreReportedApart(t *testing.T) {
	got := describeGenerators([]Generator{
		{OwnLatenessP99Ms: 4, AckP99Ms: 500, ConsumeP99Ms: 560},
		{OwnLatenessP99Ms: 9000, AckP99Ms: 9500, ConsumeP99Ms: 45000},
		{OwnLatenessP99Ms: 100, AckP99Ms: 400, ConsumeP99Ms: 920},
	})
	const want = "on time: 2, with a p99 of at most 500 ms to ack and 920 ms to consume; " +
		"late themselves: 1, with a p99 of at most 9500 ms to ack and 45000 ms to consume"
	if got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEachStepHasItsOwnRate(t *testing.T) {
	config, err := Config{Kafka: []string{"unused"}, Steps: []float64{1024, 4096, 2048}, Producers: 1, Partitions: 1, Duration: 3 * time.Second}.withDefaults()
	if err != nil {
		t.Fatal(err)
	}
	s := slots(config, []*family{{share: 1}})[0]
	events := make([]float64, len(config.Steps))
	for {
		due, _, ok := s.take(config.Duration)
		if !ok {
			break
		}
		events[due/time.Second]++
	}
	// A step's last gap reaches into the next.
	if !slices.EqualFunc(events, config.Steps, func(got, want float64) bool { return got >= want-4 && got <= want+4 }) {
		t.Errorf("the seconds had %v events, want %v", events, config.Steps)
	}
}
