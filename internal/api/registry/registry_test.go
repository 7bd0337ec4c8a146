package registry

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func newHandlers(t *testing.T, cat catalog.Catalog) [2]http.Handler {
	return newSecuredHandlers(t, cat, nil)
}

func newSecuredHandlers(t *testing.T, cat catalog.Catalog, users *access.Registry) (handlers [2]http.Handler) {
	log := slog.New(slog.DiscardHandler)
	member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}
	for i := range handlers {
		routes := gate.New(gate.Config{Access: users})
		Mount(routes, Config{Schemas: schema.New(schema.Config{Catalog: cat, Cluster: member, Topics: topics, Logger: log}), Logger: log})
		handlers[i] = routes
	}
	return handlers
}

// play runs lines of the form "METHOD path body -> status answer", each on the
// next handler. In an answer, ... stands for anything.
func play(t *testing.T, script string, handlers ...http.Handler) {
	t.Helper()
	for i, line := range strings.Split(strings.TrimSpace(script), "\n") {
		request, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		words := append(strings.SplitN(request, " ", 3), "")
		response := httptest.NewRecorder()
		handlers[i%len(handlers)].ServeHTTP(response, httptest.NewRequestWithContext(context.Background(), words[0], words[1], strings.NewReader(words[2])))
		got := fmt.Sprint(response.Code, " ", strings.TrimSpace(response.Body.String()))
		if !regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(want), `\.\.\.`, ".*") + "$").MatchString(got) {
			t.Errorf("%.200s\n got %s\nwant %s", request, got, want)
		}
	}
}

func TestNoChangeIsConfirmedWhileTheCatalogLogStandsStill(t *testing.T) {
	log, cat := slog.New(slog.DiscardHandler), catalog.NewMemory()
	member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}
	var recorded catalog.Revision
	var failure error = context.DeadlineExceeded
	await := func(_ context.Context, revision catalog.Revision) error {
		if revision > recorded {
			return failure
		}
		return nil
	}
	var handlers []http.Handler
	for range 2 {
		routes := gate.New(gate.Config{})
		Mount(routes, Config{Schemas: schema.New(schema.Config{Catalog: cat, Cluster: member, Topics: topics, Logger: log}), AwaitCatalogLog: await, Logger: log})
		handlers = append(handlers, routes)
	}

	play(t, `
		POST /subjects/s/versions {"schema":"\"int\""} -> 500 {"error_code":50002,...
		POST /subjects/s/versions {"schema":"\"int\""} -> 500 {"error_code":50002,...
		GET /subjects -> 200 ["s"]`, handlers...)
	recorded = member.Seen()
	play(t, `
		POST /subjects/s/versions {"schema":"\"int\""} -> 200 {..."id":1,"version":1}
		PUT /config/s {"compatibility":"FULL"} -> 500 {"error_code":50002,...
		DELETE /subjects/s -> 500 {"error_code":50002,...
		DELETE /subjects/s -> 500 {"error_code":50002,...`, handlers...)
	recorded = member.Seen()
	play(t, `DELETE /subjects/s -> 404 {"error_code":40404,...`, handlers...)

	failure = cluster.ErrBehindDamage
	play(t, `
		POST /subjects/other/versions {"schema":"\"int\""} -> 200 {..."id":1,"version":1}
		DELETE /subjects/other -> 500 {"error_code":50002,...`, handlers...)

	failure = cluster.BehindDamage{"schemas/subject/spoilt"}
	play(t, `
		POST /subjects/spoilt/versions {"schema":"\"int\""} -> 500 {"error_code":50002,...
		POST /subjects/sound/versions {"schema":"\"int\""} -> 200 {..."id":1,"version":1}`, handlers...)
}

