package shred

import (
	"math/bits"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Nearly all ops copy a few bytes. Moving a fixed size and then stepping back takes neither a call
// nor a branch on the length, and a loop without calls keeps its state in registers.
// See journal/fold-cpu.md.

const (
	headBytes  = 2 * column.Stride // holds nearly any member's name
	shortBytes = 3 * column.Stride // holds a UUID
	// roomBytes is more than one usual op may write, with what it steps back over.
	roomBytes = 128
)

type stride = [column.Stride]byte

// A head is a prefix that can be moved at a fixed size. Its last byte is its length,
// or headBytes if it does not fit.
type head [headBytes]byte

func newHead(text string) (h head) {
	copy(h[:], text)
	h[headBytes-1] = byte(min(len(text), headBytes))
	return h
}

// renderUsual does what renderStep would, from shape[at] and out[end] on, for as long as the ops are usual
// and out has roomBytes left. It leaves any other op, and any that is at fault, untouched.
func (r *Renderer) renderUsual(out []byte, end int, shape []byte, at int) (newEnd, next int) {
	for uint(at+1) < uint(len(shape)) && uint(end+roomBytes) <= uint(len(out)) {
		room := (*[roomBytes]byte)(out[end : end+roomBytes])
		first, second := shape[at], shape[at+1]
		code, pre := op(first&opMask), prefix(first>>opBits)
		if code == opLiteral {
			size := int(pre)
			if size == 0 || at+size >= len(shape) {
				break
			}
			room[0] = second
			for i := 1; i < size; i++ {
				room[i] = shape[at+1+i]
			}
			end += size
			at += 1 + size
			continue
		}

		// filled is how much of the room is, and after is where the op ends.
		filled, after := uint(0), at+1
		if pre == prefixByte {
			room[0] = second
			filled = 1
			after++
		}
		if code == opBegin {
			depth := len(r.open)
			if depth >= cap(r.open) {
				break
			}
			r.open = r.open[:depth+1]
			r.open[depth] = end + int(filled) // opEnd fills this byte
			end += int(filled) + 1
			at = after
			continue
		}
		if code == opEnd {
			last := len(r.open) - 1
			if last < 0 {
				break
			}
			size := end + int(filled) - r.open[last] - 1
			if size >= 0x80 {
				break
			}
			out[r.open[last]] = byte(size)
			r.open = r.open[:last]
			end += int(filled)
			at = after
			continue
		}

		if uint(after) >= uint(len(shape)) {
			break
		}
		id := uint(shape[after])
		after++
		if id >= 0x80 {
			if uint(after) >= uint(len(shape)) || shape[after] >= 0x80 {
				break
			}
			id = id&0x7f | uint(shape[after])<<7
			after++
		}
		if id >= uint(len(r.byID)) || r.byID[id] == nil {
			break
		}
		s := r.byID[id]
		if pre != prefixByte {
			h := &s.heads[pre]
			if filled = uint(h[headBytes-1]); filled >= headBytes {
				break
			}
			*(*stride)(room[:]) = stride(h[:])
			*(*stride)(room[column.Stride:]) = stride(h[column.Stride:])
		}
		to := (*[roomBytes - headBytes]byte)(room[filled%headBytes:])

		v, i := s.vector, uint(s.next)
		switch code {
		case opQuoted, opVarintBytes, opZigzagBytes:
			if i+1 >= uint(len(v.Offsets)) {
				return end, at
			}
			start := uint(v.Offsets[i])
			size := uint(v.Offsets[i+1]) - start
			if size > shortBytes || start+shortBytes > uint(cap(v.Bytes)) {
				return end, at
			}
			from := (*[shortBytes]byte)(v.Bytes[start : start+shortBytes])
			*(*stride)(to[1:]) = stride(from[:])
			*(*stride)(to[1+column.Stride:]) = stride(from[column.Stride:])
			*(*stride)(to[1+2*column.Stride:]) = stride(from[2*column.Stride:])
			filled += 1 + size
			switch code {
			case opQuoted:
				to[0], to[1+size] = '"', '"'
				filled++
			case opVarintBytes:
				to[0] = byte(size)
			default:
				to[0] = byte(2 * size)
			}
			s.next++
		case opObject:
			to[0] = '{'
			filled++
		case opArray:
			to[0] = '['
			filled++
		case opVarint, opZigzag:
			if i >= uint(len(v.Numbers)) {
				return end, at
			}
			n := uint64(v.Numbers[i])
			if code == opZigzag {
				n = n<<1 ^ uint64(int64(n)>>63)
			}
			size := uint(0)
			for ; n >= 0x80; n >>= 7 {
				to[size%16] = byte(n) | 0x80
				size++
			}
			to[size%16] = byte(n)
			filled += size + 1
			s.next++
		case opInteger:
			if i >= uint(len(v.Numbers)) || uint64(v.Numbers[i]) >= 1e16 {
				return end, at
			}
			n := uint64(v.Numbers[i])
			if n < 1e8 {
				filled += putDigits((*[8]byte)(to[:]), eightDigits(n))
			} else {
				size := putDigits((*[8]byte)(to[:]), eightDigits(n/1e8))
				le.PutUint64(to[size%16:], eightDigits(n%1e8)+asciiZeros)
				filled += size + 8
			}
			s.next++
		default:
			return end, at
		}
		end += int(filled)
		at = after
	}
	return end, at
}

const asciiZeros = 0x3030303030303030

// eightDigits returns those of n, which is below 1e8, one in each byte. The first is in the lowest.
func eightDigits(n uint64) uint64 {
	// Each step divides all parts at once, by multiplying and shifting.
	fours := n/1e4 | n%1e4<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}

// putDigits writes what eightDigits gave without its leading zeros, and returns how many it wrote.
func putDigits(to *[8]byte, digits uint64) uint {
	const lastDigit = 1 << 56 // stays even if it is zero
	zeros := uint(bits.TrailingZeros64(digits|lastDigit)) / 8
	le.PutUint64(to[:], (digits+asciiZeros)>>(8*zeros))
	return 8 - zeros
}
