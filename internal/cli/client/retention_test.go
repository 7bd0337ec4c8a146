package client

import (
	"strings"
	"testing"
)

func TestRetentionIsSaidAsItApplies(t *testing.T) {
	for _, topic := range []struct{ policy, ms, bytes, want string }{
		{"delete", "604800000", "-1", "deleted after 7 days (retention.ms)."},
		{"delete", "90000", "1024", "after 1m30s (retention.ms), or beyond 1024 bytes a partition (retention.bytes)."},
		{"delete", "9223372036854775807", "-1", "after over 106751991167 days (retention.ms)."},
		{"delete", "-1", "-1", "kept for ever."},
		{"compact", "604800000", "1024", "are deleted once their key has a newer event (cleanup.policy)."},
		{"compact,delete", "604800000", "-1", "after 7 days (retention.ms), or once their key has a newer event (cleanup.policy)."},
		{"", "", "", "7 days, unless you have set it."},
	} {
		got := describeRetention(map[string]string{"cleanup.policy": topic.policy, "retention.ms": topic.ms, "retention.bytes": topic.bytes})
		if !strings.HasSuffix(got, topic.want) {
			t.Errorf("%+v: %s", topic, got)
		}
	}
}
