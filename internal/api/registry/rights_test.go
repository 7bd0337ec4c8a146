package registry

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestATopicsACLsGuardItsSchemas(t *testing.T) {
	users := gatetest.New(t)
	routes := newSecuredHandlers(t, catalog.NewMemory(), users.Registry)[0]
	as := func(user string, op access.Operation, topic string) http.Handler {
		return authorized(routes, users.Add(user, op, topic))
	}
	const refersToMine = `{"schema":"[\"null\",\"Mine\"]","references":[{"name":"Mine","subject":"mine-value","version":1}]}`
	const refersToSecret = `{"schema":"\"Secret\"","references":[{"name":"Secret","subject":"secret-value","version":1}]}`
	play(t, `
		POST /subjects/secret-value/versions {"schema":"{\"type\":\"fixed\",\"name\":\"Secret\",\"size\":1}"} -> 200 {..."id":1,...
		POST /subjects/mine-value/versions {"schema":"{\"type\":\"fixed\",\"name\":\"Mine\",\"size\":1}"} -> 200 {..."id":2,...
		POST /subjects/secret-key/versions `+refersToMine+` -> 200 {..."id":3,...
		POST /subjects/mine-key-value/versions {"schema":"\"int\""} -> 200 {..."id":4,...
		POST /subjects/secret/versions {"schema":"\"int\""} -> 200 {..."id":4,...
		POST /subjects/mine-key/versions {"schema":"\"int\""} -> 200 {..."id":4,...
		GET /subjects/mine-value/versions/1/referencedby -> 200 [3]
	`, as(access.Admin, access.Read, "any"))
	play(t, `
		GET /subjects -> 200 ["mine-key","mine-value"]
		GET /schemas?subjectPrefix=secret -> 200 []
		GET /schemas/ids/2 -> 200 ...Mine...
		GET /schemas/ids/1 -> 404 {"error_code":40403,...
		GET /schemas/ids/1/schema?subject=mine-value -> 404 ...
		GET /schemas/ids/4/subjects -> 200 ["mine-key"]
		GET /subjects/mine-value/versions/1/referencedby -> 200 []
		GET /subjects/secret-value/versions/1 -> 403 {"error_code":40301,...
		GET /subjects/:.:secret-value/versions -> 403 ...
		GET /subjects/absent-value/versions -> 403 ...
		POST /compatibility/subjects/mine-value/versions?verbose=true `+refersToSecret+` -> 403 ...
		POST /subjects/mine-key/versions {"schema":"\"long\""} -> 403 ...
		GET /config -> 200 ...
	`, as("reader", access.Read, "mine"))
	play(t, `
		POST /subjects/mine-key/versions {"schema":"\"long\""} -> 200 ...
		GET /subjects/mine-key/versions -> 200 [1,2]
		POST /subjects/mine/versions `+refersToSecret+` -> 403 ...
		PUT /config/mine-key {"compatibility":"NONE"} -> 403 ...
		DELETE /subjects/mine-key -> 403 ...
	`, as("writer", access.Write, "mine"))
	play(t, `
		PUT /config/mine-key {"compatibility":"NONE"} -> 200 ...
		PUT /config/:.: {"compatibility":"NONE"} -> 403 ...
		PUT /mode/ {"mode":"READONLY"} -> 403 ...
		DELETE /subjects/mine-key/versions/1 -> 200 1
		PUT /mode/mine {"mode":"IMPORT"} -> 200 ...
	`, as("owner", access.AlterConfigs, "*"))
	// The last id would leave none for anybody.
	play(t, `POST /subjects/mine/versions {"schema":"\"float\"","id":2147483647} -> 403 ...`, as("importer", access.Write, "mine"))
	play(t, `POST /subjects/mine/versions {"schema":"\"float\"","id":100} -> 200 ...`, as(access.Admin, access.Read, "any"))
	// What a readable subject refers to is no more readable for that.
	const throughMine = `{"schema":"\"Secret\"","references":[{"name":"Via","subject":"via-value","version":1}]}`
	play(t, `POST /subjects/via-value/versions {"schema":"[\"null\",\"Secret\"]","references":[{"name":"Secret","subject":"secret-value","version":1}]} -> 200 ...`,
		as(access.Admin, access.Read, "any"))
	play(t, `
		POST /subjects/via-key/versions `+throughMine+` -> 403 ...
		POST /compatibility/subjects/via-value/versions `+throughMine+` -> 403 ...
		POST /subjects/via-value `+throughMine+` -> 403 ...
	`, as("neighbour", access.Write, "via"))
	play(t, `GET /subjects -> 401 {"error_code":40101,...`, routes)
}

