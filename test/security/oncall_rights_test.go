package security

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// beginPost returns once a request has been admitted and its handler waits for the body. finish sends that.
func (w web) beginPost(who, url string) (finish func(body string) (status int)) {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodPost, url, reader)
	w.must(err)
	request.Header.Set("Authorization", who)
	request.Header.Set("Expect", "100-continue")
	transport := w.transport.Clone()
	transport.ExpectContinueTimeout = harness.Timeout
	w.t.Cleanup(transport.CloseIdleConnections)
	answered := make(chan int, 1)
	go func() {
		response, err := transport.RoundTrip(request)
		if err != nil {
			answered <- 0
			return
		}
		response.Body.Close()
		answered <- response.StatusCode
	}()
	_, err = io.WriteString(writer, " ")
	w.must(err)
	return func(body string) int {
		_, _ = io.WriteString(writer, body) // the broker may have given up on it
		writer.Close()
		return <-answered
	}
}

func TestTheRoutesForOperatorsHeedARevokedRight(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := startWeb(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	base := w.Info().Role(up.Broker)[0].HTTP
	const topicPath = "/console/api/topics/wages"
	w.CreateTopic("wages", 1)
	producer := w.Client(kgo.DefaultProduceTopic("wages"))
	produce := func() error { return producer.ProduceSync(t.Context(), kgo.StringRecord("salary")).FirstErr() }
	w.must(produce())
	w.getJSON(w.admin, "POST", base+"/subjects/wages-key/versions", `{"schema": "\"string\""}`, &struct{}{})
	harness.Eventually(t, func() error { return w.Command("group", "reset", "payroll", "-t", "wages", "--to", "start").Run() })
	var shown struct{ ID string }
	w.getJSON(w.admin, "GET", base+topicPath+"/settings", "", &shown)

	ann := w.addUser("ann", "other")
	resources := []string{"--topic", "wages", "--group", "payroll", "--the-cluster"}
	w.Run(append([]string{"acl", "allow", "ann", "all"}, resources...)...)
	tells := map[string]string{
		"/groups": "payroll", "/groups/describe?group=payroll": `"lag"`, "/top": "wages", "/audit": "wages",
		"/console/api/subjects": "wages-key", "/console/api/subject?name=wages-key": "string",
		topicPath + "/settings": "retention.ms", topicPath + "/browse": "salary",
	}
	for path, secret := range tells {
		harness.Eventually(t, func() error {
			w.must(produce()) // rates are of the last few seconds
			if status, body := w.ask(ann, "GET", base+path, ""); status != http.StatusOK || !strings.Contains(body, secret) {
				return fmt.Errorf("with the right, %s gives %d: %.300s", path, status, body)
			}
			return nil
		})
	}

	changes := map[string]string{
		"/groups/reset":           `{"group": "payroll", "to": "end"}`,
		topicPath + "/settings":   fmt.Sprintf(`{"id": %q, "setting": "retention.ms", "value": "987654321"}`, shown.ID),
		topicPath + "/partitions": fmt.Sprintf(`{"id": %q, "partitions": 7}`, shown.ID),
	}
	begun := map[string]func(string) int{}
	for path := range changes {
		begun[path] = w.beginPost(ann, base+path)
	}
	w.Run(append([]string{"acl", "deny", "ann", "all"}, resources...)...)
	for path, body := range changes {
		if status := begun[path](body); status == http.StatusOK {
			t.Errorf("a POST to %s that began before the revocation succeeds", path)
		}
	}
	for path, secret := range tells {
		w.must(produce())
		if _, body := w.ask(ann, "GET", base+path, ""); strings.Contains(body, secret) && !strings.Contains(path, secret) {
			t.Errorf("without the right, %s gives %.300s", path, body)
		}
	}

	var settings struct {
		Partitions int
		Settings   []struct{ Value string }
	}
	var group struct{ Partitions []struct{ Committed int64 } }
	w.getJSON(w.admin, "GET", base+topicPath+"/settings", "", &settings)
	w.getJSON(w.admin, "GET", base+"/groups/describe?group=payroll", "", &group)
	if settings.Partitions != 1 || strings.Contains(fmt.Sprint(settings), "987654321") || group.Partitions[0].Committed != 0 {
		t.Errorf("a refused change was made: %+v, %+v", settings, group)
	}
	// The same requests are good for one who has the rights.
	for path, body := range changes {
		harness.Eventually(t, func() error {
			if status, text := w.ask(w.admin, "POST", base+path, body); status != http.StatusOK && !strings.Contains(text, "has 7") {
				return fmt.Errorf("%s gives %d: %s", path, status, text)
			}
			return nil
		})
	}
}
