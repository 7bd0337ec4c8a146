package s3_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestARangeOverItsBudgetAnswersSlowDown(t *testing.T) {
	store := s3test.Start(t, 3)
	for _, node := range store.Nodes {
		node.SetBudget(3)
	}
	var reads int
	eventually(t, "a read is refused", func() bool {
		reads++
		return send(signed(store.URLs[0], "GET", fmt.Sprint("log/0/", reads), "")).code == "SlowDown"
	})
	want(t, signed(store.URLs[0], "GET", "log/1/a", ""), 404, "NoSuchKey")
	want(t, signed(store.URLs[0], "PUT", "log/0/a", ""), 200, "")

	// Each key of a bulk delete counts, and is refused by itself.
	var objects []types.ObjectIdentifier
	for i := range 1000 {
		objects = append(objects, types.ObjectIdentifier{Key: aws.String(fmt.Sprint("log/2/", i))})
	}
	out, err := stockClient(store.URLs[0]).DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: aws.String(s3test.Bucket), Delete: &types.Delete{Objects: objects}})
	if err != nil {
		t.Fatal(err)
	}
	throttled := metric(t, store, "tarn_s3_throttled_total", "op", "delete")
	if len(out.Deleted) < 3 || len(out.Errors) == 0 || len(out.Deleted)+len(out.Errors) != len(objects) || int(throttled) != len(out.Errors) {
		t.Errorf("%d keys were deleted, %d refused, and %v counted as refused", len(out.Deleted), len(out.Errors), throttled)
	}
}
