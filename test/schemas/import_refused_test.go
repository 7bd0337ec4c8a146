package schemas

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
)

// serveVersions stands in for a registry that holds what Tarn's would not. Its one subject has these versions, with ids from 1.
func serveVersions(t *testing.T, versions ...map[string]any) (url string) {
	const path = "/subjects/orders-value/versions"
	pages := map[string]any{"/subjects": []string{"orders-value"}, "/config": map[string]any{"compatibilityLevel": "NONE"}}
	var numbers []int
	for i, version := range versions {
		version["subject"] = "orders-value"
		version["version"] = i + 1
		version["id"] = i + 1
		pages[fmt.Sprint(path, "/", i+1)] = version
		numbers = append(numbers, i+1)
	}
	pages[path] = numbers
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page, found := pages[r.URL.Path]
		if !found {
			w.WriteHeader(http.StatusNotFound)
			page = map[string]any{"error_code": 40401}
		}
		_ = json.NewEncoder(w).Encode(page) // the import says what it could not read
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func orderWith(field, fieldType string) string {
	return fmt.Sprintf(`{"type":"record","name":"Order","fields":[{"name":%q,"type":%s}]}`, field, fieldType)
}

func TestAnIDThatAnImportRefusedGoesToNoOtherSchema(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	rules := map[string]any{"domainRules": []any{map[string]any{"name": "positive", "kind": "CONDITION", "mode": "WRITE", "type": "CEL"}}}
	first, tip := map[string]any{"schema": orderWith("id", `"long"`)}, orderWith("tip", `"long"`)
	said, err := c.Command("schema", "import", "--from", serveVersions(t, first, map[string]any{"schema": tip, "ruleSet": rules})).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "version 2") {
		t.Fatalf("the import gave %v: %s", err, said)
	}

	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	id, err := registry.RegisterSchema(t.Context(), "refunds-value", sr.Schema{Schema: orderWith("refund", `"long"`)}, -1, -1)
	if err != nil || id != 1_000_003 {
		t.Fatalf("a new schema got the id %d and %v, though copied events carry 2", id, err)
	}
	// Without its rules, the version can still come in under its id.
	c.Run("schema", "import", "--from", serveVersions(t, first, map[string]any{"schema": tip}))
}

func TestAnImportCanBeRepeatedThoughTwoVersionsDifferOnlyInSpelling(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	old := serveVersions(t, map[string]any{"schema": orderWith("id", `"long"`)}, map[string]any{"schema": orderWith("id", `{"type":"long"}`)})
	for _, want := range []string{"imported 2 versions\n", "imported 0 versions\n"} {
		if said := c.Run("schema", "import", "--from", old); said != want {
			t.Errorf("it said %q, want %q", said, want)
		}
	}
}

func TestTheRegistryInTheImportsVariableReachesNoOtherCommand(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	info := c.Info()
	run := func(from string, args ...string) (string, error) {
		command := c.Command(args...)
		command.Env = append(command.Env, "TARN_FROM="+from, "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
		said, err := command.CombinedOutput()
		return string(said), err
	}
	old := strings.Replace(serveVersions(t, map[string]any{"schema": orderWith("id", `"long"`)}), "://", "://ada:sesame@", 1)

	if said, err := run(old, "schema", "import"); err != nil || said != "imported 1 versions\n" {
		t.Errorf("the import gave %v: %s", err, said)
	}
	if said, err := run(old, "consume", "orders", "--exit"); err != nil {
		t.Errorf("consuming gave %v: %s", err, said)
	}
	if said, _ := run(old, "restore", "--accept", "no-such-token", "--catalog", info.Catalog[0], "--s3-endpoint", info.S3.Endpoints[0]); strings.Contains(said, "sesame") {
		t.Errorf("a restore said: %s", said)
	}
	if said, err := run("nowhere", "consume", "orders", "--exit"); err == nil || !strings.Contains(said, "nowhere") {
		t.Errorf("any other value should still set --from, and consuming gave %v: %s", err, said)
	}
}
