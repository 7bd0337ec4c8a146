package kafka

import (
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/stream/group"
)

// groupCode returns the code of an error from the group coordinator.
func groupCode(err error) int16 {
	if err == nil {
		return 0
	}
	if known, ok := errors.AsType[*kerr.Error](err); ok {
		return known.Code
	}
	return kerr.CoordinatorNotAvailable.Code
}

// A groupLink is what the group requests of one connection share.
type groupLink struct {
	mark group.Mark
	old  bool // the connection is to be closed after the current reply
}

// dropIfOld closes the connection after the reply, if the coordinator asks for that.
func (who *caller) dropIfOld(err error) {
	if errors.Is(err, group.ErrOldConnection) {
		who.groups.old = true
	}
}

// outcome returns the code of item i of a request that fails whole or by item.
func outcome(whole error, each []error, i int) int16 {
	if whole != nil {
		return groupCode(whole)
	}
	return groupCode(each[i])
}

func orEmpty(s *string) string {
	if s == nil {
		return ""
	}
	return *s
}

func orNull(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}

func millis(ms int32) time.Duration { return time.Duration(ms) * time.Millisecond }
