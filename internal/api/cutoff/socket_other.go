//go:build !linux

package cutoff

import "net"

func readSocket(*net.TCPConn) (_ reading, open bool) { return reading{}, false }
