package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/knownbug"
)

// orderVersions are the fields of a message, by a short name.
var orderVersions = map[string]string{
	"retries": "int32 id = 1; optional int32 retries = 2;",
	"noted":   "int32 id = 1; optional int32 retries = 2; optional int32 note = 3;",
	"without": "int32 id = 1;",
	"cents":   "int32 id = 1; optional int32 cents = 2;",
	"other":   "int32 id = 1; optional int32 other = 4;",
}

// columnsAfter plays steps, and returns the columns that an event of
// the version "retries" then fills. file is a schema, with a place for a version's fields.
func columnsAfter(file, body, steps string) string {
	r := New(newConfig())
	layout := shred.Layout{Extra: true}
	subject, registered := "orders-value", map[string]Registered{}
	fold := func(version string) (filled []string) {
		value := append([]byte{0, 0, 0, 0, byte(registered[version].ID), 0}, body...)
		layout, filled = foldOrders(r, layout, value)
		return filled
	}
	for step := range strings.SplitSeq(steps, ", ") {
		verb, version, _ := strings.Cut(step, " ")
		draft := Draft{Type: shred.Protobuf, Text: `syntax = "proto3";` + fmt.Sprintf(file, orderVersions[version])}
		switch verb {
		case "topic":
			must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
		case "free":
			must(0, r.Purge(ctx, must(r.PlanPurge(ctx, Selection{}))))
		case "under":
			subject = version
		case "elsewhere":
			must(r.Register(ctx, "other", draft))
		case "register":
			registered[version] = must(r.Register(ctx, subject, draft))
		case "fold":
			fold(version)
		case "delete", "erase":
			must(r.DeleteVersion(ctx, subject, registered[version].Version, false))
			if verb == "erase" {
				must(r.DeleteVersion(ctx, subject, registered[version].Version, true))
			}
		}
	}
	return strings.Join(fold("retries"), " ")
}

const (
	loneOrder = `message Order { %s }`
	orderBody = "\x08\x01\x10\x03"
)

// wantColumnsAfter plays each story with a soft deletion for "DELETE", and with a permanent one.
func wantColumnsAfter(t *testing.T, want string, stories ...string) {
	t.Helper()
	for _, story := range stories {
		for _, deletion := range []string{"delete", "erase"} {
			steps := strings.ReplaceAll(story, "DELETE", deletion)
			if got := columnsAfter(loneOrder, orderBody, steps); got != want {
				t.Errorf("%s: the event fills %s; want %s", steps, got, want)
			}
			nested := `message Order { map<string, Line> lines = 1; } message Line { repeated Part parts = 1; } message Part { %s }`
			if got := columnsAfter(nested, "\x0a\x0b\x0a\x01k\x12\x06\x0a\x04"+orderBody, steps); got != "key "+want {
				t.Errorf("%s: the nested event fills %s; want %s", steps, got, want)
			}
		}
	}
}

// The version that dropped retries was deleted before the topic was made, so the table has no plan for it.
func TestAProtobufNumberThatAnUnseenVersionDroppedIsAnotherField(t *testing.T) {
	wantColumnsAfter(t, "id retries",
		"register retries, register without, register cents, DELETE without, topic, fold cents",
		"register retries, register without, DELETE without, topic, fold retries, register cents",
		"register retries, register noted, register without, DELETE without, DELETE noted, register cents, topic, fold cents")
}

// A table has plans for only those versions of another subject that its events have named.
func TestAProtobufNumberThatWasDroppedUnderAnotherSubjectIsAnotherField(t *testing.T) {
	wantColumnsAfter(t, "id retries",
		"topic, under Order, register retries, register without, register cents, fold cents",
		"topic, under Order, register retries, fold retries, register without, DELETE without, register cents, fold cents")
	wantColumnsAfter(t, "id retries_int cents", "topic, under Order, register retries, elsewhere without, register cents, fold retries, fold cents")
}

