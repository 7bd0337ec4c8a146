package tablefile

// How a page of strings is compressed: by zstd's search, by matching whole values, or without matches.

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

const (
	// trialBytes of a column are written both by zstd's search and by whole values.
	trialBytes = 8 << 10
	trialParts = 4
	// repeatLossPercent is how much smaller the search may make a trial, and still not be taken for a file that is kept.
	repeatLossPercent = 5
	// mostlyMatchesPercent of a trial is too little to compare, since tables are much of it. The search passes such text quickly.
	mostlyMatchesPercent = 10
	// lightRepeatPercent is how much smaller matching whole values must make a light file's page.
	lightRepeatPercent = 20
)

// appendText appends a page that ends with text, the values that offsets delimit. Its head is levels and lengths.
func (c *compressor) appendText(dst, head, text []byte, offsets []uint32, h *habit) []byte {
	values, last := len(offsets)-1, &h.text
	suitsRepeats := len(text) >= 2*trialBytes && len(text) < maxOffset-newOffsetBias && len(text) <= values*maxSampledValueBytes
	switch {
	case !suitsRepeats && h.repeats: // if too far apart for a sample to show it
		return c.appendMatched(dst, head, text)
	case !suitsRepeats:
		return c.appendFrame(dst, head, text, values, &h.values)
	}

	isFirst := !last.holdsFor(len(text))
	if isFirst {
		*last = verdict{method: repeated, pageBytes: len(text), code: new(code)}
		if c.searchPays(text, offsets, h) {
			last.method = matched
		}
		c.dropVainCode(last)
	}
	switch last.method {
	case matched:
		return c.appendMatched(dst, head, text)
	case repeated:
		// The head is unlike the text, and has a verdict of its own.
		c.head = c.appendFrame(c.head[:0], nil, head, len(head), &h.head)
		dst = appendBlocksOf(appendFrameHeader(dst, len(head)+len(text)), c.head)
		start := len(dst)
		dst = c.appendRepeats(dst, text, offsets, last.code)
		if isFirst {
			// Only a whole page shows how much repeats.
			c.dropVainCode(last)
			if !h.repeats && !c.repeatsPaid(last, len(dst)-start) {
				last.method = entropyCoded
			}
		}
		return appendFrameChecksum(dst, head, text)
	}
	return c.appendLiterals(dst, head, text, last.code)
}

// searchPays reports whether zstd finds enough more than whole values do in a trial of a page's text.
func (c *compressor) searchPays(text []byte, offsets []uint32, h *habit) bool {
	trial := c.takeTrial(text, offsets)
	c.sample = c.appendRepeats(c.sample[:0], trial.Bytes, trial.Offsets, h.text.code)
	repeatedBytes := len(c.sample)
	c.sample = c.zstd.EncodeAll(trial.Bytes, c.sample[:0])
	zstdBytes := len(c.sample)

	if 100*zstdBytes < mostlyMatchesPercent*len(trial.Bytes) {
		return true
	}
	if c.light {
		return c.searchGains(len(trial.Bytes), repeatedBytes, zstdBytes)
	}
	// Where matches of any kind pay, a file that is kept gets the best.
	matchesPay := h.repeats || c.judge(trial.Bytes, zstdBytes, len(text)) == matched
	return matchesPay && 100*zstdBytes < (100-repeatLossPercent)*repeatedBytes
}

// takeTrial copies some values from each part of a page, since its first may be unlike the rest.
func (c *compressor) takeTrial(text []byte, offsets []uint32) *column.Vector {
	page := column.Vector{Bytes: text, Offsets: offsets}
	c.trial.Reset()
	for part := range trialParts {
		start := uint32((len(text) - trialBytes/trialParts) * (2*part + 1) / (2 * trialParts))
		from, _ := slices.BinarySearch(offsets, start+1)
		to, _ := slices.BinarySearch(offsets, start+trialBytes/trialParts)
		c.trial.AppendValues(&page, from-1, to)
	}
	return &c.trial
}

// dropVainCode leaves literals as they are from now on, if coding the last ones gained too little.
func (c *compressor) dropVainCode(v *verdict) {
	if v.code == nil || len(c.finder.literals) < minGainBytes {
		return // there were too few to tell
	}
	if v.code.description == nil || v.code.permille > 10*(100-c.gainPercent()) {
		v.code = nil
	}
}

// repeatsPaid reports whether matches gained enough in the page that v was made for, whose text took storedBytes.
func (c *compressor) repeatsPaid(v *verdict, storedBytes int) bool {
	withoutMatches, gainPercent := v.pageBytes, entropyGainPercent
	if v.code != nil && v.code.description != nil {
		withoutMatches = v.pageBytes * min(v.code.permille, 1000) / 1000
	}
	if c.light {
		gainPercent = lightRepeatPercent
	}
	return 100*storedBytes <= (100-gainPercent)*withoutMatches
}
