package gate_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
)

func denyAnn(t *testing.T, users gatetest.Users, topic string) error {
	return users.AddACLs(t.Context(), access.ACL{
		Principal: "User:ann", Host: access.Wildcard, Permission: access.Deny,
		Operation: access.All, Kind: access.TopicKind, Pattern: access.Literal, Name: topic,
	})
}

func TestRequestDoesAndShowsNothingByARightThatItHasLost(t *testing.T) {
	for _, c := range []struct {
		lost      string
		meanwhile func(gatetest.Users) error
		want      int
	}{
		{"an unused right", func(u gatetest.Users) error { return denyAnn(t, u, "other") }, http.StatusOK},
		{"the rule's right", func(u gatetest.Users) error { return denyAnn(t, u, "a") }, http.StatusForbidden},
		{"the handler's right", func(u gatetest.Users) error { return denyAnn(t, u, "b") }, http.StatusForbidden},
		{"the password", func(u gatetest.Users) error { return u.SetPassword(t.Context(), "ann", "another one") }, http.StatusUnauthorized},
		{"the user", func(u gatetest.Users) error { return u.AlterUser(t.Context(), "ann", nil, access.Mechanisms) }, http.StatusUnauthorized},
	} {
		for _, method := range []string{http.MethodPost, http.MethodHead} {
			users := gatetest.New(t)
			g := gate.New(gate.Config{Access: users.Registry})
			committed := false
			g.HandleFunc("/topics/{name}", gate.Topic(access.Read, "name"), func(w http.ResponseWriter, r *http.Request) {
				allowed := gate.CallerOf(r).CanTopic(access.Read, "b")
				if err := c.meanwhile(users); err != nil || !allowed {
					t.Fatal(allowed, err)
				}
				committed = users.SetPassword(r.Context(), "bob", gatetest.Password) == nil
				w.Header().Set("Etag", "secret")
				if r.Method != http.MethodHead {
					fmt.Fprint(w, "secret")
				}
			})
			r, w := httptest.NewRequest(method, "/topics/a", nil), httptest.NewRecorder()
			r.Header.Set("Authorization", users.Add("ann", access.Read, access.Wildcard))
			g.ServeHTTP(w, r)

			shown, ok := strings.Contains(fmt.Sprint(w.Header(), w.Body), "secret"), c.want == http.StatusOK
			if w.Code != c.want || shown != ok || committed != ok {
				t.Errorf("%s without %s: status %d, shown %v, committed %v", method, c.lost, w.Code, shown, committed)
			}
		}
	}
}

func TestReplyIsBrokenOffWhenItsRightEnds(t *testing.T) {
	users := gatetest.New(t)
	g := gate.New(gate.Config{Access: users.Registry})
	g.HandleFunc("/topics/{name}", gate.Topic(access.Read, "name"), func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "first")
		if err := http.NewResponseController(w).Flush(); err != nil {
			t.Error(err)
		}
		if err := denyAnn(t, users, "a"); err != nil {
			t.Error(err)
		}
		fmt.Fprint(w, "second")
	})
	server := httptest.NewServer(g)
	defer server.Close()

	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/topics/a", nil)
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Authorization", users.Add("ann", access.Read, "a"))
	response, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); string(body) != "first" || err == nil {
		t.Errorf("read %q, and then %v", body, err)
	}
}
