package fold

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestRoundsInAnHour(t *testing.T) {
	long := topic.Config{topic.TableLagMs: "900000"}
	for name, c := range map[string]struct {
		partitions     int32
		config         topic.Config
		topics         int
		bytesPerSecond int
		want           int
	}{
		"several bands":                {1000, nil, 50, 1000, 1440},
		"one band":                     {20, nil, 50, 1000, 720},
		"one busy band":                {20, nil, 50, 500 << 10, 1440},
		"one of some busy":             {20, nil, 300, 500 << 10, 720},
		"one of many":                  {10, nil, 2000, 1000, 480},
		"long lag":                     {20, long, 50, 1000, 4},
		"long lag, but 64 MiB in 16 s": {20, long, 50, 4 << 20, 180},
	} {
		tp := &topic.Topic{Partitions: c.partitions, Spans: []topic.Span{{Count: c.partitions}}, Config: c.config}
		var minute Source
		for second := range int64(60) {
			minute.Entries = append(minute.Entries, &lane.Entry{TimeMs: second * 1000, BlockBytes: c.bytesPerSecond})
		}
		p, rounds := interval{fill: fillTime([]Source{minute})}, 0
		for now := Period; now <= time.Hour; now += Period {
			if p.due(tp, c.topics, now) {
				p.servedAt, rounds = now, rounds+1
			}
		}
		if rounds != c.want {
			t.Errorf("%s: got %d rounds, want %d", name, rounds, c.want)
		}
	}
}

// Compaction sees only what is folded.
func TestALongTableLagGivesWayToTheMaximumCompactionLag(t *testing.T) {
	for policy, want := range map[string]bool{topic.PolicyCompact: true, topic.PolicyDelete: false} {
		config := topic.Config{topic.CleanupPolicy: policy, topic.MaxCompactionLagMs: "30000", topic.TableLagMs: "900000"}
		if got := (interval{fill: time.Hour}).due(&topic.Topic{Partitions: 1, Spans: []topic.Span{{Count: 1}}, Config: config}, 1, 20*time.Second); got != want {
			t.Errorf("with the policy %s, a fold is due after 20 s: %v", policy, got)
		}
	}
}

func TestOnlyAFileThatFollowsAnotherOfItsHourIsLight(t *testing.T) {
	p := newPacer(0, time.Now(), false)
	for _, round := range []struct {
		at    time.Duration
		alone bool
	}{{time.Minute, true}, {2 * time.Minute, false}, {59 * time.Minute, false}, {61 * time.Minute, true}, {5 * time.Hour, true}} {
		sources := []Source{{Entries: []*lane.Entry{{TimeMs: round.at.Milliseconds()}}}}
		if alone := p.beginsHour(&table{Topic: &topic.Topic{}, sources: sources}); alone != round.alone {
			t.Errorf("at %v a file is alone: %v", round.at, alone)
		}
	}
}

// retention.bytes counts only what is folded.
func TestALongTableLagGivesWayToALimitOfSize(t *testing.T) {
	for limit, want := range map[string]bool{"1048576": true, "-1": false} {
		config := topic.Config{topic.RetentionBytes: limit, topic.TableLagMs: "900000"}
		if got := (interval{fill: time.Hour}).due(&topic.Topic{Partitions: 1, Spans: []topic.Span{{Count: 1}}, Config: config}, 1, time.Minute); got != want {
			t.Errorf("with retention.bytes=%s, a fold is due after a minute: %v", limit, got)
		}
	}
}
