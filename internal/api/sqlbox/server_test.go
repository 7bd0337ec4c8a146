package sqlbox

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestWhereTheKernelCannotHoldAQueryThePageSaysWhy(t *testing.T) {
	broker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"user": "eve"}`) }))
	defer broker.Close()
	s := &server{Config: Config{Broker: broker.URL}, off: errors.New("there is no Landlock")}
	_, status, err := s.serve(httptest.NewRequest(http.MethodPost, "/query", strings.NewReader(`{"sql": "SELECT 1"}`)))
	if status != http.StatusNotImplemented || !errors.Is(err, s.off) {
		t.Errorf("got %d: %v", status, err)
	}
}
