package tablefile

// How a page of strings is compressed: by zstd's search, by matching whole values, or without matches.

import "slices"

const (
	// trialBytes of a column are written both by zstd's search and by whole values.
	trialBytes = 8 << 10
	// repeatingGainPercent takes the place of matchGainPercent for values that are known to
	// repeat, in a file that is kept. A trial misses the matches that lie far apart.
	repeatingGainPercent = 10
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

// searchPays reports whether zstd finds enough more than whole values do in the first of a page's text.
func (c *compressor) searchPays(text []byte, offsets []uint32, h *habit) bool {
	values, _ := slices.BinarySearch(offsets, trialBytes)
	trial := text[:offsets[values]]
	c.sample = c.appendRepeats(c.sample[:0], trial, offsets[:values+1], h.text.code)
	repeatedBytes := len(c.sample)
	c.sample = c.zstd.EncodeAll(trial, c.sample[:0])

	gainPercent := matchGainPercent
	if h.repeats && !c.light {
		gainPercent = repeatingGainPercent
	}
	return c.searchGains(len(trial), repeatedBytes, len(c.sample), gainPercent)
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
