package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/time/rate"
)

const (
	// maxDeleteNames is S3's limit for one bulk delete.
	maxDeleteNames = 1000

	// S3 counts each deleted name among the 3,500 writes a second of a range of names, which
	// segments need too. So for pacedFor after a store has throttled a deletion, names
	// are sent at pacedNamesPerSecond, and pacedNames at a time.
	pacedFor            = 10 * time.Minute
	pacedNamesPerSecond = 1500
	pacedNames          = 250
)

// A deletePace slows all deletions from one store, once that has asked for it.
type deletePace struct {
	mu      sync.Mutex
	until   time.Time
	limiter *rate.Limiter
}

// note takes the error code of a request, or of one of its names.
func (p *deletePace) note(code string) {
	if !isThrottling(code) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.until = time.Now().Add(pacedFor)
	if p.limiter == nil {
		p.limiter = rate.NewLimiter(pacedNamesPerSecond, pacedNames)
	}
}

// admit waits until some of so many names may be sent, and returns how many.
func (p *deletePace) admit(ctx context.Context, names int) (int, error) {
	p.mu.Lock()
	paced, limiter := time.Now().Before(p.until), p.limiter
	p.mu.Unlock()
	if !paced {
		return min(names, maxDeleteNames), nil
	}
	names = min(names, pacedNames)
	return names, limiter.WaitN(ctx, names)
}

// Delete implements Store. It ends, because each request that succeeds has deleted a name.
func (s *S3) Delete(ctx context.Context, names ...string) error {
	// Stores differ on whether they confirm a repeated name twice.
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for len(names) > 0 {
		n, err := s.deletions.admit(ctx, len(names))
		var refused []string
		if err == nil {
			batch := slices.Clone(names[:n]) // an abandoned attempt may go on reading it
			refused, err = request(ctx, s, OpDelete, batch[0], 0, func(ctx context.Context, c *s3.Client) ([]string, error) {
				return s.deleteSome(ctx, c, batch)
			})
		}
		if err != nil {
			return fmt.Errorf("delete %s and %d more: %w", names[0], len(names)-1, err)
		}
		names = append(names[n:], refused...)
	}
	return nil
}

// deleteSome sends one bulk delete, and returns the names whose deletion the reply does not confirm.
// It fails if that is all of them. Failures come inside a 200 too: of single names, or of
// the whole request, whose error document the SDK reads as an empty result.
func (s *S3) deleteSome(ctx context.Context, c *s3.Client, names []string) (refused []string, _ error) {
	objects := make([]types.ObjectIdentifier, len(names))
	for i, name := range names {
		objects[i].Key = &name
	}
	out, err := c.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{Objects: objects}})
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		s.deletions.note(api.ErrorCode())
	}
	if err != nil {
		return nil, err
	}
	if len(out.Deleted)+len(out.Errors) < len(names) {
		return nil, fmt.Errorf("the reply accounts for only %d of %d deletions", len(out.Deleted)+len(out.Errors), len(names))
	}

	confirmed := map[string]bool{}
	for _, deleted := range out.Deleted {
		confirmed[aws.ToString(deleted.Key)] = true
	}
	failure := fmt.Errorf("the reply confirms none of %d deletions", len(names))
	for _, e := range out.Errors {
		name, code := aws.ToString(e.Key), aws.ToString(e.Code)
		delete(confirmed, name)
		s.deletions.note(code)
		failure = fmt.Errorf("%s: %s: %s", name, code, aws.ToString(e.Message))
		if code == "AccessDenied" {
			failure = finalError{failure}
		}
	}
	refused = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return confirmed[name] })
	if len(refused) == len(names) {
		return nil, failure
	}
	return refused, nil
}