func TestNoIDIsShownBeforeTheBucketHasItsSchema(t *testing.T) {
	log, cat := slog.New(slog.DiscardHandler), catalog.NewMemory()
	member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}
	var recorded catalog.Revision
	await := func(_ context.Context, revision catalog.Revision) error {
		if revision > recorded {
			return context.DeadlineExceeded
		}
		return nil
	}
	routes := gate.New(gate.Config{})
	Mount(routes, Config{Schemas: schema.New(schema.Config{Catalog: cat, Cluster: member, Topics: topics, Logger: log}), AwaitShowable: await, Logger: log})

	play(t, `POST /subjects/s/versions {"schema":"\"int\""} -> 200 {..."id":1,"version":1}`, routes)
	recorded = member.Seen()
	play(t, `
		POST /subjects/s/versions {"schema":"\"long\""} -> 200 {..."id":2,"version":2}
		GET /subjects/s/versions/latest -> 500 {"error_code":50002,...
		GET /subjects/s/versions/2 -> 500 {"error_code":50002,...
		POST /subjects/s {"schema":"\"long\""} -> 500 {"error_code":50002,...
		GET /schemas -> 500 {"error_code":50002,...
		GET /schemas/ids/2 -> 500 {"error_code":50002,...
		GET /schemas/ids/2/schema -> 500 {"error_code":50002,...
		GET /schemas/ids/1 -> 200 {"id":1,...
		POST /subjects/s {"schema":"\"int\""} -> 200 {"subject":"s","version":1,"id":1,...`, routes)
	recorded = member.Seen()
	play(t, `GET /subjects/s/versions/latest -> 200 {"subject":"s","version":2,"id":2,...`, routes)
}

func TestEveryBrokerGivesTheAnswersAndCodesThatClientsExpect(t *testing.T) {
	handlers := newHandlers(t, catalog.NewMemory())
	play(t, `
		GET /subjects -> 200 []
		GET /subjects/s/versions -> 404 {"error_code":40401,...
		GET /schemas/ids/1 -> 404 {"error_code":40403,...
		POST /compatibility/subjects/s/versions/latest {"schema":"\"int\""} -> 200 {"is_compatible":true}
		POST /subjects/s/versions {"schema":"\"int\""} -> 200 {..."id":1,"version":1}
		GET /schemas/ids/1 -> 200 {"id":1,"guid":"...","schema":"\"int\""}
		POST /subjects/a%2Fb/versions {"schema":"{\"type\":\"int\"}"} -> 200 {..."id":1,"version":1}
		GET /schemas/ids/1/versions -> 200 [{"subject":"a/b","version":1},{"subject":"s","version":1}]
		GET /subjects/ -> 200 ["a/b","s"]
		GET /subjects/s/versions/ -> 200 [1]
		GET /schemas/ids/1/ -> 200 {"id":1,...
		POST /compatibility/subjects/s/versions/ {"schema":"\"long\""} -> 200 {"is_compatible":true}
		GET /subjects?offset=1&limit=5 -> 200 ["s"]
		POST /subjects/s/versions {"schema":"\"string\""} -> 409 {"error_code":40901,...BACKWARD...cannot read version 1...
		POST /compatibility/subjects/s/versions/1?verbose=True {"schema":"\"string\""} -> 200 {"is_compatible":false,"messages":["..."]}
		POST /subjects/s/versions {"schema":"\"long\""} -> 200 {..."id":2,"version":2}
		GET /subjects/s/versions/latest/schema -> 200 "long"
		GET /schemas?subjectPrefix=s&latestOnly=true -> 200 [{"subject":"s","version":2,"id":2,..."schema":"\"long\""}]
		POST /subjects/s {"schema":"\"int\""} -> 200 {"subject":"s","version":1,"id":1,...
		POST /subjects/s {"schema":"\"float\""} -> 404 {"error_code":40403,...
		GET /subjects/s/versions/3 -> 404 {"error_code":40402,...
		GET /subjects/s/versions/0 -> 422 {"error_code":42202,...
		POST /subjects/s/versions {"schema":"nonsense"} -> 422 {"error_code":42201,...
		POST /subjects/s/versions nonsense -> 400 {"error_code":400,...
		POST /subjects/s/versions {"schema":"`+strings.Repeat("x", maxBodyBytes)+`"} -> 413 {"error_code":413,...
		POST /subjects/s/versions {"schema":"\"long\"","ruleSet":{"domainRules":[{}]}} -> 422 {"error_code":42201,...rule sets"}
		POST /subjects/:.other:s/versions {"schema":"\"int\""} -> 422 {"error_code":42208,...
		POST /subjects/t-value/versions {"schemaType":"JSON","schema":"{\"properties\":{\"next\":{\"$ref\":\"#/absent\"}}}"} -> 422 {"error_code":42201,...
		GET /config -> 200 {"compatibilityLevel":"BACKWARD"}
		GET /config/s -> 404 {"error_code":40408,...
		PUT /config {"compatibility":"full"} -> 200 {"compatibility":"FULL"}
		GET /config/s?defaultToGlobal=true -> 200 {"compatibilityLevel":"FULL"}
		PUT /config/s {"compatibility":"sideways"} -> 422 {"error_code":42203,...
		PUT /config/s {"compatibility":"NONE","alias":"t"} -> 422 {"error_code":42205,...
		PUT /config/s {"compatibility":"NONE"} -> 200 {"compatibility":"NONE"}
		DELETE /config/s -> 200 {"compatibilityLevel":"NONE"}
		GET /mode/s -> 404 {"error_code":40409,...
		PUT /mode/s {"mode":"asleep"} -> 422 {"error_code":42204,...
		PUT /mode/s {"mode":"READONLY"} -> 200 {"mode":"READONLY"}
		DELETE /subjects/s -> 422 {"error_code":42205,...
		DELETE /mode/s -> 200 {"mode":"READONLY"}
		DELETE /subjects/s/versions/2?permanent=true -> 404 {"error_code":40407,...
		DELETE /subjects/s/versions/latest -> 200 2
		DELETE /subjects/s/versions/2 -> 404 {"error_code":40406,...
		GET /subjects/s/versions -> 200 [1]
		GET /subjects/s/versions?deletedOnly=true -> 200 [2]
		GET /subjects/s/versions/2?deleted=true -> 200 {"subject":"s","version":2,..."deleted":true}
		DELETE /subjects/s?permanent=true -> 404 {"error_code":40405,...
		DELETE /subjects/s -> 200 [1]
		DELETE /subjects/s -> 404 {"error_code":40404,...
		GET /subjects -> 200 ["a/b"]
		GET /subjects?deleted=true -> 200 ["a/b","s"]
		DELETE /subjects/s?permanent=true -> 200 [1,2]
		DELETE /subjects/s -> 404 {"error_code":40401,...
		GET /schemas/ids/2/subjects -> 200 []
		GET /schemas/ids/2/schema -> 200 "long"
		GET /associations/resources/-/t -> 404 {"error_code":404,...
	`, handlers[:]...)
}

