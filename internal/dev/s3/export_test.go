package s3

// WatchSyncs calls watch in place of each fsync.
func (s *Server) WatchSyncs(watch func(path string) error) { s.disk.sync = watch }

// Path is the file that holds key.
func (s *Server) Path(key string) string { return s.disk.path(key) }

// Close releases the disk of a node that was never told to Serve.
func (s *Server) Close() { s.disk.close() }

// Owner is the node that holds key.
func (s *Server) Owner(key string) int { return s.owner(key) }

// Kept is the count of PUTs that this node remembers for the one before it.
func (s *Server) Kept() uint64 {
	count, _ := s.disk.witness.keep(0)
	return count
}

// Puts is this node's own count.
func (s *Server) Puts() uint64 { return s.disk.witness.newest() }

// SetBudget gives each key range so many reads, and as many writes, a second.
func (s *Server) SetBudget(perSecond int) {
	s.conditions.mu.Lock()
	defer s.conditions.mu.Unlock()
	s.conditions.profile.budget = requestBudget{writes: perSecond, reads: perSecond, rangeDepth: generalBudget.rangeDepth}
}
