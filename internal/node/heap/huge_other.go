//go:build !linux || race

package heap

// UseHugePages does nothing here. The race detector would shadow all the bytes at once.
func UseHugePages(int64) {}
