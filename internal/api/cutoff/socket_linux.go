package cutoff

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func readSocket(tcp *net.TCPConn) (r reading, open bool) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return r, false
	}
	var info *unix.TCPInfo
	closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if closed != nil || err != nil {
		return r, false
	}
	r.silent = time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	r.unanswered = info.Probes > 1 || info.Retransmits > 0
	if info.Data_segs_out == 0 {
		r.handshakes = info.Total_retrans
	}
	return r, true
}
