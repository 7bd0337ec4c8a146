package expire

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxTries bounds how often DeleteRecords reads a page that has just been
	// replaced, or does not learn its outcome.
	maxTries = 8
	// maxConflicts bounds how often it loses to a commit or to another broker.
	// Somebody else has then made progress, so it is worth going on for longer.
	maxConflicts = 64
)

var errRetentionRaised = errors.New("the topic's retention has been raised")

// A Deleter raises starts outside of a table's commits, as Kafka's DeleteRecords does.
type Deleter struct {
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Index   *index.Reader
}

// DeleteRecords raises partitions' log start offsets to at least those given,
// and returns the starts of all the topic's partitions. The caller must have
// checked that each exists, and that no offset is beyond its partition's end.
//
// The stream loses the events at once. Compactors then take them out of the table:
// see FollowsStarts.
func (d Deleter) DeleteRecords(ctx context.Context, id topic.ID, starts map[int32]record.Offset) (index.Offsets, error) {
	return d.insist(ctx, id, starts, nil)
}

// Expire raises starts past events that have outlived a retention. It does
// nothing, and reports false, if the topic has been given a longer one since.
func (d Deleter) Expire(ctx context.Context, id topic.ID, starts map[int32]record.Offset, retention time.Duration) (bool, error) {
	return d.expireIf(ctx, id, starts, func(now topic.Config) bool { return now.Retention() <= retention })
}

// A settingsCheck reports whether a topic's present settings still ask for some starts.
type settingsCheck func(topic.Config) bool

func (d Deleter) expireIf(ctx context.Context, id topic.ID, starts map[int32]record.Offset, stillDue settingsCheck) (bool, error) {
	_, err := d.insist(ctx, id, starts, stillDue)
	if errors.Is(err, errRetentionRaised) {
		return false, nil
	}
	return err == nil, err
}

// insist raises starts, provided that they are stillDue, if that is not nil.
func (d Deleter) insist(ctx context.Context, id topic.ID, starts map[int32]record.Offset, stillDue settingsCheck) (index.Offsets, error) {
	retry := backoff.Backoff{Min: 10 * time.Millisecond, Max: 500 * time.Millisecond}
	tries, conflicts := 0, 0
	for {
		// Raising a start twice does no harm, so an unknown outcome is just tried again.
		now, err := d.raise(ctx, id, starts, stillDue)
		switch {
		case errors.Is(err, catalog.ErrConflict):
			conflicts++
		case errors.Is(err, catalog.ErrUnknown), errors.Is(err, objstore.ErrNotFound):
			tries++
		default:
			return now, err
		}
		if tries == maxTries || conflicts == maxConflicts {
			return nil, err
		}
		if errors.Is(err, catalog.ErrConflict) {
			// The winner rests, so this is the best moment. Waiting longer after each loss would favour those that have not lost.
			retry.Reset()
		}
		if err := errors.Join(retry.Wait(ctx), d.Topics.Sync(ctx), d.Cluster.Sync(ctx)); err != nil {
			return nil, err
		}
	}
}

func (d Deleter) raise(ctx context.Context, id topic.ID, starts map[int32]record.Offset, stillDue settingsCheck) (index.Offsets, error) {
	set := d.Topics.Current()
	t := set.ByID(id)
	if t == nil {
		return nil, topic.ErrNotFound
	}
	if stillDue != nil && !stillDue(t.Config) {
		return nil, errRetentionRaised
	}
	roots, _, err := index.ReadRoots(ctx, d.Catalog, catalog.Latest, id)
	if err != nil {
		return nil, err
	}
	root, generation := roots[0], d.Cluster.Generation()
	edit := d.Index.Edit(t, root, d.Cluster.NewName)
	for partition, start := range starts {
		if err := edit.RaiseStart(ctx, partition, start); err != nil {
			return nil, err
		}
	}
	if err := edit.CopyStarts(ctx); err != nil {
		return nil, err
	}
	if !edit.RaisedStarts() {
		return d.Index.Starts(ctx, root)
	}
	next, err := edit.Write(ctx)
	if err != nil {
		return nil, err
	}
	txn := root.Swap(id, next, nil)
	if stillDue != nil {
		txn.If = append(txn.If, set.Unchanged(t))
	}
	exists := func(newer *topic.Set) bool { return newer.ByID(id) != nil }
	if err := d.Topics.CommitGuarded(ctx, set, exists, generation, txn); err != nil {
		return nil, err
	}
	return d.Index.Starts(ctx, next)
}
