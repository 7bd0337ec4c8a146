package registry

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A schemaBody is a schema, perhaps as a version of a subject.
type schemaBody struct {
	Subject    string             `json:"subject,omitempty"`
	Version    int                `json:"version,omitempty"`
	ID         schema.ID          `json:"id"`
	GUID       uuid.UUID          `json:"guid"`
	SchemaType shred.Type         `json:"schemaType,omitempty"`
	References []schema.Reference `json:"references,omitempty"`
	Metadata   *schema.Metadata   `json:"metadata,omitempty"`
	Schema     string             `json:"schema"`
	Deleted    bool               `json:"deleted,omitempty"`

	written catalog.Revision // see awaitShowable
}

func describe(found *schema.Schema) schemaBody {
	body := schemaBody{ID: found.ID, GUID: found.GUID, Schema: found.Text, References: slices.Clone(found.References), Metadata: found.Metadata}
	body.written = found.Revision()
	if found.Type != shred.Avro { // clients from before there were others refuse the field
		body.SchemaType = found.Type
	}
	for i := range body.References {
		body.References[i].ID = 0
	}
	return body
}

// present describes a schema in the format that r asks for.
func present(s *schema.Set, r *http.Request, found *schema.Schema) (schemaBody, error) {
	body := describe(found)
	if found.Type != shred.Protobuf || r.URL.Query().Get("format") != "serialized" {
		return body, nil
	}
	// A list may have thousands.
	if err := r.Context().Err(); err != nil {
		return body, err
	}
	parsed, err := s.Parse(found)
	if err == nil {
		body.Schema, err = parsed.Serialized()
	}
	return body, err
}

func presentVersion(s *schema.Set, r *http.Request, subject string, v schema.Version) (schemaBody, error) {
	body, err := present(s, r, s.ByID(v.ID))
	body.Subject, body.Version, body.Deleted = subject, v.Number, v.State != schema.Live
	return body, err
}

// textOf cuts the answer of a query for one schema down to its text.
func textOf(q query) query {
	return func(s *schema.Set, r *http.Request) (any, error) {
		body, err := q(s, r)
		if err != nil {
			return nil, err
		}
		return plainText(body.(schemaBody)), nil
	}
}

// schemaNameOf returns the zero name for a path that has no valid one.
func schemaNameOf(r *http.Request) shred.SchemaName {
	if id, err := strconv.ParseInt(r.PathValue("id"), 10, 32); err == nil {
		return shred.SchemaName{ID: int(id)}
	}
	if guid, err := uuid.Parse(r.PathValue("guid")); err == nil {
		return shred.SchemaName{GUID: guid}
	}
	return shred.SchemaName{}
}

func (h *handler) schemaOf(s *schema.Set, r *http.Request) (*schema.Schema, error) {
	name := schemaNameOf(r)
	found := cmp.Or(s.ByID(schema.ID(name.ID)), s.ByGUID(name.GUID))
	if found == nil || !h.readableID(s, r, found.ID) {
		return nil, fmt.Errorf("%w: %s", schema.ErrNoSchema, r.PathValue("id")+r.PathValue("guid"))
	}
	return found, nil
}

func (h *handler) getSchema(s *schema.Set, r *http.Request) (any, error) {
	found, err := h.schemaOf(s, r)
	if err != nil {
		return nil, err
	}
	return present(s, r, found)
}

func listSchemas(s *schema.Set, r *http.Request) (any, error) {
	var list []schemaBody
	for _, subject := range readable(s, r) {
		versions := subject.Upto(visible(r))
		if flag(r, "latestOnly") {
			versions = versions[max(0, len(versions)-1):]
		}
		if !strings.HasPrefix(subject.Name, subjectPrefix(r)) {
			continue
		}
		for _, v := range versions {
			body, err := presentVersion(s, r, subject.Name, v)
			if err != nil {
				return nil, err
			}
			list = append(list, body)
		}
	}
	return page(r, list), nil
}

type usage struct {
	Subject string `json:"subject"`
	Version int    `json:"version"`
}

func (h *handler) usages(s *schema.Set, r *http.Request) (list []usage, err error) {
	found, err := h.schemaOf(s, r)
	if err != nil {
		return nil, err
	}
	for _, subject := range readable(s, r) {
		for _, v := range subject.Upto(visible(r)) {
			if v.ID == found.ID {
				list = append(list, usage{subject.Name, v.Number})
			}
		}
	}
	return list, nil
}

func (h *handler) versionsOfSchema(s *schema.Set, r *http.Request) (any, error) {
	list, err := h.usages(s, r)
	return page(r, list), err
}

func (h *handler) subjectsOfSchema(s *schema.Set, r *http.Request) (any, error) {
	list, err := h.usages(s, r)
	var names []string
	for _, u := range list {
		names = append(names, u.Subject)
	}
	return page(r, slices.Compact(names)), err
}
