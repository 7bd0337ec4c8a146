package registry

import (
	"context"
	"net/http"
	"testing"

	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestAChangeIsRefusedOnlyIfItWasNotMade(t *testing.T) {
	type send = func() (catalog.Result, error)
	made := func(do send) (catalog.Result, error) { return do() }
	conflicted := func(send) (catalog.Result, error) { return catalog.Result{}, catalog.ErrConflict }
	unanswered := func(send) (catalog.Result, error) { return catalog.Result{}, catalog.ErrUnknown }
	const register = `POST /subjects/mine-key/versions {"schema":"\"long\""}`
	for _, c := range []struct {
		commit       func(send) (catalog.Result, error)
		script, left string
	}{
		{made, `DELETE /subjects/mine-value -> 200 [1]`, `[]`},
		{made, register + ` -> 200 ...`, `["mine-key","mine-value"]`},
		{conflicted, `DELETE /subjects/mine-value -> 403 ...`, `["mine-value"]`},
		{conflicted, register + ` -> 403 ...`, `["mine-value"]`},
		{unanswered, `DELETE /subjects/mine-value -> 500 {"error_code":50002,...`, `["mine-value"]`},
	} {
		users, cat := gatetest.New(t), catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{})
		routes := newSecuredHandlers(t, cat, users.Registry)[0]
		as := func(user string) http.Handler {
			authorization := users.Add(user, access.All, "mine")
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Header.Set("Authorization", authorization)
				routes.ServeHTTP(w, r)
			})
		}
		ann := as("ann")
		play(t, `POST /subjects/mine-value/versions {"schema":"\"int\""} -> 200 ...`, ann)
		cat.SetHook(func(_ context.Context, _ catalog.Txn, do send) (catalog.Result, error) {
			err := users.AddACLs(t.Context(), access.ACL{
				Principal: "User:ann", Host: access.Wildcard, Permission: access.Deny,
				Operation: access.All, Kind: access.TopicKind, Pattern: access.Literal, Name: "mine",
			})
			if err != nil {
				t.Error(err)
			}
			return c.commit(do)
		})
		play(t, c.script, ann)
		play(t, `GET /subjects -> 200 `+c.left, as(access.Admin))
	}
}
