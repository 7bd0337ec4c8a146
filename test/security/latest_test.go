package security

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// linkOf returns the list of a table of latest, as DuckDB is given it, once that has rows.
func (w web) linkOf(who, topic string) (link string) {
	harness.Eventually(w.t, func() error {
		request := must(http.NewRequestWithContext(w.t.Context(), "GET", w.Info().Iceberg+"/v1/namespaces/latest/tables/"+topic, nil))
		request.Header.Set("Authorization", who)
		request.Header.Set("User-Agent", "duckdb/v1.5.5")
		response, err := w.transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var table harness.Table
		if err := json.NewDecoder(response.Body).Decode(&table); err != nil || table.Metadata.Current() == nil {
			return fmt.Errorf("%s: no snapshot (%w)", response.Status, err)
		}
		if link = table.Metadata.Current().ListURL; !strings.HasPrefix(link, w.Info().Iceberg+"/v1/links/") {
			return fmt.Errorf("the list is %s", link)
		}
		return nil
	})
	return link
}

func TestLatestItsLinksAndErasureGiveNothingBeyondAUsersRights(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := startWeb(t, harness.Options{Compactors: 1, StoreProfile: "none"})
	for _, topic := range []string{"mine", "theirs"} {
		w.CreateTopic(topic, 1, "table.latest=true")
		check(t, w.Client().ProduceSync(t.Context(), &kgo.Record{Topic: topic, Key: []byte("k"), Value: []byte(`{"a":1}`)}).FirstErr())
	}
	front, theirs := w.Info().Iceberg, w.linkOf(w.admin, "theirs")
	passIn := func(link string) string { return strings.Split(link, "/")[6] }
	refuses := func(who, method, url string) error {
		status, body := w.ask(who, method, url, "")
		if status != http.StatusUnauthorized && status != http.StatusForbidden && status != http.StatusNotFound {
			return fmt.Errorf("%s %s gives %d: %.300s", method, url, status, body)
		}
		return nil
	}

	for name, revoke := range map[string]func(user string){
		"denied":  func(user string) { w.Run("acl", "deny", user, "read", "--topic", "mine") },
		"changed": func(user string) { w.setPassword(user, "another password") },
		"deleted": func(user string) { w.Run("user", "delete", user) },
	} {
		w.Run("acl", "allow", name, "delete", "--topic", "mine")
		w.Run("acl", "allow", name, "delete", "--topic", "theirs")
		who := w.addUser(name, "mine")
		mine := w.linkOf(who, "mine")
		check(t, w.expect(http.StatusOK, "", "GET", mine))
		check(t, w.expect(http.StatusOK, who, "GET", front+"/erasures/mine/scope"))

		// A pass is no login, and opens no other topic. Delete without Read searches and erases nothing.
		check(t, w.expect(http.StatusUnauthorized, "", "GET", strings.Replace(theirs, passIn(theirs), passIn(mine), 1)))
		check(t, w.expect(http.StatusUnauthorized, "Bearer "+passIn(mine), "GET", front+"/erasures/mine/scope"))
		check(t, w.expect(http.StatusUnauthorized, "", "GET", strings.Replace(mine, passIn(mine), strings.TrimPrefix(w.token(who), "Bearer "), 1)))
		check(t, refuses(who, "GET", front+"/v1/namespaces/latest/tables/theirs"))
		check(t, w.expect(http.StatusForbidden, who, "POST", front+"/erasures/theirs/search"))
		check(t, w.expect(http.StatusForbidden, who, "POST", front+"/erasures/theirs"))

		revoke(name)
		for _, broker := range w.Info().Role(up.Broker) {
			at := func(url string) string { return broker.HTTP + strings.TrimPrefix(url, front) }
			harness.Eventually(t, func() error { return refuses("", "GET", at(mine)) })
			check(t, refuses(who, "GET", at(front+"/v1/namespaces/latest/tables/mine")))
			check(t, refuses(who, "POST", at(front+"/erasures/mine/search")))
			check(t, refuses(who, "POST", at(front+"/erasures/mine")))
			check(t, w.expect(http.StatusOK, "", "GET", at(theirs)))
		}
	}
}
