package query

import (
	"regexp"
	"strings"
)

var (
	// token matches one piece of SQL, or only the opening of a piece that has no end.
	token       = regexp.MustCompile(`(?s)^(?:--[^\r\n]*|[eE]'(?:[^'\\]|\\.|'')*'|[eE]'|'[^']*'|"[^"]*"|\$(?:[\pL_][\pL\d_]*)?\$|[\pL_][\pL\d_$]*|/\*|.)`)
	commentMark = regexp.MustCompile(`/\*|\*/`)
)

// Split returns the statements of text that end in a semicolon, without it and
// without the comments before them, and the unfinished one that follows.
func Split(text string) (statements []string, rest string) {
	start := -1 // of the current statement
	for at := 0; at < len(text); {
		piece, ended := nextPiece(text[at:])
		blank := isSpace(piece) || strings.HasPrefix(piece, "--") || ended && strings.HasPrefix(piece, "/*")
		switch {
		case piece == ";":
			if start >= 0 {
				statements = append(statements, strings.TrimSpace(text[start:at]))
			}
			start = -1
		case start < 0 && !blank:
			start = at
		}
		at += len(piece)
	}
	if start >= 0 {
		rest = text[start:]
	}
	return statements, rest
}

// isSpace counts what DuckDB passes over, which includes a byte order mark and spaces of no width.
func isSpace(piece string) bool {
	return strings.Trim(strings.TrimSpace(piece), "\ufeff\u200b\u200c\u200d\u200e\u200f\u2060") == ""
}

// hasWord reports whether word is in statement, outside its quotations and comments.
func hasWord(statement, word string) bool {
	for statement != "" {
		piece, _ := nextPiece(statement)
		if strings.EqualFold(piece, word) {
			return true
		}
		statement = statement[len(piece):]
	}
	return false
}

// nextWord returns the first piece of text that is no space or comment, and what follows it.
func nextWord(text string) (word, rest string) {
	for text != "" {
		piece, _ := nextPiece(text)
		text = text[len(piece):]
		if !isSpace(piece) && !strings.HasPrefix(piece, "--") && !strings.HasPrefix(piece, "/*") {
			return piece, text
		}
	}
	return "", ""
}

// nextPiece returns the word, sign, quotation or comment with which text begins.
func nextPiece(text string) (piece string, ended bool) {
	switch piece = token.FindString(text); {
	case piece == `'`, piece == `"`, strings.EqualFold(piece, `e'`):
		return text, false
	case piece == "/*":
		depth := 0
		for _, mark := range commentMark.FindAllStringIndex(text, -1) {
			if text[mark[0]] == '/' {
				depth++
			} else if depth--; depth == 0 {
				return text[:mark[1]], true
			}
		}
		return text, false
	case len(piece) > 1 && piece[0] == '$':
		if inside, _, closed := strings.Cut(text[len(piece):], piece); closed {
			return piece + inside + piece, true
		}
		return text, false
	}
	return piece, true
}

// OneLine returns a statement without its line breaks, indents and -- comments.
// Those inside a quotation stay.
func OneLine(statement string) string {
	var line strings.Builder
	for apart := false; statement != ""; {
		piece, _ := nextPiece(statement)
		statement = statement[len(piece):]
		if strings.TrimSpace(piece) == "" || strings.HasPrefix(piece, "--") {
			apart = true
			continue
		}
		if apart {
			line.WriteByte(' ')
		}
		line.WriteString(piece)
		apart = false
	}
	return line.String()
}
