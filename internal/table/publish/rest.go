package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

// REST is a Target that speaks Iceberg's REST API.
type REST struct {
	URL, Warehouse string
	Namespace      string // with dots between its levels
	// Token is a bearer token. Without one, OAuth gets them, if it is set.
	Token string
	OAuth *clientcredentials.Config
	// Recreate drops a table and registers it again, in place of overwriting it.
	Recreate bool

	base   atomic.Pointer[string] // of the routes, with the server's prefix
	bearer atomic.Pointer[oauth2.Token]
}

// Kind implements Target.
func (*REST) Kind() string { return "rest" }

// Get implements Target.
func (c *REST) Get(ctx context.Context, table string) (*Entry, error) {
	var loaded struct {
		Metadata string `json:"metadata-location"`
	}
	err := c.call(ctx, http.MethodGet, c.tablePath(table)+"?snapshots=refs", nil, &loaded)
	if hasStatus(err, http.StatusNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("loading %s: %w", table, err)
	}
	return &Entry{Metadata: loaded.Metadata}, nil
}

// Set implements Target.
func (c *REST) Set(ctx context.Context, table string, old *Entry, p Pointer) error {
	if old != nil && c.Recreate {
		if err := c.Remove(ctx, table); err != nil {
			return err
		}
	}
	request := map[string]any{"name": table, "metadata-location": p.Metadata}
	overwrites := old != nil && !c.Recreate
	if overwrites {
		request["overwrite"] = true
	}
	// Some catalogs would do without, but their namespace then vanishes with its last table.
	var unmade error
	if old == nil {
		unmade = c.call(ctx, http.MethodPost, "/namespaces", map[string]any{"namespace": strings.Split(c.Namespace, ".")}, nil)
	}
	err := c.call(ctx, http.MethodPost, c.namespacePath()+"/register", request, nil)
	if hasStatus(err, http.StatusNotFound) && unmade != nil {
		return fmt.Errorf("registering %s: %w; making its namespace: %w", table, err, unmade)
	}
	if err == nil {
		return nil
	}
	if overwrites && (hasStatus(err, http.StatusConflict) || strings.Contains(err.Error(), "overwrite")) {
		return fmt.Errorf("overwriting %s: %w; if the catalog cannot do that, see --publish-recreate", table, err)
	}
	return fmt.Errorf("registering %s: %w", table, err)
}

// Remove implements Target. Some catalogs purge unless they are told not to.
func (c *REST) Remove(ctx context.Context, table string) error {
	err := c.call(ctx, http.MethodDelete, c.tablePath(table)+"?purgeRequested=false", nil, nil)
	if err != nil && !hasStatus(err, http.StatusNotFound) {
		return fmt.Errorf("dropping %s: %w", table, err)
	}
	return nil
}

func (c *REST) namespacePath() string {
	return "/namespaces/" + url.PathEscape(strings.ReplaceAll(c.Namespace, ".", "\x1f"))
}

func (c *REST) tablePath(table string) string {
	return c.namespacePath() + "/tables/" + url.PathEscape(table)
}

func (c *REST) call(ctx context.Context, method, path string, body, reply any) error {
	if c.base.Load() == nil {
		if err := c.configure(ctx); err != nil {
			return fmt.Errorf("reading the catalog's settings: %v", err) // its status says nothing of a table
		}
	}
	return c.send(ctx, method, *c.base.Load()+path, body, reply)
}

func (c *REST) configure(ctx context.Context) error {
	var settings struct{ Defaults, Overrides struct{ Prefix string } }
	base := strings.TrimSuffix(c.URL, "/") + "/v1"
	address := base + "/config"
	if c.Warehouse != "" {
		address += "?warehouse=" + url.QueryEscape(c.Warehouse)
	}
	if err := c.send(ctx, http.MethodGet, address, nil, &settings); err != nil {
		return err
	}
	if prefix := cmp.Or(settings.Overrides.Prefix, settings.Defaults.Prefix); prefix != "" {
		base += "/" + prefix
	}
	c.base.Store(&base)
	return nil
}

func (c *REST) send(ctx context.Context, method, address string, body, reply any) error {
	err := exchange(ctx, method, address, body, reply, c.authorize)
	const tokenExpired = 419 // in Iceberg's specification
	if hasStatus(err, http.StatusUnauthorized) || hasStatus(err, tokenExpired) {
		c.bearer.Store(nil)
	}
	return err
}

func (c *REST) authorize(r *http.Request, _ []byte) (err error) {
	if c.Token != "" {
		r.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if c.Token != "" || c.OAuth == nil {
		return nil
	}
	token := c.bearer.Load()
	if !token.Valid() {
		if token, err = c.OAuth.Token(r.Context()); err != nil {
			return errors.Join(errors.New("logging in with TARN_PUBLISH_CREDENTIAL"), err)
		}
		c.bearer.Store(token)
	}
	token.SetAuthHeader(r)
	return nil
}
