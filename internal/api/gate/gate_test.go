package gate_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
)

func router(cfg gate.Config) *gate.Router {
	g := gate.New(cfg)
	for pattern, rule := range map[string]gate.Rule{
		"/public": gate.Public, "/user": gate.User, "/operator": gate.Operator, "/monitor": gate.Monitor,
		"/cluster": gate.Cluster(access.Describe), "/topics/{name}": gate.Topic(access.Read, "name"), "/misspelt/{name}": gate.Topic(access.Read, "nam"),
	} {
		g.HandleFunc(pattern, rule, func(http.ResponseWriter, *http.Request) {})
	}
	return g
}

// status sends a request as if to loopback. headers alternate names and values.
func status(g *gate.Router, method, url string, headers ...string) int {
	ctx := context.WithValue(context.Background(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r, w := httptest.NewRequestWithContext(ctx, method, url, nil), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	g.ServeHTTP(w, r)
	return w.Code
}

func statuses(g *gate.Router, authorization string) string {
	var all []int
	for _, path := range []string{"/public", "/user", "/topics/a", "/topics/b", "/misspelt/a", "/cluster", "/monitor", "/operator"} {
		all = append(all, status(g, "GET", path, "Authorization", authorization))
	}
	return fmt.Sprint(all)
}

const unauthenticated = "[200 401 401 401 401 401 401 401]"

func TestEachRuleAdmitsItsOwn(t *testing.T) {
	users := gatetest.New(t)
	g := router(gate.Config{Access: users.Registry})
	ann := users.Add("ann", access.Read, "a")
	for authorization, want := range map[string]string{
		"": unauthenticated, "Bearer": unauthenticated, "Bearer x": unauthenticated, "Basic Og==": unauthenticated, gatetest.Basic("ann", "guess"): unauthenticated,
		ann:                                 "[200 200 200 403 403 403 403 403]",
		users.Add("bob", access.Write, "a"): "[200 200 403 403 403 403 403 403]",
		users.Add(access.Admin, access.Read, "a"): "[200 200 200 200 403 200 200 200]",
	} {
		if got := statuses(g, authorization); got != want {
			t.Errorf("%q got %s, want %s", authorization, got, want)
		}
	}
}

func TestMonitorsTokenOpensMetricsOnly(t *testing.T) {
	g := router(gate.Config{Token: "all", MonitorToken: "some"})
	for authorization, want := range map[string]string{
		"": unauthenticated, "Bearer ": unauthenticated, "Bearer al": unauthenticated,
		"Bearer some":              "[200 403 403 403 403 403 200 403]",
		"bearer all":               "[200 200 200 200 403 200 200 200]",
		gatetest.Basic("x", "all"): "[200 200 200 200 403 200 200 200]",
	} {
		if got := statuses(g, authorization); got != want {
			t.Errorf("%q got %s, want %s", authorization, got, want)
		}
	}
	if got := statuses(router(gate.Config{MonitorToken: "some"}), "Bearer "); got != unauthenticated {
		t.Errorf("with no operator's token, an empty one got %s", got)
	}
}

func TestTokenWorksOnAnyBrokerUntilItExpires(t *testing.T) {
	users := gatetest.New(t)
	users.Add("ann", access.Read, "a")
	token, err := router(gate.Config{Access: users.Registry}).Issue(httptest.NewRequest("POST", "/", nil), "ann", gatetest.Password, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	for later, want := range map[time.Duration]int{0: 200, 61 * time.Minute: 401} {
		other := router(gate.Config{Access: users.Registry, Now: func() time.Time { return time.Now().Add(later) }})
		if got := status(other, "GET", "/topics/a", "Authorization", "Bearer "+token); got != want {
			t.Errorf("after %v: %d, want %d", later, got, want)
		}
	}
}

func TestOtherSitesCannotUseABrowser(t *testing.T) {
	g := router(gate.Config{})
	for _, c := range []struct {
		want        int
		method, url string
		headers     []string
	}{
		{200, "POST", "http://127.0.0.1:8080/user", nil},
		{200, "POST", "http://[::1]:8080/user", nil},
		{200, "POST", "http://localhost:8080/user", []string{"Sec-Fetch-Site", "same-origin", "Origin", "http://localhost:8080"}},
		{200, "GET", "http://localhost:8080/user", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}},
		{403, "POST", "http://localhost:8080/user", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}},
		{403, "GET", "http://localhost:8080/user", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "image"}},
		{403, "GET", "http://localhost:8080/user", []string{"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "empty"}},
		{403, "POST", "http://localhost:8080/user", []string{"Origin", "http://evil.example"}},
		{403, "GET", "http://evil.example:8080/user", []string{"Sec-Fetch-Site", "same-origin"}},
		{403, "GET", "http://localhost.evil.example/user", nil},
	} {
		if got := status(g, c.method, c.url, c.headers...); got != c.want {
			t.Errorf("%s %s %v got %d, want %d", c.method, c.url, c.headers, got, c.want)
		}
	}
}

func TestRouteWithoutARuleCannotBeAdded(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was added")
		}
	}()
	gate.New(gate.Config{}).Handle("/new", gate.Rule{}, http.NotFoundHandler())
}
