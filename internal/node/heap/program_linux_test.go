//go:build !race

package heap

import (
	"reflect"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

var variable = 1

// Whether the kernel grants the pages depends on the machine.
func TestHugePagesAreAskedForTheCodeAndNotForVariables(t *testing.T) {
	MapProgramOnHugePages(t.Context())
	for _, c := range []struct {
		what    string
		pointer any
		want    bool
	}{{"a function", Bound, true}, {"a variable", &variable, false}} {
		address := reflect.ValueOf(c.pointer).Pointer()
		holds := func(m *procfs.ProcMap) bool { return m.StartAddr <= address && address < m.EndAddr }
		if got := slices.ContainsFunc(programMappings(), holds); got != c.want {
			t.Errorf("%s is among the mappings: %v", c.what, got)
		}
	}
}
