package topic

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A ValueSchema is the schema of the values that name none, from some commit time on.
type ValueSchema struct {
	ID      int
	SinceMs int64
}

// ValueSchemas returns those of TableValueSchemaID, in the order of time.
func (c Config) ValueSchemas() []ValueSchema {
	schemas, _ := parseValueSchemas(c[TableValueSchemaID]) // Validate has checked it
	return schemas
}

func isValueSchemas(value string) error {
	_, err := parseValueSchemas(value)
	return err
}

var errValueSchemas = errors.New("must be a schema id, and then any later ones with their times in order, such as 7,9@2027-03-01T12:00:00Z")

func parseValueSchemas(value string) (schemas []ValueSchema, _ error) {
	for _, part := range splitNames(value) {
		digits, since, hasTime := strings.Cut(part, "@")
		id, err := strconv.ParseInt(digits, 10, 32)
		if err != nil || id <= 0 {
			return nil, errValueSchemas
		}
		schema := ValueSchema{ID: int(id)}
		if hasTime {
			at, err := time.Parse(time.RFC3339, since)
			if err != nil {
				return nil, errValueSchemas
			}
			schema.SinceMs = at.UnixMilli()
		}
		if len(schemas) > 0 && schema.SinceMs <= schemas[len(schemas)-1].SinceMs {
			return nil, errValueSchemas
		}
		schemas = append(schemas, schema)
	}
	return schemas, nil
}

// validateValueSchemas refuses what an operator would type first when a producer moves
// to a new schema. That would read all the older events by a schema that did not write them.
func (c Config) validateValueSchemas(old Config) error {
	before, after := old.ValueSchemas(), c.ValueSchemas()
	if len(before) == 0 || len(after) != 1 || after[0].SinceMs != 0 || after[0].ID == before[0].ID {
		return nil
	}
	return fmt.Errorf("%w: %s is for older events too. Say when schema %d began, as in %d,%[3]d@2027-03-01T12:00:00Z, or delete the setting first if it wrote them all",
		ErrInvalidConfig, TableValueSchemaID, after[0].ID, before[0].ID)
}
