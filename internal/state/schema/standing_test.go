package schema

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// processorTime does not grow while a busy machine makes this process wait.
func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// All this is within one user's limits, and five bytes of an event name a schema, in every fold anew.
func TestEventsThatNameSchemasWithManyReferencesCostAFoldLittle(t *testing.T) {
	const subjects, named = 7_000, 64
	s := &Set{byID: map[ID]*Schema{}, subjects: map[string]*Subject{}}
	add := func(subject string, references []Reference) Reference {
		id := ID(len(s.byID) + 1)
		s.byID[id] = &Schema{ID: id, References: references}
		s.subjects[subject] = &Subject{Name: subject, Versions: []Version{{Number: 1, ID: id}}}
		return Reference{Name: subject, Subject: subject, Version: 1, ID: id}
	}
	var common []Reference
	for i := range subjects {
		common = append(common, add(fmt.Sprint("shared", i), nil))
	}
	needs := append(common[:maxReferences-1:maxReferences-1], add("salaries-value", nil))
	var sighted []*shred.Sighted
	for i := range named {
		wrapper := add(fmt.Sprint("wrapper", i), needs)
		sighted = append(sighted, &shred.Sighted{Name: shred.SchemaName{ID: int(wrapper.ID)}})
	}
	cfg := newConfig()
	cfg.Secured = true
	r := New(cfg)
	r.current.Store(s)

	began := processorTime()
	layout := must(r.Evolve("pay", shred.Layout{Extra: true}, sighted))
	// It takes milliseconds. A look through all subjects for each reference took over a second.
	if took := processorTime() - began; took > 700*time.Millisecond || len(layout.Plans) > 0 {
		t.Errorf("%d schemas were taken, in %v", len(layout.Plans), took)
	}
}
