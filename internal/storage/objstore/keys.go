package objstore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/singleflight"
)

const (
	// keyRequestTimeout ends one request for keys, and keyFetchTimeout a fetch with its retries.
	keyRequestTimeout = 5 * time.Second
	keyFetchTimeout   = 20 * time.Second

	// minRenewalPause spares a source that fails, or gives the same keys, until they expire.
	minRenewalPause = time.Second
)

// Keys sign requests to a store. Temporary ones have a Token, and expire.
type Keys struct {
	AccessKey, SecretKey, Token string
	Expires                     time.Time
}

func (k Keys) credentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: k.AccessKey, SecretAccessKey: k.SecretKey, SessionToken: k.Token, CanExpire: true, Expires: k.Expires}
}

// A keyCache renews temporary keys beside the requests that use them. It tries whenever half
// of their remaining life is gone, so a request waits for their source only once they have expired.
type keyCache struct {
	fetch func(context.Context) (aws.Credentials, error)

	held    atomic.Pointer[heldKeys]
	renewal singleflight.Group
}

type heldKeys struct {
	aws.Credentials
	renewAt time.Time
}

func hold(keys aws.Credentials) *heldKeys {
	return &heldKeys{keys, time.Now().Add(max(time.Until(keys.Expires)/2, minRenewalPause))}
}

// Retrieve implements aws.CredentialsProvider.
func (c *keyCache) Retrieve(ctx context.Context) (aws.Credentials, error) {
	if held := c.held.Load(); held != nil && !held.Expired() {
		due := held.CanExpire && !time.Now().Before(held.renewAt)
		// The next try is set first, in case that this one fails.
		if due && c.held.CompareAndSwap(held, hold(held.Credentials)) {
			c.renew(ctx)
		}
		return held.Credentials, nil
	}
	select {
	case result := <-c.renew(ctx):
		keys, _ := result.Val.(aws.Credentials)
		return keys, result.Err
	case <-ctx.Done():
		return aws.Credentials{}, fmt.Errorf("waiting for the store's keys: %w", ctx.Err())
	}
}

// renew starts a fetch, or joins the one that runs. It outlives the request that started it.
func (c *keyCache) renew(ctx context.Context) <-chan singleflight.Result {
	return c.renewal.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keyFetchTimeout)
		defer cancel()
		keys, err := c.fetch(ctx)
		if err == nil {
			c.held.Store(hold(keys))
		}
		return keys, err
	})
}

// forget drops keys that the store has refused.
func (c *keyCache) forget() { c.held.Store(nil) }
