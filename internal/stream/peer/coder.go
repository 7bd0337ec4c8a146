package peer

import (
	"encoding/binary"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// A coder writes the fields that it is shown, or else reads them. So each message lists its
// fields once. One that writes changes nothing, since messages are shared.
type coder struct {
	out []byte
	in  *envelope.Reader // nil if it writes
	// room is how many more items of lists it may read. An item takes more memory than bytes.
	room int
}

type integer interface {
	~int | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// number codes an integer that is seldom negative.
func number[T integer](c *coder, n *T) {
	if c.in == nil {
		c.out = binary.AppendUvarint(c.out, uint64(*n))
		return
	}
	read := c.in.Uvarint()
	*n = T(read)
	if uint64(*n) != read {
		c.in.Fail()
	}
}

// near codes an integer as its difference from the last, which it then becomes.
func near[T ~int64](c *coder, n, last *T) {
	if c.in == nil {
		c.out = binary.AppendVarint(c.out, int64(*n-*last))
	} else {
		*n = *last + T(c.in.Varint())
	}
	*last = *n
}

// word codes an integer whose bits are all random.
func word[T ~uint32](c *coder, n *T) {
	const size = 4
	if c.in == nil {
		c.out = binary.BigEndian.AppendUint32(c.out, uint32(*n))
	} else if read := c.in.Take(size); len(read) == size {
		*n = T(binary.BigEndian.Uint32(read))
	}
}

// flags codes up to seven in one byte.
func (c *coder) flags(flags ...*bool) {
	var bits uint8
	for i, set := range flags {
		if *set {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	if c.in == nil {
		return
	}
	for i, set := range flags {
		*set = bits&(1<<i) != 0
	}
	if bits>>len(flags) != 0 {
		c.in.Fail()
	}
}

func (c *coder) text(s *string) {
	if c.in == nil {
		c.out = envelope.AppendBytes(c.out, *s)
	} else {
		*s = string(c.in.Bytes())
	}
}

func (c *coder) bytes(b *[]byte) {
	if c.in == nil {
		c.out = envelope.AppendBytes(c.out, *b)
	} else {
		*b = append([]byte(nil), c.in.Bytes()...)
	}
}

// length codes that of a list, and returns the list for its items to be coded. An empty one is read as nil.
func length[T any](c *coder, list *[]T) []T {
	if c.in == nil {
		c.out = binary.AppendUvarint(c.out, uint64(len(*list)))
		return *list
	}
	n := int(c.in.AtMost(int64(min(c.room, c.in.Len()))))
	c.room -= n
	if n > 0 {
		*list = make([]T, n)
	}
	return *list
}

func numbers[T integer](c *coder, list *[]T) {
	for i := range length(c, list) {
		number(c, &(*list)[i])
	}
}
