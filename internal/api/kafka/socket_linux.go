package kafka

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A rawSocket does for a TCP socket what package net does not.
type rawSocket struct{ conn syscall.RawConn }

// newRawSocket returns nil for anything but TCP.
func newRawSocket(socket net.Conn) *rawSocket {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	conn, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return &rawSocket{conn}
}

// setLowWater sets how many bytes must have arrived before a reader is woken.
func (s *rawSocket) setLowWater(bytes int) (err error) {
	closed := s.conn.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
	})
	if closed != nil {
		return closed
	}
	return err
}

// readNow takes what has arrived, which may be nothing. It returns -1 at the
// input's end, and on an error.
func (s *rawSocket) readNow(into []byte) int {
	var n int
	var err error
	closed := s.conn.Control(func(fd uintptr) { n, err = syscall.Read(int(fd), into) })
	switch {
	case err == syscall.EAGAIN:
		return 0
	case closed != nil || err != nil || n == 0:
		return -1
	}
	return n
}

// limitReceiveBuffer fixes the size of a socket's receive buffer, or with zero leaves it to the
// kernel again. Before Linux 5.14 that cannot be undone, so there it does nothing.
func limitReceiveBuffer(socket *net.TCPConn, bytes int) {
	conn, err := socket.SyscallConn()
	if err != nil {
		return
	}
	// A socket that cannot be tuned works all the same.
	_ = conn.Control(func(fd uintptr) {
		err := unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
		if err == nil && bytes > 0 {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, bytes)
		}
	})
}

func readPathInfo(socket *net.TCPConn) (path pathInfo, ok bool) {
	conn, err := socket.SyscallConn()
	if err != nil {
		return path, false
	}
	var info *unix.TCPInfo
	closed := conn.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if closed != nil || err != nil {
		return path, false
	}
	path = pathInfo{roundTrip: time.Duration(info.Rtt) * time.Microsecond, sent: info.Data_segs_out, resent: info.Total_retrans}
	path.clientFull = time.Duration(info.Rwnd_limited) * time.Microsecond
	path.closed = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
	path.unsent = info.Notsent_bytes
	if info.Data_segs_out == 0 {
		path.age = time.Duration(info.Last_data_sent) * time.Millisecond
	}
	if info.Retransmits > 0 {
		path.stuck = time.Duration(info.Rto) * time.Microsecond
	}
	return path, true
}
