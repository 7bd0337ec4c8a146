package topic

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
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
