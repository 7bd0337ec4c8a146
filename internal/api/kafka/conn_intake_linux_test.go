package kafka

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tarnhq/tarn/internal/stream/intake"
)

func TestAProducersSocketHoldsLittleOnlyWhileThereIsALimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = listener.Close() }()
	client := must(net.Dial("tcp", listener.Addr().String()))
	defer func() { _ = client.Close() }()
	c := &conn{server: &Server{cfg: f.cfg}, tcp: must(listener.AcceptTCP())}
	defer func() { _ = c.tcp.Close() }()
	option := func(name int) (value int, err error) {
		closed := must(c.tcp.SyscallConn()).Control(func(fd uintptr) { value, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, name) })
		expect(t, "the socket's error", closed, nil)
		return value, err
	}
	if _, err := option(unix.SO_BUF_LOCK); err != nil {
		t.Skipf("this kernel cannot give a buffer back: %v", err)
	}

	c.fitReceiveBuffer()
	expect(t, "the lock without a limit", must(option(unix.SO_BUF_LOCK)), 0)

	idle := f.cfg.Intake
	f.cfg.Intake = intake.New(intake.Config{})
	f.overload(4 * time.Second)
	c.server.cfg.Intake = f.cfg.Intake
	c.fitReceiveBuffer()
	expect(t, "the lock under a limit", must(option(unix.SO_BUF_LOCK)), unix.SOCK_RCVBUF_LOCK)
	expect(t, "the buffer, which Linux doubles", must(option(unix.SO_RCVBUF)), 2*narrowBufferBytes)

	c.server.cfg.Intake = idle
	c.fitReceiveBuffer()
	expect(t, "the lock after the limit", must(option(unix.SO_BUF_LOCK)), 0)
}
