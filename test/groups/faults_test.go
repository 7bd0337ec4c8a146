package groups

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestGroupOutlivesItsCoordinatorsWithoutARebalance(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, kind := range []string{"cooperative", "incremental"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Brokers: 3})
			w := newCrew(t, c, kind, kinds[kind]...)
			w.hire()
			w.hire()
			w.awaitShares(2)
			w.flow()
			before := w.revocations()

			for _, end := range []func(string){c.Kill, c.Drain} {
				w.send()
				name := broker(w.coordinator())
				end(name)
				w.flow()
				c.Restart(name)
			}
			c.KillAll()
			c.StartAgain()
			if w.flow(); w.revocations() != before {
				t.Errorf("%d partitions were taken away", w.revocations()-before)
			}

			w.hire()
			w.awaitShares(3)
			w.flow()
		})
	}
}

// A wire is a bare connection, which neither retries nor looks for a coordinator.
type wire struct{ net.Conn }

func dial(t *testing.T, address string) wire {
	conn, err := net.Dial("tcp", address)
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	harness.Must(t, conn.SetDeadline(time.Now().Add(harness.Timeout)))
	return wire{conn}
}

const commitVersion = 7

// commitRequest is for partition 0 of the topic that is named like the group.
func commitRequest(group, memberID string, generation int32, at int64) []byte {
	return kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.OffsetCommitRequest{
		Version: commitVersion, Group: group, MemberID: memberID, Generation: generation,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: group, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: at}}}},
	}, 0)
}

// read reads a reply.
func (w wire) read(resp kmsg.Response) error {
	var header [8]byte
	if _, err := io.ReadFull(w, header[:]); err != nil {
		return err
	}
	body := make([]byte, binary.BigEndian.Uint32(header[:])-4)
	if _, err := io.ReadFull(w, body); err != nil {
		return err
	}
	return resp.ReadFrom(body)
}

// outcome reads the reply to a commit.
func (w wire) outcome() error {
	resp := kmsg.OffsetCommitResponse{Version: commitVersion}
	if err := w.read(&resp); err != nil {
		return err
	}
	return kerr.ErrorForCode(resp.Topics[0].Partitions[0].ErrorCode)
}

// persist commits as a client does, which asks again while the coordinator is loading.
func (w wire) persist(request []byte) (err error) {
	for range 2 {
		_, _ = w.Write(request)
		if err = w.outcome(); err != kerr.CoordinatorLoadInProgress {
			break
		}
	}
	return err
}

// awaitCoordination waits until the broker at an address has taken the group. Any broker tells offsets, but only that one describes it.
func (w *crew) awaitCoordination(address string) {
	w.t.Helper()
	harness.Eventually(w.t, func() error {
		conn := dial(w.t, address)
		_, _ = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.DescribeGroupsRequest{Groups: []string{w.name}}, 0))
		var resp kmsg.DescribeGroupsResponse
		if err := conn.read(&resp); err != nil {
			return err
		}
		return kerr.ErrorForCode(resp.Groups[0].ErrorCode)
	})
}

// expectOffset waits until some broker tells the group's offset, and checks it.
func (w *crew) expectOffset(want int64) {
	w.t.Helper()
	harness.Eventually(w.t, func() error {
		offsets, err := w.admin.FetchOffsets(withTimeout(w.t), w.name)
		if got, _ := offsets.Lookup(w.name, 0); err == nil && got.At != want {
			w.t.Fatalf("the committed offset is %d, want %d", got.At, want)
		}
		return err
	})
}

func TestPausedCoordinatorCannotOverwriteNewerOffsets(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"member", "outsider"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			w := newCrew(t, c, kind)
			memberID, generation := "", int32(-1)
			if kind == "member" {
				m := w.hire(kgo.SessionTimeout(harness.Timeout))
				w.awaitShares(1)
				memberID, generation = m.GroupMetadata()
			}
			request := func(at int64) []byte { return commitRequest(w.name, memberID, generation, at) }
			commit := func(index int, at int64) (conn wire) {
				harness.Eventually(t, func() error {
					conn = dial(t, c.Info().Kafka[index])
					return conn.persist(request(at))
				})
				return conn
			}
			a := w.coordinator()
			b := 1 - a
			queued, delayed := commit(a, 1), commit(a, 2)

			// Old commits wait in a socket, in the queue of connections that are
			// not yet accepted, and, for want of their last byte, in the network.
			c.Pause(broker(a))
			unaccepted, late := dial(t, c.Info().Kafka[a]), request(7)
			_, err1 := queued.Write(append(request(3), request(4)...))
			_, err2 := unaccepted.Write(append(request(5), request(6)...))
			_, err3 := delayed.Write(late[:len(late)-1])
			harness.Must(t, err1, err2, err3)

			commit(b, 100)
			c.Kill(broker(b))
			c.Resume(broker(a))
			w.awaitCoordination(c.Info().Kafka[a])
			w.expectOffset(100)

			_, _ = delayed.Write(late[len(late)-1:])
			for i, conn := range []wire{queued, queued, unaccepted, unaccepted, delayed} {
				if conn.outcome() == nil {
					t.Errorf("the commit of offset %d was acknowledged", 3+i)
				}
			}
			w.expectOffset(100)
			commit(a, 101)
		})
	}
}

