package objstore

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyauth "github.com/aws/smithy-go/auth"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// An s3Driver speaks to one endpoint of S3.
type s3Driver struct {
	client *s3.Client
	bucket string
	skew   atomic.Int64 // how far its clock was last seen ahead of ours
}

func newS3Drivers(ctx context.Context, cfg S3Config, at place) (drivers []driver, _ error) {
	base, err := awsConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if len(at.endpoints) == 0 {
		return []driver{&s3Driver{client: s3.NewFromConfig(base, leanClient), bucket: at.bucket}}, nil
	}
	for _, address := range at.endpoints {
		client := s3.NewFromConfig(base, leanClient, func(o *s3.Options) {
			o.BaseEndpoint, o.UsePathStyle, o.EndpointResolverV2 = &address, true, new(resolvedOnce)
		})
		drivers = append(drivers, &s3Driver{client: client, bucket: at.bucket})
	}
	return drivers, nil
}

// amazonURLs depend on the region's partition, and on the SDK's settings for FIPS and IPv6.
func amazonURLs(ctx context.Context, cfg S3Config) ([]string, error) {
	base, err := awsConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	o := s3.NewFromConfig(base).Options()
	found, err := o.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Region:       &o.Region,
		Endpoint:     o.BaseEndpoint,
		UseFIPS:      new(o.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(o.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return nil, fmt.Errorf("objstore: finding S3's address: %w", err)
	}
	return []string{found.URI.String()}, nil
}

func (*s3Driver) checksum(data []byte) []byte { return crc32c(data) }

func (d *s3Driver) put(ctx context.Context, name string, data, checksum []byte) error {
	sum := base64.StdEncoding.EncodeToString(checksum)
	out, err := sendSigned(ctx, d, func(ctx context.Context) (*s3.PutObjectOutput, error) {
		out, err := d.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket:         &d.bucket,
			Key:            &name,
			Body:           bytes.NewReader(data),
			ContentLength:  new(int64(len(data))),
			ChecksumCRC32C: &sum,
		}, unsignedPayload)
		noteReply(ctx, out, err)
		return out, err
	})
	if err != nil {
		return err
	}
	return checkStored(sum, aws.ToString(out.ChecksumCRC32C), aws.ToString(out.ETag) != "")
}

func (d *s3Driver) get(ctx context.Context, name string, r Range) (download, error) {
	out, err := sendSigned(ctx, d, func(ctx context.Context) (*s3.GetObjectOutput, error) {
		out, err := d.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &d.bucket, Key: &name, Range: new(r.header())})
		noteReply(ctx, out, err)
		return out, err
	})
	if err != nil {
		return download{}, err
	}
	return download{body: out.Body, length: valueOr(out.ContentLength, -1), contentRange: aws.ToString(out.ContentRange)}, nil
}

func (d *s3Driver) list(ctx context.Context, prefix string, token *string) (page, error) {
	out, err := sendSigned(ctx, d, func(ctx context.Context) (*s3.ListObjectsV2Output, error) {
		return d.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &d.bucket, Prefix: &prefix, StartAfter: ListStart(ctx), ContinuationToken: token})
	})
	if err != nil {
		return page{}, err
	}
	// The SDK takes a body that ends early for an empty listing.
	if out.IsTruncated == nil || *out.IsTruncated && aws.ToString(out.NextContinuationToken) == "" {
		return page{}, errUnendedListing
	}
	found := page{objects: make([]Object, len(out.Contents))}
	for i, o := range out.Contents {
		found.objects[i] = Object{Name: aws.ToString(o.Key), Size: aws.ToInt64(o.Size)}
	}
	if *out.IsTruncated {
		found.next = *out.NextContinuationToken
	}
	return found, nil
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
	case "RequestTimeout", "BadDigest", "IncompleteBody", expiredCode, refreshCode, "OperationAborted", skewedCode:
		return err
	}
	if isThrottling(api.ErrorCode()) {
		return err
	}
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return byStatus(response.HTTPStatusCode(), err)
	}
	return err
}

// isThrottling reports whether an error code asks for fewer requests. Some come with
// status 400, as when S3 passes on a refusal of its key service under that service's prefix.
func isThrottling(code string) bool {
	_, throttled := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(code, "KMS.")]
	return throttled
}

// resolvedOnce spares each request the SDK's rules for finding an address, since
// a client with a given address and one bucket always gets the same answer.
type resolvedOnce struct {
	answer atomic.Pointer[smithyendpoints.Endpoint]
}

func (r *resolvedOnce) ResolveEndpoint(ctx context.Context, params s3.EndpointParameters) (smithyendpoints.Endpoint, error) {
	if r.answer.Load() == nil {
		answer, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, params)
		if err != nil {
			return answer, err
		}
		r.answer.Store(&answer)
	}
	// The SDK changes the ways to sign that it is given, so each request has its own.
	shared := r.answer.Load()
	own := smithyendpoints.Endpoint{URI: shared.URI, Headers: shared.Headers}
	own.Properties.SetAll(&shared.Properties)
	options, _ := smithyauth.GetAuthOptions(&shared.Properties)
	copies := make([]*smithyauth.Option, len(options))
	for i, o := range options {
		copies[i] = &smithyauth.Option{SchemeID: o.SchemeID}
		copies[i].IdentityProperties.SetAll(&o.IdentityProperties)
		copies[i].SignerProperties.SetAll(&o.SignerProperties)
	}
	smithyauth.SetAuthOptions(&own.Properties, copies)
	return own, nil
}

// leanClient turns off what race and Put do better: the SDK's retries, its
// checksums, and the round trip that it spends before a large body.
func leanClient(o *s3.Options) {
	o.Retryer = aws.NopRetryer{}
	o.RetryMaxAttempts = 0
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.ContinueHeaderThresholdBytes = -1
	o.Logger = logging.Nop{}
	o.HTTPSignerV4 = skewedSigner{o.HTTPSignerV4}
}

// unsignedPayload saves a SHA-256 of the body. The signature covers the body's
// CRC32C instead.
func unsignedPayload(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
}
