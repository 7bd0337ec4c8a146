package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"unicode/utf8"
)

var byteOrderMark = []byte("\uFEFF")

// notLines are the kinds of input whose lines are no events, with what to do about each.
var notLines = map[string]string{
	"application/x-gzip":           "is compressed with gzip; pipe it through gunzip",
	"application/zip":              "is a zip archive; pipe its file through unzip -p",
	"text/plain; charset=utf-16le": "is UTF-16; save it as UTF-8, or pipe it through iconv -f utf-16 -t utf-8",
	"text/plain; charset=utf-16be": "is UTF-16; save it as UTF-8, or pipe it through iconv -f utf-16 -t utf-8",
}

// Produced says what became of the lines of an input.
type Produced struct {
	Saved int64

	lines, blank     int64
	notJSON, notUTF8 oddLines
}

// oddLines counts the lines that were saved, but will get no values in some of the table's columns.
type oddLines struct{ count, first int64 }

func (o *oddLines) add(line int64) {
	if o.count == 0 {
		o.first = line
	}
	o.count++
}

// clean returns a line's event, or nil if it has none. It fails only at the first line, so before anything is sent.
func (p *Produced) clean(line []byte) ([]byte, error) {
	p.lines++
	if p.lines == 1 {
		// The library wants four bytes to tell UTF-16, and a first line may be shorter.
		if problem, refused := notLines[http.DetectContentType(append(bytes.Clone(line), "\n\n"...))]; refused {
			return nil, fmt.Errorf("nothing was saved: the input %s", problem)
		}
	}
	// Files that were joined have a mark at the start of each.
	line = bytes.TrimPrefix(line, byteOrderMark)
	if len(bytes.TrimSpace(line)) == 0 {
		p.blank++
		return nil, nil
	}
	return line, nil
}

// inspect takes the value of the line that clean has just returned.
func (p *Produced) inspect(value []byte) {
	switch {
	case !utf8.Valid(value):
		p.notUTF8.add(p.lines)
	case !json.Valid(value):
		p.notJSON.add(p.lines)
	}
}

// Remarks are what a person should know beside the count of saved events.
func (p Produced) Remarks() (remarks []string) {
	if p.blank > 0 {
		remarks = append(remarks, fmt.Sprintf("Blank lines, which were left out: %d.", p.blank))
	}
	if odd := p.notJSON; odd.count > 0 {
		remarks = append(remarks, fmt.Sprintf("Lines that are not JSON: %d, the first being line %d. They were saved as they are. For columns, give one whole JSON object a line, as jq -c prints it.", odd.count, odd.first))
	}
	if odd := p.notUTF8; odd.count > 0 {
		remarks = append(remarks, fmt.Sprintf("Lines that are not UTF-8, and so not JSON: %d, the first being line %d. They were saved as they are. For columns, convert the file with iconv.", odd.count, odd.first))
	}
	return remarks
}
