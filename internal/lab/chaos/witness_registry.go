package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/sr"
)

const (
	witnessSubjects = 3
	// versionsChecked is how many of a subject's newest versions each round reads.
	versionsChecked = 3
)

// noEvent is the default of a numbered schema's own field. No event holds it, so it cannot pass for one's value.
const noEvent = -1

// numberedSchema is compatible with all others, and its one optional field tells it from them.
func numberedSchema(number int) sr.Schema {
	return sr.Schema{Type: sr.TypeAvro, Schema: fmt.Sprintf(
		`{"type":"record","name":"E","fields":[{"name":"n","type":"long"},{"name":"c%d","type":"long","default":%d}]}`, number, noEvent)}
}

// numberOf returns 0 for a schema that is not numbered.
func numberOf(schema string) (number int) {
	_, rest, _ := strings.Cut(schema, `"c`)
	_, _ = fmt.Sscanf(rest, "%d", &number)
	return number
}

func (s *stand) registry() *sr.Client {
	client, _ := sr.NewClient(sr.URLs(s.anyBroker().HTTP), sr.HTTPClient(s.http)) // fails only without a URL
	return client
}

// registryHistory is shared by several witnesses, so that their registrations race.
// Each schema is new, goes to one subject, and is sent until it is confirmed.
type registryHistory struct {
	*stand

	mu       sync.Mutex
	made     int
	byID     map[int]int            // schemas' numbers
	ids      map[int]int            // by schema's number
	versions map[string]map[int]int // schemas' numbers, by subject and version
}

func newRegistryHistory(s *stand) *registryHistory {
	return &registryHistory{stand: s, byID: map[int]int{}, ids: map[int]int{}, versions: map[string]map[int]int{}}
}

func (h *registryHistory) round(ctx context.Context) error {
	h.mu.Lock()
	h.made++
	number := h.made
	h.mu.Unlock()
	subject := fmt.Sprint("witness-", rand.IntN(witnessSubjects))

	id, err := h.registry().RegisterSchema(ctx, subject, numberedSchema(number), -1, -1)
	for err != nil && sleep(ctx, witnessEvery) {
		id, err = h.registry().RegisterSchema(ctx, subject, numberedSchema(number), -1, -1)
	}
	if err != nil {
		return err
	}
	h.saw(sr.SubjectSchema{ID: id, Schema: numberedSchema(number)})

	found, err := h.registry().LookupSchema(ctx, subject, numberedSchema(number))
	if h.mustExist(err, "schema %d under %s", number, subject) != nil {
		return err
	}
	h.saw(found)
	return errors.Join(h.readVersions(ctx, subject, found.Version), h.readSomeID(ctx))
}

func (h *registryHistory) readVersions(ctx context.Context, subject string, known int) error {
	client := h.registry()
	versions, err := client.SubjectVersions(ctx, subject)
	if h.mustExist(err, "subject %s", subject) != nil {
		return err
	}
	if len(versions) < known || slices.Max(versions) != len(versions) {
		h.checker.Violate(Registry, "%s had version %d, and then had versions %v", subject, known, versions)
	}
	for _, version := range versions[max(0, len(versions)-versionsChecked):] {
		found, err := client.SchemaByVersion(ctx, subject, version)
		if h.mustExist(err, "version %d of %s", version, subject) != nil {
			return err
		}
		h.saw(found)
	}
	return nil
}

func (h *registryHistory) readSomeID(ctx context.Context) error {
	h.mu.Lock()
	ids := slices.Collect(maps.Keys(h.byID))
	h.mu.Unlock()
	id := ids[rand.IntN(len(ids))]
	schema, err := h.registry().SchemaByID(ctx, id)
	if h.mustExist(err, "id %d", id) == nil {
		h.saw(sr.SubjectSchema{ID: id, Schema: schema})
	}
	return err
}

// mustExist passes on the error of a request for something that a broker had confirmed.
func (h *registryHistory) mustExist(err error, format string, args ...any) error {
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok && refusal.StatusCode == http.StatusNotFound {
		h.checker.Violate(Registry, "%s was confirmed, and then not found: %v", fmt.Sprintf(format, args...), err)
	}
	return err
}

// saw holds an answer against all earlier ones.
func (h *registryHistory) saw(s sr.SubjectSchema) {
	h.mu.Lock()
	defer h.mu.Unlock()
	number := numberOf(s.Schema.Schema)
	if old, known := h.byID[s.ID]; known && old != number {
		h.checker.Violate(Registry, "id %d meant schema %d, and then schema %d", s.ID, old, number)
	}
	if old, known := h.ids[number]; known && old != s.ID {
		h.checker.Violate(Registry, "schema %d had id %d, and then id %d", number, old, s.ID)
	}
	h.byID[s.ID], h.ids[number] = number, s.ID
	if s.Subject == "" {
		return
	}
	if h.versions[s.Subject] == nil {
		h.versions[s.Subject] = map[int]int{}
	}
	for version, old := range h.versions[s.Subject] {
		if (version == s.Version) != (old == number) {
			h.checker.Violate(Registry, "%s had schema %d as version %d, and then schema %d as version %d", s.Subject, old, version, number, s.Version)
		}
	}
	h.versions[s.Subject][s.Version] = number
}