func TestDamageToAHiddenSubjectDoesNotGiveAwayItsName(t *testing.T) {
	users, cat := gatetest.New(t), catalog.NewMemory()
	routes := newSecuredHandlers(t, cat, users.Registry)[0]
	as := func(user, topic string) http.Handler {
		authorization := users.Add(user, access.Write, topic)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Authorization", authorization)
			routes.ServeHTTP(w, r)
		})
	}
	if _, err := cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put("schemas/subject/merger-value", []byte("damaged"))}}); err != nil {
		t.Fatal(err)
	}
	const told = `500 {"error_code":50001,"message":"some of the registry cannot be read; the brokers' logs say what"}`
	play(t, `
		GET /subjects/mine-value/versions -> `+told+`
		GET /schemas/ids/9 -> `+told+`
		POST /subjects/mine-value/versions {"schema":"\"long\""} -> `+told, as("eve", "mine"))
	play(t, `GET /subjects/mine-value/versions -> 500 ...merger-value...`, as(access.Admin, "any"))
}

func TestAnIDDoesNotConfirmAGuessAtAHiddenSubjectsSchema(t *testing.T) {
	answerToAGuess := func(hidden string) string {
		users := gatetest.New(t)
		routes := newSecuredHandlers(t, catalog.NewMemory(), users.Registry)[0]
		register := func(user, topic, text string) string {
			request := httptest.NewRequest(http.MethodPost, "/subjects/"+topic+"-value/versions", strings.NewReader(text))
			request.Header.Set("Authorization", users.Add(user, access.Write, topic))
			response := httptest.NewRecorder()
			routes.ServeHTTP(response, request)
			if response.Code != http.StatusOK {
				t.Fatalf("%s registers %s: %s", user, text, response.Body)
			}
			return response.Body.String()
		}
		register("alice", "secret", hidden)
		return register("eve", "mine", `{"schema":"\"int\""}`)
	}
	var verdict error
	if answerToAGuess(`{"schema":"\"int\""}`) != answerToAGuess(`{"schema":"\"long\""}`) {
		verdict = errors.New("a right guess gets another answer than a wrong one")
	}
	knownbug.Shows(t, verdict)
}

func TestCopiedEventsKeepTheirSchemaThoughAnotherTeamHadItFirst(t *testing.T) {
	users := gatetest.New(t)
	routes := newSecuredHandlers(t, catalog.NewMemory(), users.Registry)[0]
	as := func(user string, op access.Operation, topic string) http.Handler {
		authorization := users.Add(user, op, topic)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Authorization", authorization)
			routes.ServeHTTP(w, r)
		})
	}
	const registers = `-value/versions {"schema":"\"int\""} -> 200 {..."id":1,...`
	play(t, `POST /subjects/eu`+registers, as("alice", access.Write, "eu"))
	play(t, `POST /subjects/us`+registers, as("bob", access.Write, "us"))
	play(t, `POST /subjects/us_copy`+registers, as(access.Admin, access.Read, "any"))
	play(t, `GET /schemas/ids/1 -> 200 ...`, as("reader", access.Read, "us_copy"))
}

// A guesser sends the very same requests, so whatever hid the source's id from it would break the mirror.
func TestTheOwnerOfAMirrorTopicNeedsNoRightOnItsSource(t *testing.T) {
	users := gatetest.New(t)
	routes := newSecuredHandlers(t, catalog.NewMemory(), users.Registry)[0]
	const registers = `-value/versions {"schema":"\"int\""} -> 200 ...`
	play(t, `POST /subjects/source`+registers, authorized(routes, users.Add("alice", access.Write, "source")))
	play(t, `GET /schemas/ids/1 -> 404 ...
		POST /subjects/mirror`+registers+`
		GET /schemas/ids/1/schema -> 200 "int"`, authorized(routes, users.Add("bob", access.Write, "mirror")))
}

func authorized(routes http.Handler, authorization string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", authorization)
		routes.ServeHTTP(w, r)
	})
}
