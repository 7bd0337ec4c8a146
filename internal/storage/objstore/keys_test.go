package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

func TestKeysOutlastAnOutageOfTheirSource(t *testing.T) {
	outages := map[string]func(context.Context) error{
		"it fails": func(context.Context) error { return errors.New("unavailable") },
		"it hangs": func(ctx context.Context) error { return sleep(ctx, time.Hour) },
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				var asked atomic.Int32
				base, err := awsConfig(t.Context(), S3Config{Renew: func(ctx context.Context) (Keys, error) {
					asked.Add(1)
					if age := time.Since(began); age > time.Minute && age < 55*time.Minute {
						return Keys{}, outage(ctx)
					}
					return Keys{AccessKey: "a", SecretKey: "s", Expires: time.Now().Add(time.Hour)}, nil
				}})
				if err != nil {
					t.Fatal(err)
				}
				for time.Since(began) < 70*time.Minute {
					before := time.Now()
					keys, err := base.Credentials.Retrieve(t.Context())
					if err != nil || keys.Expired() || time.Since(before) > 0 {
						t.Fatalf("after %v a request waits %v for keys that last until %v: %v", before.Sub(began), time.Since(before), keys.Expires, err)
					}
					time.Sleep(time.Second)
				}
				if asked.Load() > 10 {
					t.Errorf("the source is asked %d times", asked.Load())
				}
			})
		})
	}
}

func TestAnUnansweredRequestToAContainersAgentIsMadeAgain(t *testing.T) {
	tier.Slow(t) // it waits until the first request is given up
	var asked atomic.Int32
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			<-t.Context().Done()
		}
		fmt.Fprintf(w, `{"AccessKeyId": "a", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	}))
	t.Cleanup(agent.Close)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"1"`) }))
	t.Cleanup(store.Close)
	onlyAWSSettings(t, map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": agent.URL})
	s, err := NewS3(t.Context(), S3Config{Endpoints: []string{store.URL}, Bucket: "b"})
	if err != nil {
		t.Fatal(err)
	}
	mustPut(t, s, "a", nil)
}
