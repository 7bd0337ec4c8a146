package schemas

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
)

// An importScene is two registries. Tarn's is secured.
type importScene struct {
	t        *testing.T
	tarn     *harness.Cluster
	oldURL   string
	old, new *sr.Client
}

func newImportScene(t *testing.T) *importScene {
	t.Parallel()
	s := &importScene{t: t, tarn: harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none", Secure: true})}
	s.oldURL = harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"}).Info().Registry
	var oldErr, newErr error
	s.old, oldErr = sr.NewClient(sr.URLs(s.oldURL), sr.HTTPClient(s.tarn.HTTP()))
	s.new, newErr = sr.NewClient(sr.URLs(s.tarn.Info().Registry), sr.HTTPClient(s.tarn.HTTP()))
	harness.Must(t, oldErr, newErr)
	return s
}

func (s *importScene) register(registry *sr.Client, subject, fieldType string, references ...sr.SchemaReference) {
	text := fmt.Sprintf(`{"type":"record","name":%q,"fields":[{"name":"f","type":%q}]}`, subject, fieldType)
	_, err := registry.RegisterSchema(s.t.Context(), subject, sr.Schema{Schema: text, References: references}, -1, -1)
	harness.Must(s.t, err)
}

func (s *importScene) contents(registry *sr.Client) []any {
	ctx := s.t.Context()
	live, liveErr := registry.AllSchemas(ctx)
	all, allErr := registry.AllSchemas(sr.WithParams(ctx, sr.ShowDeleted))
	harness.Must(s.t, liveErr, allErr)
	return []any{live, all, registry.Compatibility(ctx, sr.GlobalSubject, "draft"), registry.Mode(ctx)}
}

func (s *importScene) expectImport(versions int) {
	s.t.Helper()
	if said := s.tarn.Run("schema", "import", "--from", s.oldURL); said != fmt.Sprintf("imported %d versions\n", versions) {
		s.t.Errorf("it said %q, and %d were new", said, versions)
	}
	if got, want := s.contents(s.new), s.contents(s.old); !reflect.DeepEqual(got, want) {
		s.t.Errorf("Tarn has\n%+v\nand the other registry\n%+v", got, want)
	}
}

func TestImportKeepsIDsVersionsReferencesDeletionsAndLevels(t *testing.T) {
	s, ctx := newImportScene(t), t.Context()
	s.register(s.old, "money", "long")
	s.register(s.old, "bill", "money", sr.SchemaReference{Name: "money", Subject: "money", Version: 1})
	harness.Must(t, s.old.SetCompatibility(ctx, sr.SetCompatibility{Level: sr.CompatFull})[0].Err)
	harness.Must(t, s.old.SetCompatibility(ctx, sr.SetCompatibility{Level: sr.CompatNone}, "draft")[0].Err)
	s.register(s.old, "draft", "int")
	s.register(s.old, "draft", "string")
	harness.Must(t, s.old.DeleteSchema(ctx, "draft", 1, sr.SoftDelete))
	s.register(s.old, "draft", "int") // version 3, with the id of version 1
	s.expectImport(5)
	s.expectImport(0)

	s.register(s.old, "draft", "double")
	s.register(s.old, "late", "int")
	for _, subject := range []string{"bill", "money"} {
		_, err := s.old.DeleteSubject(ctx, subject, sr.SoftDelete)
		harness.Must(t, err)
	}
	s.expectImport(2)
}

func TestImportNamesAVersionWhoseIDIsTakenAndCopiesTheRest(t *testing.T) {
	s := newImportScene(t)
	s.register(s.new, "early", "int")
	s.register(s.old, "clashing", "int")
	s.register(s.old, "free", "int")
	said, err := s.tarn.Command("schema", "import", "--from", s.oldURL).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "subject clashing, version 1") {
		t.Errorf("it ended with %v, and said: %s", err, said)
	}
	if free, err := s.new.SchemaByVersion(t.Context(), "free", 1); free.ID != 2 {
		t.Errorf("the other subject is %+v: %v", free, err)
	}
	s.register(s.new, "after", "int") // which import mode would refuse
}

func TestImportTakesNoDeletedVersionOnTrust(t *testing.T) {
	s := newImportScene(t)
	s.register(s.old, "clashing", "int")
	s.register(s.new, "clashing", "string")
	s.register(s.old, "same", "int")
	s.register(s.new, "same", "int")
	for _, subject := range []string{"clashing", "same"} {
		harness.Must(t, s.new.DeleteSchema(t.Context(), subject, 1, sr.SoftDelete))
	}
	harness.Must(t, s.old.DeleteSchema(t.Context(), "clashing", 1, sr.SoftDelete))

	said, err := s.tarn.Command("schema", "import", "--from", s.oldURL).CombinedOutput()
	for _, want := range []string{"subject clashing, version 1: id 1 belongs to another schema", "subject same, version 1: it is live"} {
		if err == nil || !strings.Contains(string(said), want) {
			t.Errorf("want %q; it ended with %v, and said: %s", want, err, said)
		}
	}
}

func TestImportKeepsAPermanentlyDeletedVersionsIDFromNewSchemas(t *testing.T) {
	s, ctx := newImportScene(t), t.Context()
	s.register(s.old, "kept", "int")
	s.register(s.old, "undone", "int")
	harness.Must(t, s.old.DeleteSchema(ctx, "undone", 1, sr.SoftDelete), s.old.DeleteSchema(ctx, "undone", 1, sr.HardDelete))
	s.tarn.Run("schema", "import", "--from", s.oldURL)

	s.register(s.new, "later", "int")
	if later, err := s.new.SchemaByVersion(ctx, "later", 1); later.ID <= 2 {
		t.Errorf("a new schema got the id %d and %v, though copied events carry 2", later.ID, err)
	}
}

func TestImportNoticesThatAPermanentlyDeletedVersionsIDIsTaken(t *testing.T) {
	s, ctx := newImportScene(t), t.Context()
	s.register(s.new, "trial", "string")
	s.register(s.old, "undone", "int")
	harness.Must(t, s.old.DeleteSchema(ctx, "undone", 1, sr.SoftDelete), s.old.DeleteSchema(ctx, "undone", 1, sr.HardDelete))

	said, err := s.tarn.Command("schema", "import", "--from", s.oldURL).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "the ids [1] are taken") {
		t.Errorf("id 1 means another schema on Tarn; the import ended with %v, and said: %s", err, said)
	}
}
