package query

import (
	"regexp"
	"strings"
)

// tokenPattern knows just enough SQL to tell names from what only looks like them.
var tokenPattern = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?(?:\*/|$)` + // comments
	`|[eE]'(?:[^'\\]|\\.|'')*'?|'(?:[^']|'')*'?|\$\$.*?(?:\$\$|$)` + // strings
	`|"(?:[^"]|"")*"?` + // quoted names
	`|\d+(?:\.\d+)?(?:[eE][-+]?\d+)?\b|[\pL\d_]+` +
	`|::|[<>!]=|\S`)

// tokenSpans returns where each token of text lies. Comments are left out.
func tokenSpans(text string) (spans [][]int) {
	for _, span := range tokenPattern.FindAllStringIndex(text, -1) {
		if token := text[span[0]:span[1]]; !strings.HasPrefix(token, "--") && !strings.HasPrefix(token, "/*") {
			spans = append(spans, span)
		}
	}
	return spans
}

func tokens(text string) (list []string) {
	for _, span := range tokenSpans(text) {
		list = append(list, text[span[0]:span[1]])
	}
	return list
}

// statements splits a script at its semicolons.
func statements(script string) (list []string) {
	start, end := 0, 0
	for _, span := range append(tokenSpans(script), nil) {
		if span != nil && script[span[0]:span[1]] != ";" {
			if start == end {
				start = span[0]
			}
			end = span[1]
		} else if start < end {
			list, start = append(list, script[start:end]), end
		}
	}
	return list
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func quoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// unquote removes the given kind of quotes, if token has them.
func unquote(token, quote string) (string, bool) {
	if len(token) < 2 || !strings.HasPrefix(token, quote) || !strings.HasSuffix(token, quote) {
		return token, false
	}
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote), true
}
