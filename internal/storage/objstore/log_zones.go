package objstore

import "time"

// Some regions have low-latency buckets in only two zones, so log buckets may share one, and be lost together.
// So copies and answers are counted by zone. Each set of buckets here has their bits.

// zoneMates returns the set of those buckets that are in the zone of the one at i.
func zoneMates(buckets [LogBucketCount]LogBucket, i int) (set uint8) {
	for j, b := range buckets {
		if j == i || b.Zone != "" && b.Zone == buckets[i].Zone {
			set |= 1 << j
		}
	}
	return set
}

const allLogBuckets = 1<<LogBucketCount - 1

// inOneZone reports whether the loss of one zone could take all of a set.
func (l *LogStore) inOneZone(set uint8) bool {
	for _, b := range l.buckets {
		if set&^b.zone == 0 {
			return true
		}
	}
	return false
}

// isStoredIn reports whether copies in a set outlast the loss of any zone.
func (l *LogStore) isStoredIn(set uint8) bool { return !l.inOneZone(set) }

// speaksForAll reports whether a set has a copy of everything that is stored in log buckets.
func (l *LogStore) speaksForAll(set uint8) bool { return l.inOneZone(allLogBuckets &^ set) }

// sharesAZone reports whether the main bucket may have to stand in for a zone.
func (l *LogStore) sharesAZone() bool {
	for _, b := range l.buckets {
		if b.zone != b.bit {
			return true
		}
	}
	return false
}

// headStart is how long the log buckets have for a PUT before the main bucket gets it too.
func (l *LogStore) headStart(size int) time.Duration {
	var answering uint8
	for _, b := range l.buckets {
		if !b.avoided() {
			answering |= b.bit
		}
	}
	if !l.isStoredIn(answering) {
		return 0
	}
	return avoidedWait + perMiB(logGetPerMiB, int64(size))
}

func setOf(replies []logReply) (set uint8) {
	for _, reply := range replies {
		set |= reply.from.bit
	}
	return set
}
