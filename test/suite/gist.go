package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// These bound what the last lines of the report say of one job.
const (
	gistFailures  = 5
	gistMessages  = 6
	gistEdgeLines = 3 // at each end of a message
	gistLineRunes = 300
	// leastLineBytes is the shortest that is worth reading.
	leastLineBytes = 120
)

var (
	failureLine = regexp.MustCompile(signOfFailure.String() + `.*`)
	failedTest  = regexp.MustCompile(`(?m)^ *--- FAIL: (\S+)`)
	// speakerLine tells whose messages follow.
	speakerLine  = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S*)`)
	messageStart = regexp.MustCompile(`^    (\S+\.go:\d+): `)
	// nodeLog is what the harness adds to a test that has failed already.
	nodeLog = regexp.MustCompile(`^    \S+ the end of \S+\.log:`)
)

// gist names the tests that failed and repeats what they said, for a reader who has only the end of the report.
func gist(log []byte) string {
	lines := failureLine.FindAllString(string(log), gistFailures)
	for _, m := range lastWords(string(log)) {
		if cut := len(m.lines) - gistEdgeLines; cut > gistEdgeLines+1 {
			m.lines = slices.Replace(m.lines, gistEdgeLines, cut, "        [...]")
		}
		lines = append(lines, m.lines...)
	}
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "\n    %.*s", gistLineRunes, line)
	}
	return text.String()
}

// shorten cuts a job's name and its gist to some bytes. The first verdict and the messages' beginnings stay longest.
func shorten(failure string, room int) string {
	lines := strings.Split(failure, "\n")
	fits := func() bool { return len(strings.Join(lines, "\n")) <= room }
	for i := len(lines) - 1; i > 1 && !fits(); i-- {
		if !messageStart.MatchString(strings.TrimPrefix(lines[i], "    ")) {
			lines = slices.Delete(lines, i, i+1)
		}
	}
	// The name, a verdict, the first message and the last stay.
	for len(lines) > 4 && len(lines)*leastLineBytes > room && !fits() {
		lines = slices.Delete(lines, 3, 4)
	}
	for most := room; !fits(); most-- {
		for i, line := range lines {
			lines[i] = strings.ToValidUTF8(line[:min(len(line), most)], "")
		}
	}
	return strings.Join(lines, "\n")
}

// A message is what one call of t.Log, t.Error or t.Fatal printed.
type message struct {
	test, place string
	lines       []string
}

// lastWords returns the last messages of the tests that failed. An error looks like any other message,
// and a line of source that logs in a loop would crowd out the rest. So each gets only its first, which may be the cause, and its last.
func lastWords(log string) (last []message) {
	failed := map[string]bool{}
	for _, verdict := range failedTest.FindAllStringSubmatch(log, -1) {
		failed[verdict[1]] = true
	}
	for _, m := range messages(log) {
		if failed[m.test] && !nodeLog.MatchString(m.lines[0]) {
			seen := 0
			last = slices.DeleteFunc(last, func(earlier message) bool {
				if earlier.place != m.place {
					return false
				}
				seen++
				return seen > 1 || slices.Equal(earlier.lines, m.lines)
			})
			last = append(last, m)
		}
	}
	return last[max(0, len(last)-gistMessages):]
}

// messages parses the output of `go test -v`.
func messages(log string) (all []message) {
	var test string
	var inMessage bool
	for line := range strings.SplitSeq(log, "\n") {
		if inMessage && strings.HasPrefix(line, "        ") {
			m := &all[len(all)-1]
			m.lines = append(m.lines, line)
			continue
		}
		start := messageStart.FindStringSubmatch(line)
		inMessage = start != nil
		if inMessage {
			all = append(all, message{test: test, place: start[1], lines: []string{line}})
		} else if speaker := speakerLine.FindStringSubmatch(line); speaker != nil {
			test = speaker[1]
		}
	}
	return all
}
