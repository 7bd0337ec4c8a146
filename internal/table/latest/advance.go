package latest

// Keeping the floor up with the table, and clearing files so that their rows may leave.

import (
	"bytes"
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

// An advance makes the floor of a later root. That may read much of the table, so refreshes go on meanwhile.
type advance struct {
	cancel  context.CancelFunc
	done    chan struct{}
	cleared map[string]bool // once the floor is published; nil if none were asked for

	// These are set by the time that done is closed.
	floor floor
	err   error
}

// tendFloor is for a view that has read all of its table, so that it knows whether keys have moved.
func (v *view) tendFloor(ctx context.Context) error {
	if v.advance != nil {
		select {
		case <-v.advance.done:
			return v.endAdvance(ctx)
		default:
			return nil
		}
	}
	t := v.Topics.Current().ByID(v.topic)
	if t == nil || !index.NeedsFloor(t) {
		return nil
	}
	var cleared map[string]bool
	var settled index.Offsets
	if v.floor != nil {
		settled = slices.Clone(v.floor.Settled)
	}
	aheadMs := v.aheadMs()
	if v.lackedMs != nil {
		var files []*index.Node
		var err error
		if files, aheadMs, err = v.clearable(ctx, *v.lackedMs, v.takeWanted()); err != nil {
			return err
		}
		cleared = map[string]bool{}
		for _, file := range files {
			cleared[file.Object] = true
			for _, run := range file.Runs {
				settled = settled.Raised(run.Partition, run.End) // unless keys have moved
			}
		}
	}

	isSound := v.floor != nil && v.floor.name == v.stored.Floor && v.floor.Lapsed == "" && slices.Equal(v.floor.Truncations, v.truncations())
	moved := v.stored.Moved || v.floor != nil && v.floor.Moved || aheadMs > 0
	if moved && (!isSound || aheadMs != v.aheadMs() || !bytes.Equal(v.floor.Root, encodeRoot(v.table.Root))) {
		v.beginAdvance(ctx, cleared, aheadMs)
		return nil
	}
	if !moved && (!isSound || hasRisen(v.floor.Settled, settled)) {
		if err := v.publishFloor(ctx, v.floorName(), floor{Settled: settled}); err != nil {
			return err
		}
	}
	v.grant(cleared)
	return nil
}

// settleFloor is for a rebuild, or for late rows. Both must know all that is buried before they read on.
func (v *view) settleFloor(ctx context.Context, next *index.Latest) error {
	if v.floor == nil || !v.floor.Moved {
		return nil
	}
	if !bytes.Equal(v.floor.Root, encodeRoot(v.table.Root)) {
		v.stopAdvance()
		v.beginAdvance(ctx, nil, v.aheadMs())
		if err := v.endAdvance(ctx); err != nil {
			return err
		}
	}
	next.Floor = v.stored.Floor
	next.Moved = true
	v.keys.drop(v.isBuried)
	return nil
}

// isClearanceDue is true for the first one unasked, so that the root names a floor as soon as there is one.
func (v *view) isClearanceDue() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.wanted != nil || v.clearance.Load().Files == nil
}

// takeWanted returns the files from which rows are to leave, or nil.
func (v *view) takeWanted() map[string]bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	wanted := v.wanted
	v.wanted = nil
	return wanted
}

func (v *view) floorName() string {
	if v.floor == nil {
		return ""
	}
	return v.floor.name
}

func (v *view) beginAdvance(ctx context.Context, cleared map[string]bool, aheadMs int64) {
	a := &advance{done: make(chan struct{}), cleared: cleared}
	ctx, a.cancel = context.WithCancel(ctx)
	by, from, root := v.rules, v.floor, v.table.Root
	go func() {
		defer wake.Notify(v.nudges)
		defer close(a.done)
		a.floor, a.err = v.floorAt(ctx, by, from, root)
		a.floor.AheadMs = aheadMs
	}()
	v.advance = a
}

// endAdvance waits for it, and publishes its floor.
func (v *view) endAdvance(ctx context.Context) error {
	a := v.advance
	<-a.done
	v.stopAdvance()
	if a.err != nil {
		return a.err
	}
	if err := v.publishFloor(ctx, v.floorName(), a.floor); err != nil {
		return err
	}
	v.grant(a.cleared)
	return nil
}

func (v *view) stopAdvance() {
	if v.advance != nil {
		v.advance.cancel()
		<-v.advance.done
		v.advance = nil
	}
}

// grant has the floor's clearance take effect. Without files, it keeps those of the last one.
func (v *view) grant(files map[string]bool) {
	if files == nil {
		files = v.clearance.Load().Files
	}
	v.clearance.Store(&index.Clearance{Floor: v.floor.name, Files: files, Settled: v.floor.Settled})
}

// encodeRoot leaves out what changes while the files do not.
func encodeRoot(root *index.Root) []byte {
	bare := *root
	bare.Iceberg = snapshot.State{}
	bare.Commits = 0
	bare.Floor = ""
	return bare.Encode()
}
