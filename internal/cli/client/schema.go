package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/twmb/franz-go/pkg/sr"
)

// unlistedIDs is more ids than a registry has given out beyond the highest that it lists. No request tells how many
// those are: their versions were deleted permanently, and events may still carry them.
const unlistedIDs = 1_000_000

// A schemaVersion is one version of a subject. Events may still carry the id of one that is deleted.
type schemaVersion struct {
	sr.SubjectSchema
	deleted bool
}

type versionKey struct {
	subject string
	number  int
}

func (v schemaVersion) key() versionKey { return versionKey{v.Subject, v.Version} }

type schemaVersions map[versionKey]schemaVersion

// ImportSchemas copies a registry into another, with its ids, version numbers and compatibility levels. It returns
// how many versions it has added. One that is refused does not stop the others, and a second call adds what is new.
func ImportSchemas(ctx context.Context, from, to *sr.Client) (added int, err error) {
	wanted, err := listSchemaVersions(ctx, from)
	if err != nil {
		return 0, fmt.Errorf("reading the other registry: %w", err)
	}
	present, err := listSchemaVersions(ctx, to)
	if err != nil {
		return 0, fmt.Errorf("reading Tarn's registry: %w", err)
	}

	defer func() {
		// Even after an interrupt, since no producer can add a schema in import mode.
		err = errors.Join(err, to.SetMode(context.WithoutCancel(ctx), sr.ModeReadWrite)[0].Err)
	}()
	if err := beginImport(ctx, to, wanted); err != nil {
		return 0, fmt.Errorf("beginning the import: %w", err)
	}
	before := len(present)
	importer := schemaImporter{to: to, wanted: wanted, present: present, tried: map[versionKey]bool{}}
	importer.errs = append(importer.errs, checkEarlierIDs(wanted, present))
	importer.copyVersions(ctx)
	importer.copyLevels(ctx, from)
	return len(present) - before, errors.Join(append(importer.errs, ctx.Err())...)
}

// checkEarlierIDs fails if Tarn gave out ids before any import that the other registry does not list, since that may
// have deleted them permanently. Once the two share a version, such ids may as well be from an earlier import.
func checkEarlierIDs(wanted, present schemaVersions) error {
	unlisted := map[int]bool{}
	for key, v := range present {
		if wanted[key].ID == v.ID {
			return nil
		}
		unlisted[v.ID] = true
	}
	for _, v := range wanted {
		delete(unlisted, v.ID)
	}
	if len(unlisted) == 0 {
		return nil
	}
	return fmt.Errorf("the ids %v are taken on Tarn, and the other registry does not list them. If it has deleted them permanently, "+
		"copied events would be read by the wrong schemas: import into an empty Tarn. If it never had them, run this again", slices.Sorted(maps.Keys(unlisted)))
}

// beginImport also reserves the ids. Events carry that of a version which is refused, so no other schema may get it.
func beginImport(ctx context.Context, to *sr.Client, wanted schemaVersions) error {
	lastID := 0
	for _, v := range wanted {
		lastID = max(lastID, v.ID)
	}
	lastID += min(unlistedIDs, (math.MaxInt32-lastID)/2) // an id has 31 bits, and new schemas need some
	return to.Do(sr.WithParams(ctx, sr.Force), http.MethodPut, "/mode", map[string]any{"mode": sr.ModeImport, "lastId": lastID}, nil)
}

func listSchemaVersions(ctx context.Context, registry *sr.Client) (schemaVersions, error) {
	withDeleted := sr.WithParams(ctx, sr.ShowDeleted)
	subjects, err := registry.Subjects(withDeleted)
	if err != nil {
		return nil, err
	}
	all := schemaVersions{}
	for _, subject := range subjects {
		versions, err := registry.Schemas(withDeleted, subject)
		if err != nil {
			return nil, fmt.Errorf("subject %s: %w", subject, err)
		}
		live, err := registry.SubjectVersions(ctx, subject)
		if err != nil && !isNotFound(err) {
			return nil, fmt.Errorf("subject %s: %w", subject, err)
		}
		for _, v := range versions {
			all[versionKey{subject, v.Version}] = schemaVersion{v, !slices.Contains(live, v.Version)}
		}
	}
	return all, nil
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*sr.ResponseError](err)
	return ok && refusal.StatusCode == http.StatusNotFound
}

type schemaImporter struct {
	to              *sr.Client
	wanted, present schemaVersions
	tried           map[versionKey]bool
	order           []schemaVersion // of those that are present: each comes after all that it refers to
	errs            []error
}