// No value has named the message under the version that dropped retries.
func TestAProtobufNumberThatWasDroppedWhileItsMessageWaitedIsAnotherField(t *testing.T) {
	const steps = "topic, register retries, register without, register cents, fold cents"
	if got := columnsAfter(loneOrder+` message Refund { int32 amount = 1; }`, orderBody, steps); got != "id retries" {
		t.Errorf("the event fills %s", got)
	}
}

// The version that dropped retries has the lowest id, since another subject had it first.
func TestAProtobufNumberThatADeletedVersionWithAnOlderIDDroppedIsAnotherField(t *testing.T) {
	wantColumnsAfter(t, "id retries",
		"topic, elsewhere without, register retries, register without, fold retries, DELETE without, register cents",
		"topic, elsewhere without, register retries, register without, register cents, DELETE without, fold cents")
}

// The subject is rolled back to the version that dropped retries, which is then its newest too.
func TestAProtobufNumberStaysDroppedThoughThatVersionIsRegisteredAgain(t *testing.T) {
	wantColumnsAfter(t, "id retries",
		"register retries, register without, register cents, DELETE without, register without, topic, fold cents",
		"topic, register retries, register without, register cents, fold cents, DELETE without, register without, register other",
		"register retries, register without, register cents, DELETE without, register without, DELETE without, topic, fold cents")
}

// Events of the version that reused the number outlast it. In the last story, a version gets the number of its erased place.
func TestAProtobufNumberStaysDroppedThoughTheVersionThatReusedItIsDeletedToo(t *testing.T) {
	wantColumnsAfter(t, "id retries",
		"topic, register retries, register without, register cents, DELETE without, register without, DELETE cents, fold cents",
		"register retries, register without, DELETE without, register cents, register without, DELETE cents, topic, fold cents",
		"topic, register retries, register without, DELETE without, register cents, DELETE cents, register without, DELETE without, fold cents")
}

func TestADeletedVersionHidesNoRenameThatItWasNotBetween(t *testing.T) {
	wantColumnsAfter(t, "id retries_int cents",
		"register retries, register noted, register cents, DELETE noted, topic, fold retries, fold cents",
		"register without, register retries, register cents, DELETE without, topic, fold retries, fold cents",
		"register retries, register cents, register without, DELETE without, topic, fold retries, fold cents",
		"topic, elsewhere retries, register without, DELETE without, register retries, fold retries, register cents")
}

func TestAFreedVersionTellsThatAProtobufNumberWasDropped(t *testing.T) {
	wantColumnsAfter(t, "id retries", "register retries, register without, register cents, DELETE without, free, topic, fold cents")
}

// Nothing tells this history from a rename.
func TestAProtobufNumberThatNoRegisteredVersionDroppedIsAnotherField(t *testing.T) {
	const steps = "register retries, register cents, topic, fold cents"
	var verdict error
	if got := columnsAfter(loneOrder, orderBody, steps); got != "id retries" {
		verdict = fmt.Errorf("the event fills %s", got)
	}
	knownbug.Shows(t, verdict)
}

