package wire

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Config says how to reach a cluster.
type Config struct {
	Seeds    []string
	Dial     DialFunc
	ClientID string
	// Timeout is how long a broker may take to connect or to answer.
	Timeout time.Duration
	// OnMalformed hears of every error that wraps ErrMalformed.
	OnMalformed func(error)
}

// Client asks one question at a time, over one connection that it reopens as needed.
type Client struct {
	config  Config
	conn    *Conn
	address string
}

// Client returns a client that has no connection yet.
func (config Config) Client() *Client { return &Client{config: config} }

// Close closes the connection. The client can still be used.
func (c *Client) Close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// AnyBroker is the address for a question that every broker can answer.
const AnyBroker = ""

// Ask makes one attempt at a request. It allows the broker extra time on top of the timeout.
func Ask[Reply kmsg.Response](ctx context.Context, c *Client, address string, request kmsg.Request, extra time.Duration) (Reply, error) {
	var reply kmsg.Response
	err := c.connect(ctx, address)
	if err == nil {
		reply, err = c.conn.Ask(ctx, request, c.config.Timeout+extra)
	}
	if c.failOn(err) != nil {
		var none Reply
		return none, err
	}
	return reply.(Reply), nil
}

// firstTimeout is how long AskAny waits for the first broker.
const firstTimeout = time.Second

// AskAny is Ask for a question that every broker can answer, and that does no harm if it is repeated.
// It turns to another broker when one is silent, with twice the timeout each time. Stock clients
// mostly avoid silent ones too, by asking where they have just been answered.
func AskAny[Reply kmsg.Response](ctx context.Context, c *Client, request kmsg.Request) (Reply, error) {
	for timeout := firstTimeout; timeout < c.config.Timeout/2; timeout *= 2 {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		deadline, _ := attempt.Deadline()
		reply, err := Ask[Reply](attempt, c, AnyBroker, request, 0)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().Before(deadline) {
			return reply, err
		}
	}
	return Ask[Reply](ctx, c, AnyBroker, request, 0)
}

func (c *Client) connect(ctx context.Context, address string) (err error) {
	if c.conn == nil || address != AnyBroker && address != c.address {
		c.Close()
		if address == AnyBroker {
			address = c.config.Seeds[rand.IntN(len(c.config.Seeds))]
		}
		c.address = address
		c.conn, err = Dial(ctx, c.config.Dial, address, c.config.ClientID, c.config.Timeout)
	}
	return err
}

// failOn gives up the connection if there is an error, which it returns.
func (c *Client) failOn(err error) error {
	if err != nil {
		c.Close()
	}
	if errors.Is(err, ErrMalformed) {
		c.config.OnMalformed(fmt.Errorf("%s: %w", c.address, err))
	}
	return err
}

// Routes is where Metadata points a client.
type Routes struct {
	Brokers []string // sorted addresses
	ByID    map[int32]string
	// Leaders has an index into Brokers for each partition of each topic.
	Leaders map[string][]uint16
}

// Leader returns the address for a partition.
func (r *Routes) Leader(topic string, partition int32) string {
	return r.Brokers[r.Leaders[topic][partition]]
}

// Routes asks for the leaders of topics with the given numbers of partitions,
// and fails unless each partition has one.
func (c *Client) Routes(ctx context.Context, partitions map[string]int) (*Routes, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.AllowAutoTopicCreation = false
	for topic := range partitions {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	reply, err := AskAny[*kmsg.MetadataResponse](ctx, c, request)
	if err != nil {
		return nil, err
	}
	routes, err := routesOf(reply, partitions)
	if err != nil {
		c.Close() // so that the next attempt asks another broker
	}
	return routes, err
}

func routesOf(reply *kmsg.MetadataResponse, partitions map[string]int) (*Routes, error) {
	routes := &Routes{ByID: map[int32]string{}, Leaders: make(map[string][]uint16, len(partitions))}
	for _, b := range reply.Brokers {
		routes.Brokers = append(routes.Brokers, Address(b.Host, b.Port))
		routes.ByID[b.NodeID] = Address(b.Host, b.Port)
	}
	slices.Sort(routes.Brokers)
	index := map[int32]uint16{}
	for _, b := range reply.Brokers {
		i, _ := slices.BinarySearch(routes.Brokers, Address(b.Host, b.Port))
		index[b.NodeID] = uint16(i)
	}
	for _, t := range reply.Topics {
		if err := kerr.ErrorForCode(t.ErrorCode); err != nil || t.Topic == nil {
			return nil, fmt.Errorf("metadata: %w", err)
		}
		leaders := make([]uint16, len(t.Partitions))
		for _, p := range t.Partitions {
			leader, listed := index[p.Leader]
			if !listed || p.Partition < 0 || int(p.Partition) >= len(leaders) {
				return nil, fmt.Errorf("metadata: %s/%d has no leader", *t.Topic, p.Partition)
			}
			leaders[p.Partition] = leader
		}
		routes.Leaders[*t.Topic] = leaders
	}
	for topic, want := range partitions {
		if got := len(routes.Leaders[topic]); got != want {
			return nil, fmt.Errorf("metadata: %s has %d partitions, not %d", topic, got, want)
		}
	}
	return routes, nil
}

// Address joins a host and port from a reply.
func Address(host string, port int32) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}
