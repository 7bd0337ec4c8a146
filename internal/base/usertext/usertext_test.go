package usertext

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func inUTF16(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
	return encoded
}

func TestAFileIsReadAsAnyProgramSavesItAndNoLineIsTrimmed(t *testing.T) {
	want := []string{" bjørn ", "", `"b"`}
	windows := strings.Join(want, "\r\n") + "\r\n"
	for name, saved := range map[string]string{
		"LF": strings.Join(want, "\n"), "CRLF": windows, "CR": strings.Join(want, "\r") + "\r", "a mark": "\ufeff" + windows,
		"UTF-16": inUTF16(unicode.LittleEndian, unicode.UseBOM, windows), "UTF-16BE": inUTF16(unicode.BigEndian, unicode.UseBOM, windows),
	} {
		if text, err := Read(strings.NewReader(saved), name); err != nil || !slices.Equal(Lines(text), want) {
			t.Errorf("%s gives %q, %v", name, Lines(text), err)
		}
		if line, err := ReadLine(strings.NewReader(saved), name); name != "CR" && (err != nil || line != want[0]) {
			t.Errorf("%s has the first line %q, %v", name, line, err)
		}
	}
	if _, err := Read(strings.NewReader(inUTF16(unicode.LittleEndian, unicode.IgnoreBOM, windows)), "keys"); err == nil || !strings.Contains(err.Error(), "UTF-16") {
		t.Errorf("UTF-16 without a mark gives %v", err)
	}
}
