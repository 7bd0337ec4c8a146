package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

var (
	// ErrExists means that the name holds other bytes, which were left as they are.
	ErrExists = errors.New("objstore: another object has that name")

	// ErrUnconditional means that the store cannot create an object only if it is absent.
	ErrUnconditional = errors.New("the object store does not honour `If-None-Match: *` on a PUT, " +
		"without which a restore cannot fence the old cluster; use a store, or a version of it, that has conditional writes")
)

type ifAbsentKey struct{}

// Create is Put that never replaces an object. It also succeeds if the name holds the same
// bytes already, since that may be the caller's own earlier attempt, whose reply was lost.
func Create(ctx context.Context, s Store, name string, data []byte) error {
	return s.Put(context.WithValue(ctx, ifAbsentKey{}, true), name, data)
}

// CreateAny is PutAny that never replaces an object. It fails with ErrExists as soon as any of the names does.
func CreateAny(ctx context.Context, s Store, names []string, data []byte) (int, error) {
	return PutAny(context.WithValue(ctx, ifAbsentKey{}, true), s, names, data)
}

// IsCreate reports whether a Put comes from Create or CreateAny. The condition travels
// in the context, so it passes through every Store that wraps another.
func IsCreate(ctx context.Context) bool { return ctx.Value(ifAbsentKey{}) != nil }

// CheckCreate returns ErrUnconditional if the store lets Create replace an object.
// Any other error means that it is not known yet.
func CheckCreate(ctx context.Context, s Store) error {
	if _, err := tryCreate(ctx, s); err != nil {
		return err
	}
	return s.Log().checkCreate(ctx)
}

// tryCreate is CheckCreate for one bucket. It returns the objects that it may have left there.
func tryCreate(ctx context.Context, s Store) (trials []string, _ error) {
	// Probes may be deleted at any time, so one replacement proves nothing.
	const tries = 3
	for range tries {
		name := trialName()
		trials = append(trials, name)
		if err := s.Put(ctx, name, probeBody[:]); err != nil {
			return trials, err
		}
		err := Create(ctx, s, name, probeBody[:1])
		if errors.Is(err, ErrExists) {
			return trials, nil
		} else if err != nil {
			return trials, err
		}
	}
	return trials, ErrUnconditional
}

// ifNoneMatch returns the header of that name for a PUT, or nil.
func ifNoneMatch(ctx context.Context) *string {
	if IsCreate(ctx) {
		return aws.String("*")
	}
	return nil
}

// settleRefusal turns the error of one conditional PUT into that of the attempt.
func (s *S3) settleRefusal(ctx context.Context, c *s3.Client, name string, data []byte, refusal error) error {
	reply, answered := errors.AsType[*smithyhttp.ResponseError](refusal)
	if !answered {
		return refusal
	}
	switch reply.HTTPStatusCode() {
	case http.StatusPreconditionFailed:
		return s.compare(ctx, c, name, data)
	case http.StatusConflict:
		// Amazon asks for another attempt. The cause is not wrapped, or its status would make it final.
		return fmt.Errorf("another request for that name was under way: %v", refusal)
	case http.StatusNotImplemented:
		return finalError{fmt.Errorf("%w: %v", ErrUnconditional, refusal)}
	}
	return refusal
}

// compare returns nil if an object that exists holds data, and ErrExists if it holds anything else.
func (s *S3) compare(ctx context.Context, c *s3.Client, name string, data []byte) error {
	out, err := c.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: &name})
	if err != nil {
		// It may have been deleted since, so not even "no such key" is final.
		return fmt.Errorf("reading the object that has that name: %v", err)
	}
	defer out.Body.Close()
	if out.ContentLength != nil && *out.ContentLength != int64(len(data)) {
		return finalError{ErrExists}
	}
	stored, err := io.ReadAll(io.LimitReader(out.Body, int64(len(data))+1))
	if err != nil {
		return fmt.Errorf("reading the object that has that name: %w", err)
	}
	if !bytes.Equal(stored, data) {
		return finalError{ErrExists}
	}
	return nil
}
