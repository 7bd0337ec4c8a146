package kafka

import "time"

const (
	// clearingWait is how long a connection must be waited on, in all, before what
	// its client had sent is taken to have been read.
	clearingWait = 500 * time.Millisecond
	// maxRequestDelay is how long after a fault a request that it held up may still come.
	// Within a stock client's timeout, TCP's attempts are up to 26 s apart.
	maxRequestDelay = 30 * time.Second
)

// A backlog estimates how long a connection's requests may have been on their way.
//
// One long wait proves nothing, since the broker may have been paused or cut off. And
// what was held up comes in bursts. So only waits that follow a moment can clear it.
type backlog struct {
	cleared  time.Time     // all that was sent before this has been read
	clearing time.Time     // the next value of cleared
	waited   time.Duration // since clearing
}

// noteWait takes in a wait for the start of a request, which has now come.
func (b *backlog) noteWait(began, ended time.Time) {
	if b.waited += ended.Sub(began); b.waited >= clearingWait {
		*b = backlog{cleared: b.clearing, clearing: ended}
	}
}

// sentAfter returns how early the request that has just arrived may have been sent.
func (b *backlog) sentAfter(arrived time.Time) time.Time {
	if earliest := arrived.Add(-maxRequestDelay); earliest.After(b.cleared) {
		return earliest
	}
	return b.cleared
}

// sentAfter returns how early a Produce may have been sent, or the zero time if that does not matter.
//
// Sarama keeps a partition at one broker until it hears of an error there, so it cannot overtake
// a batch that waits. And its three retries, 100 ms apart, would be spent before a backlog clears.
func (c *conn) sentAfter(r *request) time.Time {
	if c.clientSoftware() == sarama || r.who.clientID == saramaClientID {
		return time.Time{}
	}
	return r.sentAfter
}
