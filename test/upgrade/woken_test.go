package upgrade

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
)

// The broker sleeps through the upgrade. Its answers race with its exit, so many requests wait for it.
func TestAnEarlierReleasesBrokerCallsNoPartitionEmptyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Release: release, Brokers: 1, StoreProfile: "none"})
			c.CreateTopic("orders", 1)
			harness.Must(t, c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("v")}).FirstErr())
			c.Kill("broker-0") // so that it forgets the end
			c.Restart("broker-0")

			c.Pause("broker-0")
			c.Run("upgrade")
			var waiting []net.Conn
			for range 20 {
				waiting = append(waiting, askForTheEnd(t, c.Info().Kafka[0], "orders"))
			}
			c.Resume("broker-0")

			for _, conn := range waiting {
				if end, ok := readTheEnd(t, conn); ok && end != 1 {
					t.Fatalf("it says that a partition of one event ends at %d", end)
				}
			}
		})
	}
}

const listOffsetsVersion = 1

func askForTheEnd(t *testing.T, address, topic string) net.Conn {
	conn := must(net.Dial("tcp", address))
	t.Cleanup(func() { _ = conn.Close() })
	request := &kmsg.ListOffsetsRequest{Version: listOffsetsVersion, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{
		{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: -1}}},
	}}
	must(conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)))
	return conn
}

// readTheEnd returns false if the broker refused, or hung up.
func readTheEnd(t *testing.T, conn net.Conn) (end int64, ok bool) {
	harness.Must(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
	var header struct{ Size, CorrelationID int32 }
	if binary.Read(conn, binary.BigEndian, &header) != nil {
		return 0, false
	}
	body := make([]byte, header.Size-4)
	must(io.ReadFull(conn, body))
	reply := kmsg.ListOffsetsResponse{Version: listOffsetsVersion}
	harness.Must(t, reply.ReadFrom(body))
	partition := reply.Topics[0].Partitions[0]
	return partition.Offset, partition.ErrorCode == 0
}
