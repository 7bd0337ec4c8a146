package objstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
)

// awsKeys is a keyring in the place of the SDK's own cache, which renews keys only once they have expired.
type awsKeys struct{ *keyring[aws.Credentials] }

func newAWSKeys(fetch func(context.Context) (aws.Credentials, error)) awsKeys {
	return awsKeys{newKeyring(func(ctx context.Context) (aws.Credentials, time.Time, error) {
		keys, err := fetch(ctx)
		if !keys.CanExpire {
			return keys, time.Time{}, err
		}
		return keys, keys.Expires, err
	})}
}

// Retrieve implements aws.CredentialsProvider.
func (k awsKeys) Retrieve(ctx context.Context) (aws.Credentials, error) { return k.get(ctx) }

func awsConfig(ctx context.Context, cfg S3Config) (aws.Config, error) {
	if (cfg.AccessKey == "") != (cfg.SecretKey == "") {
		return aws.Config{}, errors.New("objstore: give both an access key and a secret key, or neither")
	}
	client := awshttp.NewBuildableClient().WithTransportOptions(cfg.tuneTransport)
	base := aws.Config{Region: cfg.Region, HTTPClient: client}
	switch {
	case cfg.Renew != nil:
		base.Credentials = newAWSKeys(func(ctx context.Context) (aws.Credentials, error) {
			keys, err := cfg.Renew(ctx)
			return aws.Credentials{
				AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey, SessionToken: keys.Token, CanExpire: true, Expires: keys.Expires,
			}, err
		})
	case cfg.AccessKey != "":
		base.Credentials = credentials.NewStaticCredentialsProvider(cfg.AccessKey, cfg.SecretKey, "")
	default:
		var err error
		base, err = standardChain(ctx, cfg.Region, client)
		if err != nil {
			return aws.Config{}, fmt.Errorf("objstore: loading AWS settings: %w", err)
		}
	}
	if base.Region == "" {
		base.Region = "us-east-1"
	}
	return base, nil
}

// standardChain returns the settings that the SDK finds by itself.
func standardChain(ctx context.Context, region string, client *awshttp.BuildableClient) (aws.Config, error) {
	// The SDK makes one request for keys at a time, and strips its deadline. So the client needs one.
	impatient := client.WithTimeout(keyRequestTimeout)
	base, err := config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithHTTPClient(impatient),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = impatient }))
	if err != nil {
		return base, err
	}
	// The store's requests have deadlines of their own. The client may have gained AWS_CA_BUNDLE.
	if loaded, ok := base.HTTPClient.(*awshttp.BuildableClient); ok {
		base.HTTPClient = loaded.WithTimeout(0)
	}
	if chain, ok := base.Credentials.(*aws.CredentialsCache); ok {
		base.Credentials = newAWSKeys(func(ctx context.Context) (aws.Credentials, error) {
			keys, err := chain.Retrieve(ctx)
			// Only now, so that keys which come too late for one fetch are there for the next.
			if err == nil {
				chain.Invalidate()
			}
			return keys, err
		})
	}
	return base, nil
}
