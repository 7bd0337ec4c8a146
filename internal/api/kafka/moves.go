package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

var errMoved = refusal{kerr.NotLeaderForPartition, "this partition has moved; ask for metadata, or send it here again"}

// moves tells a client that the routing has changed under it.
//
// Clients ask for metadata every five minutes, or after an error. Until then a
// lane that was moved would be written by two brokers and read at a third. So a
// connection that uses a lane which left this broker while it was open gets
// one error, for one partition. A client that stays is served as before.
type moves struct {
	seen *route.Table
	ours []lane.ID
	gone map[lane.ID]bool
}

// follow reports whether there is something to tell.
func (m *moves) follow(routes *route.Table, self int32) bool {
	if routes != m.seen {
		for _, id := range m.ours {
			if m.gone == nil {
				m.gone = map[lane.ID]bool{}
			}
			m.gone[id] = true
		}
		m.seen, m.ours = routes, routes.LanesOf(self)
		for _, id := range m.ours {
			delete(m.gone, id)
		}
	}
	return len(m.gone) > 0
}

// tell reports whether this partition is the one to get the error.
func (m *moves) tell(t *topic.Topic, partition int32) bool {
	id, _ := t.Place(partition)
	if !m.gone[id] {
		return false
	}
	m.gone = nil
	return true
}

func (c *conn) follow(m *moves, who *caller) bool {
	router := c.server.cfg.Router
	return m.follow(router.Current().InZone(who.zone), router.Self().ID)
}

// redirectProduce picks only a batch with a sequence number, because any other
// would be overtaken by those behind it.
func (c *conn) redirectProduce(r *request) {
	if p := r.produce; c.follow(&c.produceMoves, r.who) && p.acks != 0 {
		for i := range p.Batches {
			if b := &p.Batches[i]; b.Err == nil && b.Sequence >= 0 && c.produceMoves.tell(b.Topic, b.Partition) {
				b.Err = errMoved
			}
		}
	}
}

func (c *conn) redirectFetch(r *request, f *fetchCall) {
	if c.follow(&c.fetchMoves, r.who) {
		for i := range f.wants {
			if w := &f.wants[i]; w.Err == nil && c.fetchMoves.tell(w.Topic, w.Partition) {
				w.Err, f.limits.MaxWait = errMoved, 0
			}
		}
	}
}
