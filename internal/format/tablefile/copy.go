package tablefile

import (
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// Copy appends the events and the holes of another file's page group, whose bytes
// are data. If drop is not nil, each event for which it gives a cause becomes a hole.
func (w *Writer) Copy(f *Footer, group int, data []byte, drop func(*Event) hole.Cause) error {
	gaps := gapCopier{add: w.AddHole, runs: f.Groups[group].Runs}
	err := f.Decode(group, data, nil, func(e *Event) error {
		if err := gaps.passRow(e.Partition, e.Offset); err != nil {
			return err
		}
		if drop != nil {
			if cause := drop(e); cause != hole.None {
				return w.AddHole(e.Partition, e.Offset, e.Offset+1, cause)
			}
		}
		return w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record)
	})
	if err != nil {
		return err
	}
	return gaps.finish()
}

// A gapCopier adds the holes that lie between the rows of a page group. A run does
// not say which of its holes has which cause, so they get the lowest cause first.
type gapCopier struct {
	add  func(partition int32, first, end record.Offset, cause hole.Cause) error
	runs []Run // those that are not ended

	// Of runs[0].
	passed record.Offset // the number of offsets that are copied
	copied [hole.Last + 1]int64
}

// passRow adds the holes before a row.
func (c *gapCopier) passRow(partition int32, offset record.Offset) error {
	for c.runs[0].Partition != partition {
		if err := c.endRun(); err != nil {
			return err
		}
	}
	err := c.fill(offset)
	c.passed++
	return err
}

// finish adds the holes after the last row.
func (c *gapCopier) finish() error {
	for len(c.runs) > 0 {
		if err := c.endRun(); err != nil {
			return err
		}
	}
	return nil
}

func (c *gapCopier) endRun() error {
	err := c.fill(c.runs[0].End)
	*c = gapCopier{add: c.add, runs: c.runs[1:]}
	return err
}

func (c *gapCopier) fill(end record.Offset) error {
	run := &c.runs[0]
	for cause := hole.LostObject; cause <= hole.Last && run.First+c.passed < end; cause++ {
		first := run.First + c.passed
		n := min(end-first, record.Offset(run.Holes.Of(cause)-c.copied[cause]))
		if n == 0 {
			continue
		}
		if err := c.add(run.Partition, first, first+n, cause); err != nil {
			return err
		}
		c.passed += n
		c.copied[cause] += int64(n)
	}
	return nil
}
