// Package expire applies retention to tables.
//
// An event's age is that of its commit, or of its transaction's, whatever its timestamp says. A file
// expires when its newest event has, and only together with all files before it
// in its chain, so every partition loses a prefix and no event goes early.
// Package merge moves the starts into a file that spans too long to wait for.
package expire

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// MaxFiles bounds the files that one commit drops.
const MaxFiles = 2048

// FollowsStarts reports whether the rows below a topic's starts are to leave its table.
func FollowsStarts(t *topic.Topic) bool {
	return !t.Config.HasTableRetention()
}

// Apply raises the partitions' starts by retention.ms and drops files by
// table.retention.ms, in an edit that began at root. It also drops a chain's first
// files if DeleteRecords has passed all their rows. It returns the files.
//
// now must not be ahead of the true time. The zero Time expires nothing. A file that is due stays unless mayGo.
func Apply(ctx context.Context, reader *index.Reader, edit *index.Edit, t *topic.Topic, root *index.Root, now time.Time,
	transactions Transactions, mayGo func(*index.Node) bool,
) (dropped []*index.Node, err error) {
	cutoff := func(committedMs int64) int64 { return transactions.Cutoff(ctx, t.ID, committedMs) }
	leftStream := olderThan(now, t.Config.Retention(), cutoff)
	leftTable := olderThan(now, t.Config.TableRetention(), cutoff)
	var starts index.Offsets
	if FollowsStarts(t) {
		if starts, err = reader.Starts(ctx, root); err != nil {
			return nil, err
		}
	} else if leftStream != nil {
		// The table keeps files that left the stream long ago, and the ledger need not be asked about those each time.
		if passed, err := reader.Starts(ctx, root); err == nil {
			isOld := leftStream
			leftStream = func(n *index.Node) bool { return n.AllBelow(passed) || isOld(n) }
		}
	}
	gone := func(n *index.Node) bool {
		isDue := n.AllBelow(starts) || leftTable != nil && leftTable(n)
		return isDue && mayGo(n)
	}

	if leftStream != nil {
		for _, band := range root.Bands() {
			if err := raiseStarts(ctx, reader, edit, root, band, leftStream); err != nil {
				return nil, err
			}
		}
	}
	if leftTable == nil && len(starts) == 0 {
		return nil, nil
	}
	return dropFronts(ctx, edit, root.Bands(), gone)
}

// dropFronts divides MaxFiles among the bands. What some leave of their shares goes to
// the others, so a result that is far below MaxFiles means that no more files are gone.
func dropFronts(ctx context.Context, edit *index.Edit, bands []index.Band, gone func(*index.Node) bool) (dropped []*index.Node, _ error) {
	for len(bands) > 0 && len(dropped) < MaxFiles {
		var unfinished []index.Band
		for i, band := range bands {
			share := (MaxFiles - len(dropped)) / (len(bands) - i)
			files, err := edit.DropOldest(ctx, band, share, gone)
			if err != nil {
				return nil, err
			}
			dropped = append(dropped, files...)
			if len(files) == share {
				unfinished = append(unfinished, band)
			}
		}
		bands = unfinished
	}
	return dropped, nil
}

// olderThan returns the test for a node's expiry, or nil if nothing can expire.
func olderThan(now time.Time, retention time.Duration, cutoff func(committedMs int64) int64) func(*index.Node) bool {
	if now.IsZero() || retention == topic.Forever {
		return nil
	}
	committedMs := now.UnixMilli() - retention.Milliseconds()
	writtenMs := sync.OnceValue(func() int64 { return cutoff(committedMs) })
	return func(n *index.Node) bool { return n.MaxCommit < committedMs && n.MaxCommit < writtenMs() }
}

// raiseStarts moves the starts past a chain's expired front. That may be months
// of files which the table keeps, so it takes whole pages where it can.
func raiseStarts(ctx context.Context, reader *index.Reader, edit *index.Edit, root *index.Root, band index.Band, expired func(*index.Node) bool) error {
	for n, err := range reader.Walk(ctx, root, band, func(page *index.Node) bool { return !expired(page) }) {
		if err != nil || !expired(n) {
			return err
		}
		for _, run := range n.Runs {
			if err := edit.RaiseStart(ctx, run.Partition, run.End); err != nil {
				return err
			}
		}
	}
	return nil
}
