package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/serde"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	latestVersion = -1
	// maxReferences is what a registry lets one schema need.
	maxReferences = 256
)

// Registry returns a client of the broker's schema registry.
func (r Routes) Registry() (*sr.Client, error) {
	return sr.NewClient(sr.URLs(r.URL), sr.HTTPClient(&http.Client{Transport: r.HTTP.Transport, Timeout: requestTimeout}))
}

func (b Brokers) registry(ctx context.Context) (*sr.Client, error) {
	routes, err := b.Routes(ctx)
	if err != nil {
		return nil, err
	}
	return routes.Registry()
}

// registryError puts a registry's refusal into its own words.
func registryError(err error) error {
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok && refusal.Message != "" {
		return errors.New(refusal.Message)
	}
	return err
}

func codecOf(ctx context.Context, registry *sr.Client, schema sr.Schema, message string) (serde.Codec, error) {
	var references []shred.Reference
	var seen []string
	// Each comes after those that it uses.
	var fetch func(sr.Schema) error
	fetch = func(user sr.Schema) error {
		for _, r := range user.References {
			if slices.Contains(seen, r.Name) || len(seen) >= maxReferences {
				continue
			}
			seen = append(seen, r.Name)
			used, err := registry.SchemaByVersion(sr.WithParams(ctx, sr.ShowDeleted), r.Subject, r.Version)
			if err != nil {
				return fmt.Errorf("reference %s: %w", r.Name, err)
			}
			if err := fetch(used.Schema); err != nil {
				return err
			}
			references = append(references, shred.Reference{Name: r.Name, Text: used.Schema.Schema})
		}
		return nil
	}
	if err := fetch(schema); err != nil {
		return nil, err
	}
	return serde.New(shred.Type(schema.Type.String()), schema.Schema, references, message)
}
