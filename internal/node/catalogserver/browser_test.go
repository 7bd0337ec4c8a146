package catalogserver

import (
	"net/http"
	"testing"
)

func TestNeitherPortAnswersAPage(t *testing.T) {
	c := startCluster(t, 1)
	cfg := c.members[0].Config
	status := func(method, url, host string, headers ...string) int {
		request, _ := http.NewRequestWithContext(t.Context(), method, url, nil)
		request.Host = host
		for i := 0; i < len(headers); i += 2 {
			request.Header.Set(headers[i], headers[i+1])
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		return response.StatusCode
	}
	peers, clients := "http://"+cfg.Members[cfg.Name], "http://"+cfg.Listen
	for _, route := range []struct{ method, url string }{
		{"POST", peers + copyPath}, {"POST", peers + "/raft"}, {"GET", peers + "/members"}, {"GET", clients + "/metrics"}, {"GET", clients + "/debug/vars"},
	} {
		for page, got := range map[string]int{
			"that has rebound its name": status(route.method, route.url, "other.test"),
			"of another site":           status(route.method, route.url, "", "Origin", "http://other.test", "Sec-Fetch-Site", "cross-site"),
		} {
			if got != http.StatusForbidden {
				t.Errorf("%s from a page %s gave %d", route.url, page, got)
			}
		}
	}
	if got := status("GET", clients+"/metrics", ""); got != http.StatusOK {
		t.Errorf("a monitor got %d", got)
	}
}
