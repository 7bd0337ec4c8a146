package security

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

// Spark writes a DELETE's files before it learns that the table is read-only.
func TestAnOpenClustersEnginesGetKeysThatOnlyRead(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"}), t.Context()
	c.CreateTopic("orders", 1)
	response, err := http.Get(c.Info().Iceberg + "/v1/namespaces/tables/tables/orders")
	harness.Must(t, err)
	defer response.Body.Close()
	var loaded struct{ Config map[string]string }
	harness.Must(t, json.NewDecoder(response.Body).Decode(&loaded))

	cfg := c.Info().S3.Config()
	cfg.AccessKey = loaded.Config["s3.access-key-id"]
	cfg.SecretKey = loaded.Config["s3.secret-access-key"]
	if cfg.AccessKey == "" {
		t.Fatalf("the engine got no keys: %v", loaded.Config)
	}
	engine, err := objstore.NewS3(ctx, cfg)
	const object = "example/object"
	harness.Must(t, err, c.Store().Put(ctx, object, []byte("rows")))

	if err := engine.Put(ctx, "example/other", []byte("rows")); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("the engine's write: %v", err)
	}
	if err := engine.Delete(ctx, object); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("the engine's deletion: %v", err)
	}
	if data, err := engine.Get(ctx, object, objstore.Whole); string(data) != "rows" {
		t.Errorf("the engine's read: %q, %v", data, err)
	}
}
