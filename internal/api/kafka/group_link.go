package kafka

import (
	"errors"
	"hash/maphash"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// maxChallenges is how often a client is made to ask again, if it never asks the same thing twice
// and only moves offsets forward. Sarama, for one, follows a refused commit with its newest offsets.
const maxChallenges = 3

var requestSeed = maphash.MakeSeed()

// A groupLink is what the group requests of one connection share. Once the client has
// logged in, only the writing goroutine uses it.
//
// A connection is marked when it is accepted, but a proxy or the network may have held it
// back, with requests in it, for any time. Only what the client sent after reading a reply
// is surely younger than the mark. That a request arrives after a reply does not show it,
// as the network may deliver old ones one by one. A client shows that it is there by
//
//   - logging in, with TLS or SASL;
//   - opening with ApiVersions, whose reply it needs for all else; or
//   - following JoinGroup with a SyncGroup that repeats what the reply told it.
//
// Any other can only ask again when it is refused, which is the challenge. Two old requests
// can look like that, so it is not enough for lowering an offset.
type groupLink struct {
	mark    group.Mark
	old     bool // a request has been refused for the connection's age
	closing bool // so it answers only what it has read, and changes no more offsets
	// toldUnder is the rights by which the last assignment was filtered.
	toldUnder *access.Rights
	java      bool // the client is Kafka's own
	// asksAgain says that the client is known to hide a refusal from its user, also as an admin client.
	asksAgain  bool
	notKafkaJS bool // by its ApiVersions

	current    *request
	negotiated bool // the first request was ApiVersions
	present    bool // the client has shown that it is there
	repeated   bool // it has answered a challenge with the same request
	welcome    welcome
	challenge  challenge
}

// A welcome is what the last successful JoinGroup told the client.
type welcome struct {
	memberID   string
	generation int32
	at         time.Time
}

// A challenge is the refusals that a client has had for not having shown that it is there.
type challenge struct {
	count   int
	at      time.Time // of the last
	request uint64    // the hash of the last
}

// begin is called with each request, before it is carried out.
func (l *groupLink) begin(r *request) {
	if l.current == nil {
		l.negotiated = r.api.key == kmsg.ApiVersions
	}
	l.current = r
	if l.negotiated && r.who.waited {
		l.present = true
	}
}

// joined notes the reply to a JoinGroup.
func (l *groupLink) joined(memberID string, generation int32) {
	l.welcome = welcome{memberID, generation, time.Now()}
}

// syncing notes a SyncGroup. It spares KafkaJS the challenge, at which that would drop a seek without a word.
func (l *groupLink) syncing(memberID string, generation int32) {
	echoes := memberID != "" && memberID == l.welcome.memberID && generation == l.welcome.generation
	if echoes && l.current.who.waited && l.current.arrived.After(l.welcome.at) {
		l.present = true
	}
}

// heartbeatMark returns the mark for a Heartbeat. Among members, only KafkaJS gives up at a refused commit.
func (l *groupLink) heartbeatMark(version int16) group.Mark {
	if l.present || version != kafkaJSHeartbeat {
		return l.mark
	}
	return l.mark.Unproven().Brittle()
}

// mayBeKafkaJSCommit reports whether the current request may be a commit by KafkaJS.
func (l *groupLink) mayBeKafkaJSCommit() bool {
	return l.current.api.key == kmsg.OffsetCommit && l.current.version == kafkaJSOffsetCommit && !l.notKafkaJS
}

// changeOffsets calls change with the connection's mark, and how sure it is that the request is younger.
// If that is not sure enough, it returns group.ErrUnproven and leaves the connection open.
func (l *groupLink) changeOffsets(change func(group.Mark) error) error {
	if l.closing {
		return group.ErrOldConnection // or it would overtake the retry of the one that was refused
	}
	follows := l.followsChallenge()
	if follows && maphash.Bytes(requestSeed, l.current.body) == l.challenge.request {
		l.repeated = true
	}
	mark := l.mark.ArrivedAt(l.current.arrived)
	if !l.asksAgain {
		mark = mark.Brittle()
	}
	if l.mayBeKafkaJSCommit() {
		mark = mark.Hasty()
	}
	switch {
	case l.present:
	case l.repeated:
		mark = mark.Repeated()
	case follows && l.challenge.count >= maxChallenges:
		mark = mark.Likely()
	default:
		mark = mark.Unproven()
	}

	err := change(mark)
	switch {
	case errors.Is(err, group.ErrOldConnection):
		l.old = true
	case errors.Is(err, group.ErrUnproven):
		if l.challenge.count == 0 || follows {
			l.challenge.count++
		}
		l.challenge.at = time.Now()
		l.challenge.request = maphash.Bytes(requestSeed, l.current.body)
	}
	return err
}

// followsChallenge reports whether the current request could have been sent because of the last refusal.
func (l *groupLink) followsChallenge() bool {
	return l.challenge.count > 0 && l.current.who.waited && l.current.arrived.After(l.challenge.at)
}
