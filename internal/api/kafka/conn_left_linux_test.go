package kafka

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A hookedRouter lets a test hold up a change: at its start, or before each commit.
type hookedRouter struct {
	Router
	atStart, atCommit func()
}

func (r hookedRouter) Sync(ctx context.Context) error {
	r.atStart()
	return r.Router.Sync(ctx)
}

func (r hookedRouter) AwaySince(moment time.Time) bool {
	r.atCommit()
	return r.Router.AwaySince(moment)
}

// leaveDuring sends changes and then so many KiB of another, and closes while the first is held up.
// It returns once the broker has finished with the connection. Group "g" had offset 5 before.
func leaveDuring(t *testing.T, unreadKiB int, closeArrives bool, changes ...kmsg.Request) *fixture {
	held, release := context.WithCancel(t.Context())
	defer release()
	f := newFixture(t, func(cfg *Config) {
		cfg.Router = hookedRouter{cfg.Router, func() { <-held.Done() }, func() {}}
	})
	c := f.dialWith("librdkafka", "2.16.1")
	expect(t, "the commit", resetOver(c, "g", 5), 0)
	served := f.open.all()[0]
	expect(t, "setting the broker's buffer", served.tcp.SetReadBuffer(64<<10), nil)
	expect(t, "setting the client's buffer", c.Conn.(*net.TCPConn).SetWriteBuffer(200<<10), nil)
	for _, change := range changes {
		c.send(change)
	}
	c.send(&kmsg.DeleteTopicsRequest{TopicNames: slices.Repeat([]string{strings.Repeat("x", 126)}, 8*unreadKiB)})
	f.await("the changes are read", func() bool { return int(served.unanswered.Load()) == len(changes) })
	expect(t, "closing", c.Close(), nil)
	if closeArrives {
		f.await("the close has arrived", served.clientLeft)
	}
	release()
	f.await("the connection is over", func() bool { return len(f.open.all()) == 0 })
	return f
}

func TestAChangeEndsWhenItsClientLeavesBehindAnUnreadRequest(t *testing.T) {
	t.Parallel()
	f := leaveDuring(t, 40, true, deletionOfT())
	expect(t, "the topic is there", f.hasTopic("t"), true)
	for _, change := range []kmsg.Request{&kmsg.DeleteGroupsRequest{Groups: []string{"g"}}, offsetDeletionOf("g")} {
		f := leaveDuring(t, 40, true, &kmsg.CreateTopicsRequest{}, change)
		expect(t, "the offset after "+kmsg.NameForKey(change.Key()), f.offsetOf("g"), 5)
	}
}

func TestAChangeEndsWhenItsClientLeavesBehindAFullSocket(t *testing.T) {
	t.Parallel()
	var verdict error
	if !leaveDuring(t, 256, false, deletionOfT()).hasTopic("t") {
		verdict = errors.New("the change was made after its client had left")
	}
	knownbug.Shows(t, verdict)
}

func TestALongDeletionSparesATopicThatWasMadeSinceItBegan(t *testing.T) {
	t.Parallel()
	held, release := context.WithCancel(t.Context())
	defer release()
	f := newFixture(t, func(cfg *Config) {
		topics := cfg.Topics
		cfg.Router = hookedRouter{cfg.Router, func() {}, func() {
			if topics.Current().ByName("t") == nil {
				<-held.Done()
			}
		}}
	})
	create := func(name string) topic.ID {
		return must(f.others.Create(t.Context(), topic.Spec{Name: name, Partitions: 1})).ID
	}
	create("slow")
	create("last")
	old := create("remade")
	c := f.dialWith("librdkafka", "2.16.1")
	c.send(&kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{"t", "slow", "remade", "new", "last"}})
	f.await("the deletion has begun", func() bool { return !f.hasTopic("t") })
	expect(t, "another's deletion", f.others.Delete(t.Context(), old), nil)
	create("remade")
	create("new")
	release()

	for _, answer := range c.receive().(*kmsg.DeleteTopicsResponse).Topics[2:4] {
		expect(t, "the error for "+*answer.Topic, answer.ErrorCode, kerr.UnknownTopicOrPartition.Code)
		expect(t, *answer.Topic+" is there", f.hasTopic(*answer.Topic), true)
	}
	expect(t, "the last is there", f.hasTopic("last"), false)
}
