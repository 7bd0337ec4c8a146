package cutoff

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnUnansweredSilenceCastsDoubtAndOnlyForAWhile(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		silence        time.Duration
		unanswered     bool
		handshakes     uint32
		doubted, clear time.Duration // since the start
	}{
		"a client that reads nothing": {silence: 20 * s, clear: 10 * s},
		"a hiccup":                    {silence: 2 * s, unanswered: true, clear: 4 * s},
		"a cut":                       {silence: 14 * s, unanswered: true, doubted: 52 * s, clear: 60 * s},
		"a long cut":                  {silence: 110 * s, unanswered: true, doubted: 230 * s, clear: 241 * s},
		"one lost handshake":          {handshakes: 1},
		"a cut in the handshake":      {handshakes: 2, doubted: s, clear: 30 * s},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				w := begin(func() (reading, bool) {
					r := reading{handshakes: c.handshakes}
					if since := time.Since(start); since <= c.silence {
						r.silent, r.unanswered = since, c.unanswered
					}
					return r, true
				})
				time.Sleep(c.doubted)
				if since := w.HeldSince(time.Now()); c.doubted > 0 && (since.IsZero() || since.After(start)) {
					t.Errorf("after %v a request dates from %v", c.doubted, since)
				}
				time.Sleep(c.clear - c.doubted)
				if !w.HeldSince(time.Now()).IsZero() {
					t.Errorf("after %v a request is in doubt", c.clear)
				}
			})
		})
	}
}
