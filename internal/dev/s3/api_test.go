package s3_test

import (
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestRanges(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	want(t, signed(url, "PUT", "a", "0123456789"), 200, "")
	for _, c := range []struct {
		header             string
		status             int
		body, contentRange string
	}{
		{"bytes=2-4", 206, "234", "bytes 2-4/10"},
		{"bytes=7-", 206, "789", "bytes 7-9/10"},
		{"bytes=7-9223372036854775807", 206, "789", "bytes 7-9/10"},
		{"bytes=-2", 206, "89", "bytes 8-9/10"},
		{"bytes=-20", 206, "0123456789", "bytes 0-9/10"},
		{"bytes=4-2", 200, "0123456789", ""},
		{"bytes=0-1,3-4", 200, "0123456789", ""},
	} {
		got := want(t, signed(url, "GET", "a", "", "Range", c.header), c.status, "")
		if got.body != c.body || got.header.Get("Content-Range") != c.contentRange {
			t.Errorf("%s: %q of %q", c.header, got.body, got.header.Get("Content-Range"))
		}
	}
	for _, header := range []string{"bytes=10-", "bytes=10-12", "bytes=-0"} {
		want(t, signed(url, "GET", "a", "", "Range", header), 416, "InvalidRange")
	}
	if got := want(t, signed(url, "HEAD", "a", ""), 200, ""); got.header.Get("Content-Length") != "10" {
		t.Errorf("HEAD: %v", got.header)
	}
}

// A broker's HTTP server would cut off a client whose body was that large.
func TestAMergedFileIsNotTooLargeToPut(t *testing.T) {
	want(t, signed(s3test.Start(t, 1).URLs[0], "PUT", "a", strings.Repeat("x", 65<<20)), 200, "")
}

func TestETagChangesOnlyWithTheBody(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	put := func(body string) string { return want(t, signed(url, "PUT", "a", body), 200, "").header.Get("ETag") }
	first := put("one")
	put("one")
	want(t, signed(url, "GET", "a", "", "If-Match", first), 200, "")
	put("two")
	want(t, signed(url, "GET", "a", "", "If-Match", first), 412, "PreconditionFailed")
}

func TestMissingFeaturesAreRefusedAndHarmNothing(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	want(t, signed(url, "PUT", "a", "kept"), 200, "")
	want(t, signed(url, "PUT", "a?tagging=", "<Tagging/>"), 501, "NotImplemented")
	want(t, signed(url, "PUT", "a", "", "X-Amz-Copy-Source", "tarn/b"), 501, "NotImplemented")
	want(t, signed(url, "PUT", "a", "new", "If-None-Match", `"tag"`), 501, "NotImplemented")
	want(t, signed(url, "DELETE", "a?uploadId=1", ""), 501, "NotImplemented")
	want(t, signed(url, "PUT", strings.Repeat("k", 1025), ""), 400, "KeyTooLongError")
	if got := want(t, signed(url, "GET", "a", ""), 200, ""); got.body != "kept" {
		t.Errorf("read %q", got.body)
	}
}

func TestAnyNodeAnswersForAllKeys(t *testing.T) {
	store := s3test.Start(t, 3)
	names := []string{"a", "b/1", "b/2", "b/3", "b/c/4", "b0", "d/5", "d/6", "e"}
	for i, name := range names {
		want(t, signed(store.URLs[i%3], "PUT", name, name), 200, "")
		for _, url := range store.URLs {
			if got := want(t, signed(url, "GET", name, ""), 200, ""); got.body != name {
				t.Errorf("%s read as %q", name, got.body)
			}
		}
	}
	for i := range store.Nodes {
		if one := (&s3test.Store{Nodes: store.Nodes[i : i+1]}); metric(t, one, "tarn_s3_stored_objects") == 0 {
			t.Errorf("node %d holds nothing", i)
		}
	}
	size := float64(len(strings.Join(names, "")))
	if puts, gets := metric(t, store, "tarn_s3_requests_total", "op", "put"), metric(t, store, "tarn_s3_requests_total", "op", "get"); puts != 9 || gets != 27 {
		t.Errorf("counted %v PUTs and %v GETs", puts, gets)
	}
	eventually(t, "the bytes are counted", func() bool {
		return metric(t, store, "tarn_s3_bytes_total", "op", "put") == size && metric(t, store, "tarn_s3_bytes_total", "op", "get") == 3*size
	})

	client := stockClient(store.URLs[1])
	wantListing := func(input sdk.ListObjectsV2Input, lines ...string) {
		t.Helper()
		for _, pageSize := range []int32{1, 2, 1000} {
			input.Bucket, input.MaxKeys = new(s3test.Bucket), &pageSize
			var got []string
			for pages := sdk.NewListObjectsV2Paginator(client, &input); pages.HasMorePages(); {
				page, err := pages.NextPage(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				from := len(got)
				for _, o := range page.Contents {
					got = append(got, *o.Key)
				}
				for _, folder := range page.CommonPrefixes {
					got = append(got, *folder.Prefix)
				}
				slices.Sort(got[from:])
			}
			if !slices.Equal(got, lines) {
				t.Errorf("in pages of %d: %q, want %q", pageSize, got, lines)
			}
		}
	}
	wantListing(sdk.ListObjectsV2Input{}, names...)
	wantListing(sdk.ListObjectsV2Input{Delimiter: new("/")}, "a", "b/", "b0", "d/", "e")
	wantListing(sdk.ListObjectsV2Input{Prefix: new("b/"), Delimiter: new("/")}, "b/1", "b/2", "b/3", "b/c/")
	wantListing(sdk.ListObjectsV2Input{StartAfter: new("d/5")}, "d/6", "e")

	var doomed []types.ObjectIdentifier
	for _, name := range names[1:8] {
		doomed = append(doomed, types.ObjectIdentifier{Key: &name})
	}
	out, err := client.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new(s3test.Bucket), Delete: &types.Delete{Objects: doomed}})
	if err != nil || len(out.Deleted) != len(doomed) {
		t.Fatalf("bulk delete: %+v, %v", out, err)
	}
	want(t, signed(store.URLs[2], "DELETE", "a", ""), 204, "")
	wantListing(sdk.ListObjectsV2Input{}, "e")
}

func TestLostNodeGivesErrorsAndNeverAShorterAnswer(t *testing.T) {
	store := s3test.Start(t, 2)
	names := strings.Split("abcdefgh", "")
	for _, name := range names {
		want(t, signed(store.URLs[0], "PUT", name, name), 200, "")
	}
	store.Nodes[1].Stop()
	want(t, signed(store.URLs[0], "GET", "?list-type=2", ""), 503, "ServiceUnavailable")
	failed := 0
	for _, name := range names {
		if got := send(signed(store.URLs[0], "GET", name, "")); got.err != nil {
			failed++
		} else if got.body != name {
			t.Errorf("%s: %d %s", name, got.status, got.body)
		}
	}
	if failed == 0 || failed == len(names) {
		t.Errorf("%d of %d reads failed, want those of the lost node", failed, len(names))
	}
}
