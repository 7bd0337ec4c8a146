package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	partitionsPerMember = 2
	sessionTimeout      = 10 * time.Second
	timeout             = 3 * time.Minute
)

// A crowd is a group of stock consumers, and who has which partition.
type crowd struct {
	name string // of the topic too

	mu      sync.Mutex
	owners  map[int32]int
	holds   map[int]int // partitions, by member
	doubled int         // partitions that were given to one member while another had them
}

// loseAMember times how long the group takes to settle, and a neighbour's commits meanwhile.
// The neighbour shares this process, whose cores thousands of stock clients fill for some seconds as they begin to read.
func loseAMember(ctx context.Context, admin *kadm.Client) error {
	c := &crowd{name: fmt.Sprint("crowd_", time.Now().Unix()), owners: map[int32]int{}, holds: map[int]int{}}
	if _, err := admin.CreateTopic(ctx, int32(*members*partitionsPerMember), -1, nil, c.name); err != nil {
		return err
	}
	doomed, crash := context.WithCancel(ctx)
	defer crash()
	_, err := c.join(doomed, 0)
	var last *kgo.Client
	for member := 1; member < *members && err == nil; member++ {
		last, err = c.join(ctx, member)
	}
	if err != nil {
		return err
	}

	var calmUntil time.Time
	steps := []struct {
		name string
		do   func()
		done func() bool
	}{
		{"forming", func() {}, func() bool { return c.settled(*members) }},
		{"first reads", func() { calmUntil = time.Now().Add(10 * time.Second) }, func() bool { return time.Now().After(calmUntil) }},
		{"one leaves", last.Close, func() bool { return c.settled(*members - 1) }},
		{"one crashes", func() { crash(); c.bury(0) }, func() bool { return c.settled(*members - 2) }},
	}
	for _, step := range steps {
		began := time.Now()
		step.do()
		commits, err := c.commitUntil(ctx, admin, step.done)
		if err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		fmt.Printf("%-12s %5.1f s; a neighbour's commits took %v at the median, and at most %v\n",
			step.name, time.Since(began).Seconds(), commits[len(commits)/2], commits[len(commits)-1])
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doubled > 0 {
		return fmt.Errorf("%d partitions had two owners", c.doubled)
	}
	return nil
}

// join starts a member, whose network fails for good when alive ends.
func (c *crowd) join(alive context.Context, member int) (*kgo.Client, error) {
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(alive, network, address)
		if err == nil {
			context.AfterFunc(alive, func() { _ = conn.Close() })
		}
		return conn, err
	}
	take := func(_ context.Context, _ *kgo.Client, topics map[string][]int32) { c.take(member, topics[c.name]) }
	give := func(_ context.Context, _ *kgo.Client, topics map[string][]int32) { c.give(member, topics[c.name]) }
	options := []kgo.Opt{
		kgo.SeedBrokers(*address), kgo.Dialer(dial), kgo.ConsumerGroup(c.name), kgo.ConsumeTopics(c.name), kgo.SessionTimeout(sessionTimeout),
		kgo.OnPartitionsAssigned(take), kgo.OnPartitionsRevoked(give), kgo.OnPartitionsLost(give),
	}
	switch *protocol {
	case "eager":
		options = append(options, kgo.Balancers(kgo.RangeBalancer()))
	case "consumer":
		options = append(options, kgo.ServerSideBalancer())
	}
	return kgo.NewClient(options...)
}

func (c *crowd) take(member int, partitions []int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range partitions {
		if _, owned := c.owners[p]; owned {
			c.doubled++
		}
		c.owners[p] = member
		c.holds[member]++
	}
}

func (c *crowd) give(member int, partitions []int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range partitions {
		if owner, owned := c.owners[p]; owned && owner == member {
			delete(c.owners, p)
			c.holds[member]--
		}
	}
	if c.holds[member] == 0 {
		delete(c.holds, member)
	}
}

// bury takes all its partitions from a member.
func (c *crowd) bury(member int) {
	for p := range int32(*members * partitionsPerMember) {
		c.give(member, []int32{p})
	}
}

func (c *crowd) settled(left int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.holds) == left && len(c.owners) == *members*partitionsPerMember
}

// commitUntil commits another group's offset again and again, and returns the times in order.
func (c *crowd) commitUntil(ctx context.Context, admin *kadm.Client, done func() bool) (times []time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(times) == 0 || !done() {
		var offsets kadm.Offsets
		offsets.AddOffset(c.name, 0, time.Now().UnixMilli(), -1)
		began := time.Now()
		replies, err := admin.CommitOffsets(ctx, c.name+"_neighbour", offsets)
		if err = errors.Join(err, replies.Error()); err != nil {
			return nil, err
		}
		times = append(times, time.Since(began).Round(time.Millisecond))
		time.Sleep(50 * time.Millisecond)
	}
	slices.Sort(times)
	return times, nil
}
