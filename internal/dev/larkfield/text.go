package larkfield

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
)

// text is a key or value that is being written.
//
// Its pieces have random lengths, and a copy that branches on its length is
// mispredicted more often than not. So words and numbers are stored at their
// widest and then cut, and a text must have wordBytes of spare capacity.
type text []byte

const wordBytes = 32

// word is a short string, padded.
type word struct {
	head, tail [wordBytes / 2]byte
	length     int
}

func newWord(s string) word {
	var padded [wordBytes]byte
	copy(padded[:len(s)], s)
	return word{head: [16]byte(padded[:16]), tail: [16]byte(padded[16:]), length: len(s)}
}

func words(spaced string) (all []word) {
	for s := range strings.FieldsSeq(spaced) {
		all = append(all, newWord(s))
	}
	return all
}

// raw is for constants.
func (b text) raw(s string) text { return append(b, s...) }

func (b text) word(w *word) text {
	to := b[len(b) : len(b)+wordBytes]
	*(*[16]byte)(to), *(*[16]byte)(to[16:]) = w.head, w.tail
	return b[:len(b)+w.length]
}

// phrase appends n words, with spaces between them.
func (b text) phrase(r *rng, from []word, n int) text {
	for range n {
		b = append(b.word(r.pick(from)), ' ')
	}
	return b[:len(b)-1]
}

const (
	eightDigits = 100_000_000
	asciiZeros  = 0x3030303030303030
)

// digitsOf returns the eight decimal digits of v, the first in the lowest byte.
func digitsOf(v uint64) uint64 {
	fours := v/10_000 | v%10_000<<32
	high := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := high | (fours-100*high)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}

// last appends the last n of eight digits.
func (b text) last(n int, digits uint64) text {
	return binary.LittleEndian.AppendUint64(b, (digits|asciiZeros)>>(uint(64-8*n)&63))[:len(b)+n]
}

// integer appends v, which must not be negative.
func (b text) integer(v int64) text {
	if v >= eightDigits {
		return b.integer(v/eightDigits).last(8, digitsOf(uint64(v%eightDigits)))
	}
	digits := digitsOf(uint64(v))
	return b.last(8-bits.TrailingZeros64(digits|1<<56)/8, digits)
}

// hexOf returns the eight hex digits of x, the first in the highest byte.
func hexOf(x uint32) uint64 {
	v := uint64(x)
	v = (v | v<<16) & 0x0000ffff0000ffff
	v = (v | v<<8) & 0x00ff00ff00ff00ff
	v = (v | v<<4) & 0x0f0f0f0f0f0f0f0f
	letters := (v + 0x0606060606060606) >> 4 & 0x0101010101010101
	return v + asciiZeros + letters*('a'-'9'-1)
}

func (b text) hex32(x uint32) text { return binary.BigEndian.AppendUint64(b, hexOf(x)) }

func (b text) hex64(x uint64) text {
	binary.BigEndian.PutUint64(b[len(b):len(b)+8], hexOf(uint32(x>>32)))
	return binary.BigEndian.AppendUint64(b[:len(b)+8], hexOf(uint32(x)))
}

// uuid appends a version 4 UUID that depends on x alone.
func (b text) uuid(x uint64) text {
	b = append(b, "00000000-0000-0000-0000-000000000000"...)
	to, rest := (*[36]byte)(b[len(b)-36:]), mix(x)
	second, third := hexOf(uint32(x)), hexOf(uint32(rest>>32))
	binary.BigEndian.PutUint64(to[0:], hexOf(uint32(x>>32)))
	binary.BigEndian.PutUint32(to[9:], uint32(second>>32))
	binary.BigEndian.PutUint32(to[14:], uint32(second))
	binary.BigEndian.PutUint32(to[19:], uint32(third>>32))
	binary.BigEndian.PutUint32(to[24:], uint32(third))
	binary.BigEndian.PutUint64(to[28:], hexOf(uint32(rest)))
	to[14], to[19] = '4', "89ab"[x>>12&3]
	return b
}

func (b text) driverKey(owner uint64) text { return b.raw("drv_").hex64(owner) }

func (b text) merchantKey(owner uint64) text { return b.raw("mer_").hex64(owner) }

func (b text) requestKey(owner uint64) text { return b.hex64(owner).hex64(mix(owner)) }

func (b text) customer(x uint64) text {
	return b.raw("cus_").last(8, digitsOf(10_000_000+x%80_000_000))
}

// octets are the numbers of an address, each with a dot after it.
var octets = func() (all [256]uint32) {
	for i := range all {
		all[i] = binary.LittleEndian.Uint32([]byte(strconv.Itoa(i) + ".\x00\x00"))
	}
	return all
}()

func (b text) address(x uint64) text {
	for range 4 {
		octet := octets[byte(x)]
		b, x = binary.LittleEndian.AppendUint32(b, octet)[:len(b)+(bits.Len32(octet)+7)/8], x>>8
	}
	return b[:len(b)-1]
}
