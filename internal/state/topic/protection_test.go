package topic

import (
	"errors"
	"maps"
	"testing"
)

func TestProtectionRefusesEveryChangeThatLosesEventsSooner(t *testing.T) {
	compacted := Config{CleanupPolicy: PolicyCompact, MinCompactionLagMs: "5"}
	for _, c := range []struct {
		from, change Config
		want         error
	}{
		{nil, Config{RetentionMs: "1000"}, ErrProtected},
		{nil, Config{RetentionMs: "1000", DeletionProtection: "false"}, ErrProtected},
		{nil, Config{RetentionMs: "1000", TableRetentionMs: "-1"}, ErrProtected},
		{nil, Config{RetentionBytes: " 5"}, ErrProtected},
		{nil, Config{CleanupPolicy: PolicyCompact}, ErrProtected},
		{nil, Config{CleanupPolicy: "delete, compact"}, ErrProtected},
		{Config{TableRetentionMs: "-1"}, Config{TableRetentionMs: "999999999999"}, ErrProtected},
		{Config{TableRetentionMs: "-1"}, Config{TableRetentionMs: ""}, ErrProtected},
		{Config{TableRetentionMs: "604800000", RetentionBytes: "5"}, Config{TableRetentionMs: ""}, ErrProtected},
		{Config{CleanupPolicy: ""}, Config{CleanupPolicy: PolicyDelete}, ErrProtected},
		{compacted, Config{CleanupPolicy: PolicyDelete}, ErrProtected},
		{compacted, Config{MinCompactionLagMs: "4"}, ErrProtected},
		{compacted, Config{DeleteRetentionMs: "4"}, ErrProtected},
		{nil, Config{DeletionProtection: "TRUE"}, ErrInvalidConfig},
		{compacted, Config{CleanupPolicy: PolicyDelete, RetentionMs: "-1"}, nil},
		{nil, Config{RetentionMs: "-1", MaxMessageBytes: "5"}, nil},
		{nil, Config{DeletionProtection: "false"}, nil},
	} {
		old := Config{DeletionProtection: "true"}
		maps.Copy(old, c.from)
		next := maps.Clone(old)
		for name, value := range c.change {
			next.Set(name, value)
		}
		if err := next.ValidateAfter(old); !errors.Is(err, c.want) {
			t.Errorf("%v after %v gave %v, want %v", c.change, c.from, err, c.want)
		}
	}
	if err := (Config{}).ValidateAfter(Config{DeletionProtection: "true"}); !errors.Is(err, ErrProtected) {
		t.Errorf("leaving it out gave %v", err)
	}
}
