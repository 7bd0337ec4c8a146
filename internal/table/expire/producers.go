package expire

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Passes come once a grace period, within these bounds.
const minProducersPause, maxProducersPause = 2 * time.Second, 10 * time.Minute

// Producers forgets the producers of bands that have been quiet for a day. In a
// band that is written, the sequencer's checkpoints do that.
type Producers struct {
	Catalog catalog.Reader
	Cluster *cluster.Cluster
	Topics  *topic.Registry
	Grace   time.Duration
	Mine    func() bool      // a hint: whether it is this node's turn
	Past    func() time.Time // as for Apply
	Logger  *slog.Logger
}

// Run works until ctx ends.
func (p Producers) Run(ctx context.Context) {
	var streak catalog.FailureStreak
	for backoff.Sleep(ctx, min(max(p.Grace, minProducersPause), maxProducersPause)) == nil {
		if past := p.Past(); p.Mine() && !past.IsZero() {
			if err := p.Forget(ctx, past); streak.Persists(err) && ctx.Err() == nil {
				p.Logger.Warn("cannot forget the producers of quiet lanes; will try again", "error", err)
			}
		}
	}
}

// Forget makes one pass.
func (p Producers) Forget(ctx context.Context, past time.Time) error {
	topics := p.Topics.Current()
	var ranges []catalog.Range
	for _, band := range index.BandsInUse(topics) {
		ranges = append(ranges, band.NewestEntry())
	}
	if len(ranges) == 0 {
		return nil
	}
	view, err := p.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return err
	}
	var errs []error
	for _, items := range view.Ranges {
		newest, err := lane.DecodeBandEntries(items)
		if len(newest) > 0 && newest[0].Rests(past.UnixMilli()) {
			err = p.rest(ctx, topics, newest[0].Band, past)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (p Producers) rest(ctx context.Context, topics *topic.Set, band lane.Band, past time.Time) error {
	era, err := p.Cluster.Era(ctx)
	if err != nil {
		return err
	}
	read, err := lane.Log{Catalog: p.Catalog}.ReadBand(ctx, band)
	if err != nil {
		return err
	}
	folded, err := index.ReadBandFolded(ctx, p.Catalog, topics, band)
	if err != nil {
		return err
	}
	txn, ok := read.Rest(folded, past.UnixMilli())
	if !ok {
		return nil
	}
	txn.If = append(txn.If, topics.Guard())
	_, err = p.Cluster.CommitIn(ctx, era, cluster.NoObjects, txn)
	if errors.Is(err, catalog.ErrConflict) || errors.Is(err, cluster.ErrEraOver) {
		return nil
	}
	return err
}
