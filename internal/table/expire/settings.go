package expire

import (
	"context"
	"fmt"
	"maps"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A table without a retention of its own loses all rows below the starts, and those do not
// tell DeleteRecords from an earlier, shorter retention.ms. So table.retention.ms may be removed
// only while the table has no such row, and none can come that the new retention would keep.

var (
	errKeepsOlderRows = fmt.Errorf("%w: the table has rows that have left the stream, and without %[2]s it would lose them at once; "+
		"set %[2]s to the retention that you want, and remove it only when they have expired", topic.ErrInvalidConfig, topic.TableRetentionMs)
	errRaisedWithout = fmt.Errorf("%w: without %[2]s the table would lose all rows that the old %[3]s has passed; "+
		"set both to the new retention", topic.ErrInvalidConfig, topic.TableRetentionMs, topic.RetentionMs)
	errChangedMeanwhile = fmt.Errorf("%w: the topic's settings have just changed, and this would now remove %s; look at them again",
		topic.ErrInvalidConfig, topic.TableRetentionMs)
)

// GuardRows fails if an edit of t's settings is invalid, or could cost its table rows that have not
// expired. Otherwise it returns the edit, made to fail if that could have changed since.
// The table is read here, since a Registry makes no other change while it runs an edit.
func (q *Queue) GuardRows(ctx context.Context, t *topic.Topic, edit func(topic.Config) error) (func(topic.Config) error, error) {
	next := topic.Config{}
	maps.Copy(next, t.Config)
	if err := edit(next); err != nil {
		return nil, err
	}
	if err := next.ValidateAfter(t.Config); err != nil {
		return nil, err
	}
	checked := t.Config.HasTableRetention() && !next.HasTableRetention()
	if checked {
		// Until this change is made, the old retention.ms may still raise the starts.
		old := t.Config.Retention()
		if next.Retention() > old && t.Config.TableRetention() > old {
			return nil, errRaisedWithout
		}
		keepsOlderRows, err := q.deleter.HasRowsBelowStarts(ctx, t.ID)
		if err != nil {
			return nil, err
		}
		if keepsOlderRows {
			return nil, errKeepsOlderRows
		}
	}
	return func(config topic.Config) error {
		unchecked := config.HasTableRetention() && !(checked && maps.Equal(config, t.Config))
		err := edit(config)
		if err == nil && unchecked && !config.HasTableRetention() {
			return errChangedMeanwhile
		}
		return err
	}, nil
}

// HasRowsBelowStarts reports whether a topic's table has rows that have left the stream, folded or not.
func (d Deleter) HasRowsBelowStarts(ctx context.Context, id topic.ID) (bool, error) {
	roots, _, err := index.ReadRoots(ctx, d.Catalog, catalog.Latest, id)
	if err != nil {
		return false, err
	}
	root := roots[0]
	starts, err := d.Index.Starts(ctx, root)
	if err != nil || len(starts) == 0 {
		return false, err
	}
	for partition, start := range starts {
		folded, err := d.Index.End(ctx, root, int32(partition))
		if err != nil {
			return false, err
		}
		if start > folded {
			return true, nil
		}
	}
	for _, band := range root.Bands() {
		// A page has the runs of all that is under it.
		for n, err := range d.Index.Walk(ctx, root, band, func(*index.Node) bool { return false }) {
			if err != nil {
				return false, err
			}
			if n.HasBelow(starts) {
				return true, nil
			}
		}
	}
	return false, nil
}
