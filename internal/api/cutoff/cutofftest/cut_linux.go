// Package cutofftest cuts a test's own connections.
package cutofftest

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Deafen drops every packet that comes to a socket, until heal is called. It takes no privileges.
func Deafen(t testing.TB, socket *net.TCPConn) (heal func()) {
	control := func(set func(fd int) error) {
		raw, err := socket.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		if closed := raw.Control(func(fd uintptr) { err = set(int(fd)) }); closed != nil || err != nil {
			t.Fatal(closed, err)
		}
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	control(func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return func() {
		control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}
