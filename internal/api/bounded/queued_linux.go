package bounded

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// queuedFor returns how long the kernel has had a connection that has just been accepted, or zero if it does not say.
func queuedFor(conn net.Conn) time.Duration {
	if secure, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = secure.NetConn()
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0
	}
	var info *unix.TCPInfo
	closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if closed != nil || err != nil {
		return 0
	}
	// Nothing has been sent yet, so this counts from the handshake.
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
