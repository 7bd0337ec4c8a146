package objstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// refusingStore refuses the name a with this code, in its first reply.
func refusingStore(t *testing.T, code string) *S3 {
	var requests atomic.Int32
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		result := "<Deleted><Key>a</Key></Deleted>"
		if requests.Add(1) == 1 {
			result = "<Error><Key>a</Key><Code>" + code + "</Code></Error>"
		}
		fmt.Fprint(w, "<DeleteResult>"+result+"</DeleteResult>")
	}))
	t.Cleanup(store.Close)
	s := dial(t, store.URL)
	s.hedger.policy.maxHedges = 0
	return s
}

func TestADeniedDeletionIsNotRepeated(t *testing.T) {
	if err := refusingStore(t, "AccessDenied").Delete(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyThrottlingSlowsDeletions(t *testing.T) {
	for code, want := range map[string]int{"SlowDown": pacedNames, "InternalError": maxDeleteNames} {
		s := refusingStore(t, code)
		if err := s.Delete(t.Context(), "a"); err != nil {
			t.Fatal(err)
		}
		if got, err := s.deletions.admit(t.Context(), 5000); got != want || err != nil {
			t.Errorf("after %s, %d names go at once, and not %d: %v", code, got, want, err)
		}
	}
}

func TestPacedDeletionsLeaveRoomForSegmentsAndThePaceEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace deletePace
		pace.note("SlowDown")
		sent := 0
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			n, err := pace.admit(t.Context(), 5000)
			if err != nil {
				t.Fatal(err)
			}
			sent += n
		}
		// The peak needs 1,000 deletions a second, of S3's 3,500 writes.
		if sent < 10_000 || sent > 17_500 {
			t.Errorf("%d names are sent in ten seconds", sent)
		}
		time.Sleep(pacedFor)
		if n, _ := pace.admit(t.Context(), 5000); n != maxDeleteNames {
			t.Errorf("long after the throttling, %d names go at once", n)
		}
	})
}
