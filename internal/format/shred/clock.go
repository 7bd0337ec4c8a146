package shred

import (
	"bytes"
	"strconv"
)

const (
	microDecimals = 6
	nanoDecimals  = 9
)

// appendClock appends a time of day, given in units with so many decimals of a second, as 15:04:05.000000.
// One time has one text in every unit, so it has nine decimals only if it needs them.
func appendClock(dst []byte, count int64, decimals int) []byte {
	magnitude := uint64(count)
	if count < 0 {
		dst = append(dst, '-')
		magnitude = -magnitude
	}
	perSecond := uint64(powersOfTen[decimals])
	seconds := magnitude / perSecond
	nanos := magnitude % perSecond * (1e9 / perSecond)

	if seconds/3600 < 10 {
		dst = append(dst, '0')
	}
	dst = strconv.AppendUint(dst, seconds/3600, 10)
	dst = appendTwoDigits(append(dst, ':'), int(seconds/60%60))
	dst = appendTwoDigits(append(dst, ':'), int(seconds%60))

	// The leading 1 keeps the fraction's zeros, and gives way to the point.
	point := len(dst)
	dst = strconv.AppendUint(dst, 1e9+nanos, 10)
	dst[point] = '.'
	if nanos%1000 == 0 {
		dst = dst[:point+1+microDecimals]
	}
	return dst
}

// parseClock is the reverse of appendClock.
func parseClock(text []byte, decimals int) (count int64, ok bool) {
	text, negative := bytes.CutPrefix(text, []byte("-"))
	hours, at := scanDigits(text, 0, 0)
	rest := text[at:]
	if len(rest) < len(":04:05.") || decimals > nanoDecimals {
		return 0, false
	}
	count = int64(hours)*3600 + int64(twoDigits(rest[1:]))*60 + int64(twoDigits(rest[4:]))
	fraction := rest[len(":04:05."):]
	for i := range decimals {
		count *= 10
		if i < len(fraction) {
			count += int64(fraction[i] - '0')
		}
	}
	if negative {
		count = -count
	}
	return count, true
}
