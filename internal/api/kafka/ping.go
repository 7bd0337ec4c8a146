package kafka

import (
	"context"
	"fmt"
	"io"
	"net"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A Pinger asks another broker for its versions. That takes the way of a client's
// request, through the same port and scheduler, and makes the broker do nothing else.
type Pinger struct{ net.Conn }

var pingRequest = kmsg.NewRequestFormatter(kmsg.FormatterClientID("tarn-ping")).AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)

// Ping returns once the reply has come. After an error the connection is useless.
func (p Pinger) Ping(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { p.Close() })()
	if _, err := p.Write(pingRequest); err != nil {
		return fmt.Errorf("sending a ping: %w", err)
	}
	var size [sizeBytes]byte
	_, err := io.ReadFull(p, size[:])
	if err == nil {
		_, err = io.CopyN(io.Discard, p, int64(be.Uint32(size[:])))
	}
	if err != nil {
		return fmt.Errorf("awaiting the reply to a ping: %w", err)
	}
	return nil
}
