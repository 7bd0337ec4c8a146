package s3

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Mode is whether a node works at all.
type Mode string

// The modes. A node starts in ModeServe.
const (
	ModeServe Mode = "serve"
	ModeHang  Mode = "hang" // requests wait, and go on when the mode changes
	ModeFail  Mode = "fail" // every request gets a 503
)

// conditions are the settings that can change while a node runs.
type conditions struct {
	seed uint64

	mu      sync.Mutex
	rand    *rand.Rand
	profile Profile
	mode    Mode
	changed chan struct{} // closed when mode changes

	delay   time.Duration // of the way from clients to this node
	service time.Duration // that each request takes of the node's capacity
	free    time.Time     // when it will have served all that have arrived
}

func (c *conditions) wayIn() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.delay
}

// queue returns how long a request that arrives now waits for those before it.
// It keeps its place even if its client leaves.
func (c *conditions) queue(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.free.Before(now) {
		c.free = now
	}
	c.free = c.free.Add(c.service)
	return c.free.Sub(now)
}

func (c *conditions) draw(client string, now time.Time) Fate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.profile.For(c.seed, client, now).Draw(c.rand)
}

// admit waits out ModeHang, and reports whether the request may be served.
func (c *conditions) admit(ctx context.Context) bool {
	for {
		c.mu.Lock()
		mode, changed := c.mode, c.changed
		c.mu.Unlock()
		if mode != ModeHang {
			return mode == ModeServe
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// SetProfile applies to the requests that arrive after it.
func (s *Server) SetProfile(name string) error {
	profile, err := ProfileNamed(name)
	if err != nil {
		return err
	}
	s.conditions.mu.Lock()
	defer s.conditions.mu.Unlock()
	s.conditions.profile = profile
	return nil
}

// SetMode applies to the requests that arrive after it, and to those that hang.
func (s *Server) SetMode(mode Mode) error {
	if mode != ModeServe && mode != ModeHang && mode != ModeFail {
		return fmt.Errorf("no store mode is named %q: choose serve, hang or fail", mode)
	}
	c := &s.conditions
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.changed)
	c.mode, c.changed = mode, make(chan struct{})
	return nil
}

// SetDelay makes the node a slow endpoint: it holds up the requests that clients
// send to it, but not those that other nodes pass on. The delay is as "200ms", or "0".
func (s *Server) SetDelay(delay string) error {
	d, err := time.ParseDuration(delay)
	if err != nil || d < 0 || d > timeout {
		return fmt.Errorf("%q is not a delay from 0 to %v", delay, timeout)
	}
	s.conditions.mu.Lock()
	defer s.conditions.mu.Unlock()
	s.conditions.delay = d
	return nil
}

// SetRate makes the node serve so many requests a second, in order. "0" lifts the limit,
// and those that are waiting still wait.
func (s *Server) SetRate(perSecond string) error {
	n, err := strconv.Atoi(perSecond)
	if err != nil || n < 0 {
		return fmt.Errorf("%q is not a number of requests a second", perSecond)
	}
	c := &s.conditions
	c.mu.Lock()
	defer c.mu.Unlock()
	if n == 0 {
		c.service = 0
		c.free = time.Time{}
	} else {
		c.service = time.Second / time.Duration(n)
	}
	return nil
}

// ControlRoutes are for the node's admin port. Each answers with the profile and the mode.
func (s *Server) ControlRoutes() map[string]http.HandlerFunc {
	show := func(w http.ResponseWriter, _ *http.Request) {
		s.conditions.mu.Lock()
		profile, mode := s.conditions.profile.Name, s.conditions.mode
		s.conditions.mu.Unlock()
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, "{\"profile\": %q, \"mode\": %q}\n", profile, mode)
	}
	change := func(set func(string) error) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if err := set(r.PathValue("name")); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			s.cfg.Logger.Info("store conditions changed", "by", r.URL.Path)
			show(w, r)
		}
	}
	return map[string]http.HandlerFunc{
		"GET /store/{$}":             show,
		"POST /store/profile/{name}": change(s.SetProfile),
		"POST /store/delay/{name}":   change(s.SetDelay),
		"POST /store/rate/{name}":    change(s.SetRate),
		"POST /store/mode/{name}":    change(func(name string) error { return s.SetMode(Mode(name)) }),
	}
}

// Control changes one running store node, until it restarts.
type Control struct {
	Admin string       // URL of the node's admin port
	HTTP  *http.Client // nil for an open port
}

// SetProfile calls the node's SetProfile.
func (c Control) SetProfile(ctx context.Context, name string) error {
	return c.post(ctx, "/store/profile/"+name)
}

// SetMode calls the node's SetMode.
func (c Control) SetMode(ctx context.Context, mode Mode) error {
	return c.post(ctx, "/store/mode/"+string(mode))
}

func (c Control) post(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Admin+path, nil)
	if err != nil {
		return err
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // only for the message
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s: %s", c.Admin, path, strings.TrimSpace(string(body)))
	}
	return nil
}
