package topic

// The settings of compaction. See docs/use/compaction.md.

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The names of the settings of compaction.
const (
	CleanupPolicy          = "cleanup.policy"
	DeleteRetentionMs      = "delete.retention.ms"
	MaxCompactionLagMs     = "max.compaction.lag.ms"
	MinCleanableDirtyRatio = "min.cleanable.dirty.ratio"
	MinCompactionLagMs     = "min.compaction.lag.ms"
)

// The items of CleanupPolicy, which is a list.
const (
	PolicyCompact = "compact"
	PolicyDelete  = "delete"
)

// CompactedFreshness is how long a broker may serve a compacted topic without looking at its table.
// Tombstones are kept that much longer, since a consumer may get the events that they delete until then.
const CompactedFreshness = 10 * time.Second

func isCleanupPolicy(value string) error {
	if value == "" {
		return nil // as on Kafka, every event is kept for ever
	}
	for item := range strings.SplitSeq(value, ",") {
		item = strings.TrimSpace(item)
		if item != PolicyCompact && item != PolicyDelete {
			return errors.New("must be compact, delete, or both with a comma between them")
		}
	}
	return nil
}

// validateCompaction checks the settings of compaction against each other.
func (c Config) validateCompaction() error {
	switch {
	case !c.Compacts():
		return nil
	case c.HasTableRetention():
		return fmt.Errorf("%w: a compacted topic cannot have %s, since its table loses superseded rows with the stream",
			ErrInvalidConfig, TableRetentionMs)
	case c.MinCompactionLag() > c.MaxCompactionLag():
		return fmt.Errorf("%w: %s must be at most %s", ErrInvalidConfig, MinCompactionLagMs, MaxCompactionLagMs)
	}
	return nil
}

func (c Config) hasPolicy(policy string) bool {
	value, given := c[CleanupPolicy]
	if !given {
		return policy == PolicyDelete
	}
	for item := range strings.SplitSeq(value, ",") {
		if strings.TrimSpace(item) == policy {
			return true
		}
	}
	return false
}

// Compacts reports whether an event goes once its partition has a later one with the same key.
func (c Config) Compacts() bool { return c.hasPolicy(PolicyCompact) }

// Expires reports whether retention, by time or by size, applies to the topic.
func (c Config) Expires() bool { return c.hasPolicy(PolicyDelete) }

// MinCompactionLag is how long after its commit an event is safe from compaction.
func (c Config) MinCompactionLag() time.Duration { return c.duration(MinCompactionLagMs) }

// MaxCompactionLag is how long after its commit an event is due to supersede older ones, however few are waiting to.
func (c Config) MaxCompactionLag() time.Duration { return c.duration(MaxCompactionLagMs) }

// TombstoneRetention is how long a tombstone stays after the events that it deletes have gone.
func (c Config) TombstoneRetention() time.Duration { return c.duration(DeleteRetentionMs) }

// DirtyRatio is the share of the bytes that may wait to be compacted.
func (c Config) DirtyRatio() float64 {
	ratio, _ := strconv.ParseFloat(strings.TrimSpace(c.Value(MinCleanableDirtyRatio)), 64) // Validate has checked it
	return ratio
}
