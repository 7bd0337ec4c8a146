package s3

// WatchSyncs calls watch in place of each fsync.
func (s *Server) WatchSyncs(watch func(path string) error) { s.disk.sync = watch }

// Path is the file that holds key.
func (s *Server) Path(key string) string { return s.disk.path(key) }

// Close releases the disk of a node that was never told to Serve.
func (s *Server) Close() { s.disk.close() }
