package objstore

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

// stalledName returns a store in which the first GET of "log/a.0" hangs, and what the GETs since have asked for.
func stalledName(t *testing.T, copies map[string]string) (_ *S3, asked func() []string) {
	var mu sync.Mutex
	var names []string
	var arm func()
	s, armed := meddler(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		mu.Lock()
		names = append(names, r.URL.Path[strings.Index(r.URL.Path, "log/"):])
		first := len(names) == 1
		mu.Unlock()
		arm()
		if first {
			<-r.Context().Done()
			return
		}
		store.ServeHTTP(w, r)
	})
	arm = func() { armed.Store(true) }
	for name, data := range copies {
		mustPut(t, s, name, []byte(data))
	}
	s.hedger.policy.maxHedges = 1
	arm()
	return s, func() []string {
		mu.Lock()
		defer mu.Unlock()
		return names
	}
}

func TestALateGetTurnsToAnotherCopy(t *testing.T) {
	for name, c := range map[string]struct {
		copies      map[string]string
		want, asked string
	}{
		"that has the bytes": {map[string]string{"log/a.0": "named", "log/a.1": "other"}, "the", "log/a.0 log/a.1"},
		"that is missing":    {map[string]string{"log/a.0": "named"}, "ame", "log/a.0 log/a.1 log/a.0"},
		"that is short":      {map[string]string{"log/a.0": "named", "log/a.1": "ot"}, "ame", "log/a.0 log/a.1 log/a.0"},
		"that is empty":      {map[string]string{"log/a.0": "named", "log/a.1": ""}, "ame", "log/a.0 log/a.1 log/a.0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, asked := stalledName(t, c.copies)
			ctx := OrCopies(t.Context(), func(string) []string { return []string{"log/a.1", "log/a.2"} })
			got, err := s.Get(ctx, "log/a.0", Range{Offset: 1, Length: 3})
			if requests := strings.Join(asked(), " "); err != nil || string(got) != c.want || requests != c.asked {
				t.Errorf("got %q from %s: %v", got, requests, err)
			}
		})
	}
}

func TestAStandInLiesOnAnotherEndpoint(t *testing.T) {
	name, beside, apart := homedAt(0, 4), homedAt(0, 4), homedAt(1, 4)
	ctx := OrCopies(t.Context(), func(string) []string { return []string{beside, apart} })
	if got := withStandIn(ctx, name, 4).standIn; got != apart {
		t.Errorf("the stand-in is %q, want %q", got, apart)
	}
}
