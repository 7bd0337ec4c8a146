package objstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// NewSigner returns a function that signs requests to another of Amazon's services, with the store's keys and region.
func NewSigner(ctx context.Context, cfg S3Config, service string) (func(r *http.Request, body []byte) error, error) {
	base, err := awsConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	signer := v4.NewSigner()
	return func(r *http.Request, body []byte) error {
		keys, err := base.Credentials.Retrieve(r.Context())
		if err != nil {
			return err
		}
		sum := sha256.Sum256(body)
		return signer.SignHTTP(r.Context(), keys, r, hex.EncodeToString(sum[:]), service, base.Region, time.Now())
	}, nil
}
