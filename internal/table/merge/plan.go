// Package merge joins a chain's small files into large ones.
//
// A merge is proposed like a folded file, and commits only if its inputs are
// still the table's. It takes neighbours in one chain and one hour, so every
// partition keeps one run in each file and files still expire one by one.
package merge

import (
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/index"
)

const (
	// TargetBytes of inputs make a file of 256 to 512 MiB, even if it shrinks.
	// It is the most at which two merges fit in a default compactor's memory.
	TargetBytes = 352 << 20
	maxInputs   = 256

	// Folded files gather for the grace period before their first merge, within
	// these bounds.
	minWait, maxWait = 10 * time.Second, 5 * time.Minute
	// directWithin is how soon a band must fill a whole file for its folded
	// files to wait for that, and be rewritten only once.
	directWithin = 10 * time.Minute
	// tierFiles is how many merged files of like size make the next tier.
	tierFiles = 16
)

// A Policy decides what to merge. Its clock only affects when.
type Policy struct {
	TargetBytes int64
	Wait        time.Duration
	// MaxSpan bounds the commit times in one file. A file expires with its
	// newest event, so this is how late retention can be.
	MaxSpan time.Duration
}

// TargetFor returns the target at which two merges fit in a Merger's memory, so
// that one computes while the other uploads.
func TargetFor(memoryBytes int64) int64 { return min(TargetBytes, memoryBytes*5/16) }

// NewPolicy returns the policy that keeps pace with a grace period and a retention.
func NewPolicy(targetBytes int64, grace, retention time.Duration) Policy {
	return Policy{TargetBytes: targetBytes, Wait: waitFor(grace), MaxSpan: min(retention/4, time.Hour)}
}

func waitFor(grace time.Duration) time.Duration { return min(max(grace, minWait), maxWait) }

// Plan takes the newest files of a chain, and returns the inputs of each merge
// that is due. It also says how many of the first files will never be merged.
func (p Policy) Plan(files []*index.Node, now time.Time) (merges [][]*index.Node, settled int) {
	for start := 0; start < len(files); {
		n, closed := p.stretch(files[start:], now)
		inputs := files[start : start+n]
		if !closed {
			inputs = p.pick(inputs, now)
		}
		if len(inputs) > 1 {
			merges = append(merges, inputs)
		} else if closed && settled == start {
			settled++
		}
		start += n
	}
	return merges, settled
}

// stretch returns how many of the first files belong in one, and whether it is
// certain that no more will.
func (p Policy) stretch(files []*index.Node, now time.Time) (n int, closed bool) {
	large := p.TargetBytes * 3 / 4
	first, size := files[0], files[0].Size
	if size >= large {
		return 1, true
	}
	hour := iceberg.HourOf(first.MinCommit)
	for n = 1; n < len(files) && n < maxInputs && size < p.TargetBytes; n++ {
		f := files[n]
		if f.Size >= large || size+f.Size > p.TargetBytes*3/2 || iceberg.HourOf(f.MinCommit) != hour ||
			f.MaxCommit-first.MinCommit > p.MaxSpan.Milliseconds() {
			return n, true
		}
		size += f.Size
	}
	return n, n == maxInputs || size >= p.TargetBytes || iceberg.HourOf(now.Add(-p.Wait).UnixMilli()) > hour
}

// pick returns what to merge of a stretch that is still growing.
func (p Policy) pick(files []*index.Node, now time.Time) []*index.Node {
	age := func(ms int64) time.Duration { return now.Sub(time.UnixMilli(ms)) }
	if age(files[len(files)-1].MaxCommit) >= p.Wait {
		return alike(files, 2, 0.5) // quiet: nothing is coming to wait for
	}
	merged, size := len(files), int64(0)
	for ; merged > 0 && files[merged-1].To-files[merged-1].From == 1; merged-- {
		size += files[merged-1].Size
	}
	if inputs := alike(files[:merged], tierFiles, tierFiles/2); inputs != nil || merged == len(files) {
		return inputs
	}
	waited := age(files[merged].MinCommit)
	direct := p.MaxSpan >= directWithin && float64(size)/waited.Seconds() >= float64(p.TargetBytes)/directWithin.Seconds()
	if waited < p.Wait || direct {
		return nil
	}
	return files[merged:]
}

// alike returns the longest run of at least count last files in which the rest
// have ratio times the rows of the first. So a row is rewritten only when its
// file grows by a good factor.
func alike(files []*index.Node, count int, ratio float64) (inputs []*index.Node) {
	var rest int64
	for i := len(files) - 1; i >= 0; i-- {
		rows := files[i].Rows()
		if len(files)-i >= count && float64(rest) >= ratio*float64(rows) {
			inputs = files[i:]
		}
		rest += rows
	}
	return inputs
}
