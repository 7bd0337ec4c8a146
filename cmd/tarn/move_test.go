package main

import (
	"context"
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
