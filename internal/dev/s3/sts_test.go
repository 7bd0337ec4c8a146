package s3_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var ownKeys = objstore.Keys{AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey}

func lenderOf(t *testing.T, store *s3test.Store, life time.Duration) *objstore.Lender {
	lender, err := objstore.NewLender(t.Context(), objstore.LenderConfig{
		Store: objstore.S3Config{Endpoints: store.URLs, Bucket: s3test.Bucket, AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey},
		Role:  "arn:aws:iam::0:role/reader", Life: life,
	})
	if err != nil {
		t.Fatal(err)
	}
	return lender
}

// askWith sends a request to S3, or to STS if it has no path, and returns the status and the body.
func askWith(t *testing.T, keys objstore.Keys, method, node, path, body string) string {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, node+"/"+path, strings.NewReader(body))
	sum, service := fmt.Sprintf("%x", sha256.Sum256([]byte(body))), "sts"
	if path != "" {
		service = "s3"
		request.Header.Set("X-Amz-Content-Sha256", sum)
	}
	credentials := aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey, SessionToken: keys.Token}
	if err := v4.NewSigner().SignHTTP(t.Context(), credentials, request, sum, service, "us-east-1", time.Now()); err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func assumeRole(statement string) string {
	return url.Values{"Action": {"AssumeRole"}, "DurationSeconds": {"900"}, "Policy": {`{"Statement":[` + statement + `]}`}}.Encode()
}

const readAll = `{"Effect":"Allow","Action":["s3:GetObject"],"Resource":["arn:aws:s3:::tarn/*"]}`

func TestLentKeysReadOneFolderOnEveryNodeAndDoNothingElse(t *testing.T) {
	store := s3test.Start(t, 3)
	for _, key := range []string{"a/1", "ab/1", "b/1"} {
		askWith(t, ownKeys, "PUT", store.URLs[0], "tarn/"+key, "held")
	}
	keys, err := lenderOf(t, store, time.Hour).Lend(t.Context(), "a reader", "a/")
	if err != nil {
		t.Fatal(err)
	}
	session, _ := base64.RawURLEncoding.DecodeString(keys.Token)
	widened, bare := keys, keys
	widened.Token, bare.Token = base64.RawURLEncoding.EncodeToString([]byte(strings.Replace(string(session), "a/*", "*", 1))), ""
	for _, node := range store.URLs {
		for _, c := range []struct {
			keys                     objstore.Keys
			method, path, body, want string
		}{
			{keys, "PUT", "tarn/a/1", "new", "403"},
			{keys, "DELETE", "tarn/a/1", "", "403"},
			{keys, "POST", "tarn?delete", "<Delete><Object><Key>a/1</Key></Object></Delete>", "403"},
			{keys, "GET", "tarn?list-type=2&prefix=a%2F", "", "403"},
			{keys, "GET", "tarn/ab/1", "", "403"},
			{keys, "HEAD", "tarn/b/1", "", "403"},
			{keys, "GET", "tarn/a/../b/1", "", "404"},
			{keys, "POST", "", assumeRole(readAll), "403"},
			{widened, "GET", "tarn/b/1", "", "403"},
			{bare, "GET", "tarn/a/1", "", "403"},
			{keys, "HEAD", "tarn/a/1", "", "200"},
			{keys, "GET", "tarn/a/1", "", "200 held"},
		} {
			if got := askWith(t, c.keys, c.method, node, c.path, c.body); !strings.HasPrefix(got, c.want) {
				t.Errorf("%s /%s got %s, want %s", c.method, c.path, got, c.want)
			}
		}
	}
}

func TestPolicyThatIsNotUnderstoodIsRefused(t *testing.T) {
	node := s3test.Start(t, 1).URLs[0]
	for statement, want := range map[string]string{
		readAll: "200",
		strings.Replace(readAll, "Allow", "Deny", 1):         "400",
		strings.Replace(readAll, "GetObject", "*", 1):        "400",
		strings.Replace(readAll, "tarn/*", "*/a", 1):         "400",
		strings.Replace(readAll, "{", `{"Condition":{},`, 1): "400",
	} {
		if got := askWith(t, ownKeys, "POST", node, "", assumeRole(statement)); !strings.HasPrefix(got, want) {
			t.Errorf("%s got %s, want %s", statement, got, want)
		}
	}
}

func TestLentKeysExpireAndAClientThatRenewsThemReadsOn(t *testing.T) {
	store := s3test.Start(t, 1)
	askWith(t, ownKeys, "PUT", store.URLs[0], "tarn/a/1", "held")
	lender := lenderOf(t, store, 2*time.Second)
	lend := func(ctx context.Context) (objstore.Keys, error) { return lender.Lend(ctx, "reader", "a/") }
	first, err := lend(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	client, err := objstore.NewS3(t.Context(), objstore.S3Config{Endpoints: store.URLs, Bucket: s3test.Bucket, Renew: lend})
	if err != nil {
		t.Fatal(err)
	}
	for expired := false; !expired; time.Sleep(50 * time.Millisecond) {
		due := time.Now().After(first.Expires)
		if expired = strings.Contains(askWith(t, first, "GET", store.URLs[0], "tarn/a/1", ""), "ExpiredToken"); due && !expired {
			t.Fatal("the keys outlived their time")
		}
		if _, err := client.Get(t.Context(), "a/1", objstore.Range{}); err != nil {
			t.Fatal(err)
		}
	}
}
