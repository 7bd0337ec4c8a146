// Package kafkasuite runs Apache Kafka's own compiled tests of clients, requests and tools, each on a fresh
// Tarn cluster. It is `make test-kafka`.
//
// classes.txt names what is run. left-out.txt and expected-failures.txt give a reason for each test that
// is not run, or must fail. One of those that passes fails the run too, so the list stays true.
package kafkasuite

import (
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A section of a list is a heading, and the indented lines below it.
type section struct {
	heading string
	items   []string
}

type list []section

func readList(t *testing.T, name string) (sections list) {
	text, err := os.ReadFile(name)
	harness.Must(t, err)
	for line := range strings.Lines(string(text)) {
		trimmed := strings.TrimSpace(line)
		switch {
		case trimmed == "" || line[0] == '#':
		case line[0] == '\t':
			last := &sections[len(sections)-1]
			last.items = append(last.items, trimmed)
		default:
			sections = append(sections, section{heading: trimmed})
		}
	}
	return sections
}

// reasonFor returns the heading of the first pattern that matches one of a test's names.
func (l list) reasonFor(names ...string) string {
	for _, s := range l {
		for _, pattern := range s.items {
			for _, name := range names {
				if matches, _ := path.Match(pattern, name); matches {
					return s.heading
				}
			}
		}
	}
	return ""
}

// A run judges and counts the results.
type run struct {
	leftOut, expected       list
	passed, failed, skipped atomic.Int32
}

func TestKafka(t *testing.T) {
	tier.KafkaSuite(t)
	r := &run{leftOut: readList(t, "left-out.txt"), expected: readList(t, "expected-failures.txt")}
	t.Cleanup(func() {
		passed, failed := r.passed.Load(), r.failed.Load()
		t.Logf("%d of %d passed, and %d more were left out", passed, passed+failed, r.skipped.Load())
	})
	for _, release := range readList(t, "classes.txt") {
		t.Run(release.heading, func(t *testing.T) {
			adapters := newPool(t, release.heading)
			for _, class := range release.items {
				for _, listed := range adapters.ask(t, "list", class) {
					r.start(t, adapters, class, listed[1])
				}
			}
		})
	}
}

// start runs one method in a parallel subtest. A method with parameters has several results.
func (r *run) start(t *testing.T, adapters *pool, class, method string) {
	name := class[strings.LastIndex(class, ".")+1:] + "." + method
	t.Run(name, func(t *testing.T) {
		if reason := r.leftOut.reasonFor(name); reason != "" {
			r.skipped.Add(1)
			t.Skip(reason)
		}
		t.Parallel()
		harness.Admit(t)
		for _, result := range adapters.ask(t, "run", class, method) {
			r.judge(t, name, result)
		}
	})
}

func (r *run) judge(t *testing.T, method string, result []string) {
	name := method + result[1]
	reason := r.expected.reasonFor(method, name)
	if result[0] == "passed" {
		r.passed.Add(1)
		if reason != "" {
			t.Errorf("%s has passed: take it out of expected-failures.txt", name)
		}
		return
	}
	r.failed.Add(1)
	if reason == "" {
		t.Errorf("%s has failed: %s", name, result[2])
		return
	}
	t.Logf("%s has failed as expected. %s\n%s", name, reason, result[2])
}
