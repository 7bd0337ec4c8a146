//go:build !linux

package kafka

import "net"

// A rawSocket exists only on Linux. Elsewhere, no connection is paced.
type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }

func (*rawSocket) setLowWater(int) error { return nil }
func (*rawSocket) readNow([]byte) int    { return -1 }

func readPathInfo(*net.TCPConn) (pathInfo, bool) { return pathInfo{}, false }

func limitReceiveBuffer(*net.TCPConn, int) {}
