// Package wire is the least that a Kafka client needs: connections, metadata
// and record batches. The load generator builds on it because at one record a
// batch a stock client costs several times more CPU than the cluster under test.
// It shares no code with Tarn's brokers but the checksum, which stock clients work out for themselves.
package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// ErrMalformed means that a broker sent something that no Kafka client could read.
var ErrMalformed = errors.New("malformed reply")

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

const (
	maxReplyBytes = 256 << 20
	// namingVersion is the first version of ApiVersions in which a client says what it is, as most stock ones do.
	namingVersion = 3
)

// newestVersions are the last versions that name topics, and ask about one group, as this package does.
var newestVersions = map[kmsg.Key]int16{
	kmsg.Produce: ProduceVersion, kmsg.Fetch: fetchVersion, kmsg.ListOffsets: 6, kmsg.Metadata: 9, kmsg.InitProducerID: 4,
	kmsg.FindCoordinator: 3, kmsg.JoinGroup: 7, kmsg.SyncGroup: 5, kmsg.Heartbeat: 4, kmsg.LeaveGroup: 2,
	kmsg.OffsetCommit: 8, kmsg.OffsetFetch: 7, kmsg.CreateTopics: 5, kmsg.DeleteTopics: 5, kmsg.CreateACLs: 3, kmsg.DeleteACLs: 3,
}

// Conn is a connection to a broker. One goroutine may write while another reads.
type Conn struct {
	net.Conn
	versions  map[kmsg.Key]int16
	formatter *kmsg.RequestFormatter
	reader    *bufio.Reader
	direct    *direct
	asked     int32
	out, in   []byte
	window    window
}

// Dial connects and agrees on versions.
func Dial(ctx context.Context, dial DialFunc, address, clientID string, timeout time.Duration) (*Conn, error) {
	dialCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := dial(dialCtx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Conn{
		Conn:      socket,
		versions:  map[kmsg.Key]int16{kmsg.ApiVersions: namingVersion},
		formatter: kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)),
		reader:    bufio.NewReader(socket),
		direct:    directOf(socket),
	}
	reply, err := c.Ask(ctx, &kmsg.ApiVersionsRequest{ClientSoftwareName: "tarn-wire", ClientSoftwareVersion: "1"}, timeout)
	if err != nil {
		socket.Close()
		return nil, err
	}
	for _, api := range reply.(*kmsg.ApiVersionsResponse).ApiKeys {
		if newest, used := newestVersions[kmsg.Key(api.ApiKey)]; used {
			c.versions[kmsg.Key(api.ApiKey)] = min(newest, api.MaxVersion)
		}
	}
	if c.versions[kmsg.Produce] < ProduceVersion || c.versions[kmsg.Fetch] < fetchVersion {
		socket.Close()
		return nil, fmt.Errorf("%s does not speak Produce version %d and Fetch version %d", address, ProduceVersion, fetchVersion)
	}
	return c, nil
}

// Ask sends a request and waits for its reply, whose byte slices are valid
// until the next call. After an error the connection is useless.
func (c *Conn) Ask(ctx context.Context, request kmsg.Request, timeout time.Duration) (kmsg.Response, error) {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	c.asked++
	request.SetVersion(c.versions[kmsg.Key(request.Key())])
	c.out = c.formatter.AppendRequest(c.out[:0], request, c.asked)
	if _, err := c.Write(c.out); err != nil {
		return nil, err
	}
	// The reply to ApiVersions has the old header in every version.
	body, err := c.ReadReply(c.asked, request.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16())
	if err != nil {
		return nil, err
	}
	reply := request.ResponseKind()
	if err := reply.ReadFrom(body); err != nil {
		return nil, fmt.Errorf("%w to %s: %w", ErrMalformed, kmsg.NameForKey(request.Key()), err)
	}
	return reply, nil
}

// ReadReply returns the body of the next reply, which is valid until the next call.
func (c *Conn) ReadReply(correlationID int32, flexible bool) ([]byte, error) {
	size, err := c.replySize()
	if err != nil {
		return nil, err
	}
	c.in = slices.Grow(c.in[:0], 4+size)[:4+size]
	if _, err := io.ReadFull(c.reader, c.in); err != nil {
		return nil, err
	}
	r := newReader(c.in[4:])
	got := r.Int32()
	if flexible {
		r.skipTags()
	}
	if !r.Ok() || got != correlationID {
		return nil, fmt.Errorf("%w: it answers request %d, not %d", ErrMalformed, got, correlationID)
	}
	return r.Src, nil
}

// replySize waits for the next reply, and leaves all of it unread.
func (c *Conn) replySize() (int, error) {
	prefix, err := c.reader.Peek(4)
	if err != nil {
		return 0, err
	}
	size := int(binary.BigEndian.Uint32(prefix))
	if size > maxReplyBytes {
		return 0, fmt.Errorf("%w: %d bytes long", ErrMalformed, size)
	}
	return size, nil
}
