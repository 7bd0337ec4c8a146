package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAnAddressThatLeadsToTheCopyDoesNotPassForTheOriginal(t *testing.T) {
	for other, succeeds := range map[string]bool{"original": true, "copy": false, "silent": false} {
		synctest.Test(t, func(t *testing.T) {
			marked := false
			addresses := [][]objstore.S3Config{{{Bucket: "silent"}, {Bucket: "copy"}}, {{Bucket: "silent"}, {Bucket: other}}}
			err := retireAny(t.Context(), addresses, func(ctx context.Context, way objstore.S3Config) error {
				switch way.Bucket {
				case "copy":
					return cluster.ErrNewBucket
				case "original":
					err := backoff.Sleep(ctx, time.Second)
					marked = err == nil
					return err
				}
				return backoff.Sleep(ctx, time.Hour)
			})
			if (err == nil) != succeeds || marked != (other == "original") {
				t.Errorf("beside the %s one: marked is %t, and the error %v", other, marked, err)
			}
		})
	}
}

func TestAMoveThatCannotReachTheOriginalFailsUnlessThatIsGone(t *testing.T) {
	t.Setenv("TARN_S3_ACCESS_KEY", "key")
	t.Setenv("TARN_S3_SECRET_KEY", "secret")
	for _, gone := range []bool{false, true} {
		// The move gives up at the original's first refusal, where it would retry until its timeout.
		ctx, giveUp := context.WithCancel(t.Context())
		original := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusForbidden)
			giveUp()
		}))
		cmd := moveCmd{OldBucketGone: gone}
		cmd.S3Endpoint = []string{original.URL}
		cmd.S3Region = "us-east-1"
		for _, from := range [][]string{nil, {original.Listener.Addr().String() + "/old"}} {
			if err := cmd.retire(ctx, cluster.Move{From: from}); (err == nil) != gone {
				t.Errorf("from %q, with --old-bucket-gone=%t: %v", from, gone, err)
			}
		}
		original.Close()
		giveUp()
	}
}
