package objstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	loansKept = 4096

	lendAttempts       = 5
	lendAttemptTimeout = 3 * time.Second
	lendMaxBackoff     = time.Second
	maxSessionName     = 64
)

var notInSessionName = regexp.MustCompile(`[^\w+=,.@-]`)

// LenderConfig is what a Lender needs.
type LenderConfig struct {
	// Store has the keys that ask, and the bucket. Its Endpoints are those of the
	// Security Token Service; none means Amazon's.
	Store S3Config
	Role  string // the ARN of a role that can read the bucket
	Life  time.Duration
}

// A Lender gets keys that can read one folder of the bucket for a short time.
type Lender struct {
	cfg       LenderConfig
	partition string // of AWS, such as aws-cn
	base      aws.Config
	loans     *lru.Cache[borrower, loan]
}

type borrower struct{ user, folder string }

// A loan's age is measured from before it was asked for, on a clock that does not jump.
type loan struct {
	Keys
	asked time.Time
}

// NewLender sends no request.
func NewLender(ctx context.Context, cfg LenderConfig) (*Lender, error) {
	arn := strings.Split(cfg.Role, ":")
	if len(arn) < 6 || arn[0] != "arn" {
		return nil, fmt.Errorf("objstore: the role %q is not of the form arn:aws:iam::ACCOUNT:role/NAME", cfg.Role)
	}
	base, err := awsConfig(ctx, cfg.Store)
	if err != nil {
		return nil, err
	}
	loans, _ := lru.New[borrower, loan](loansKept) // only a size below one fails
	return &Lender{cfg, arn[1], base, loans}, nil
}

// Lend returns keys for the objects whose names begin with folder. They have
// two thirds of their life left, or one third if no new ones can be had. The
// store's own log of requests will show the user's name.
func (l *Lender) Lend(ctx context.Context, user, folder string) (Keys, error) {
	who := borrower{user, folder}
	last, kept := l.loans.Get(who)
	if kept && time.Since(last.asked) < l.cfg.Life/3 {
		return last.Keys, nil
	}
	asked := time.Now()
	keys, err := l.assumeRole(ctx, who)
	if err == nil {
		l.loans.Add(who, loan{keys, asked})
		return keys, nil
	}
	if kept && time.Since(last.asked) < l.cfg.Life/3*2 {
		return last.Keys, nil
	}
	return Keys{}, fmt.Errorf("getting keys for %s as %s: %w", folder, l.cfg.Role, err)
}

func (l *Lender) assumeRole(ctx context.Context, who borrower) (Keys, error) {
	if !strings.HasSuffix(who.folder, "/") || strings.ContainsAny(who.folder, "*?$") {
		return Keys{}, errors.New("a policy for it would cover other objects")
	}
	policy, _ := json.Marshal(map[string]any{"Version": "2012-10-17", "Statement": []map[string]any{{ // of strings
		"Effect":   "Allow",
		"Action":   []string{"s3:GetObject"},
		"Resource": []string{fmt.Sprintf("arn:%s:s3:::%s/%s*", l.partition, l.cfg.Store.Bucket, who.folder)},
	}}})
	name := "tarn-" + notInSessionName.ReplaceAllString(who.user, "_")
	input := &sts.AssumeRoleInput{
		RoleArn: &l.cfg.Role, RoleSessionName: new(name[:min(len(name), maxSessionName)]),
		Policy: new(string(policy)), DurationSeconds: new(int32(l.cfg.Life.Seconds())),
	}
	backoff := retry.NewExponentialJitterBackoff(lendMaxBackoff)
	for attempt := 1; ; attempt++ {
		keys, err := l.try(ctx, input, attempt)
		if err == nil || attempt == lendAttempts {
			return keys, err
		}
		if delay, _ := backoff.BackoffDelay(attempt, err); sleep(ctx, delay) != nil {
			return Keys{}, err
		}
	}
}

// try takes the endpoints in turn, which the SDK's own retries would not.
func (l *Lender) try(ctx context.Context, input *sts.AssumeRoleInput, attempt int) (Keys, error) {
	ctx, cancel := context.WithTimeout(ctx, lendAttemptTimeout)
	defer cancel()
	out, err := sts.NewFromConfig(l.base, func(o *sts.Options) {
		o.Retryer = aws.NopRetryer{}
		if endpoints := l.cfg.Store.Endpoints; len(endpoints) > 0 {
			o.BaseEndpoint = &endpoints[(attempt-1)%len(endpoints)]
		}
	}).AssumeRole(ctx, input)
	if err != nil {
		return Keys{}, err
	}
	c := out.Credentials
	if c == nil || aws.ToString(c.SessionToken) == "" {
		return Keys{}, errors.New("the answer has no temporary keys")
	}
	return Keys{aws.ToString(c.AccessKeyId), aws.ToString(c.SecretAccessKey), *c.SessionToken, aws.ToTime(c.Expiration)}, nil
}
