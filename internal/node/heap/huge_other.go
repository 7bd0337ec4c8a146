//go:build !linux || race

package heap

import "context"

// UseHugePages does nothing here. The race detector would shadow all the bytes at once.
func UseHugePages(int64) {}

// MapProgramOnHugePages does nothing here.
func MapProgramOnHugePages(context.Context) {}

// AllowGarbage does nothing here, for the same reason.
func AllowGarbage(int64) (stop func()) { return func() {} }
