package shred

import (
	"bytes"
	"regexp"
	"time"
)

const (
	secondsPerDay = 24 * 60 * 60
	minutesPerDay = 24 * 60
	dateBytes     = len("2006-01-02")
	minuteBytes   = len("2006-01-02T15:04")
	timeBytes     = len("2006-01-02T15:04:05")
)

// isOfYears1To9999 reports whether engines can show a time, given in fractions of a second: see time_range.go.
func isOfYears1To9999(n, perSecond int64) bool {
	seconds, _ := floorDivide(n, perSecond)
	return minTimestampSeconds <= seconds && seconds <= maxTimestampSeconds
}

// timeArgument packs how a time was spelled: the digits of its fraction (up to
// six), whether a space stands for the T, and its zone.
func timeArgument(digits int, spaced bool, eastMinutes int) uint32 {
	arg := uint32(digits) | uint32((eastMinutes+2*minutesPerDay)%(2*minutesPerDay))<<4
	if spaced {
		arg |= 8
	}
	return arg
}

// appendTime appends an RFC 3339 time up to its microseconds. Further digits
// and the zone are literals of the shape.
func appendTime(dst []byte, micros int64, arg uint32) []byte {
	east := int64(arg>>4+minutesPerDay)%(2*minutesPerDay) - minutesPerDay
	seconds, micros := floorDivide(micros, 1e6)
	days, seconds := floorDivide(seconds+60*east, secondsPerDay)
	separator := byte('T')
	if arg&8 != 0 {
		separator = ' '
	}
	dst = appendTwoDigits(append(appendDate(dst, days), separator), int(seconds/3600))
	dst = appendTwoDigits(append(dst, ':'), int(seconds/60%60))
	dst = appendTwoDigits(append(dst, ':'), int(seconds%60))
	if digits := min(int(arg&7), 6); digits > 0 {
		dst = appendTwoDigits(append(dst, '.'), int(micros/10000))
		dst = appendTwoDigits(appendTwoDigits(dst, int(micros/100%100)), int(micros%100))
		dst = dst[:len(dst)-6+digits]
	}
	return dst
}

func appendDate(dst []byte, days int64) []byte {
	year, month, day := time.Unix(days*secondsPerDay, 0).UTC().Date()
	dst = appendTwoDigits(appendTwoDigits(dst, year/100), year%100)
	return appendTwoDigits(append(appendTwoDigits(append(dst, '-'), int(month)), '-'), day)
}

func appendTwoDigits(dst []byte, n int) []byte { return append(dst, byte('0'+n/10), byte('0'+n%10)) }

func floorDivide(n, by int64) (quotient, remainder int64) {
	if quotient, remainder = n/by, n%by; remainder < 0 {
		return quotient - 1, remainder + by
	}
	return quotient, remainder
}

// parseDate reads the date that b begins with, as days since 1970.
func parseDate(b []byte) (days int64, ok bool) {
	if len(b) < dateBytes || b[4] != '-' || b[7] != '-' {
		return 0, false
	}
	century, year, month, day := twoDigits(b), twoDigits(b[2:]), twoDigits(b[5:]), twoDigits(b[8:])
	if century > 99 || year > 99 || century+year == 0 || month < 1 || month > 12 || day < 1 || day > 31 {
		return 0, false
	}
	t := time.Date(100*century+year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return t.Unix() / secondsPerDay, day <= 28 || t.Day() == day
}

// parseTime reads an RFC 3339 time, or ISO 8601 as databases and languages print it. One without a zone is in UTC.
// appendTime gives back the first size bytes of b. If it cannot, size is zero.
func parseTime(b []byte) (micros int64, arg uint32, size int, ok bool) {
	days, ok := parseDate(b)
	if !ok || len(b) < minuteBytes || b[10]|0x20 != 't' && b[10] != ' ' || b[13] != ':' {
		return 0, 0, 0, false
	}
	hour, minute, second := twoDigits(b[11:]), twoDigits(b[14:]), 0
	rest := b[minuteBytes:]
	if len(b) >= timeBytes && rest[0] == ':' { // Java leaves out seconds that are zero
		second = twoDigits(rest[1:])
		rest = b[timeBytes:]
		size = timeBytes
	}

	digits := 0
	if size > 0 && len(rest) > 1 && (rest[0] == '.' || rest[0] == ',') && isDigit(rest[1]) {
		for rest = rest[1:]; len(rest) > 0 && isDigit(rest[0]); rest = rest[1:] {
			if digits < 6 {
				micros = 10*micros + int64(rest[0]-'0')
				digits++
			}
		}
		micros *= int64(powersOfTen[6-digits])
		if b[timeBytes] == '.' {
			size += 1 + digits
		} else {
			digits = 0 // the op has no comma, so the whole fraction is a literal
		}
	}

	east, ok := parseZone(rest)
	if east%60 != 0 {
		size = 0
	}
	micros += 1e6 * (days*secondsPerDay + int64(3600*hour+60*minute+second-east))
	ok = ok && hour < 24 && minute < 60 && second <= 60
	return micros, timeArgument(digits, b[10] == ' ', east/60), size, ok
}

// parseZone reads all that follows the time of day.
func parseZone(b []byte) (eastSeconds int, ok bool) {
	if len(b) == 0 || len(b) == 1 && b[0]|0x20 == 'z' {
		return 0, true
	}
	// Ruby and Go put a space before the offset.
	b = bytes.TrimPrefix(b, []byte(" "))
	// A zone's name adds nothing to an offset. Java puts it in brackets, and Go after a space.
	if i := bytes.IndexAny(b, "[ "); i >= 0 {
		if !zoneName.Match(b[i:]) {
			return 0, false
		}
		b = b[:i]
	}
	if string(b) == "Z" || string(b) == "UTC" {
		return 0, true
	}

	var hours, minutes, seconds int
	switch {
	case len(b) == len("+01"):
		hours = twoDigits(b[1:])
	case len(b) == len("+0100"):
		hours, minutes = twoDigits(b[1:]), twoDigits(b[3:])
	case len(b) == len("+01:00") && b[3] == ':':
		hours, minutes = twoDigits(b[1:]), twoDigits(b[4:])
	case len(b) == len("+00:53:28") && b[3] == ':' && b[6] == ':': // before there were standard zones
		hours, minutes, seconds = twoDigits(b[1:]), twoDigits(b[4:]), twoDigits(b[7:])
	default:
		return 0, false
	}
	eastSeconds = 3600*hours + 60*minutes + seconds
	if b[0] == '-' {
		eastSeconds = -eastSeconds
	}
	return eastSeconds, (b[0] == '+' || b[0] == '-') && hours < 24 && minutes < 60 && seconds < 60
}

// zoneName takes abbreviations of three letters or more, so not the BC with which Postgres ends an ancient time.
var zoneName = regexp.MustCompile(`^(\[[\w/+:-]+\]| [A-Z]{3,5})$`)

// twoDigits returns 100 if b does not begin with two digits.
func twoDigits(b []byte) int {
	if !isDigit(b[0]) || !isDigit(b[1]) {
		return 100
	}
	return int(b[0]-'0')*10 + int(b[1]-'0')
}

func isDigit(c byte) bool { return c-'0' <= 9 }
