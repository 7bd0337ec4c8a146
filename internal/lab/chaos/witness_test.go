package chaos

import (
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
)

func TestOnlyACommitThatMayStillLandCanBeFetched(t *testing.T) {
	h := commitHistory{open: map[int64]string{}}
	h.record(1, "a", nil)
	h.record(2, "a", io.EOF)
	h.record(3, "b", io.EOF)
	h.record(4, "b", kerr.CoordinatorNotAvailable)
	h.record(5, "b", nil)
	h.record(6, "a", kerr.NotCoordinator)
	h.record(7, "a", kerr.CoordinatorNotAvailable)
	for offset, want := range map[int64]bool{1: false, 2: false, 3: true, 4: false, 5: true, 6: false, 7: true} {
		if h.allows(offset) != want {
			t.Errorf("offset %d is allowed: %v", offset, !want)
		}
	}
}

func TestARegistryThatContradictsItselfIsCaught(t *testing.T) {
	answer := func(number, id, version int) sr.SubjectSchema {
		return sr.SubjectSchema{Subject: "s", Version: version, ID: id, Schema: numberedSchema(number)}
	}
	for name, c := range map[string]struct {
		second sr.SubjectSchema
		caught bool
	}{
		"the same again":   {answer(1, 1, 1), false},
		"the next version": {answer(2, 2, 2), false},
		"a reused id":      {answer(2, 1, 2), true},
		"a second id":      {answer(1, 2, 1), true},
		"a reused version": {answer(2, 2, 1), true},
		"a second version": {answer(1, 1, 2), true},
	} {
		h := newRegistryHistory(newStand(up.Info{}, nil, nil))
		h.saw(answer(1, 1, 1))
		h.saw(c.second)
		if found := h.checker.Verdict(); (found.ByPromise[Registry] > 0) != c.caught {
			t.Errorf("%s: %+v", name, found)
		}
	}
}

func TestAWrongSQLAnswerIsCaught(t *testing.T) {
	const first = `{"_kafka_offset":0,"n":0,"c1":0,"c2":-1}`
	const unavailable = `{"_kafka_offset":0,"n":0,"c1":0,"c2_incomplete":null}`
	for answer, right := range map[string]bool{
		`[` + first + `,{"_kafka_offset":1,"n":3,"c1":null,"c2":3}]`:                        true,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c2":3},{"_kafka_offset":2,"n":4,"c2":4}]`: false,
		`[` + first + `]`: false,
		`[` + first + `,{"_kafka_offset":2,"n":3,"c2":3}]`:                                  false,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c1":3}]`:                                  false,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c2":3,"c3":-1}]`:                          true,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c2":3,"c3":0}]`:                           false,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c1":-1,"c2":3}]`:                          false,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c2":-1}]`:                                 false,
		`[` + first + `,{"_kafka_offset":1,"n":null,"c2":null}]`:                            false,
		`[` + first + `,{"_kafka_offset":1,"n":3,"c2":3},{"_kafka_offset":2,"n":3,"c2":3}]`: false,

		// Only a column whose name is unavailable may lack its default, and none may lack an event's own value.
		`[{"_kafka_offset":0,"n":0,"c1":0,"c2":null},{"_kafka_offset":1,"n":3,"c2":3}]`:        false,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2_incomplete":3}]`:                    true,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2_incomplete":3,"c3_incomplete":-1}]`: true,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2_incomplete":3,"c3_incomplete":0}]`:  false,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2_incomplete":null}]`:                 false,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2_incomplete":-1}]`:                   false,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3,"c2":null,"c2_incomplete":3}]`:          false,
		`[` + unavailable + `,{"_kafka_offset":1,"n":3}]`:                                      false,
	} {
		var rows []sqlRow
		if err := json.Unmarshal([]byte(answer), &rows); err != nil {
			t.Fatal(err)
		}
		if err := checkRows(rows, map[int64]int64{0: 0, 1: 3}, []int64{4}); (err == nil) != right {
			t.Errorf("%s: %v", answer, err)
		}
	}
}

func TestAnOffsetThatIsAcknowledgedTwiceIsCaught(t *testing.T) {
	e := newEvolution(newStand(up.Info{}, nil, nil), "")
	e.answered(0, 0, nil)
	e.answered(1, 0, io.EOF)
	if found := e.checker.Verdict(); found.Violations != 0 {
		t.Errorf("a failure was taken for an acknowledgement: %+v", found)
	}
	e.answered(2, 0, nil)
	if found := e.checker.Verdict(); found.ByPromise[SQL] != 1 {
		t.Errorf("%+v", found)
	}
}

func TestServiceIsNormalOnlyOnceNothingIsLate(t *testing.T) {
	const perS, end, length = 100, 10, 60
	for name, c := range map[string]struct {
		spoil func(timeline []load.Second)
		want  time.Duration
	}{
		"at once":    {func([]load.Second) {}, 0},
		"slow":       {func(s []load.Second) { s[14].P99Ms = 1001 }, 5 * time.Second},
		"late table": {func(s []load.Second) { s[16].TableLag = 16 * time.Second }, 7 * time.Second},
		"stuck":      {func(s []load.Second) { s[3].Consumed, s[4].Consumed, s[45].Consumed = 0, 0, 3*perS }, 35 * time.Second},
	} {
		timeline := make([]load.Second, length)
		for i := range timeline {
			timeline[i] = load.Second{At: time.Duration(i+1) * time.Second, Consumed: perS}
		}
		c.spoil(timeline)
		if got, found := recovery(timeline, end*time.Second, length*time.Second, perS*length, perS); !found || got != c.want {
			t.Errorf("%s: normal after %v (%v), want %v", name, got, found, c.want)
		}
	}
}

func TestAFalseAnswerToASingleAttemptIsCaught(t *testing.T) {
	refusal := kerr.NotLeaderForPartition
	for name, c := range map[string]struct {
		history func(*answers)
		caught  bool
	}{
		"acknowledged and read":  {func(a *answers) { a.stored(1, 0); a.stored(1, 0); a.refuse(2, refusal) }, false},
		"stored twice":           {func(a *answers) { a.stored(1, 0); a.stored(1, 1) }, true},
		"replaced by another":    {func(a *answers) { a.stored(1, 0); a.stored(2, 0) }, true},
		"refused, and then read": {func(a *answers) { a.refuse(1, refusal); a.stored(1, 0) }, true},
		"read, and then refused": {func(a *answers) { a.stored(1, 0); a.refuse(1, refusal) }, true},
	} {
		a := newAnswers(newStand(up.Info{}, nil, nil))
		c.history(a)
		if found := a.checker.Verdict(); (found.ByPromise[TrueAnswer] > 0) != c.caught {
			t.Errorf("%s: %+v", name, found)
		}
	}
}

func TestRightsMayBeLateByTheLeaseButAPasswordNever(t *testing.T) {
	const soon, late = rightsLease - time.Second, rightsLease + time.Second
	for _, c := range []struct {
		revoked string
		answer  error
		age     time.Duration
		wrong   bool
	}{
		{"it was denied", nil, soon, false},
		{"it was denied", nil, late, true},
		{"it was denied", io.EOF, late, false},
		{"", kerr.TopicAuthorizationFailed, soon, false},
		{"", kerr.TopicAuthorizationFailed, late, true},
		{"", kerr.SaslAuthenticationFailed, 0, true},
	} {
		if said := (&user{revoked: c.revoked}).contradicts(c.answer, c.age); (said != "") != c.wrong {
			t.Errorf("%+v: %q", c, said)
		}
	}
}
