package kafka

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	// groupsAtOnce bounds how many groups one request has read at a time.
	groupsAtOnce = 32
	// maxGroupHelpers bounds the goroutines that all requests together have for that, beside their own.
	maxGroupHelpers = 256
)

// forGroups answers a request's groups side by side, since each may have to be
// read from the catalog. If no helper is free, it answers them one by one.
func forGroups[Asked, Answer any](helpers chan struct{}, asked []Asked, answer func(Asked) Answer) []Answer {
	answers := make([]Answer, len(asked))
	var taken atomic.Int64
	work := func() {
		for i := taken.Add(1) - 1; i < int64(len(asked)); i = taken.Add(1) - 1 {
			answers[i] = answer(asked[i])
		}
	}
	var helping sync.WaitGroup
	defer helping.Wait()
	for range min(len(asked), groupsAtOnce) - 1 {
		select {
		case helpers <- struct{}{}:
			helping.Go(func() {
				defer func() { <-helpers }()
				work()
			})
		default:
		}
	}
	work()
	return answers
}

// distinct drops repeats, with which a small request could ask for a huge reply.
func distinct[T comparable](list []T) []T {
	seen := make(map[T]bool, len(list))
	return slices.DeleteFunc(list, func(item T) bool {
		repeat := seen[item]
		seen[item] = true
		return repeat
	})
}

// groupCode returns the code of an error from the group coordinator.
func groupCode(err error) int16 {
	if err == nil {
		return 0
	}
	if known, ok := errors.AsType[*kerr.Error](err); ok {
		return known.Code
	}
	if refused, ok := asRefusal(err); ok {
		return refused.kind.Code
	}
	return kerr.CoordinatorNotAvailable.Code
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
