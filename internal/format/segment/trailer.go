package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

var trailerFormat = envelope.Format{Tag: "CL", Version: 1}

// TrailerGuess is how much of a segment's end to read first. As a rule that is all of its trailer.
const TrailerGuess = 64 << 10

// trailerEnd is a trailer's last bytes: its size, and the envelope's checksum.
const trailerEnd = 4 + 4

// AppendTrailer ends a segment with encoded claims. There may be none, and there may be
// no blocks. A segment has a trailer if, and only if, its name comes from Name.
func AppendTrailer(segment []byte, claims [][]byte) []byte {
	start := len(segment)
	segment = trailerFormat.Begin(segment)
	segment = binary.AppendUvarint(segment, uint64(len(claims)))
	for _, claim := range claims {
		segment = envelope.AppendBytes(segment, claim)
	}
	segment = binary.BigEndian.AppendUint32(segment, uint32(len(segment)-start+trailerEnd))
	return trailerFormat.End(segment, start)
}

// TrailerSize returns how many bytes a trailer says that it has, given the end of its
// segment. Damage can make that any number, so compare it with the segment's size.
func TrailerSize(end []byte) int64 {
	if len(end) < trailerEnd {
		return 0
	}
	return int64(binary.BigEndian.Uint32(end[len(end)-trailerEnd:]))
}

// DecodeTrailer returns the claims of a segment, given at least the last TrailerSize bytes. They alias end.
func DecodeTrailer(end []byte) (claims [][]byte, _ error) {
	size := TrailerSize(end)
	if size > int64(len(end)) {
		return nil, fmt.Errorf("%w: a trailer runs past the start of its segment", envelope.ErrCorrupt)
	}
	payload, err := trailerFormat.Open(end[int64(len(end))-size:])
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	for range r.Count() {
		claims = append(claims, r.Bytes())
	}
	r.Take(4) // the size
	return claims, r.Close()
}

// withoutTrailer returns nothing if rest is exactly a trailer, and otherwise rest.
func withoutTrailer(rest []byte) []byte {
	if bytes.HasPrefix(rest, []byte(trailerFormat.Tag)) && TrailerSize(rest) == int64(len(rest)) {
		return nil
	}
	return rest
}
