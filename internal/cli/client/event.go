package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// appendEvent appends one line for r:
//
//	value  the value's own bytes
//	text   time, partition@offset, key and value, safe to show on a terminal
//	json   an object; bytes that are not UTF-8 become {"base64": "..."}
func appendEvent(line []byte, format string, r *kgo.Record) []byte {
	switch format {
	case "text":
		return fmt.Appendf(line, "%s  %d@%d  %s  %s\n", r.Timestamp.UTC().Format(timeLayout), r.Partition, r.Offset, printable(r.Key), printable(r.Value))
	case "json":
		type header struct {
			Key   string `json:"key"`
			Value any    `json:"value"`
		}
		event := struct {
			Topic     string   `json:"topic"`
			Partition int32    `json:"partition"`
			Offset    int64    `json:"offset"`
			Timestamp string   `json:"timestamp"`
			Key       any      `json:"key"`
			Value     any      `json:"value"`
			Headers   []header `json:"headers,omitempty"`
		}{r.Topic, r.Partition, r.Offset, r.Timestamp.UTC().Format(timeLayout), jsonBytes(r.Key), jsonBytes(r.Value), nil}
		for _, h := range r.Headers {
			event.Headers = append(event.Headers, header{h.Key, jsonBytes(h.Value)})
		}
		buffer := bytes.NewBuffer(line)
		encoder := json.NewEncoder(buffer)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(event) // strings and numbers into memory
		return buffer.Bytes()
	}
	return append(append(line, r.Value...), '\n')
}

func printable(b []byte) string {
	switch s := string(b); {
	case b == nil:
		return "-"
	case s == "", !utf8.Valid(b), strings.ContainsFunc(s, unicode.IsControl):
		return strconv.Quote(s)
	default:
		return s
	}
}

func jsonBytes(b []byte) any {
	switch {
	case b == nil:
		return nil
	case utf8.Valid(b):
		return string(b)
	}
	return map[string][]byte{"base64": b}
}