// Rows of retries may or may not have cents, so neither name may be shown.
func TestARenameAcrossForgottenVersionsGivesNeitherName(t *testing.T) {
	r := New(newConfig())
	must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
	register := func(subject, fields string) Registered {
		return must(r.Register(ctx, subject, Draft{Type: shred.Protobuf, Text: `syntax = "proto3";` + fmt.Sprintf(loneOrder, fields)}))
	}
	first := register("orders-value", orderVersions["retries"])
	second := register("orders-value", orderVersions["cents"])
	third := register("orders-value", orderVersions["cents"]+"int32 note = 3;")
	wantNames := func(s *Set, want string) {
		t.Helper()
		old := shred.Layout{Extra: true}
		layout := must(evolve.Evolve(old, []shred.Schema{s.forTable(first.ID, s.byID[first.ID]), s.forTable(second.ID, s.byID[second.ID])}))
		shown, _ := evolve.Relate(old, layout, s.relatable(layout, "orders-value")).Shown(shred.Naming{})
		var names []string
		for _, c := range shown {
			names = append(names, c.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("the table has %s; want %s", got, want)
		}
	}
	withSubject := func(change func(*Subject)) *Set {
		s := must(r.Latest(ctx))
		subject := s.copyOf("orders-value")
		change(subject)
		return &Set{byID: s.byID, subjects: map[string]*Subject{subject.Name: subject}}
	}
	erased := func(count, number int) *Set {
		return withSubject(func(s *Subject) { s.Erased = slices.Repeat([]Version{{number, third.ID, Purged}}, count) })
	}
	const renamed, withheld = "id retries_int cents", "id retries_int cents_int"
	wantNames(erased(maxErased-1, 4), renamed)
	wantNames(erased(maxErased, 4), withheld)
	wantNames(erased(maxErased, 1), renamed) // what is forgotten came before both
	wantNames(withSubject(func(s *Subject) { s.Versions = nil }), withheld)
}

func TestASubjectThatHasForgottenPlacesStaysFull(t *testing.T) {
	subject := &Subject{Name: "orders-value", Versions: []Version{{1, 1, Live}}, Erased: slices.Repeat([]Version{{2, 2, Purged}}, maxErased)}
	s := &Set{byID: map[ID]*Schema{2: {Type: shred.Protobuf}}, subjects: map[string]*Subject{subject.Name: subject}}
	e := edit{subject: s.copyOf(subject.Name)}
	s.noteErased(e)
	if len(e.subject.Erased) != maxErased {
		t.Errorf("it keeps %d places, so no table can tell that there were more", len(e.subject.Erased))
	}
}

func TestASubjectKeepsNoNeedlessPlaceOfAnErasedSchemaAndNoneOnceItStartsAfresh(t *testing.T) {
	r := New(newConfig())
	register := func(version string) Registered {
		return must(r.Register(ctx, "orders-value", Draft{Type: shred.Protobuf, Text: `syntax = "proto3";` + fmt.Sprintf(loneOrder, orderVersions[version])}))
	}
	register("retries")
	for _, version := range []string{"noted", "without", "noted", "without", "noted", "without", "without"} {
		number := register(version).Version
		must(r.DeleteVersion(ctx, "orders-value", number, false))
		must(r.DeleteVersion(ctx, "orders-value", number, true))
	}
	register("cents")
	want := []Version{{1, 1, Live}, {2, 3, Purged}, {2, 2, Purged}, {2, 3, Purged}, {2, 4, Live}}
	if got := must(r.Latest(ctx)).Subject("orders-value").history(); !slices.Equal(got, want) {
		t.Errorf("the subject has had %v; want %v", got, want)
	}

	must(r.DeleteSubject(ctx, "orders-value", false))
	must(r.DeleteSubject(ctx, "orders-value", true))
	if left := must(r.Latest(ctx)).Subjects(); len(left) > 0 {
		t.Errorf("%+v is left", left[0])
	}
}

func TestASubjectKeepsOnlyItsNewestErasedPlaces(t *testing.T) {
	subject := &Subject{Name: "orders-value", Versions: []Version{{1, 1, Live}}}
	s := &Set{byID: map[ID]*Schema{}, subjects: map[string]*Subject{subject.Name: subject}}
	for id := range ID(2 * maxErased) {
		s.byID[id+2] = &Schema{Type: shred.Protobuf}
		subject.Erased = append(subject.Erased, Version{2, id + 2, Purged})
	}
	e := edit{subject: s.copyOf(subject.Name)}
	s.noteErased(e)
	if kept := e.subject.Erased; !slices.Equal(kept, subject.Erased[maxErased:]) {
		t.Errorf("it keeps %d places, from %v", len(kept), kept[0])
	}
}
