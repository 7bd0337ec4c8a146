package steering

import (
	"sync"
	"time"
)

const (
	// lostAfter is longer than a silent broker stays in the others' routing, and
	// than a catalog's election.
	lostAfter = 5 * time.Second
	// failureLife is how long a failed read says anything about the present.
	failureLife = 30 * time.Second
)

// A contact tells whether the broker is cut off from the catalog.
//
// Such a broker still finds itself in the routing that it saw last. A client asks
// for metadata where it has a connection, which may be only here, and would be
// sent back here for as long as the fault lasted.
type contact struct {
	mu          sync.Mutex
	first, last time.Time // of the reads that have failed in a row
}

// NoteCatalogRead takes the outcome of a read of the topics. While those keep failing, Routes leaves this broker out.
func (s *Controller) NoteCatalogRead(err error) {
	c := &s.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	switch now := time.Now(); {
	case err == nil:
		c.first, c.last = time.Time{}, time.Time{}
	case now.Sub(c.last) > failureLife:
		c.first, c.last = now, now
	default:
		c.last = now
	}
}

func (c *contact) lost() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last.Sub(c.first) >= lostAfter && time.Since(c.last) <= failureLife
}
