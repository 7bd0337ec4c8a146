package wire

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestTryWriteReturnsWhatAFullSocketWillNotTake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	data := make([]byte, 64<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	c := &Conn{Conn: near, direct: directOf(near)}
	rest := c.TryWrite(c.TryWrite(data))
	if len(rest) == 0 || len(rest) == len(data) {
		t.Errorf("%d of %d bytes are left", len(rest), len(data))
	}
	go func() {
		c.Write(rest)
		c.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d of %d bytes arrived, or they differ; error %v", len(got), len(data), err)
	}
}
