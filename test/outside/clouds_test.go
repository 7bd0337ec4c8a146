package outside

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/storage/objstore/storetest"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A bucketMaker makes an empty bucket on a running emulator.
type bucketMaker func(t *testing.T, name string) up.S3

func onEachEmulator(t *testing.T, test func(*testing.T, bucketMaker)) {
	// No credentials are looked for, and a request for a cloud's own address would end here.
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	t.Setenv("HTTP_PROXY", proxy.URL)
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", file(t, ""))
	forgetKeys(t, proxy.URL)
	t.Run("gcs", func(t *testing.T) { test(t, startFakeGCS(t)) })
	t.Run("azure", func(t *testing.T) { test(t, startAzurite(t)) })
}

func emulator(t *testing.T, program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(harness.Root(t), ".tools/emulators", program), args...)
	cmd.Dir = t.TempDir()
	return cmd
}

func startFakeGCS(t *testing.T) bucketMaker {
	port := strconv.Itoa(harness.FreePort(t))
	url := "http://127.0.0.1:" + port
	harness.Background(t, emulator(t, "fake-gcs-server", "-backend", "memory", "-scheme", "http", "-host", "127.0.0.1", "-port", port, "-log-level", "error"))
	return func(t *testing.T, name string) up.S3 {
		harness.Eventually(t, func() error {
			response, err := http.Post(url+"/storage/v1/b", "application/json", strings.NewReader(`{"name": "`+name+`"}`))
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
		return up.S3{Endpoints: []string{url}, Bucket: "gs://" + name}
	}
}

func startAzurite(t *testing.T) bucketMaker {
	const account, accountKey = "events", "YW55IGtleSB3aWxsIGRv"
	t.Setenv("AZURITE_ACCOUNTS", account+":"+accountKey)
	t.Setenv("AZURE_STORAGE_KEY", accountKey)
	port := strconv.Itoa(harness.FreePort(t))
	url := "http://127.0.0.1:" + port + "/" + account
	harness.Background(t, emulator(t, "node_modules/.bin/azurite-blob",
		"--inMemoryPersistence", "--blobHost", "127.0.0.1", "--blobPort", port, "--silent", "--skipApiVersionCheck", "--disableTelemetry"))
	key, err := container.NewSharedKeyCredential(account, accountKey)
	harness.Must(t, err)
	return func(t *testing.T, name string) up.S3 {
		client, err := container.NewClientWithSharedKeyCredential(url+"/"+name, key, nil)
		harness.Must(t, err)
		harness.Eventually(t, func() error {
			_, err := client.Create(t.Context(), nil)
			if bloberror.HasCode(err, bloberror.ContainerAlreadyExists) {
				return nil // by an attempt whose answer was lost
			}
			return err
		})
		return up.S3{Endpoints: []string{url}, Bucket: "abfss://" + name + "@" + account + ".dfs.core.windows.net"}
	}
}

func TestGoogleAndAzureKeepTheStoresContract(t *testing.T) {
	tier.Outside(t)
	onEachEmulator(t, func(t *testing.T, newBucket bucketMaker) {
		made := 0
		storetest.Run(t, storetest.Backend{Slow: true, Open: func(t *testing.T, reg prometheus.Registerer) objstore.Store {
			made++
			cfg := newBucket(t, fmt.Sprint("tarn-", made)).Config()
			cfg.Registerer = reg
			store, err := objstore.Open(t.Context(), cfg)
			harness.Must(t, err)
			return store
		}})
	})
}

func TestAClusterOnGoogleOrAzureServesStreamTableAndSQLAfterARestore(t *testing.T) {
	tier.Outside(t)
	harness.NeedSQL(t)
	onEachEmulator(t, func(t *testing.T, newBucket bucketMaker) {
		bucket := newBucket(t, "tarn")
		c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Bucket: bucket})
		feed := c.Feed("orders", 3)
		harness.Must(t, feed.Send(100))
		expectAll(t, c, feed, "orders")

		// These are only in segments when the catalog is lost.
		c.Kill("compactor-0")
		harness.Must(t, feed.Send(50))
		c.Kill("broker-0")
		c.Kill("catalog-0")
		harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
		c.Restart("catalog-0")
		restore := []string{"restore", "--catalog", c.Info().Catalog[0], "--bucket", bucket.Bucket, "--s3-endpoint", bucket.Endpoints[0]}
		account := c.Run(append(restore, "--quiet-for", "1s")...)
		c.Restart("broker-0", "compactor-0")
		c.Run(append(restore, "--accept", regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account)[1])...)

		expectAll(t, c, feed, "orders")
		if got := c.Run("sql", "--format", "csv", "SELECT count(DISTINCT (_kafka_partition, _kafka_offset)) AS n FROM tables.orders"); got != "n\n150\n" {
			t.Errorf("SQL gave %q", got)
		}
	})
}