func TestWithoutTheCatalogOnlyKnownIdsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{})
		defer cat.Close()
		h := newHandlers(t, cat)[0]
		play(t, `
			POST /subjects/s/versions {"schema":"\"int\""} -> 200 ...
			GET /subjects -> 200 ["s"]`, h)
		cat.SetFaults(catalog.Faults{FailBefore: 1})
		play(t, `
			GET /schemas/ids/1/schema -> 200 "int"
			GET /schemas/ids/2 -> 500 ...
			GET /subjects -> 500 ...
			POST /subjects/s/versions {"schema":"\"long\""} -> 500 ...`, h)
	})
}

func TestAChangeThatMayHaveBeenHeldUpIsRefusedUnlessItRegisters(t *testing.T) {
	cat, log := catalog.NewMemory(), slog.New(slog.DiscardHandler)
	member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}
	routes := gate.New(gate.Config{})
	Mount(routes, Config{
		Schemas: schema.New(schema.Config{Catalog: cat, Cluster: member, Topics: topics, Logger: log}), Logger: log,
		HeldUp: func(*http.Request) (bool, error) { return true, nil },
	})
	play(t, `
		POST /subjects/a/versions {"schema":"\"int\""} -> 200 ...
		DELETE /subjects/a -> 503 ...send it again...
		PUT /config {"compatibility":"NONE"} -> 503 ...
		GET /subjects -> 200 ["a"]
		GET /config -> 200 ...BACKWARD...`, routes)
}
