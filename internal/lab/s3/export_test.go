package s3

// WatchSyncs calls watch in place of each fsync.
func (s *Server) WatchSyncs(watch func(path string) error) { s.disk.sync = watch }
