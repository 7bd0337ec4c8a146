// Package usertext reads the files that users give to commands: lists, passwords, schemas and SQL.
// It takes them as Windows and spreadsheets save them, and changes nothing within a line.
package usertext

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader drops a byte order mark, and turns UTF-16 that has one into UTF-8. All other bytes pass as they are.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Read returns all of a text. name is for errors.
func Read(r io.Reader, name string) (string, error) {
	data, err := io.ReadAll(NewReader(r))
	if err != nil {
		return "", err
	}
	return checked(string(data), name)
}

// ReadFile is Read for a path.
func ReadFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return Read(file, path)
}

// ReadLine returns the first line, without waiting for the end of the input.
func ReadLine(r io.Reader, name string) (string, error) {
	line, err := bufio.NewReader(NewReader(r)).ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	return checked(strings.TrimRight(line, "\r\n"), name)
}

func checked(text, name string) (string, error) {
	if strings.Contains(text, "\x00") {
		return "", fmt.Errorf("%s has zero bytes, as a workbook does, or UTF-16 without a byte order mark; save it as text in UTF-8", name)
	}
	return text, nil
}

// Lines returns those of a text, without their ends. A bare CR ends a line only in a text that has no LF before its end.
func Lines(text string) []string {
	text = strings.TrimRight(text, "\r\n")
	if !strings.Contains(text, "\n") {
		return strings.Split(text, "\r")
	}
	lines := strings.Split(text, "\n")
	for i := range lines {
		lines[i] = strings.TrimRight(lines[i], "\r")
	}
	return lines
}
