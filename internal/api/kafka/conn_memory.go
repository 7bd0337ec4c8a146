package kafka

// All that a client can make a broker allocate is counted in one of two ways.
//
// What is about to be allocated is claimed from a budget first, and the client waits
// (conn_budget.go). What is allocated already, or may be kept for as long as the client
// likes, is held in its connection's name, and if that comes to too much, the
// tenant that holds the most loses connections (package shed).

import (
	"github.com/twmb/franz-go/pkg/kmsg"
)

// What things take, rounded up from measurements.
const (
	connCost       = 64 << 10 // buffers, queue and stacks
	tlsCost        = 32 << 10
	mapEntryCost   = 96  // of a connection's bookmarks, sequenceGaps or permits, beside any name
	fetchWantCost  = 384 // a partition, while a Fetch reads it
	sessionCost    = 256 // a partition of a fetch session
	thingCost      = 256 // an element of a list in a request, decoded and answered
	frameGrowth    = 4   // the rest of a request, decoded and repeated in the reply
	partitionBytes = 42  // in a reply to Metadata

	// smallWorkBytes is what a request may take without waiting for the budget, so that
	// heartbeats and the like go on whatever else does.
	smallWorkBytes = 32 << 10
)

// connCost is the least that one of s's connections holds.
func (s *Server) connCost() int {
	if s.cfg.TLS != nil {
		return connCost + tlsCost
	}
	return connCost
}

// maxConnections is how many idle connections s has places and memory for.
func (s *Server) maxConnections() int { return min(s.held.Conns, s.held.Bytes/s.connCost()) }

// An appetite is what a kind of request takes beyond the usual.
type appetite struct {
	// each is for each thing that it lists, and once for what it finds by itself.
	each, once int
	// parks says that it waits for other clients, so it must not keep a budget from them.
	parks bool
	// tellsOfGroups says that its reply may be as large as all groups are.
	tellsOfGroups bool
}

const listingBytes = 8 << 20

var appetites = map[kmsg.Key]appetite{
	kmsg.DescribeConfigs:              {each: 8 << 10},
	kmsg.CreateTopics:                 {each: 2 << 10},
	kmsg.OffsetFetch:                  {once: 1 << 20, tellsOfGroups: true},
	kmsg.DescribeGroups:               {once: listingBytes, tellsOfGroups: true},
	kmsg.ConsumerGroupDescribe:        {once: listingBytes, tellsOfGroups: true},
	kmsg.ListGroups:                   {once: listingBytes},
	kmsg.DescribeACLs:                 {once: listingBytes},
	kmsg.DeleteACLs:                   {once: listingBytes},
	kmsg.DescribeUserSCRAMCredentials: {once: listingBytes},
	kmsg.DescribeClientQuotas:         {once: listingBytes},
	kmsg.JoinGroup:                    {parks: true, tellsOfGroups: true},
	kmsg.SyncGroup:                    {parks: true, tellsOfGroups: true},
}

// decode makes room for all that answering a request takes, and decodes it.
func (c *conn) decode(r *request) (kmsg.Request, error) {
	if c.tenant == nil { // a stranger, whose requests are few and tiny
		return r.decode()
	}
	things, err := r.countThings()
	if err != nil {
		return nil, err
	}
	wants := r.api.appetite
	cost := r.workCost(things)
	if cost <= smallWorkBytes {
		c.hold(r, cost)
	} else if r.working, err = c.claim(c.writing, c.server.working, cost); err != nil {
		return nil, err
	}
	began := r.startWork()
	req, err := r.decode()
	r.endWork(began, things)
	if err == nil && listsAllOffsets(req) {
		r.working.release()
		r.working, err = c.claim(c.writing, c.server.working, cost+listingBytes)
	}
	if wants.parks && cost > smallWorkBytes {
		c.hold(r, len(r.body)+things*thingCost)
		r.memory.release()
		r.working.release()
	}
	return req, err
}

// workCost is what answering a request takes, if it lists so many things.
func (r *request) workCost(things int) int {
	return len(r.body)*frameGrowth + things*(thingCost+r.api.appetite.each) + r.api.appetite.once
}

// isSmallWork reports whether decode would wait for no budget.
func (r *request) isSmallWork() bool {
	things, err := r.countThings()
	return err == nil && r.workCost(things) <= smallWorkBytes
}

// hold counts bytes as the connection's until the request is finished with.
func (c *conn) hold(r *request, bytes int) {
	r.held += bytes
	c.held.Hold(bytes)
}

// keep brings up to date what one of the connection's goroutines keeps between requests.
func (c *conn) keep(counted *int, bytes int) {
	if bytes != *counted {
		c.held.Hold(bytes - *counted)
		*counted = bytes
	}
}

func (c *conn) keepReaderState() {
	c.keep(&c.readerKeeps, len(c.who.clientID)+c.writable.cost()+c.mayCompare.cost())
}

func (c *conn) keepWriterState() {
	c.keep(&c.writerKeeps, c.session.cost()+len(c.bookmarks)*mapEntryCost+c.gaps.cost()+c.readable.cost())
}
