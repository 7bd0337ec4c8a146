package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// schemaParameter says which schema a table's columns in Glue were made from.
const schemaParameter = "tarn_schema"

// Glue is a Target in the AWS Glue Data Catalog. Its five calls are made without the SDK's client: see journal/publishing-tables.md.
type Glue struct {
	URL, Database string
	Sign          func(r *http.Request, body []byte) error
}

// A glueInput is the part of a table that an update must repeat, or it is lost.
type glueInput struct {
	Name, TableType    string
	Description, Owner string `json:",omitempty"`
	Parameters         map[string]string
	StorageDescriptor  struct {
		Location string
		Columns  []glueColumn
	}
}

type glueTable struct {
	glueInput
	VersionID string `json:"VersionId"`
}

type glueColumn struct {
	Name, Type string
	Comment    string `json:",omitempty"`
}

// Kind implements Target.
func (*Glue) Kind() string { return "glue" }

// Get implements Target.
func (g *Glue) Get(ctx context.Context, table string) (*Entry, error) {
	var found struct{ Table glueTable }
	err := g.call(ctx, "GetTable", map[string]any{"DatabaseName": g.Database, "Name": table}, &found)
	if isException(err, "EntityNotFoundException") {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &Entry{Metadata: found.Table.Parameters["metadata_location"], glue: &found.Table}, nil
}

// Set implements Target.
func (g *Glue) Set(ctx context.Context, table string, old *Entry, p Pointer) error {
	input := glueInput{Name: table, TableType: "EXTERNAL_TABLE", Parameters: map[string]string{"table_type": "ICEBERG"}}
	if old != nil {
		input = old.glue.glueInput
		input.Parameters = maps.Clone(input.Parameters)
	}
	if err := input.pointTo(ctx, p); err != nil {
		return err
	}
	request := map[string]any{"DatabaseName": g.Database, "TableInput": input}
	if old != nil {
		request["VersionId"] = old.glue.VersionID
		request["SkipArchive"] = true // a version a minute would soon use up Glue's quota
		return g.call(ctx, "UpdateTable", request, nil)
	}

	err := g.call(ctx, "CreateTable", request, nil)
	if !isException(err, "EntityNotFoundException") {
		return err
	}
	err = g.call(ctx, "CreateDatabase", map[string]any{"DatabaseInput": map[string]string{"Name": g.Database}}, nil)
	if err != nil && !isException(err, "AlreadyExistsException") {
		return err
	}
	return g.call(ctx, "CreateTable", request, nil)
}

func (t *glueInput) pointTo(ctx context.Context, p Pointer) error {
	t.Parameters["metadata_location"] = p.Metadata
	schema := fmt.Sprint(p.SchemaID)
	if t.Parameters[schemaParameter] == schema && t.StorageDescriptor.Location == p.Location {
		return nil
	}
	columns, err := p.Columns(ctx)
	if err != nil {
		return err
	}
	comments := map[string]string{}
	for _, c := range t.StorageDescriptor.Columns {
		comments[c.Name] = c.Comment
	}
	t.Parameters[schemaParameter] = schema
	t.StorageDescriptor.Location = p.Location
	t.StorageDescriptor.Columns = nil
	for _, c := range columns {
		name := strings.ToLower(c.Name) // as Glue stores it
		t.StorageDescriptor.Columns = append(t.StorageDescriptor.Columns, glueColumn{name, hiveType(c), comments[name]})
	}
	return nil
}

// hiveType is only for people who browse Glue. Engines take the types from metadata.json.
func hiveType(c column.Column) string {
	switch c.Kind {
	case column.Long:
		return "bigint"
	case column.TimestampTZ:
		return "timestamp"
	case column.Decimal:
		return fmt.Sprintf("decimal(%d,%d)", c.Precision, c.Scale)
	case column.List:
		return fmt.Sprintf("array<%s>", hiveType(c.Children[0]))
	case column.Map:
		return fmt.Sprintf("map<%s,%s>", hiveType(c.Children[0]), hiveType(c.Children[1]))
	case column.Struct:
		var fields []string
		for _, field := range c.Children {
			fields = append(fields, field.Name+":"+hiveType(field))
		}
		return "struct<" + strings.Join(fields, ",") + ">"
	}
	return string(c.Kind)
}

// Remove implements Target.
func (g *Glue) Remove(ctx context.Context, table string) error {
	err := g.call(ctx, "DeleteTable", map[string]any{"DatabaseName": g.Database, "Name": table}, nil)
	if isException(err, "EntityNotFoundException") {
		return nil
	}
	return err
}

func (g *Glue) call(ctx context.Context, action string, body, reply any) error {
	err := exchange(ctx, http.MethodPost, strings.TrimSuffix(g.URL, "/")+"/", body, reply, func(r *http.Request, sent []byte) error {
		r.Header.Set("Content-Type", "application/x-amz-json-1.1")
		r.Header.Set("X-Amz-Target", "AWSGlue."+action)
		return g.Sign(r, sent)
	})
	if err != nil {
		return fmt.Errorf("glue:%s: %w", action, err)
	}
	return nil
}

func isException(err error, name string) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && strings.Contains(r.text, name)
}
