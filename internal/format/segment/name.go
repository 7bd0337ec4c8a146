package segment

import (
	"slices"
	"strings"
)

// Copies is how many names one segment may be stored under. They differ in their last
// character, so they fall on different parts of the store.
const Copies = 8

// Name returns the name of copy 0 of a new segment, given one from cluster.Cluster.NewName.
func Name(unique string) string { return Folder + unique + ".0" }

// lateTag marks a segment that has only late claims, so that the sweep knows it without reading it.
const lateTag = "-late"

// LateName is Name for a segment that has only late claims.
func LateName(unique string) string { return Name(unique + lateTag) }

// IsLate reports whether an object is a copy of a segment with a LateName.
func IsLate(object string) bool { return strings.Contains(object, lateTag+".") }

// ParseName returns the name of copy 0 of a segment, and which copy object is. Segments from
// before level 4 have no trailer and only one name, which is returned as it is.
func ParseName(object string) (first string, number uint8, hasTrailer bool) {
	last := len(object) - 1
	if last < 1 || object[last-1] != '.' || object[last]-'0' >= Copies {
		return object, 0, false
	}
	if object[last] == '0' {
		return object, 0, true
	}
	return object[:last] + "0", object[last] - '0', true
}

// CopyName returns the name of a copy, given that of copy 0. number is below Copies.
func CopyName(first string, number uint8) string {
	if number == 0 || first == "" {
		return first
	}
	return first[:len(first)-1] + string(rune('0'+number))
}

// CopyNames returns the names of all copies, in order, given that of copy 0.
func CopyNames(first string) []string {
	names := make([]string, Copies)
	for number := range names {
		names[number] = CopyName(first, uint8(number))
	}
	return names
}

// OtherNames returns those under which an object's bytes may be stored too.
func OtherNames(object string) []string {
	first, number, hasCopies := ParseName(object)
	if !hasCopies {
		return nil
	}
	return slices.Delete(CopyNames(first), int(number), int(number)+1)
}
