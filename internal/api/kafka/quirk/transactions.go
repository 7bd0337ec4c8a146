package quirk

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// RetriesOffsetsOnlyForUnknownTopics reports whether a TxnOffsetCommit may be KafkaJS's, which knows no later version.
// It retries no error but UNKNOWN_TOPIC_OR_PARTITION. Java and Sarama, which may be as old, retry that too.
func RetriesOffsetsOnlyForUnknownTopics(version int16) bool { return version <= 1 }

// AbortAtLookUp returns the error for a FindCoordinator of a client that DropsUndialledRequests, after a coordinator was
// lost at some time. It returns nil if this connection has had it since.
//
// A producer that is starting sends the same request. Only this error tells the two apart in the client: inside a
// transaction it demands an abort, and outside one it is logged, and the look-up is repeated.
func (c *Client) AbortAtLookUp(lost time.Time) *kerr.Error {
	if lost.IsZero() || c.toldOfLoss.Swap(lost.UnixNano()) == lost.UnixNano() {
		return nil
	}
	return kerr.GroupAuthorizationFailed
}

// ThrottleAtLookUp returns the milliseconds of throttling for the answer to a look-up of a transaction's coordinator.
// After AbortAtLookUp's error the client's sender goes to sleep before it has failed the commit. The throttle's end wakes it.
func ThrottleAtLookUp(code int16) int32 {
	const wakeAfter = 300
	if code == kerr.GroupAuthorizationFailed.Code {
		return wakeAfter
	}
	return 0
}
