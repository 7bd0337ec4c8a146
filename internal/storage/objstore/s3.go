package objstore

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"
)

// maxDeleteNames is S3's limit for one bulk delete.
const maxDeleteNames = 1000

// S3Config says where a bucket is.
type S3Config struct {
	// Endpoints are URLs that each serve the whole bucket, in path style.
	// None means Amazon S3.
	Endpoints []string
	Bucket    string
	Region    string

	// Without keys, credentials come from the AWS SDK's standard chain.
	AccessKey, SecretKey string
	// Renew, if set, is asked for temporary keys, and again before they expire.
	Renew func(context.Context) (Keys, error)
	// DialTLS, if set, makes the connections to https endpoints, as for a private CA.
	DialTLS func(ctx context.Context, network, address string) (net.Conn, error)

	Registerer prometheus.Registerer
}

// S3 is a Store on any S3 endpoint. Every call retries and hedges by itself, and
// fails only when its context ends, when the store refuses it for good, or after
// half a minute (more for a large object) without a success.
type S3 struct {
	bucket    string
	endpoints []*endpoint
	hedger    *hedger
}

// NewS3 returns a Store for the bucket. It sends no request.
func NewS3(ctx context.Context, cfg S3Config) (*S3, error) {
	if cfg.Bucket == "" {
		return nil, errors.New("objstore: no bucket is named")
	}
	endpoints, err := newEndpoints(ctx, cfg)
	if err != nil {
		return nil, err
	}
	s := &S3{bucket: cfg.Bucket, endpoints: endpoints, hedger: newHedger(defaultPolicy, newMetrics(cfg.Registerer))}
	s.reportState(cfg.Registerer)
	return s, nil
}

// Put implements Store. The server checks the body against a CRC32C.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
	size := int64(len(data))
	_, err := request(ctx, s, OpPut, name, size, func(ctx context.Context, c *s3.Client) (*s3.PutObjectOutput, error) {
		return c.PutObject(ctx, &s3.PutObjectInput{
			Bucket:         &s.bucket,
			Key:            &name,
			Body:           bytes.NewReader(data),
			ContentLength:  &size,
			ChecksumCRC32C: &checksum,
		}, unsignedPayload)
	})
	if err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	s.hedger.metrics.bytes.WithLabelValues(string(OpPut)).Add(float64(size))
	return nil
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	page := func(token *string) (*s3.ListObjectsV2Output, error) {
		return request(ctx, s, OpList, prefix, 0, func(ctx context.Context, c *s3.Client) (*s3.ListObjectsV2Output, error) {
			out, err := c.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix, ContinuationToken: token})
			// The SDK takes a body that ends early for an empty listing.
			if err == nil && (out.IsTruncated == nil || *out.IsTruncated && out.NextContinuationToken == nil) {
				err = errors.New("the listing does not say where it ends")
			}
			return out, err
		})
	}
	return func(yield func(Object, error) bool) {
		for token := (*string)(nil); ; {
			out, err := page(token)
			if err != nil {
				yield(Object{}, fmt.Errorf("list %s: %w", prefix, err))
				return
			}
			for _, o := range out.Contents {
				if !yield(Object{Name: aws.ToString(o.Key), Size: aws.ToInt64(o.Size)}, nil) {
					return
				}
			}
			if !*out.IsTruncated {
				return
			}
			token = out.NextContinuationToken
		}
	}
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, names ...string) error {
	for batch := range slices.Chunk(names, maxDeleteNames) {
		objects := make([]types.ObjectIdentifier, len(batch))
		for i, name := range batch {
			objects[i].Key = &name
		}
		_, err := request(ctx, s, OpDelete, batch[0], 0, func(ctx context.Context, c *s3.Client) (*s3.DeleteObjectsOutput, error) {
			out, err := c.DeleteObjects(ctx, &s3.DeleteObjectsInput{
				Bucket: &s.bucket,
				Delete: &types.Delete{Objects: objects, Quiet: new(true)},
			})
			// A bulk delete reports its failures inside a 200.
			if err == nil && len(out.Errors) > 0 {
				e := out.Errors[0]
				err = fmt.Errorf("%s: %s: %s", aws.ToString(e.Key), aws.ToString(e.Code), aws.ToString(e.Message))
			}
			return out, err
		})
		if err != nil {
			return fmt.Errorf("delete %s and %d more: %w", batch[0], len(batch)-1, err)
		}
	}
	return nil
}

// request races send over the endpoints. The first attempt and its twin go to the
// name's home, and each hedge or retry to the next endpoint.
func request[T any](ctx context.Context, s *S3, op Op, name string, size int64, send func(context.Context, *s3.Client) (T, error)) (T, error) {
	first := home(name, len(s.endpoints))
	return race(ctx, s.hedger, op, size, func(ctx context.Context, a attempt) (T, error) {
		growStack(0)
		e, trial := pick(s.endpoints, first+a.detours)
		if trial {
			a.freeHedge.Store(true)
		}
		strike := func() {
			if !a.twin { // or one bad call would count twice
				e.strike()
			}
		}
		// An attempt counts as soon as it is late. Otherwise an endpoint that answers nothing
		// would stay in good standing, and get the hedges of one that is only a little late.
		began := time.Now()
		lateness := time.AfterFunc(a.late, strike)
		value, err := sendSigned(ctx, e, send)
		e.renewIfExpired(err)
		err = classify(err)
		_, final := errors.AsType[finalError](err)
		answered := err == nil || final
		if answered && time.Since(began) < noQueue {
			e.answered.Store(new(time.Now()))
		}
		onTime := lateness.Stop()
		switch {
		case !onTime: // it has been counted
		case answered:
			e.clear()
		case ctx.Err() != nil: // it was outrun, which says nothing
		default:
			strike()
		}
		return value, err
	})
}

// growStack gives a new goroutine the stack that the SDK needs, while there is
// next to nothing on it. Otherwise it is copied several times, a hundred frames deep.
//
//go:noinline
func growStack(i int) byte {
	var room [40 << 10]byte
	return room[i]
}

// classify marks the errors that are not worth another attempt.
func classify(err error) error {
	api, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return err
	}
	switch api.ErrorCode() {
	case "NoSuchKey": // and no other 404: a missing bucket or a stray proxy says nothing about the object
		return finalError{ErrNotFound}
	case "InvalidRange":
		return finalError{ErrRange}
	case "RequestTimeout", "BadDigest", "IncompleteBody", expiredCode, "OperationAborted", skewedCode:
		return err
	}
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		status := response.HTTPStatusCode()
		if status >= 300 && status < 500 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests {
			return finalError{err}
		}
	}
	return err
}
