package up

import (
	"bytes"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"syscall"
)

const (
	maxLogTailBytes = 64 << 10
	maxCrashBytes   = 6000
)

// crashLine also matches the panics that a node survives, since they only close a connection.
var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*(http: panic serving|a Kafka request panicked))`)

// CrashLine returns the beginning of the first panic or data race in a program's output, or "".
func CrashLine(output []byte) string {
	at := crashLine.FindIndex(output)
	if at == nil {
		return ""
	}
	line, _, _ := bytes.Cut(output[at[0]:], []byte("\n"))
	return string(line)
}

// A LogSpan is the bytes of a log between two of its sizes.
type LogSpan struct{ From, To int }

// LogSize is zero if there is no log.
func (n Node) LogSize() int {
	info, err := os.Stat(n.Log)
	if err != nil {
		return 0
	}
	return int(info.Size())
}

// Crash returns the node's log from its first panic or data race, which a restart
// would otherwise hide, or "" if it has none outside the excused spans.
func (n Node) Crash(excused ...LogSpan) (string, error) {
	log, err := os.ReadFile(n.Log)
	for _, at := range crashLine.FindAllIndex(log, -1) {
		covers := func(span LogSpan) bool { return span.From <= at[0] && at[0] < span.To }
		if !slices.ContainsFunc(excused, covers) {
			return string(bytes.TrimSpace(log[at[0]:min(at[0]+maxCrashBytes, len(log))])), err
		}
	}
	return "", err
}

// LogTail returns the last lines of the node's log.
func (n Node) LogTail(lines int) string {
	f, err := os.Open(n.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	if _, err := f.Seek(-maxLogTailBytes, io.SeekEnd); err != nil && !errors.Is(err, syscall.EINVAL) {
		return err.Error()
	}
	data, _ := io.ReadAll(f) // whatever could be read is worth showing
	all := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	return string(bytes.Join(all[max(len(all)-lines, 0):], []byte("\n")))
}
