//go:build !linux

package bounded

import (
	"net"
	"time"
)

// queuedFor is known only on Linux.
func queuedFor(net.Conn) time.Duration { return 0 }
