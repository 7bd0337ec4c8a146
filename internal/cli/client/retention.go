package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// describeRetention says in a sentence when a topic with these settings, and so its table, loses events.
func describeRetention(settings map[string]string) string {
	ms, err := strconv.ParseInt(settings["retention.ms"], 10, 64)
	if err != nil {
		// The broker shows settings only to a user who may describe them.
		return "Its events, and its table's rows, are deleted after retention.ms: 7 days, unless you have set it."
	}
	policy := settings["cleanup.policy"]
	var limits []string
	if policy != "compact" {
		if ms >= 0 {
			limits = append(limits, fmt.Sprintf("after %s (retention.ms)", describeMillis(ms)))
		}
		if bytes, err := strconv.ParseInt(settings["retention.bytes"], 10, 64); err == nil && bytes >= 0 {
			limits = append(limits, fmt.Sprintf("beyond %d bytes a partition (retention.bytes)", bytes))
		}
	}
	if strings.Contains(policy, "compact") {
		limits = append(limits, "once their key has a newer event (cleanup.policy)")
	}
	if len(limits) == 0 {
		return "Its events, and its table's rows, are kept for ever."
	}
	return "Its events, and its table's rows, are deleted " + strings.Join(limits, ", or ") + "."
}

func describeMillis(ms int64) string {
	days := ms / day.Milliseconds()
	switch {
	case days > 1 && ms%day.Milliseconds() == 0:
		return fmt.Sprintf("%d days", days)
	case days > 1:
		return fmt.Sprintf("over %d days", days)
	}
	return (time.Duration(ms) * time.Millisecond).String()
}
