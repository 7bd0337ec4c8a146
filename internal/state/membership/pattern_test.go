package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestPatternsAreWeighedBeforeTheyAreCompiled(t *testing.T) {
	topics := newTopics(t, 1).Current()
	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprintf(`%d\.payments\.orders-%d`, i*7919, i))
	}
	for pattern, want := range map[string]error{
		strings.Repeat("x{1000}", 3000):                kerr.InvalidRegularExpression, // 1.5 GiB to compile
		strings.Repeat("(.?){1000}", 200):              kerr.InvalidRegularExpression, // half a second for each topic
		strings.Repeat(`\pL`, 5000):                    kerr.InvalidRegularExpression,
		strings.Repeat(`(?i)[a-\x{1e942}]`, 200):       kerr.InvalidRegularExpression,
		`t(`:                                           kerr.InvalidRegularExpression,
		`(?i)orders\.[\pL0-9_-]{1,249}\.(v1|v2)(-.*)?`: nil,
		strings.Join(names, "|"):                       nil,
	} {
		c := consumer{id: "a", pattern: pattern}
		if err := c.beat(newStage(), topics, false); !errors.Is(err, want) {
			t.Errorf("%.40s gave %v", pattern, err)
		}
	}
}

func TestAGroupsDifferentPatternsAreBoundedTogether(t *testing.T) {
	s, topics := newStage(), newTopics(t, 1).Current()
	heavy := func(i int) string { return fmt.Sprint("(?:.?){320}", i) }
	for i := range 10 {
		c := consumer{id: fmt.Sprint("m", i), pattern: heavy(i)}
		if err := c.beat(s, topics, false); (err == nil) != (i < 4) {
			t.Errorf("pattern %d gave %v", i, err)
		}
	}
	same := consumer{id: "same", pattern: heavy(0)}
	if err := same.beat(s, topics, false); err != nil {
		t.Errorf("a pattern that the group has already gave %v", err)
	}
}
