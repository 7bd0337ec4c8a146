package topic

import (
	"errors"
	"slices"
	"testing"
)

func TestTheSchemasOfValuesWithoutAnIDAreGivenInTheOrderOfTime(t *testing.T) {
	const later = "7, 9@2027-03-01T13:00:00+01:00"
	want := []ValueSchema{{ID: 7}, {ID: 9, SinceMs: 1803902400000}}
	if got := (Config{TableValueSchemaID: later}).ValueSchemas(); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	for _, c := range []struct {
		old, value string
		isValid    bool
	}{
		{"", "7", true}, {"7", later, true}, {"7", "", true}, {later, "7", true},
		{"7", "9", false}, {later, "9", false},
		{"", "0", false}, {"", "x", false}, {"", "7,9", false}, {"", "7@noon", false}, {"", later + ",8@2027-01-01T00:00:00Z", false},
	} {
		err := Config{TableValueSchemaID: c.value}.ValidateAfter(Config{TableValueSchemaID: c.old})
		if (err == nil) != c.isValid || err != nil && !errors.Is(err, ErrInvalidConfig) {
			t.Errorf("%q after %q: %v", c.value, c.old, err)
		}
	}
}
