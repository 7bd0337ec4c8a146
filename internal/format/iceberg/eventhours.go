package iceberg

// Iceberg lets a query skip a manifest only by partition values, which for Tarn are hours
// of the commit time. Most queries filter on the producer's time instead. So a manifest list
// also gives each manifest's range of that, in its Avro header, where no engine looks.
//
// A node that does not know of this drops it when it writes the next list, and the ranges are
// then unknown, which costs only time. So it needs no format level.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	eventHoursKey = "tarn.event-hours.v1"
	unknownHours  = "?"

	hourMicros = int64(time.Hour / time.Microsecond)
)

// EventHours enclose the _kafka_timestamp of all rows in a manifest's files, unless it is null.
// They count from 1970.
type EventHours struct {
	Known       bool
	First, Last int32
}

func eventHoursOf(entries []Entry) EventHours {
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for i := range entries {
		stats := entries[i].Stats
		at := slices.IndexFunc(stats, func(s column.Stats) bool { return s.ID == column.TimestampID })
		if at >= 0 && stats[at].Nulls > 0 && stats[at].Nulls == stats[at].Values {
			continue
		}
		if at < 0 || len(stats[at].Lower) != 8 || len(stats[at].Upper) != 8 {
			return EventHours{}
		}
		first = min(first, hourOfMicros(stats[at].Lower))
		last = max(last, hourOfMicros(stats[at].Upper))
	}
	if first > last || first < math.MinInt32 || last > math.MaxInt32 {
		return EventHours{}
	}
	return EventHours{Known: true, First: int32(first), Last: int32(last)}
}

func hourOfMicros(bound []byte) int64 {
	micros := int64(binary.LittleEndian.Uint64(bound))
	if micros%hourMicros < 0 {
		return micros/hourMicros - 1
	}
	return micros / hourMicros
}

// TimeStats returns what m's line tells of the two times of its rows, as if it were one file.
func (m *Manifest) TimeStats() []column.Stats {
	between := func(id int, first, last int32) column.Stats {
		return column.Stats{
			ID: id, Values: 2, Nulls: 1, // any row may or may not be null
			Lower: binary.LittleEndian.AppendUint64(nil, uint64(int64(first)*hourMicros)),
			Upper: binary.LittleEndian.AppendUint64(nil, uint64((int64(last)+1)*hourMicros-1)),
		}
	}
	var stats []column.Stats
	if !m.HasAnyHour() {
		stats = append(stats, between(column.CommitTimeID, m.MinHour, m.MaxHour))
	}
	if m.Events.Known {
		stats = append(stats, between(column.TimestampID, m.Events.First, m.Events.Last))
	}
	return stats
}

// eventHoursHeader returns a key and a value for a list's header, or nothing if no range is known.
func eventHoursHeader(manifests []Manifest) []string {
	if !slices.ContainsFunc(manifests, func(m Manifest) bool { return m.Events.Known }) {
		return nil
	}
	ranges := make([]string, len(manifests))
	for i, m := range manifests {
		ranges[i] = unknownHours
		if m.Events.Known {
			ranges[i] = fmt.Sprintf("%d:%d", m.Events.First, m.Events.Last)
		}
	}
	return []string{eventHoursKey, strings.Join(ranges, ",")}
}

// readEventHours reverses eventHoursHeader.
func readEventHours(header map[string]string, manifests []Manifest) error {
	text, found := header[eventHoursKey]
	if !found {
		return nil
	}
	if n := strings.Count(text, ",") + 1; n != len(manifests) {
		return fmt.Errorf("it has the event hours of %d manifests, not %d", n, len(manifests))
	}
	for i, hours := range strings.Split(text, ",") {
		if hours == unknownHours {
			continue
		}
		events := EventHours{Known: true}
		if _, err := fmt.Sscanf(hours, "%d:%d", &events.First, &events.Last); err != nil || events.First > events.Last {
			return fmt.Errorf("it has the event hours %q", hours)
		}
		manifests[i].Events = events
	}
	return nil
}