func (im *schemaImporter) fail(v schemaVersion, err error) {
	im.errs = append(im.errs, fmt.Errorf("subject %s, version %d: %w", v.Subject, v.Version, err))
}

func (im *schemaImporter) copyVersions(ctx context.Context) {
	byName := func(a, b schemaVersion) int { return cmp.Or(cmp.Compare(a.Subject, b.Subject), a.Version-b.Version) }
	for _, v := range slices.SortedFunc(maps.Values(im.wanted), byName) {
		im.add(ctx, v)
	}
	// A version can be deleted only after those that refer to it.
	for _, v := range slices.Backward(im.order) {
		im.followDeletion(ctx, v)
	}
}

// add registers a version, after all that it refers to.
func (im *schemaImporter) add(ctx context.Context, v schemaVersion) {
	if im.tried[v.key()] || ctx.Err() != nil {
		return
	}
	im.tried[v.key()] = true
	for _, reference := range v.References {
		if needed, known := im.wanted[versionKey{reference.Subject, reference.Version}]; known {
			im.add(ctx, needed)
		}
	}

	here, isPresent := im.present[v.key()]
	if isPresent && here.ID != v.ID {
		im.fail(v, fmt.Errorf("it has the id %d, and Tarn has such a version with the id %d", v.ID, here.ID))
		return
	}
	if here.deleted {
		if err := im.checkDeleted(ctx, v, here); err != nil {
			im.fail(v, err)
			return
		}
	} else {
		// A live one is registered again, which fails if its id has another schema here.
		im.deleteDuplicates(ctx, v)
		if _, err := im.to.RegisterSchema(ctx, v.Subject, v.Schema, v.ID, v.Version); err != nil {
			im.fail(v, err)
			return
		}
		im.present[v.key()] = schemaVersion{SubjectSchema: v.SubjectSchema}
	}
	im.order = append(im.order, v)
}

// checkDeleted fails unless a version that Tarn has deleted is the same schema as v, and v is deleted too.
func (im *schemaImporter) checkDeleted(ctx context.Context, v, here schemaVersion) error {
	// The texts may be two spellings of one schema. Tarn then finds the same version by each.
	ctx = sr.WithParams(ctx, sr.ShowDeleted)
	ours, err := im.to.LookupSchema(ctx, v.Subject, here.Schema)
	if err != nil {
		return err
	}
	theirs, err := im.to.LookupSchema(ctx, v.Subject, v.Schema)
	switch {
	case err != nil && !isNotFound(err):
		return err
	case err != nil || theirs.Version != ours.Version:
		return fmt.Errorf("id %d belongs to another schema, though Tarn has deleted its version", v.ID)
	case !v.deleted:
		return errors.New("it is live in the other registry, and deleted in Tarn's")
	}
	return nil
}

// deleteDuplicates is for a schema that was deleted and registered again. While its earlier version is live, it gets no other.
func (im *schemaImporter) deleteDuplicates(ctx context.Context, v schemaVersion) {
	for _, earlier := range im.order {
		if earlier.ID == v.ID && earlier.Subject == v.Subject {
			im.followDeletion(ctx, earlier)
		}
	}
}

// followDeletion deletes a version softly, if the other registry has.
func (im *schemaImporter) followDeletion(ctx context.Context, v schemaVersion) {
	if !v.deleted || im.present[v.key()].deleted || ctx.Err() != nil {
		return
	}
	if err := im.to.DeleteSchema(ctx, v.Subject, v.Version, sr.SoftDelete); err != nil {
		im.fail(v, err)
		return
	}
	im.present[v.key()] = v
}

// copyLevels copies the registry's own compatibility level, and those of its subjects.
func (im *schemaImporter) copyLevels(ctx context.Context, from *sr.Client) {
	subjects := map[string]bool{sr.GlobalSubject: true}
	for _, v := range im.order {
		if !v.deleted {
			subjects[v.Subject] = true
		}
	}
	for subject := range subjects {
		level := from.Compatibility(ctx, subject)[0]
		if level.Err == nil {
			level = im.to.SetCompatibility(ctx, sr.SetCompatibility{Level: level.Level}, subject)[0]
		}
		if level.Err != nil && !isNotFound(level.Err) && ctx.Err() == nil {
			im.errs = append(im.errs, fmt.Errorf("the compatibility level of %s: %w", cmp.Or(subject, "the registry"), level.Err))
		}
	}
}
