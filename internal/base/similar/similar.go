// Package similar finds the names that somebody may have meant.
package similar

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	maxNames = 5
	maxTypos = 2
)

// To returns some of names that begin as name does, or differ from it by a typo or two. The closest comes first.
func To(name string, names []string) []string {
	distances := map[string]int{}
	var near []string
	for _, other := range slices.Compact(slices.Sorted(slices.Values(names))) {
		a, b := strings.ToLower(name), strings.ToLower(other)
		distances[other] = distance(a, b)
		if distances[other] <= maxTypos || strings.HasPrefix(a, b) || strings.HasPrefix(b, a) {
			near = append(near, other)
		}
	}
	slices.SortStableFunc(near, func(a, b string) int { return cmp.Compare(distances[a], distances[b]) })
	return near[:min(len(near), maxNames)]
}

// Hint is To for the end of an error's message. It is empty if no name is close.
func Hint(name string, names []string) string {
	var quoted []string
	for _, near := range To(name, names) {
		quoted = append(quoted, fmt.Sprintf("%q", near))
	}
	if quoted == nil {
		return ""
	}
	return "; did you mean " + strings.Join(quoted, " or ") + "?"
}

// distance is Levenshtein's, in bytes.
func distance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0] = i + 1
		for j := range len(b) {
			replaced := diagonal
			if a[i] != b[j] {
				replaced++
			}
			diagonal = row[j+1]
			row[j+1] = min(replaced, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
