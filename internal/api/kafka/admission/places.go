package admission

// How many connections a broker takes.

import "sync"

// UnauthenticatedShare is the part of all connections that one host may hold before they have logged in.
const UnauthenticatedShare = 4

// Accept takes a place for a new connection, if one is free. Call Release once that connection has ended.
func (a *Controller) Accept() bool {
	select {
	case a.places <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release gives back a place that Accept took.
func (a *Controller) Release() { <-a.places }

// Connections returns how many are open.
func (a *Controller) Connections() int { return len(a.places) }

// MaxConnections returns how many idle connections there are places and memory for.
func (a *Controller) MaxConnections() int { return min(a.held.Conns, a.held.Bytes/a.connCost) }

// Crowded reports whether more than half of the places are taken, so no client should be invited to open more.
func (a *Controller) Crowded() bool { return len(a.places) > cap(a.places)/2 }

// BeginLogin counts a connection that has yet to log in, and reports whether its host may have another such.
// Call end in either case. A second call of it does nothing.
func (a *Controller) BeginLogin(host string) (end func(), ok bool) {
	end = sync.OnceFunc(func() { a.unauthenticated.add(host, -1) })
	return end, a.unauthenticated.add(host, 1) <= max(1, cap(a.places)/UnauthenticatedShare)
}

// unauthenticatedConns counts, by host, the connections that are logging in.
type unauthenticatedConns struct {
	mu     sync.Mutex
	byHost map[string]int
}

// add returns how many the host then has.
func (s *unauthenticatedConns) add(host string, n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byHost == nil {
		s.byHost = map[string]int{}
	}
	if s.byHost[host] += n; s.byHost[host] == 0 {
		delete(s.byHost, host)
	}
	return s.byHost[host]
}
