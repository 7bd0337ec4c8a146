package chaos

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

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
// each coordinator it keeps one commit, as a connection's first request. Once another
// has acknowledged something newer and the group has come back, it lets that go again
// and again. In between it commits as any client does, and deletes the group.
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
		l.held[address], l.history.open[l.last] = l.last, address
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
	if late := l.held[address]; !l.history.allows(late) && l.sendFirst(ctx, address, late) == nil {
		l.tally("overtaken-commit")
	}

	offset, err := committed(ctx, l.clients[address], address, l.group)
	if err == nil && !l.history.allows(offset) && (offset != verify.NoOffset || !l.history.allowsDeleted()) {
		l.checker.Violate(LateCommit, "group %s had %d acknowledged, with %v still open and %v held back, and then %s told it %d",
			l.group, l.history.floor, slices.Sorted(maps.Keys(l.history.open)), l.held, address, offset)
	}
	return errors.Join(failed, err)
}

func (h *commitHistory) allowsDeleted() bool {
	return h.floor < 0 || slices.ContainsFunc(slices.Collect(maps.Keys(h.open)), func(n int64) bool { return n < 0 })
}

// sendFirst opens a connection with a commit, and waits until that has been answered.
func (l *latecomer) sendFirst(ctx context.Context, address string, offset int64) error {
	conn, err := l.dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	request := commitRequest(l.group, "", -1, offset)
	request.Version = 7
	_ = conn.SetDeadline(time.Now().Add(witnessTimeout)) // fails only if the write does too
	if _, err = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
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
