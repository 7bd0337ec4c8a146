package objstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyauth "github.com/aws/smithy-go/auth"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/logging"
)

const (
	maxIdleConns = 512              // for each endpoint
	idleTimeout  = 15 * time.Second // S3 drops idle connections after about 20 s
	dialTimeout  = 3 * time.Second

	// An endpoint that was late or failed maxStrikes times in a row is avoided. It
	// gets one trial in every trialEvery, until it has answered one on time.
	maxStrikes = 4
	trialEvery = time.Second
)

// An endpoint is one address of the store. All of them answer for every object.
type endpoint struct {
	client    *s3.Client
	skew      atomic.Int64 // how far its clock was last seen ahead of ours
	strikes   atomic.Int64
	nextTrial atomic.Pointer[time.Time]
	answered  atomic.Pointer[time.Time] // when it last answered an attempt within noQueue
}

func (e *endpoint) clear() { e.strikes.Store(0) }

func (e *endpoint) strike() {
	if e.strikes.Add(1) == maxStrikes {
		e.nextTrial.Store(new(time.Now().Add(trialEvery)))
	}
}

func (e *endpoint) avoided() bool { return e.strikes.Load() >= maxStrikes }

// answers reports whether it has lately answered an attempt, on time or a little late.
func (e *endpoint) answers() bool {
	at := e.answered.Load()
	return at != nil && time.Since(*at) < noQueue
}

// takeTrial reports whether an avoided endpoint may be tried now.
func (e *endpoint) takeTrial() bool {
	due := e.nextTrial.Load()
	if due == nil || time.Now().Before(*due) {
		return false
	}
	return e.nextTrial.CompareAndSwap(due, new(time.Now().Add(trialEvery)))
}

// home is the endpoint that is asked first for a name. Keeping a name at one
// endpoint lets gateways cache it. The stand-in store places objects by the same
// hash, so its nodes need not pass requests on.
func home(name string, endpoints int) int {
	sum := sha256.Sum256([]byte(name))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(endpoints))
}

// pick returns the endpoint whose turn it is, or the next that is in good standing. If all are
// avoided, as when the node itself is slow, one that still answers will do. If none does, each
// keeps its turn. trial says that the endpoint is a worse one, which gets another chance.
func pick(endpoints []*endpoint, turn int) (_ *endpoint, trial bool) {
	willDo := func(e *endpoint) bool { return !e.avoided() }
	if !slices.ContainsFunc(endpoints, willDo) {
		willDo = (*endpoint).answers
	}
	if slices.ContainsFunc(endpoints, willDo) {
		for i := range endpoints {
			e := endpoints[(turn+i)%len(endpoints)]
			if willDo(e) {
				return e, false
			}
			if e.takeTrial() {
				return e, true
			}
		}
	}
	return endpoints[turn%len(endpoints)], false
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
		base.Credentials = renewed(cfg.Renew)
	} else if cfg.AccessKey == "" {
		var err error
		base, err = config.LoadDefaultConfig(ctx, config.WithRegion(cfg.Region), config.WithHTTPClient(httpClient))
		if err != nil {
			return aws.Config{}, fmt.Errorf("objstore: loading AWS settings: %w", err)
		}
	}
	if base.Region == "" {
		base.Region = "us-east-1"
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
