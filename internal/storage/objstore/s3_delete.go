package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

// S3 counts each name of a bulk delete as a write, so a burst of them gets segments refused.
// A node's pace, in names a second, rises while it deletes and falls half as fast while it does not.
// So it settles at three times what the node needs on average.
const (
	// maxDeleteNames is S3's limit for one bulk delete.
	maxDeleteNames = 1000
	// So few names are not paced, since a caller may be waiting.
	fewDeleteNames = 16
	// maxDeletesInFlight, where each name takes a request, allows 2,500 a second at 50 ms each.
	maxDeletesInFlight = 128

	leastDeletePace, usualDeletePace, mostDeletePace = 250, 1000, 64_000
	// deletePaceGrowth is the share that the pace gains in each second of deleting.
	deletePaceGrowth = 0.1

	// A hedge would double the writes, so it is only for a request that seems lost.
	deleteHedgeAfter = 3 * time.Second
)

// A deletePace spreads one node's deletions out.
type deletePace struct {
	turnstile turnstile

	mu               sync.Mutex
	perSecond        float64
	busyUntil, cutAt time.Time
}

func newDeletePace() *deletePace {
	return &deletePace{turnstile: newTurnstile(), perSecond: usualDeletePace}
}

// await returns when so many names may be sent.
func (p *deletePace) await(ctx context.Context, names int) error {
	if names <= fewDeleteNames {
		return nil
	}
	return p.turnstile.pass(ctx, func() time.Duration {
		p.mu.Lock()
		defer p.mu.Unlock()
		idle := max(time.Since(p.busyUntil), 0)
		faded := p.perSecond * math.Exp(-deletePaceGrowth/2*idle.Seconds())
		p.perSecond = max(faded, min(p.perSecond, usualDeletePace))
		gap := time.Duration(float64(names) / p.perSecond * float64(time.Second))
		p.busyUntil = time.Now().Add(gap)
		return gap
	})
}

// note learns from a reply.
func (p *deletePace) note(deleted int, throttled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !throttled:
		p.perSecond = min(p.perSecond+deletePaceGrowth*float64(deleted), mostDeletePace)
	case time.Since(p.cutAt) > time.Second: // the requests that were under way at a cut count once
		p.cutAt = time.Now()
		p.perSecond = max(p.perSecond/2, leastDeletePace)
	}
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, names ...string) error {
	// Stores differ on whether they confirm a repeated name twice.
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if _, single := s.endpoints[0].client.(singleDeleter); single {
		return s.deleteEach(ctx, names)
	}
	for batch := range slices.Chunk(names, maxDeleteNames) {
		if err := s.deleteBatch(ctx, batch); err != nil {
			return fmt.Errorf("delete %s and %d more: %w", batch[0], len(batch)-1, err)
		}
	}
	return nil
}

// deleteEach makes a request for each name, at the same pace.
func (s *S3) deleteEach(ctx context.Context, names []string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxDeletesInFlight)
	for batch := range slices.Chunk(names, maxDeletesInFlight) {
		if err := cmp.Or(ctx.Err(), s.deletes.await(ctx, len(batch))); err != nil {
			return cmp.Or(deletions.Wait(), err)
		}
		for _, name := range batch {
			deletions.Go(func() error { return s.deleteOne(ctx, name) })
		}
	}
	return deletions.Wait()
}

func (s *S3) deleteOne(ctx context.Context, name string) error {
	_, err := request(ctx, s, OpDelete, name, 0, func(ctx context.Context, d driver) (any, error) {
		err := d.(singleDeleter).deleteOne(ctx, name)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		}
		return nil, err
	})
	if err != nil {
		return fmt.Errorf("delete %s: %w", name, err)
	}
	s.deletes.note(1, false)
	return nil
}

// deleteBatch sends again only the names that have failed, until none has gone for callTimeout.
func (s *S3) deleteBatch(ctx context.Context, names []string) error {
	progressed := time.Now()
	for round := 1; ; round++ {
		out, err := s.sendDelete(ctx, names)
		if err != nil {
			return err
		}
		s.deletes.note(len(out.Deleted), slices.ContainsFunc(out.Errors, func(e types.Error) bool { return isThrottling(aws.ToString(e.Code)) }))
		left := unconfirmed(out, names)
		if len(left) == 0 {
			return nil
		}
		if len(left) < len(names) {
			progressed = time.Now()
		}
		names = left
		denied := slices.ContainsFunc(out.Errors, func(e types.Error) bool { return aws.ToString(e.Code) == "AccessDenied" })
		if denied || time.Since(progressed) > callTimeout {
			s.hedger.metrics.failures.WithLabelValues(string(OpDelete)).Inc()
			return whyNotDeleted(out)
		}
		if err := sleep(ctx, backoff(round)); err != nil {
			return fmt.Errorf("%w: %w", err, whyNotDeleted(out))
		}
	}
}

// sendDelete returns a reply that accounts for every name.
func (s *S3) sendDelete(ctx context.Context, names []string) (*s3.DeleteObjectsOutput, error) {
	if err := s.deletes.await(ctx, len(names)); err != nil {
		return nil, err
	}
	alone := make(chan struct{}, 1)
	return request(ctx, s, OpDelete, names[0], 0, func(ctx context.Context, d driver) (*s3.DeleteObjectsOutput, error) {
		if len(names) > fewDeleteNames {
			select {
			case alone <- struct{}{}:
			case <-time.After(deleteHedgeAfter):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		out, err := d.(*s3Driver).deleteAll(ctx, names)
		// The failure of a whole request can come inside a 200, which the SDK reads as an empty result.
		if err == nil && len(out.Deleted)+len(out.Errors) < len(names) {
			err = fmt.Errorf("the reply confirms only %d of %d deletions", len(out.Deleted), len(names))
		}
		// Only a failure makes way for the next attempt.
		if err != nil {
			select {
			case <-alone:
			default:
			}
		}
		return out, err
	})
}

func (d *s3Driver) deleteAll(ctx context.Context, names []string) (*s3.DeleteObjectsOutput, error) {
	objects := make([]types.ObjectIdentifier, len(names))
	for i, name := range names {
		objects[i].Key = &name
	}
	return sendSigned(ctx, d, func(ctx context.Context) (*s3.DeleteObjectsOutput, error) {
		return d.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
			Bucket: &d.bucket, Delete: &types.Delete{Objects: objects},
			ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c, // as for a PUT. Oracle's store refuses the SDK's default
		})
	})
}

// unconfirmed returns the names of which a reply does not say that they are gone.
func unconfirmed(out *s3.DeleteObjectsOutput, names []string) []string {
	// A store may write an odd name back in another form.
	if len(out.Errors) == 0 {
		return nil
	}
	gone := make(map[string]bool, len(out.Deleted))
	for _, deleted := range out.Deleted {
		gone[aws.ToString(deleted.Key)] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return gone[name] })
}

func whyNotDeleted(out *s3.DeleteObjectsOutput) error {
	e := out.Errors[0]
	return fmt.Errorf("%s: %s: %s", aws.ToString(e.Key), aws.ToString(e.Code), aws.ToString(e.Message))
}
