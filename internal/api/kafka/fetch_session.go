package kafka

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
)

// The epochs of a request that lists all of its partitions.
const (
	noSession  = -1
	newSession = 0
)

// A session may keep this much for partitions that cannot be read. Nothing else
// bounds them, since anybody can make up names, and every reply repeats them.
const (
	maxUnreadableBytes = 64 << 10
	fetchPartCost      = 128
)

// A fetchSession remembers a consumer's partitions, so that requests and replies
// carry only those that changed (KIP-227).
//
// Kafka keeps sessions in a cache, which clients compete for. Here a connection
// has one, which needs no lock and no eviction. A consumer that reconnects is
// told that its session is gone, and starts another with one full request.
type fetchSession struct {
	id              int32 // zero if there is none
	nextEpoch       int32
	byID            bool // it names topics by id, so all its replies do
	parts           []fetchPart
	index           map[partitionRef]int
	unreadableBytes int
}

func (s *fetchSession) cost() int {
	if s.id == 0 {
		return 0
	}
	return cap(s.parts)*sessionCost + s.unreadableBytes
}

// apply sets the partitions that f reads, and the session id of its reply.
func (s *fetchSession) apply(f *fetchCall) *kerr.Error {
	switch {
	case f.sessionEpoch == noSession:
		if f.sessionID == s.id {
			*s = fetchSession{}
		}
		f.sessionID = 0
		f.parts = withoutRepeats(f.named)
		return nil
	case f.sessionEpoch == newSession:
		*s = fetchSession{id: 1 + rand.Int32N(math.MaxInt32), byID: f.byID, index: make(map[partitionRef]int, len(f.named))}
	case s.id == 0 || f.sessionID != s.id:
		return kerr.FetchSessionIDNotFound
	case f.sessionEpoch != s.nextEpoch:
		return kerr.InvalidFetchSessionEpoch
	case f.byID != s.byID:
		return kerr.FetchSessionTopicIDError
	}
	s.update(f.named)
	s.forget(f.forgotten)
	if len(s.parts) > maxFetchPartitions {
		*s = fetchSession{}
		return kerr.FetchSessionIDNotFound
	}
	s.nextEpoch = s.nextEpoch%math.MaxInt32 + 1
	f.sessionID = s.id
	f.parts = s.parts
	return nil
}

// withoutRepeats leaves each partition its first place and its last offset and limit, as a session does.
func withoutRepeats(named []fetchPart) []fetchPart {
	once := fetchSession{parts: named[:0], index: make(map[partitionRef]int, len(named))}
	once.update(named)
	return once.parts
}

// endIfHoarding ends the session if too many of f's wants could not be placed.
// The reply to a full request then has no session, which clients accept.
func (s *fetchSession) endIfHoarding(f *fetchCall) (ended bool) {
	if f.sessionID == 0 {
		return false
	}
	unreadable := 0
	for i := range f.wants {
		if f.wants[i].Err != nil {
			unreadable += len(f.parts[i].ref.name) + fetchPartCost
		}
	}
	s.unreadableBytes = unreadable
	ended = unreadable > maxUnreadableBytes
	if ended {
		*s = fetchSession{}
		f.sessionID = 0
	}
	return ended
}

func (s *fetchSession) update(named []fetchPart) {
	next := 0
	for _, part := range named {
		if i, ok := s.find(part.partitionRef, next); ok {
			next = i + 1
			s.parts[i].offset = part.offset
			s.parts[i].maxBytes = part.maxBytes
		} else {
			s.index[part.partitionRef] = len(s.parts)
			s.parts = append(s.parts, part)
		}
	}
}

// find returns a partition's place in parts. Most clients keep their order, so it is usually at from or soon after.
func (s *fetchSession) find(ref partitionRef, from int) (place int, found bool) {
	const near = 8
	for i := from; i < min(from+near, len(s.parts)); i++ {
		if s.parts[i].partition == ref.partition && s.parts[i].ref == ref.ref {
			return i, true
		}
	}
	place, found = s.index[ref]
	return place, found
}

func (s *fetchSession) forget(forgotten []fetchPart) {
	for _, part := range forgotten {
		delete(s.index, part.partitionRef)
	}
	if len(s.index) == len(s.parts) {
		return
	}
	s.parts = slices.DeleteFunc(s.parts, func(part fetchPart) bool {
		_, kept := s.index[part.partitionRef]
		return !kept
	})
	for i, part := range s.parts {
		s.index[part.partitionRef] = i
	}
}
