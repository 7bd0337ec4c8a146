package outside

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const roles = "arn:aws:iam::123456789012:role/"

// An account is a moto that checks signatures, tokens and the policies in deploy/aws.
type account struct {
	bucket       up.S3 // without keys
	Node, Person objstore.Keys
}

func openAccount(t *testing.T) account {
	a, root := account{bucket: harness.StartS3(t, "moto")}, harness.Root(t)
	a.bucket.AccessKey, a.bucket.SecretKey = "", ""
	users := harness.Output(t, exec.Command(filepath.Join(root, ".tools/moto/bin/python"), "account.py", a.bucket.Endpoint, filepath.Join(root, "deploy/aws")))
	harness.Must(t, json.Unmarshal([]byte(users), &a))
	forgetKeys(t, a.bucket.Endpoint)
	return a
}

// forgetKeys sees to it that nothing of this machine's own is found, or asked.
func forgetKeys(t *testing.T, sts string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", file(t, ""))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file(t, ""))
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ENDPOINT_URL_STS", sts)
}

func file(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	harness.Must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// profile takes the nodes' role with the keys of somebody who has no other right.
func (a account) profile(t *testing.T) string {
	return file(t, fmt.Sprintf("[default]\nrole_arn=%starn-node\nsource_profile=person\n[profile person]\naws_access_key_id=%s\naws_secret_access_key=%s\n",
		roles, a.Person.AccessKey, a.Person.SecretKey))
}

// agent plays the service on a host that hands out its role's keys, as on EC2 or with EKS Pod Identity.
func (a account) agent(t *testing.T) string {
	cfg := a.bucket.Config()
	cfg.AccessKey, cfg.SecretKey = a.Person.AccessKey, a.Person.SecretKey
	lender, err := objstore.NewLender(t.Context(), objstore.LenderConfig{Store: cfg, Role: roles + "tarn-node", Life: time.Hour})
	harness.Must(t, err)
	keys, err := lender.Lend(t.Context(), "host", "probe/")
	harness.Must(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
		if strings.HasSuffix(r.URL.Path, "/api/token") || strings.HasSuffix(r.URL.Path, "/security-credentials/") {
			fmt.Fprint(w, "tarn-node")
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{
			"Code": "Success", "AccessKeyId": keys.AccessKey, "SecretAccessKey": keys.SecretKey, "Token": keys.Token, "Expiration": keys.Expires,
		})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestKeysComeFromEachLinkOfTheStandardChain(t *testing.T) {
	tier.Outside(t)
	a := openAccount(t)
	for name, c := range map[string]struct {
		variables []string
		refusal   string
	}{
		"variables":     {[]string{"AWS_ACCESS_KEY_ID=" + a.Node.AccessKey, "AWS_SECRET_ACCESS_KEY=" + a.Node.SecretKey}, ""},
		"assumed role":  {[]string{"AWS_CONFIG_FILE=" + a.profile(t)}, ""},
		"container":     {[]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI=" + a.agent(t)}, ""},
		"instance role": {[]string{"AWS_EC2_METADATA_DISABLED=false", "AWS_EC2_METADATA_SERVICE_ENDPOINT=" + a.agent(t)}, ""},
		"wrong secret":  {[]string{"AWS_ACCESS_KEY_ID=" + a.Node.AccessKey, "AWS_SECRET_ACCESS_KEY=wrong"}, "SignatureDoesNotMatch"},
		"no right":      {[]string{"AWS_ACCESS_KEY_ID=" + a.Person.AccessKey, "AWS_SECRET_ACCESS_KEY=" + a.Person.SecretKey}, "AccessDenied"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, variable := range c.variables {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, value)
			}
			store, err := objstore.NewS3(t.Context(), a.bucket.Config())
			harness.Must(t, err)
			if err := store.Put(t.Context(), "probe/a", []byte(name)); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A moto that checks signatures fails on the unsigned request for these keys, so this one checks none.
func TestKeysComeFromAWebIdentity(t *testing.T) {
	tier.Outside(t)
	bucket := harness.StartS3(t, "moto")
	bucket.AccessKey, bucket.SecretKey = "", ""
	forgetKeys(t, bucket.Endpoint)
	t.Setenv("AWS_ROLE_ARN", roles+"tarn-node")
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", file(t, "token"))
	store, err := objstore.NewS3(t.Context(), bucket.Config())
	harness.Must(t, err)
	harness.Must(t, store.Put(t.Context(), "probe/a", nil))
}

func TestAClusterNeedsNoMoreThanThePolicyOfTheGuide(t *testing.T) {
	tier.Outside(t)
	a := openAccount(t)
	t.Setenv("AWS_CONFIG_FILE", a.profile(t))
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Grace: 4 * time.Second, Bucket: a.bucket, Secure: true,
		Flags: map[up.Role][]string{up.Broker: {"--engine-role", roles + "tarn-reader"}},
	})
	feed := c.Feed("orders", 3)
	harness.Must(t, feed.Send(100))
	expectAll(t, c, feed, "orders")
	harness.Eventually(t, func() error {
		for object, err := range c.Store().List(t.Context(), "log/") {
			return fmt.Errorf("%q is not swept: %v", object.Name, err)
		}
		return nil
	})

	var table struct {
		Location string `json:"metadata-location"`
		Config   map[string]string
	}
	response, err := c.HTTP().Get(c.Info().Iceberg + "/v1/namespaces/tables/tables/orders")
	harness.Must(t, err)
	defer response.Body.Close()
	harness.Must(t, json.NewDecoder(response.Body).Decode(&table))
	t.Setenv("AWS_ACCESS_KEY_ID", table.Config["s3.access-key-id"])
	t.Setenv("AWS_SECRET_ACCESS_KEY", table.Config["s3.secret-access-key"])
	t.Setenv("AWS_SESSION_TOKEN", table.Config["s3.session-token"])
	engine, err := objstore.NewS3(t.Context(), a.bucket.Config())
	harness.Must(t, err)
	_, err = engine.Get(t.Context(), strings.TrimPrefix(table.Location, "s3://tarn/"), objstore.Whole)
	harness.Must(t, err)
	if err := engine.Put(t.Context(), "tables/intruder", nil); !strings.Contains(fmt.Sprint(err), "AccessDenied") {
		t.Errorf("an engine's write: %v", err)
	}
}
