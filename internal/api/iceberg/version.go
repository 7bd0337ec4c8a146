package iceberg

import (
	"regexp"
	"slices"
	"strconv"
)

// A version is a client's, as numbers.
type version []int

// versionIn returns the numbers in a pattern's groups, or nil if the text does not match.
func versionIn(pattern *regexp.Regexp, text string) (v version) {
	match := pattern.FindStringSubmatch(text)
	if match == nil {
		return nil
	}
	for _, digits := range match[1:] {
		n, _ := strconv.Atoi(digits) // too many digits give the largest number
		v = append(v, n)
	}
	return v
}

func (v version) atLeast(other ...int) bool { return slices.Compare(v, other) >= 0 }
