package objstore

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// LogBucketConfig says where a log bucket is. Its region and keys are the main bucket's.
type LogBucketConfig struct {
	Bucket string `json:"bucket"`
	// Endpoint is by default the main bucket's. At Amazon, the SDK finds the zone's from the bucket's name.
	Endpoint string `json:"endpoint,omitempty"`
	// Zone is by default the ID in the name of a directory bucket.
	Zone string `json:"zone,omitempty"`
}

// zone returns "" if it is not known.
func (c LogBucketConfig) zone() string {
	stem, isDirectory := strings.CutSuffix(c.Bucket, "--x-s3")
	at := strings.LastIndex(stem, "--")
	if c.Zone != "" || !isDirectory || at < 0 {
		return c.Zone
	}
	return stem[at+len("--"):]
}

// Open is NewS3 for a cluster's store, which may have log buckets. It sends no request.
func Open(ctx context.Context, cfg S3Config) (Store, error) {
	main, err := NewS3(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if len(cfg.LogBuckets) == 0 {
		return main, nil
	}
	if err := cfg.checkLogBuckets(); err != nil {
		return nil, err
	}

	var buckets [LogBucketCount]LogBucket
	for i, b := range cfg.LogBuckets {
		store, err := newLogS3(ctx, cfg, b)
		if err != nil {
			return nil, err
		}
		store.hedger.metrics = main.hedger.metrics
		buckets[i] = LogBucket{Name: b.Bucket, Store: store, Zone: b.zone(), Near: cfg.Zone != "" && b.zone() == cfg.Zone}
	}
	l := NewLogStore(main, cfg.Bucket, buckets)
	l.reportState(cfg.Registerer)
	return l, nil
}

func (cfg S3Config) checkLogBuckets() error {
	first := cfg.LogBuckets[0]
	taken := map[string]bool{cfg.Bucket: true, "": true}
	for _, b := range cfg.LogBuckets {
		if taken[b.Bucket] || len(cfg.LogBuckets) != LogBucketCount {
			return errors.New("--log-buckets needs three names, which differ from each other and from --s3-bucket")
		}
		taken[b.Bucket] = true
		if (b.Endpoint == "") != (first.Endpoint == "") || (b.Zone == "") != (first.Zone == "") {
			return errors.New("--log-endpoints and --log-zones need one value for each of the --log-buckets, or none")
		}
	}
	return nil
}

// newLogS3 gives a log bucket a client of its own, which learns its speed and has its own budgets.
func newLogS3(ctx context.Context, cfg S3Config, b LogBucketConfig) (*S3, error) {
	cfg.Bucket = b.Bucket
	cfg.Registerer = nil
	if b.Endpoint != "" {
		cfg.Endpoints = []string{b.Endpoint}
	}
	s, err := NewS3(ctx, cfg)
	if err != nil {
		return nil, err
	}
	s.unordered = true
	for _, e := range s.endpoints {
		// CreateSession is signed in another way than all else, so it cannot share a resolvedOnce.
		forSessions := s3.New(e.client.Options(), func(o *s3.Options) { o.EndpointResolverV2 = s3.NewDefaultEndpointResolverV2() })
		keys := newSessionKeys(forSessions, b.Bucket)
		e.client = s3.New(e.client.Options(), func(o *s3.Options) { o.ExpressCredentials = keys })
	}
	return s, nil
}

// downMemory is how long a bucket counts as down without news. An idle node would never see it come back.
const downMemory = 40 * time.Second

func (b *logBucket) isDown() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.strikes >= maxStrikes && time.Since(b.struck) < downMemory
}

func (l *LogStore) reportState(reg prometheus.Registerer) {
	for _, b := range l.buckets {
		promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "tarn_objstore_log_bucket_down",
			Help:        "1 while a log bucket fails or is silent where the others answer. Writes stop if a second one does.",
			ConstLabels: prometheus.Labels{"bucket": b.Name},
		}, func() float64 {
			if b.isDown() {
				return 1
			}
			return 0
		})
	}
}

const (
	// sessionUse leaves a minute of the five that Amazon gives a session.
	sessionUse = 4 * time.Minute
	// sessionTimeout is short because every call to the bucket may be waiting for the one CreateSession.
	sessionTimeout = 2 * time.Second
)

// sessionKeys sign the requests to a directory bucket. The SDK's own would hold Amazon's time of
// expiry against this node's clock, and so go on with dead keys for as long as that is behind.
type sessionKeys struct{ keys *keyCache }

func newSessionKeys(client *s3.Client, bucket string) sessionKeys {
	create := func(ctx context.Context) (aws.Credentials, error) {
		ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
		defer cancel()
		out, err := client.CreateSession(ctx, &s3.CreateSessionInput{Bucket: &bucket})
		if err != nil {
			return aws.Credentials{}, err
		}
		if out.Credentials == nil {
			return aws.Credentials{}, errors.New("the reply to CreateSession has no keys")
		}
		return Keys{
			AccessKey: aws.ToString(out.Credentials.AccessKeyId),
			SecretKey: aws.ToString(out.Credentials.SecretAccessKey),
			Token:     aws.ToString(out.Credentials.SessionToken),
			Expires:   time.Now().Add(sessionUse),
		}.credentials(), nil
	}
	return sessionKeys{&keyCache{fetch: create}}
}

// Retrieve implements s3.ExpressCredentialsProvider.
func (s sessionKeys) Retrieve(ctx context.Context, _ string) (aws.Credentials, error) {
	return s.keys.Retrieve(ctx)
}
