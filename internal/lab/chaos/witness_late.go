package chaos

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

const (
	// latecomers is several, since a group shows something only by leaving a broker and coming back.
	latecomers = 6
	// deleteEvery is how many rounds pass between two deletions, on average.
	deleteEvery = 4
)

// A latecomer plays both a client and a proxy that holds its connections back. For
// each coordinator it keeps one commit, and lets that go again and again on a new connection.
// That is the same as a seek, so it must take effect if it is acknowledged, and must not if
// it is refused. In between it commits as any client does, and deletes the group.
//
// In its history a deletion is a commit of a number below verify.NoOffset.
type latecomer struct {
	*committer
	held map[string]int64 // by the address for which it is bound
}

func newLatecomer(s *stand, group string) *latecomer {
	return &latecomer{committer: newCommitter(s, group), held: map[string]int64{}}
}

func (l *latecomer) round(ctx context.Context) error {
	address, err := l.coordinator(ctx, l.group)
	if err != nil {
		return err
	}
	if l.held[address] == 0 {
		l.last++
		l.held[address] = l.last
	}
	l.last++
	var failed error
	if client := l.clients[address]; rand.IntN(deleteEvery) == 0 {
		failed = deleteGroup(ctx, client, address, l.group)
		l.history.record(verify.NoOffset-l.last, address, failed)
	} else {
		failed = commit(ctx, client, address, l.group, "", -1, l.last)
		l.history.record(l.last, address, failed)
	}
	if errors.Is(failed, kerr.GroupIDNotFound) {
		failed = nil
	}
	if err := l.judge(ctx, address); err != nil {
		return errors.Join(failed, err)
	}

	if late := l.held[address]; !l.history.allows(late) {
		err := l.sendFirst(ctx, address, late)
		l.history.record(late, address, err)
		if err == nil {
			l.tally("overtaken-commit")
		}
		failed = errors.Join(failed, err, l.judge(ctx, address))
	}
	return failed
}

// judge holds the group's offset against its history.
func (l *latecomer) judge(ctx context.Context, address string) error {
	offset, err := committed(ctx, l.clients[address], address, l.group)
	if err == nil && !l.history.allows(offset) && (offset != verify.NoOffset || !l.history.allowsDeleted()) {
		l.checker.Violate(LateCommit, "group %s had %d acknowledged, with %v still open and %v held back, and then %s told it %d",
			l.group, l.history.floor, slices.Sorted(maps.Keys(l.history.open)), l.held, address, offset)
	}
	return err
}

func (h *commitHistory) allowsDeleted() bool {
	return h.floor < 0 || slices.ContainsFunc(slices.Collect(maps.Keys(h.open)), func(n int64) bool { return n < 0 })
}

// sendFirst opens a connection with a commit, and returns its answer.
func (l *latecomer) sendFirst(ctx context.Context, address string, offset int64) error {
	client := l.wire.Client()
	defer client.Close()
	return commit(ctx, client, address, l.group, "", -1, offset)
}

func deleteGroup(ctx context.Context, client *wire.Client, address, group string) error {
	request := kmsg.NewPtrDeleteGroupsRequest()
	request.Groups = []string{group}
	reply, err := wire.Ask[*kmsg.DeleteGroupsResponse](ctx, client, address, request, 0)
	if err != nil {
		return err
	}
	if len(reply.Groups) != 1 {
		return errIncomplete
	}
	return kerr.ErrorForCode(reply.Groups[0].ErrorCode)
}
