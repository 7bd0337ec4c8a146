package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var errNoTable = errors.New("no such table")

// topicPattern matches what could be a topic's exact name.
var topicPattern = regexp.MustCompile(`^[a-zA-Z0-9._-]*[a-zA-Z0-9_-][a-zA-Z0-9._-]*$`)

// A catalog is a client of the Iceberg REST catalog.
type catalog struct {
	url    string
	reader *snapshot.Reader // set by the first table that needs the store
}

// A table is one load of a table, for one statement.
type table struct {
	namespace, name string
	metadata        iceberg.Metadata
	settings        map[string]string
	columns         fields
	reader          *snapshot.Reader

	scans []filter // one for each time that the statement reads it
	paths []string // of its files, once they are fetched
}

func (t *table) sqlName() string { return t.namespace + "." + quoteName(t.name) }

// loadTables loads every table that a statement may mean. A column that is
// named like a topic costs a needless load, but no file.
func (s *Session) loadTables(ctx context.Context, statement string) ([]*table, error) {
	var indirect string
	err := s.conn.QueryRowContext(ctx, `SELECT coalesce(string_agg(sql, ' '), '') FROM (
		SELECT sql FROM duckdb_views() WHERE NOT internal
		UNION ALL SELECT macro_definition FROM duckdb_functions() WHERE NOT internal)`).Scan(&indirect)
	if err != nil {
		return nil, err
	}
	listed, err := s.catalog.list(ctx)
	if err != nil {
		return nil, err
	}
	var tables []*table
	words := append(tokens(statement), tokens(indirect)...)
	for i, word := range words {
		name, quoted := unquote(word, `"`)
		if !quoted {
			name = strings.ToLower(name)
		}
		t := &table{namespace: "live", name: name}
		if i >= 2 && words[i-1] == "." && strings.EqualFold(strings.Trim(words[i-2], `"`), "tables") {
			t.namespace = "tables"
		}
		known := slices.ContainsFunc(tables, func(other *table) bool { return other.sqlName() == t.sqlName() })
		if !known && (slices.Contains(listed, name) || quoted && topicPattern.MatchString(name)) {
			tables = append(tables, t)
		}
	}
	var loads errgroup.Group
	loads.SetLimit(requestsAtOnce)
	for i, t := range tables {
		loads.Go(func() error {
			err := s.catalog.load(ctx, t)
			if errors.Is(err, errNoTable) {
				tables[i], err = nil, nil // if it was meant as a table, DuckDB will say so
			}
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	tables = slices.DeleteFunc(tables, func(t *table) bool { return t == nil })
	for _, t := range tables {
		if t.reader, err = s.catalog.store(ctx, t); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

func (c *catalog) list(ctx context.Context) (names []string, _ error) {
	var answer struct{ Identifiers []struct{ Name string } }
	err := c.get(ctx, "/v1/namespaces/live/tables", &answer)
	for _, id := range answer.Identifiers {
		names = append(names, id.Name)
	}
	return names, err
}

func (c *catalog) load(ctx context.Context, t *table) error {
	var answer struct {
		Metadata iceberg.Metadata
		Config   map[string]string
	}
	if err := c.get(ctx, "/v1/namespaces/"+t.namespace+"/tables/"+url.PathEscape(t.name), &answer); err != nil {
		return fmt.Errorf("loading %s.%s: %w", t.namespace, t.name, err)
	}
	t.metadata, t.settings = answer.Metadata, answer.Config
	for _, raw := range t.metadata.Schemas {
		var schema dataType
		if err := json.Unmarshal(raw, &schema); err != nil {
			return fmt.Errorf("the schema of %s.%s: %w", t.namespace, t.name, err)
		}
		if schema.SchemaID == t.metadata.SchemaID {
			t.columns = schema.Fields
		}
	}
	return nil
}

// store opens the bucket with the settings that came with a table.
func (c *catalog) store(ctx context.Context, t *table) (*snapshot.Reader, error) {
	if c.reader != nil {
		return c.reader, nil
	}
	bucket, _, _ := strings.Cut(strings.TrimPrefix(t.metadata.Location, "s3://"), "/")
	store, err := objstore.NewS3(ctx, objstore.S3Config{
		Endpoints: strings.Fields(t.settings["s3.endpoint"]), Bucket: bucket, Region: t.settings["s3.region"],
		AccessKey: t.settings["s3.access-key-id"], SecretKey: t.settings["s3.secret-access-key"],
	})
	if err == nil {
		c.reader = &snapshot.Reader{Store: store, Bucket: iceberg.Bucket(bucket)}
	}
	return c.reader, err
}

func (c *catalog) get(ctx context.Context, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("cannot reach the Iceberg catalog; is the cluster running? %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(into)
	}
	var failure struct {
		Error struct{ Type, Message string }
	}
	_ = json.NewDecoder(response.Body).Decode(&failure) // a proxy's answer has only its status
	if failure.Error.Type == "NoSuchTableException" {
		return errNoTable
	}
	return fmt.Errorf("%s: %s", response.Status, failure.Error.Message)
}
