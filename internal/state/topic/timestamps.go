package topic

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
)

// The names of the settings for timestamps.
const (
	TimestampType            = "message.timestamp.type"
	TimestampAfterMaxMs      = "message.timestamp.after.max.ms"
	TimestampBeforeMaxMs     = "message.timestamp.before.max.ms"
	TimestampDifferenceMaxMs = "message.timestamp.difference.max.ms"
)

// The values of TimestampType.
const (
	CreateTime    = "CreateTime"
	LogAppendTime = "LogAppendTime"
)

func isTimestampType(value string) error {
	value = strings.TrimSpace(value)
	if value != CreateTime && value != LogAppendTime {
		return errors.New("must be CreateTime or LogAppendTime")
	}
	return nil
}

// UsesAppendTime reports whether the broker's clock replaces the producers' timestamps.
func (c Config) UsesAppendTime() bool { return strings.TrimSpace(c[TimestampType]) == LogAppendTime }

// firstTimestampType is the type of the events that have no mark. Every version of a topic gives the
// same, so a broker that has not yet heard of a change still writes and reads each event's type rightly.
func (t *Topic) firstTimestampType() string {
	switch {
	case t.FirstTimestampType != "":
		return t.FirstTimestampType
	case t.Config.UsesAppendTime():
		return LogAppendTime
	}
	return CreateTime
}

// BeganWithAppendTime reports whether LogAppendTime is the type that t had first.
func (t *Topic) BeganWithAppendTime() bool { return t.firstTimestampType() == LogAppendTime }

// HasOtherTimestampType reports whether new events must be marked, since t's type is not its first.
func (t *Topic) HasOtherTimestampType() bool {
	return t.Config.UsesAppendTime() != t.BeganWithAppendTime()
}

// EverUsedAppendTime reports whether t has LogAppendTime, or is known to have had it.
func (t *Topic) EverUsedAppendTime() bool {
	return t.FirstTimestampType != "" || t.Config.UsesAppendTime()
}

// lastClockMs is the end of the year 9999. A table file keeps no mark for a later timestamp, or for an absent one.
const lastClockMs = 253402300799999

// IsAppendTime reports whether a broker's clock gave one of t's stored events its timestamp.
func (t *Topic) IsAppendTime(r *record.Record) bool {
	if !t.BeganWithAppendTime() {
		return r.OtherTimestampType
	}
	if r.OtherTimestampType || r.Timestamp < 0 || r.Timestamp > lastClockMs {
		return false
	}
	// Of a change at level 5 only the time is known. If that has yet to come, the clock that gave it was wrong.
	return r.Timestamp >= t.Level5AppendTimeMs || t.Level5AppendTimeMs > time.Now().UnixMilli()
}

// TimestampBounds returns how far a producer's timestamp may lie before and after the broker's clock.
func (c Config) TimestampBounds() (beforeMs, afterMs int64) {
	return c.timestampBound(TimestampBeforeMaxMs), c.timestampBound(TimestampAfterMaxMs)
}

func (c Config) timestampBound(name string) int64 {
	value := cmp.Or(c[name], c[TimestampDifferenceMaxMs])
	if value == "" {
		return Unbounded
	}
	ms, _ := strconv.ParseInt(strings.TrimSpace(value), 10, 64) // Validate has checked it
	return ms
}