// A broker that runs only in short bursts hears from the catalog long before it
// has accepted all the connections that queued up while it was paused.
func TestStutteringCoordinatorCannotOverwriteNewerOffsets(t *testing.T) {
	t.Parallel()
	const bursts, burst, stall = 16, 2 * time.Millisecond, 450 * time.Millisecond
	c := harness.Start(t, harness.Options{})
	w := newCrew(t, c, "stuttering")
	request := func(at int64) []byte { return commitRequest(w.name, "", -1, at) }
	commit := func(index int, at int64) {
		harness.Eventually(t, func() error { return dial(t, c.Info().Kafka[index]).persist(request(at)) })
	}
	a := w.coordinator()
	commit(a, 1)

	c.Pause(broker(a))
	for range backlog() - 50 {
		dial(t, c.Info().Kafka[a])
	}
	old := dial(t, c.Info().Kafka[a])
	_, _ = old.Write(append(request(5), request(6)...))
	commit(1-a, 100)
	c.Kill(broker(1 - a))
	for range bursts {
		time.Sleep(stall)
		c.Resume(broker(a))
		time.Sleep(burst)
		c.Pause(broker(a))
	}
	c.Resume(broker(a))

	for _, at := range []int{5, 6} {
		if old.outcome() == nil {
			t.Errorf("the commit of offset %d was acknowledged", at)
		}
	}
	w.awaitCoordination(c.Info().Kafka[a])
	w.expectOffset(100)
	// One more was held in the network. It looks like a retry, so only the mark can stop it.
	if old.persist(request(7)) == nil {
		t.Error("the commit of offset 7 was acknowledged")
	}
	w.expectOffset(100)
	commit(a, 101)
}

// backlog is how many connections the kernel takes for a paused process, up to a few thousand.
func backlog() int {
	text, _ := os.ReadFile("/proc/sys/net/core/somaxconn")
	n, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return min(max(n, 128), 4096)
}

// returned makes a group go to the other broker during a pause and come back, with 101 as its last commit.
// It returns a connection to the coordinator from before, on which the network may have held requests back.
func returned(t *testing.T, name string) (*crew, wire) {
	c := harness.Start(t, harness.Options{})
	w := newCrew(t, c, name)
	commit := func(index int, at int64) {
		harness.Eventually(t, func() error { return dial(t, c.Info().Kafka[index]).persist(commitRequest(name, "", -1, at)) })
	}
	a := w.coordinator()
	commit(a, 1)
	held := dial(t, c.Info().Kafka[a])
	c.Pause(broker(a))
	commit(1-a, 100)
	c.Resume(broker(a))
	c.Kill(broker(1 - a))
	commit(a, 101)
	return w, held
}

// The client sent all of these at once, long ago. The network delivers each just after the reply to the one before.
func TestCommitsThatArriveOneByOneCannotOverwriteNewerOffsets(t *testing.T) {
	t.Parallel()
	w, conn := returned(t, "trickle")
	for _, at := range []int64{5, 6, 7} {
		_, _ = conn.Write(commitRequest(w.name, "", -1, at)) // the broker may have closed it
		if conn.outcome() == nil {
			t.Errorf("the commit of offset %d was acknowledged", at)
		}
	}
	w.expectOffset(101)
}

func TestDeletionThatWasHeldBackThroughAPauseCannotRemoveNewerOffsets(t *testing.T) {
	t.Parallel()
	w, conn := returned(t, "doomed")
	_, _ = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.DeleteGroupsRequest{Groups: []string{w.name}}, 0))
	var resp kmsg.DeleteGroupsResponse
	if conn.read(&resp) == nil && resp.Groups[0].ErrorCode == 0 {
		t.Error("the deletion was acknowledged")
	}
	w.expectOffset(101)
}
