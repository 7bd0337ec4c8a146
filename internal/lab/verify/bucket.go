package verify

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	getAttempts = 6
	getTimeout  = 30 * time.Second
)

// bucket reads objects with the settings from a loadTable reply.
type bucket struct {
	client *s3.Client
	key    string
}

// buckets holds each table's newest settings, since a secured cluster lends
// keys that open one table for a while.
type buckets struct {
	mu       sync.Mutex
	last     *bucket
	byFolder map[string]*bucket
}

func (b *buckets) note(location string, settings map[string]string, client *http.Client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byFolder == nil {
		b.byFolder = map[string]*bucket{}
	}
	location, key := strings.TrimSuffix(location, "/"), settings["s3.access-key-id"]
	if known := b.byFolder[location]; known != nil && known.key == key {
		return
	}
	if b.last == nil || b.last.key != key {
		b.last = newBucket(settings, client)
	}
	b.byFolder[location] = b.last
}

// of returns the bucket of the table that an object lies in.
func (b *buckets) of(object string) *bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	for end := len(object); end > 0; end = strings.LastIndexByte(object[:end], '/') {
		if known := b.byFolder[object[:end]]; known != nil {
			return known
		}
	}
	return b.last
}

func newBucket(settings map[string]string, client *http.Client) *bucket {
	options := s3.Options{
		Region: settings["client.region"],
		Credentials: credentials.NewStaticCredentialsProvider(
			settings["s3.access-key-id"], settings["s3.secret-access-key"], settings["s3.session-token"]),
		UsePathStyle: settings["s3.path-style-access"] == "true",
		HTTPClient:   client,
		// The SDK's retries do not cover a reset in the middle of a body, so get has its own.
		Retryer:                    aws.NopRetryer{},
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint := settings["s3.endpoint"]; endpoint != "" {
		options.BaseEndpoint = &endpoint
	}
	return &bucket{client: s3.New(options), key: settings["s3.access-key-id"]}
}

func (b *bucket) get(ctx context.Context, location string, buffer []byte) (data []byte, err error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	input := &s3.GetObjectInput{Bucket: &parsed.Host, Key: aws.String(strings.TrimPrefix(parsed.Path, "/"))}
	for range getAttempts {
		data, err = b.attempt(ctx, input, buffer)
		if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
			return nil, ErrMissing
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return data, err
}

func (b *bucket) attempt(ctx context.Context, input *s3.GetObjectInput, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, getTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, input)
	if err != nil {
		return nil, err
	}
	defer object.Body.Close()
	size := int(aws.ToInt64(object.ContentLength))
	data := slices.Grow(buffer[:0], size)[:size]
	_, err = io.ReadFull(object.Body, data)
	return data, err
}
