package undelete

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestRightsOnOneNameReachNoOtherDeletedTopic(t *testing.T) {
	w, users := tabletest.New(t, time.Hour), gatetest.New(t)
	mine, theirs := w.Create("mine", 1), w.Create("theirs", 1)
	w.Must(w.Topics.Delete(t.Context(), mine.ID))
	w.Must(w.Topics.Delete(t.Context(), theirs.ID))
	routes := gate.New(gate.Config{Access: users.Registry})
	Mount(routes, Config{
		Topics: w.Topics, AwaitTranscript: func(context.Context) error { return nil }, HeldUp: func(*http.Request) (bool, error) { return false, nil },
	})
	owner, deleter, creator := users.Add("owner", access.All, "mine"), users.Add("deleter", access.Delete, "mine"), users.Add("creator", access.Create, "mine")
	own, borrowed := "/mine/"+mine.ID.String(), "/mine/"+theirs.ID.String()
	for _, c := range [][4]string{
		{owner, "GET", "", mine.ID.String()},
		{owner, "POST", borrowed + "/undelete", "status 404"},
		{owner, "DELETE", borrowed, "status 404"},
		{owner, "DELETE", "/mine/nonsense", "status 404"},
		{deleter, "POST", own + "/undelete", "status 403"},
		{creator, "POST", own + "/undelete", "status 403"},
		{creator, "DELETE", own, "status 403"},
		{owner, "POST", own + "/undelete", "status 204"},
		{owner, "POST", own + "/undelete", "status 204"},
		{owner, "DELETE", own, "status 404"},
	} {
		request, reply := httptest.NewRequestWithContext(t.Context(), c[1], Path+c[2], nil), httptest.NewRecorder()
		request.Header.Set("Authorization", c[0])
		routes.ServeHTTP(reply, request)
		if got := fmt.Sprintln("status", reply.Code, reply.Body); !strings.Contains(got, c[3]) || strings.Contains(got, "theirs") {
			t.Errorf("%s %s got %s, want %s", c[1], c[2], got, c[3])
		}
	}
	if set := w.Topics.Current(); set.ByID(mine.ID) == nil || set.DeletedByID(theirs.ID) == nil {
		t.Errorf("%v exist, and %v are deleted", set.All(), set.Deleted())
	}
}
