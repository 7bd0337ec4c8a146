package objstore

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// S3 refuses a signature that is dated more than fifteen minutes from its own
// time. Whose clock is wrong does not matter here: the request is signed again
// with the date of the refusal. The SDK would do that only in its own retries.

type skewKey struct{}

// A skewedSigner dates signatures by the skew in their context.
type skewedSigner struct{ s3.HTTPSignerV4 }

func (s skewedSigner) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request, payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	// Proxies and Google's front end rewrite this header, so it is left out of the signature.
	if encodings, sent := r.Header["Accept-Encoding"]; sent {
		delete(r.Header, "Accept-Encoding")
		defer func() { r.Header["Accept-Encoding"] = encodings }()
	}
	skew, _ := ctx.Value(skewKey{}).(time.Duration)
	return s.HTTPSignerV4.SignHTTP(ctx, keys, r, payloadHash, service, region, time.Now().Add(skew), options...)
}

// sendSigned makes one attempt, and a second if the first had the wrong date. That one keeps
// to its own skew, since the machines behind an endpoint may differ. It classifies the error.
func sendSigned[T any](ctx context.Context, d *s3Driver, send func(context.Context) (T, error)) (T, error) {
	began := time.Now()
	value, err := send(context.WithValue(ctx, skewKey{}, time.Duration(d.skew.Load())))
	if skew, ok := skewOf(err); ok {
		d.skew.Store(int64(skew))
		value, err = send(context.WithValue(ctx, skewKey{}, skew))
	}
	d.renewIfExpired(err, began)
	return value, classify(err)
}

const skewedCode = "RequestTimeTooSkewed"

func skewOf(err error) (time.Duration, bool) {
	api, refused := errors.AsType[smithy.APIError](err)
	reply, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if !refused || !answered || api.ErrorCode() != skewedCode {
		return 0, false
	}
	date, err := http.ParseTime(reply.Response.Header.Get("Date"))
	return time.Until(date), err == nil
}

// The store refuses keys that are too old with either code.
const (
	expiredCode = "ExpiredToken"
	refreshCode = "TokenRefreshRequired"
)

func isExpiry(err error) bool {
	api, refused := errors.AsType[smithy.APIError](err)
	return refused && (api.ErrorCode() == expiredCode || api.ErrorCode() == refreshCode)
}

// renewIfExpired has the next attempt fetch new keys, if the store has refused those of one that
// began at the given time. Otherwise they are renewed only by this node's clock, which may be behind.
func (d *s3Driver) renewIfExpired(err error, began time.Time) {
	if !isExpiry(err) {
		return
	}
	if keys, cached := d.client.Options().Credentials.(awsKeys); cached {
		keys.refused(began)
	}
	if keys, cached := d.client.Options().ExpressCredentials.(sessionKeys); cached {
		keys.refused(began)
	}
}
