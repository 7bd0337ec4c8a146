package habit

import "fmt"

// respelledLetters gives a host a spelling for each value of a byte.
const respelledLetters = 8

// CanRespell reports whether Respell has enough spellings of a host.
func CanRespell(host string, withTLS bool) bool {
	return !withTLS || len(lettersOf(host)) >= respelledLetters
}

// Respell returns the nth other spelling of a host, from 1, for a librdkafka before 2.10. That tells brokers apart by the
// text of their addresses. Those releases no longer change, so it is safe to count on how they read one.
//
// They take what is in brackets for the host, and pass over anything from there to the port. But they look for the
// whole text in a certificate. There only the case of a name's letters can differ, and an IP address has no other spelling.
func Respell(host string, n uint8, withTLS bool) string {
	if !withTLS {
		return fmt.Sprintf("[%s]#%d", host, n)
	}
	spelling := []byte(host)
	for bit, at := range lettersOf(host) {
		if n>>bit&1 == 1 {
			spelling[at] ^= 'a' - 'A'
		}
	}
	return string(spelling)
}

// lettersOf returns the places of a name's letters. An IPv6 address is no name.
func lettersOf(host string) (places []int) {
	for at, c := range host {
		switch {
		case c == ':':
			return nil
		case 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z':
			places = append(places, at)
		}
	}
	return places
}
