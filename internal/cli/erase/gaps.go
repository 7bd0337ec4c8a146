package erase

// What a search could not settle: how it is counted for the receipt, and shown.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tarnhq/tarn/internal/state/erasure"
)

// Gaps returns what the receipt must say of the search.
func (f *Found) Gaps() erasure.Gaps {
	gaps := erasure.Gaps{
		Unsure: erasure.NewSet(slices.Concat(f.UnjudgedRows, f.AlikeKeys)...).Count(), Warned: len(f.Warnings) > 0,
		Unmatched: int64(len(f.UnusedKeys)) + f.EmptyOffsets,
	}
	// A row that has expired since the query is no mistake of the user's.
	if f.wish.Query != nil {
		gaps.Unmatched = 1 - min(f.Events, 1)
	}
	if !f.wish.AllowUnmatched {
		return gaps
	}
	gaps.Excused = gaps.Unmatched
	for _, number := range f.UnusedKeys {
		if f.misspellingOf(number) != "" {
			gaps.Excused--
		}
	}
	return gaps
}

func (f *Found) misspellingOf(number int) string {
	if f.wish.AsBytes {
		return ""
	}
	key := f.wish.Keys[number-1]
	// A key may have a comma, so that counts only if no key of the list has matched.
	if f.Events == 0 && bytes.ContainsAny(key, ",;") && !json.Valid(key) {
		return cmp.Or(misspelling(key), "it looks like a row of several columns")
	}
	return misspelling(key)
}

// Shortfall returns an error if an erasure may leave events that its user meant.
func Shortfall(gaps erasure.Gaps) error {
	if !gaps.MayLeaveEvents() {
		return nil
	}
	text := "events may be left: " + describe(gaps)
	if gaps.Unmatched > 0 && gaps.Excused == 0 {
		text += "; if they are spelled rightly and that is expected, give --allow-unmatched"
	}
	return errors.New(text)
}

func describe(gaps erasure.Gaps) string {
	var parts []string
	if gaps.Unsure > 0 {
		parts = append(parts, events(gaps.Unsure)+" could not be judged")
	}
	if gaps.Warned {
		parts = append(parts, "the query read incomplete columns")
	}
	if gaps.Unmatched > 0 {
		parts = append(parts, humanize.Comma(gaps.Unmatched)+" of the keys, offsets or conditions matched nothing")
	}
	return strings.Join(parts, "; ")
}

func (f *Found) printGaps(w io.Writer) {
	for _, number := range f.UnusedKeys {
		name := fmt.Sprint("key number ", number)
		if number <= len(f.wish.KeyNames) {
			name = f.wish.KeyNames[number-1]
		}
		if cause := f.misspellingOf(number); cause != "" {
			name += ", and " + cause
		}
		fmt.Fprintf(w, "No event has %s\n", name)
	}
	if f.EmptyOffsets > 0 {
		fmt.Fprintf(w, "Offsets without an event: %s\n", listOffsets(f.empty))
	}
	if f.BlankKeys > 0 {
		fmt.Fprintf(w, "The empty key is nobody's, so it adds no event to the %s found with it.\n", humanize.Comma(f.BlankKeys))
	}
	for _, warning := range f.Warnings {
		fmt.Fprintln(w, "warning:", warning)
	}
	if len(f.AlikeKeys) > 0 {
		fmt.Fprintf(w, "warning: not erased, since their keys are only like these, or cannot be read by the topic's key schemas: %s\n", listOffsets(f.AlikeKeys))
		fmt.Fprintln(w, "  They may be in quotes, of another type, or have other fields. Look at them, and erase the right ones by --offset.")
	}
	if len(f.UnjudgedRows) > 0 {
		fmt.Fprintf(w, "warning: not erased, since the condition reads a value that does not fit its column, or is rounded: %s\n", listOffsets(f.UnjudgedRows))
		fmt.Fprintln(w, "  Search their original bytes, and erase the right ones by --offset, or by a condition on _kafka_original alone:")
		fmt.Fprintf(w, `  tarn sql "SELECT _kafka_partition, _kafka_offset, _kafka_original FROM live.\"%s\" WHERE contains(_kafka_original::VARCHAR, encode('TEXT')::VARCHAR)"`+"\n", f.table)
	}
}

// listOffsets gives their number, and the first of them as --offset takes them.
func listOffsets(offsets erasure.Set) string {
	var shown []string
	for _, r := range offsets {
		for offset := r.First; offset < r.End && len(shown) < maxShown; offset++ {
			shown = append(shown, fmt.Sprintf("%d:%d", r.Partition, offset))
		}
	}
	if offsets.Count() > maxShown {
		shown = append(shown, "and more")
	}
	return fmt.Sprintf("%s (%s)", humanize.Comma(offsets.Count()), strings.Join(shown, " "))
}
