package objstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/smithy-go"
)

// guestKeyLife is the least that STS gives.
const guestKeyLife = 15 * time.Minute

// ErrCanChange means that keys which should only read can destroy objects.
var ErrCanChange = errors.New("it must only be able to read")

// A Guest is somebody else's way into an S3 bucket: a role, or else a pair of keys.
type Guest struct {
	// LenderConfig has the bucket, the role, and the keys that may assume it.
	LenderConfig
	Keys Keys
}

// CheckReadsOnly returns nil only if the store lets the guest read one object, and denies it both the writing and the
// deleting of another, which nothing may need. Trying covers every kind of policy, where reading one would not.
func (g Guest) CheckReadsOnly(ctx context.Context, existing, unneeded string) error {
	client, err := g.client(ctx)
	if err != nil {
		return err
	}
	bucket := &g.Store.Bucket
	// Wrong keys would be denied everything, and prove nothing.
	if _, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: &existing}); err != nil {
		return fmt.Errorf("it cannot read %s: %w", existing, err)
	}
	_, putErr := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &unneeded, Body: strings.NewReader("")})
	_, deleteErr := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &unneeded})
	return errors.Join(mustBeDenied("write", putErr), mustBeDenied("delete", deleteErr))
}

func mustBeDenied(action string, err error) error {
	if err == nil {
		return fmt.Errorf("it can %s objects, and %w", action, ErrCanChange)
	}
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "AccessDenied" {
		return nil
	}
	return fmt.Errorf("whether it can %s objects is unknown: %w", action, err)
}

func (g Guest) client(ctx context.Context) (*s3.Client, error) {
	cfg := g.Store
	cfg.AccessKey = g.Keys.AccessKey
	cfg.SecretKey = g.Keys.SecretKey
	if g.Role == "" && cfg.AccessKey == "" {
		return nil, errors.New("it has neither a role nor keys")
	}
	if g.Role != "" {
		lender, err := NewLender(ctx, g.LenderConfig)
		if err != nil {
			return nil, err
		}
		// With no policy of its own, the session has all of the role's rights.
		keys, err := lender.try(ctx, &sts.AssumeRoleInput{RoleArn: &g.Role, RoleSessionName: new("tarn-read-only-check"), DurationSeconds: new(int32(guestKeyLife.Seconds()))}, 1)
		if err != nil {
			return nil, fmt.Errorf("assuming %s: %w", g.Role, err)
		}
		cfg.Renew = func(context.Context) (Keys, error) { return keys, nil }
	}
	base, err := awsConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	return s3.NewFromConfig(base, func(o *s3.Options) {
		if len(cfg.Endpoints) > 0 {
			o.BaseEndpoint = &cfg.Endpoints[0]
			o.UsePathStyle = true
		}
	}), nil
}
