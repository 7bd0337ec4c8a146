package kafka

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/knownbug"
)

func deleteTopicT(f *fixture) (errorCode int16) {
	request := &kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{"t"}}
	return ask[*kmsg.DeleteTopicsResponse](f.dial(), request).Topics[0].ErrorCode
}

func TestADeletionIsInTheTranscriptBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	var recorded atomic.Bool
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitTranscript = func(context.Context) error {
			recorded.Store(cfg.Topics.Current().ByName("t") == nil)
			return nil
		}
	})
	if code := deleteTopicT(f); code != 0 || !recorded.Load() {
		t.Errorf("error %d, and recorded is %v", code, recorded.Load())
	}
}

// If the catalog were lost next, a restore would bring the topic back.
func TestNoDeletionIsConfirmedWhileTheTranscriptStandsStill(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitTranscript = func(context.Context) error { return context.DeadlineExceeded }
	})
	var verdict error
	if deleteTopicT(f) == 0 {
		verdict = errors.New("it was confirmed")
	}
	knownbug.Shows(t, verdict)
}
