package objstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyauth "github.com/aws/smithy-go/auth"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/logging"
)

const (
	maxIdleConns = 512              // for each endpoint
	idleTimeout  = 15 * time.Second // S3 drops idle connections after about 20 s
	dialTimeout  = 3 * time.Second
)

// An endpoint is one address of the store. All of them answer for every object.
type endpoint struct {
	client *s3.Client
	skew   atomic.Int64 // how far its clock was last seen ahead of ours
	standing
}

func awsConfig(ctx context.Context, cfg S3Config) (aws.Config, error) {
	if (cfg.AccessKey == "") != (cfg.SecretKey == "") {
		return aws.Config{}, errors.New("objstore: give both an access key and a secret key, or neither")
	}
	httpClient := awshttp.NewBuildableClient().
		WithDialerOptions(func(d *net.Dialer) { d.Timeout = dialTimeout }).
		WithTransportOptions(func(t *http.Transport) {
			t.MaxIdleConns, t.MaxIdleConnsPerHost, t.MaxConnsPerHost = 0, maxIdleConns, 0
			t.IdleConnTimeout = idleTimeout
			t.DisableCompression, t.DialTLSContext = true, cfg.DialTLS
			// A hedge must not share a connection with the request that it doubts.
			t.Protocols = new(http.Protocols)
			t.Protocols.SetHTTP1(true)
		})

	base := aws.Config{
		Region:      cfg.Region,
		HTTPClient:  httpClient,
		Credentials: credentials.NewStaticCredentialsProvider(cfg.AccessKey, cfg.SecretKey, ""),
	}
	if cfg.Renew != nil {
		base.Credentials = &keyCache{fetch: func(ctx context.Context) (aws.Credentials, error) {
			keys, err := cfg.Renew(ctx)
			return keys.credentials(), err
		}}
	} else if cfg.AccessKey == "" {
		var err error
		base, err = standardChain(ctx, cfg.Region, httpClient)
		if err != nil {
			return aws.Config{}, fmt.Errorf("objstore: loading AWS settings: %w", err)
		}
	}
	if base.Region == "" {
		base.Region = "us-east-1"
	}
	return base, nil
}

// standardChain loads the SDK's own settings. The SDK strips the deadline from its
// requests for keys, so only a timeout of their HTTP client ends one that gets no answer.
func standardChain(ctx context.Context, region string, client *awshttp.BuildableClient) (aws.Config, error) {
	base, err := config.LoadDefaultConfig(ctx, config.WithRegion(region), config.WithHTTPClient(client.WithTimeout(keyRequestTimeout)),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) {
			o.HTTPClient = awshttp.NewBuildableClient().WithTimeout(keyRequestTimeout)
		}))
	if err != nil {
		return base, err
	}
	// Loading may have given the client a private CA, which the store's requests need too.
	if loaded, ok := base.HTTPClient.(*awshttp.BuildableClient); ok {
		base.HTTPClient = loaded.WithTimeout(0)
	}
	if chain, ok := base.Credentials.(*aws.CredentialsCache); ok {
		base.Credentials = &keyCache{fetch: func(ctx context.Context) (aws.Credentials, error) {
			chain.Invalidate()
			return chain.Retrieve(ctx)
		}}
	}
	return base, nil
}

func newEndpoints(ctx context.Context, cfg S3Config) ([]*endpoint, error) {
	base, err := awsConfig(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if len(cfg.Endpoints) == 0 {
		return []*endpoint{{client: s3.NewFromConfig(base, leanClient)}}, nil
	}
	var endpoints []*endpoint
	for _, address := range cfg.Endpoints {
		if u, err := url.Parse(address); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return nil, fmt.Errorf("objstore: endpoint %q is not of the form http(s)://host[:port]", address)
		}
		client := s3.NewFromConfig(base, leanClient, func(o *s3.Options) {
			o.BaseEndpoint, o.UsePathStyle, o.EndpointResolverV2 = &address, true, new(resolvedOnce)
		})
		endpoints = append(endpoints, &endpoint{client: client})
	}
	return endpoints, nil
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
