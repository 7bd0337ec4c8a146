package wire

import (
	"net"
	"syscall"
	"unsafe"
)

// direct is a connection's socket, if nothing such as TLS stands before it.
type direct struct {
	socket syscall.RawConn
	write  func(fd uintptr) bool
	rest   []byte
}

func directOf(conn net.Conn) *direct {
	plain, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	socket, err := plain.SyscallConn()
	if err != nil {
		return nil
	}
	d := &direct{socket: socket}
	d.write = func(fd uintptr) bool {
		// The call never blocks, so the scheduler need not hear of it. Over loopback
		// it lasts long enough that another thread would be woken to take over.
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&d.rest[0])), uintptr(len(d.rest)))
		if errno == 0 {
			d.rest = d.rest[n:]
		}
		return true
	}
	return d
}

// TryWrite writes as much as needs no waiting, which may be nothing, and returns
// the rest. Errors are left for Write to find. No other write may be under way.
func (c *Conn) TryWrite(b []byte) (rest []byte) {
	if c.direct == nil || len(b) == 0 {
		return b
	}
	c.direct.rest = b
	_ = c.direct.socket.Write(c.direct.write)
	rest, c.direct.rest = c.direct.rest, nil
	return rest
}
