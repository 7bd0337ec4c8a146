package upgrade

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/harness"
)

func TestAnEarlierReleasesBrokerCallsNoPartitionEmptyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Release: release, Brokers: 1, StoreProfile: "none"})
			c.UpgradeCatalog()
			c.CreateTopic("orders", 1)
			harness.Must(t, c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("v")}).FirstErr())
			c.Kill("broker-0") // so that it forgets the end
			c.Restart("broker-0")

			c.Pause("broker-0")
			c.Run("upgrade")
			wakeAndWantOneEvent(t, c)
		})
	}
}

func TestAnEarlierReleasesBrokerDeniesNoFirstEventFromAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Release: "ed0a052", Brokers: 2, StoreProfile: "none"})
	c.UpgradeCatalog()
	c.CreateTopic("orders", 1)
	c.Kill("broker-0") // so that it surely knows the topic
	c.Restart("broker-0")

	c.Pause("broker-0")
	c.Kill("broker-1")
	c.Install("broker-1")
	c.Run("upgrade")
	c.Restart("broker-1")
	producer := c.Client(kgo.SeedBrokers(c.Info().Kafka[1]))
	harness.Must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("v")}).FirstErr())
	wakeAndWantOneEvent(t, c)
}

// wakeAndWantOneEvent asks a broker that slept through the upgrade. Its answers race with its exit, so many requests wait for it.
func wakeAndWantOneEvent(t *testing.T, c *harness.Cluster) {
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
	harness.Must(t, conn.SetDeadline(time.Now().Add(harness.Timeout)))
	var header struct{ Size, CorrelationID int32 }
	err := binary.Read(conn, binary.BigEndian, &header)
	if os.IsTimeout(err) {
		t.Fatal("the broker neither answered nor exited")
	}
	if err != nil {
		return 0, false
	}
	body := make([]byte, header.Size-4)
	must(io.ReadFull(conn, body))
	reply := kmsg.ListOffsetsResponse{Version: listOffsetsVersion}
	harness.Must(t, reply.ReadFrom(body))
	partition := reply.Topics[0].Partitions[0]
	return partition.Offset, partition.ErrorCode == 0
}
