package registry

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The codes that no error of package schema stands for.
const (
	codeForbidden      = 40301
	codeNoLevel        = 40408
	codeNoMode         = 40409
	codeInvalidVersion = 42202
	codeStore          = 50001
	codeTimeout        = 50002
	codeHeldUp         = 50301
)

var codes = []struct {
	err  error
	code int
}{
	{schema.ErrNoSubject, 40401},
	{schema.ErrNoVersion, 40402},
	{schema.ErrNoSchema, 40403},
	{schema.ErrSubjectDeleted, 40404},
	{schema.ErrSubjectNotDeleted, 40405},
	{schema.ErrVersionDeleted, 40406},
	{schema.ErrVersionNotDeleted, 40407},
	{schema.ErrIncompatible, 40901},
	{evolve.ErrInvalid, 42201},
	{evolve.ErrNotTable, 42201},
	{schema.ErrInvalidLevel, 42203},
	{schema.ErrInvalidMode, 42204},
	{schema.ErrNotPermitted, 42205},
	{schema.ErrReferenced, 42206},
	{schema.ErrInvalidSubject, 42208},
	{limit.ErrExceeded, 42205},
	{catalog.ErrTooLarge, 42209},
	{catalog.ErrUnknown, codeTimeout},
	{context.DeadlineExceeded, codeTimeout},
	{context.Canceled, codeTimeout},
}

// A failure is the body of an error. Its code begins with the HTTP status.
type failure struct {
	Code    int    `json:"error_code"`
	Message string `json:"message"`
}

func fail(code int, format string, args ...any) *failure {
	return &failure{code, fmt.Sprintf(format, args...)}
}

func (f *failure) Error() string { return f.Message }

func (f *failure) status() int {
	if f.Code >= 1000 {
		return f.Code / 100
	}
	return f.Code
}

func (h *handler) explain(r *http.Request, err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	if errors.Is(err, schema.ErrDamaged) && !gate.CallerOf(r).Rights.Super() {
		return fail(codeStore, "%v; the brokers' logs say what", schema.ErrDamaged)
	}
	for _, c := range codes {
		if !errors.Is(err, c.err) {
			continue
		}
		if c.code == codeTimeout {
			return fail(c.code, "the catalog did not answer in time; a change may still be made, and is safe to send again (%v)", err)
		}
		return fail(c.code, "%v", err)
	}
	h.Logger.Warn("cannot answer a request to the schema registry", "method", r.Method, "path", r.URL.Path, "error", err)
	return fail(codeStore, "%v", err)
}

// saysDeleted reports whether err is one that a deletion gets when it is sent a second time.
func saysDeleted(err error) bool {
	deleted := []error{schema.ErrNoSubject, schema.ErrNoVersion, schema.ErrSubjectDeleted, schema.ErrVersionDeleted}
	return slices.ContainsFunc(deleted, func(target error) bool { return errors.Is(err, target) })
}

func unknownRoute(r *http.Request) error {
	return fail(http.StatusNotFound, "Tarn's schema registry has no %s %s; see docs/use/registry.md", r.Method, r.URL.Path)
}
