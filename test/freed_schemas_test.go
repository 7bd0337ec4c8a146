package test

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestConsumersStillGetASchemaThatTheOperatorHasFreed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	const part = `{"type":"fixed","name":"Part","size":1}`
	_, err = registry.RegisterSchema(t.Context(), "old.part", sr.Schema{Schema: part}, -1, -1)
	harness.Must(t, err)
	whole := sr.Schema{Schema: `["null","Part"]`, References: []sr.SchemaReference{{Name: "Part", Subject: "old.part", Version: 1}}}
	id, err := registry.RegisterSchema(t.Context(), "old.whole", whole, -1, -1)
	harness.Must(t, err)

	// The first purge leaves what the other schema refers to.
	for range 2 {
		if out := c.Run("limits", "free-schemas", "--subjects", "old.", "--yes"); !strings.Contains(out, "1 subjects and 1 schemas") {
			t.Fatalf("the command says %s", out)
		}
	}
	c.Restart("broker-0")
	got, err := registry.SchemaByID(t.Context(), id)
	if err != nil || got.Schema != whole.Schema || len(got.References) != 1 {
		t.Fatalf("the freed schema is %+v, %v", got, err)
	}
	needed, err := registry.SchemaByVersion(t.Context(), got.References[0].Subject, got.References[0].Version)
	if err != nil || needed.Schema.Schema != part {
		t.Errorf("its reference leads to %+v, %v", needed, err)
	}
	_, err = c.Check()
	harness.Must(t, err)

	for object, err := range c.Store().List(t.Context(), schema.FreedFolder+"id/") {
		harness.Must(t, err)
		harness.Must(t, c.Store().Delete(t.Context(), object.Name))
	}
	if report, err := c.Check(); err == nil || report.Violations != 1 {
		t.Errorf("without the freed schemas, the check gives %+v, %v", report, err)
	}
}
