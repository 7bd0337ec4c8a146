package intake

import "time"

const (
	// pipelineDepth is how many requests a stock producer sends before it waits for a reply.
	pipelineDepth = 5
	// A request that can be read within backToBack of the one before was waiting behind it.
	backToBack = 50 * time.Millisecond
	// queueShare leaves the rest of a client's timeout for storing its request.
	queueShare = 0.75
	// minQueueTime is for a client whose timeout tells the broker little.
	minQueueTime = 7 * time.Second
)

// A Pipeline estimates how long one connection's requests have been waiting, unread.
//
// A request that is stored after its client has given up is sent again, stored again, and
// compared with the first. In a deep overload that is most of them, unless they are shed in time.
type Pipeline struct {
	began    [pipelineDepth]time.Time // when each of the last requests came to the front
	next     int                      // in began
	admitted time.Time
}

// Deadline returns when to give up on a request that came to the front at began.
func (p *Pipeline) Deadline(began time.Time, timeout time.Duration) time.Time {
	if began.Sub(p.admitted) > backToBack {
		for i := range p.began {
			p.began[i] = began
		}
	}
	p.began[p.next] = began
	p.next = (p.next + 1) % pipelineDepth
	// It was sent when a place came free, which is about when the oldest of these came to the front.
	sent := p.began[p.next]
	return sent.Add(max(time.Duration(queueShare*float64(timeout)), minQueueTime))
}

// Admitted notes that the connection is read again.
func (p *Pipeline) Admitted(now time.Time) { p.admitted = now }
