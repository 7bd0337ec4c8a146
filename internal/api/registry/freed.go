package registry

// A freed schema is in the bucket, and is served only to those who ask for it by id or GUID.

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
)

// freedSubject has every schema as the version of its id. A freed schema's references lead there, since
// their own subjects may be gone, or have other schemas by now. No real subject can have this name.
const freedSubject = ":.freed:schemas"

// anySchema answers a look-up by id or GUID.
func (h *handler) anySchema(r *http.Request) (any, error) {
	body, err := h.cached(h.getSchema)(r)
	if errors.Is(err, schema.ErrNoSchema) {
		return h.latest(h.getFreed)(r)
	}
	return body, err
}

func (h *handler) anySchemasText(r *http.Request) (any, error) {
	return textOf(func(*schema.Set, *http.Request) (any, error) { return h.anySchema(r) })(nil, r)
}

// followFreedReference answers for a version of freedSubject.
func (h *handler) followFreedReference(r *http.Request) (any, error) {
	answer, err := h.anySchema(r)
	if err != nil {
		return nil, err
	}
	body := answer.(schemaBody)
	body.Subject = freedSubject
	body.Version = int(body.ID)
	return body, nil
}

func (h *handler) getFreed(s *schema.Set, r *http.Request) (any, error) {
	var freed *schema.Freed
	if name := schemaNameOf(r); name != (shred.SchemaName{}) {
		var err error
		if freed, err = h.Schemas.FindFreed(r.Context(), s, name); err != nil {
			return nil, err
		}
	}
	rights := gate.CallerOf(r).Rights
	mayUse := func(holder schema.Holder) bool {
		return h.Schemas.StillHolds(holder) && MayRead(rights, holder.Subject)
	}
	if freed == nil || !rights.Super() && !slices.ContainsFunc(freed.Holders, mayUse) {
		return nil, fmt.Errorf("%w: %s", schema.ErrNoSchema, r.PathValue("id")+r.PathValue("guid"))
	}

	around, err := h.Schemas.Around(r.Context(), s, freed.Schema)
	if err != nil {
		return nil, err
	}
	body, err := present(around, r, freed.Schema)
	for i, reference := range freed.Schema.References {
		body.References[i] = schema.Reference{Name: reference.Name, Subject: freedSubject, Version: int(reference.ID)}
	}
	return body, err
}
