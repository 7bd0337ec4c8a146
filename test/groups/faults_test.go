package groups

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
)

func TestGroupOutlivesItsCoordinatorsWithoutARebalance(t *testing.T) {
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
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
	return wire{conn}
}

const commitVersion = 7

// outcome reads the reply to a commit.
func (w wire) outcome() error {
	var header [8]byte
	if _, err := io.ReadFull(w, header[:]); err != nil {
		return err
	}
	body := make([]byte, binary.BigEndian.Uint32(header[:])-4)
	if _, err := io.ReadFull(w, body); err != nil {
		return err
	}
	resp := kmsg.OffsetCommitResponse{Version: commitVersion}
	if err := resp.ReadFrom(body); err != nil {
		return err
	}
	return kerr.ErrorForCode(resp.Topics[0].Partitions[0].ErrorCode)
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
				m := w.hire(kgo.SessionTimeout(harness.Patience))
				w.awaitShares(1)
				memberID, generation = m.GroupMetadata()
			}
			request := func(at int64) []byte {
				return kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.OffsetCommitRequest{
					Version: commitVersion, Group: w.name, MemberID: memberID, Generation: generation,
					Topics: []kmsg.OffsetCommitRequestTopic{{Topic: w.name, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: at}}}},
				}, 0)
			}
			commit := func(index int, at int64) (conn wire) {
				harness.Eventually(t, func() error {
					conn = dial(t, c.Info().Kafka[index])
					_, _ = conn.Write(request(at))
					return conn.outcome()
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
			check(t, err1, err2, err3)

			commit(b, 100)
			c.Kill(broker(b))
			c.Resume(broker(a))
			expectNewest := func() {
				t.Helper()
				harness.Eventually(t, func() error {
					offsets, err := w.admin.FetchOffsets(patiently(t), w.name)
					if got, _ := offsets.Lookup(w.name, 0); err == nil && got.At != 100 {
						t.Fatalf("the committed offset is %d, want 100", got.At)
					}
					return err
				})
			}
			expectNewest() // so a coordinates again

			_, _ = delayed.Write(late[len(late)-1:])
			for i, conn := range []wire{queued, queued, unaccepted, unaccepted, delayed} {
				if conn.outcome() == nil {
					t.Errorf("the commit of offset %d was acknowledged", 3+i)
				}
			}
			expectNewest()
			commit(a, 101)
		})
	}
}
