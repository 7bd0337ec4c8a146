package shred

import "time"

const (
	secondsPerDay = 24 * 60 * 60
	minutesPerDay = 24 * 60
	dateBytes     = len("2006-01-02")
	timeBytes     = len("2006-01-02T15:04:05")
)

// isOfYears1To9999 reports whether engines can show a time, given in fractions of a second.
// A single one that they cannot makes every query of its column fail.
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

// parseTime reads an RFC 3339 time, taking one without a zone for UTC.
// appendTime gives back the first size bytes of b.
func parseTime(b []byte) (micros int64, arg uint32, size int, ok bool) {
	days, ok := parseDate(b)
	if !ok || len(b) < timeBytes || b[10]|0x20 != 't' && b[10] != ' ' || b[13] != ':' || b[16] != ':' {
		return 0, 0, 0, false
	}
	hour, minute, second := twoDigits(b[11:]), twoDigits(b[14:]), twoDigits(b[17:])
	size, digits, rest := timeBytes, 0, b[timeBytes:]
	if len(rest) > 1 && rest[0] == '.' && isDigit(rest[1]) {
		for rest = rest[1:]; len(rest) > 0 && isDigit(rest[0]); rest = rest[1:] {
			if digits < 6 {
				micros, digits = 10*micros+int64(rest[0]-'0'), digits+1
			}
		}
		micros, size = micros*int64(powersOfTen[6-digits]), size+1+digits
	}
	east, ok := parseZone(rest)
	micros += 1e6 * (days*secondsPerDay + int64(3600*hour+60*(minute-east)+second))
	// A zone can take the first or the last day out of its year.
	ok = ok && hour < 24 && minute < 60 && second <= 60 && isOfYears1To9999(micros, 1e6)
	return micros, timeArgument(digits, b[10] == ' ', east), size, ok
}

func parseZone(b []byte) (eastMinutes int, ok bool) {
	if len(b) == 0 || len(b) == 1 && b[0]|0x20 == 'z' {
		return 0, true
	}
	if len(b) != len("+0000") && (len(b) != len("+00:00") || b[3] != ':') {
		return 0, false
	}
	hours, minutes := twoDigits(b[1:]), twoDigits(b[len(b)-2:])
	if eastMinutes = 60*hours + minutes; b[0] == '-' {
		eastMinutes = -eastMinutes
	}
	return eastMinutes, (b[0] == '+' || b[0] == '-') && hours < 24 && minutes < 60
}

// twoDigits returns 100 if b does not begin with two digits.
func twoDigits(b []byte) int {
	if !isDigit(b[0]) || !isDigit(b[1]) {
		return 100
	}
	return int(b[0]-'0')*10 + int(b[1]-'0')
}

func isDigit(c byte) bool { return c-'0' <= 9 }
