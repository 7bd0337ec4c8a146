package quirk

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestOnlyWhatMayBeAConsumerIsSparedHangUps(t *testing.T) {
	for key, want := range map[kmsg.Key]bool{
		kmsg.Metadata: true, kmsg.Fetch: true, kmsg.Heartbeat: true, kmsg.Produce: false, kmsg.InitProducerID: false, kmsg.CreateTopics: false,
	} {
		var c Client
		c.NoticeAPIVersions(3, kafkaPython, "3.0.12")
		c.NoticeRequest(key)
		c.NoticeRequest(kmsg.Metadata)
		if c.FailsAtHangUps() != want {
			t.Errorf("after %s it is not %t", key.Name(), want)
		}
	}
}
