package security

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
)

const (
	// secret is a topic that only the admin may know of.
	secret       = "whereabouts"
	secretField  = "latitude"
	secretSchema = `{"schema":"{\"type\":\"fixed\",\"name\":\"` + secretField + `\",\"size\":8}"}`
)

// A web is a secured cluster, as an HTTP client sees it. A caller is given as
// the value of an Authorization header.
type web struct {
	*harness.Cluster
	t     *testing.T
	admin string
	// transport has no credentials of its own, and follows no redirect.
	transport *http.Transport
}

func startWeb(t *testing.T, o harness.Options) web {
	o.Secure = true
	c := harness.Start(t, o)
	security := c.Info().Security
	w := web{c, t, gatetest.Basic(security.User, security.Password), &http.Transport{MaxIdleConnsPerHost: 32, DialTLSContext: login.DialTLS(security.CA)}}
	t.Cleanup(w.transport.CloseIdleConnections)
	return w
}

func (w web) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w web) setPassword(user, password string) {
	cmd := w.Command("user", "set", user)
	cmd.Stdin = strings.NewReader(password)
	harness.Output(w.t, cmd)
}

// addUser makes a user who may read a topic, and waits until the front's broker knows.
func (w web) addUser(user, topic string) string {
	w.Run("acl", "allow", user, "read", "--topic", topic)
	w.setPassword(user, gatetest.Password)
	who := gatetest.Basic(user, gatetest.Password)
	harness.Eventually(w.t, func() error { return w.expect(http.StatusOK, who, "GET", w.Info().Iceberg+"/v1/config") })
	return who
}

func (w web) token(who string) string {
	var issued struct {
		Token string `json:"access_token"`
	}
	w.getJSON(who, "POST", w.Info().Iceberg+"/v1/oauth/tokens", "grant_type=client_credentials", &issued)
	return "Bearer " + issued.Token
}

func (w web) ask(who, method, url, body string) (status int, _ string) {
	ctx, cancel := context.WithTimeout(w.t.Context(), harness.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	w.must(err)
	if who != "" {
		request.Header.Set("Authorization", who)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // which only the token route looks at
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (w web) expect(want int, who, method, url string) error {
	if status, body := w.ask(who, method, url, ""); status != want {
		return fmt.Errorf("%s %s gives %d, want %d: %.300s", method, url, status, want, body)
	}
	return nil
}

func (w web) getJSON(who, method, url, body string, into any) {
	w.t.Helper()
	status, text := w.ask(who, method, url, body)
	if status != http.StatusOK {
		w.t.Fatalf("%s %s: %d %s", method, url, status, text)
	}
	w.must(json.Unmarshal([]byte(text), into))
}
