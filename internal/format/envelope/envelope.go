// Package envelope gives stored bytes a kind, a version and a checksum, and
// reads the varints inside them without trusting their lengths.
// See docs/internals/formats/envelope.md.
package envelope

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

var (
	// ErrCorrupt means that the bytes are not what was written.
	ErrCorrupt = errors.New("corrupt data")
	// ErrMalformed is the ErrCorrupt of a payload that cannot be decoded. Under
	// a good checksum, it points to another program rather than to damage.
	ErrMalformed = fmt.Errorf("%w: malformed payload", ErrCorrupt)
	// ErrVersion means that the bytes are intact, but of another version.
	ErrVersion = errors.New("unknown format version; upgrade this node")
)

// Overhead is the number of bytes that an envelope adds.
const Overhead = headerBytes + checksumBytes

const (
	headerBytes   = 3
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Format names one kind of stored data, and the versions of it that can be read.
type Format struct {
	Tag     string // two letters, unique in the project
	Version byte   // the one that is written, and the newest that is read
	Oldest  byte   // the oldest that is read; zero means only Version
}

// At returns the format that writes an earlier version, for a value that needs
// nothing newer or a cluster whose level allows nothing newer.
func (f Format) At(version byte) Format {
	if !f.reads(version) {
		panic(fmt.Sprintf("envelope: %s has no version %d", f.Tag, version))
	}
	f.Version = version
	return f
}

func (f Format) reads(version byte) bool {
	return cmp.Or(f.Oldest, f.Version) <= version && version <= f.Version
}

// Begin appends the header. Append the payload next, and then call End.
func (f Format) Begin(dst []byte) []byte {
	return append(dst, f.Tag[0], f.Tag[1], f.Version)
}

// End appends the checksum of the envelope that begins at dst[start].
func (f Format) End(dst []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Seal returns payload in a new envelope.
func (f Format) Seal(payload []byte) []byte {
	dst := f.Begin(make([]byte, 0, len(payload)+Overhead))
	return f.End(append(dst, payload...), 0)
}

// Open checks an envelope and returns its payload, which aliases data.
func (f Format) Open(data []byte) ([]byte, error) {
	payload, _, err := f.OpenVersion(data)
	return payload, err
}

// OpenVersion is Open for a payload that is decoded according to its version.
func (f Format) OpenVersion(data []byte) (payload []byte, version byte, _ error) {
	if len(data) < Overhead {
		return nil, 0, fmt.Errorf("%w: %s of only %d bytes", ErrCorrupt, f.Tag, len(data))
	}
	body := data[:len(data)-checksumBytes]
	sum := binary.BigEndian.Uint32(data[len(body):])
	version = body[2]
	switch {
	case crc32.Checksum(body, castagnoli) != sum:
		return nil, 0, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, f.Tag)
	case string(body[:2]) != f.Tag:
		return nil, 0, fmt.Errorf("%w: found %q where %s was expected", ErrCorrupt, body[:2], f.Tag)
	case !f.reads(version):
		return nil, 0, fmt.Errorf("%s version %d: %w", f.Tag, version, ErrVersion)
	}
	return body[headerBytes:], version, nil
}

// Verify checks the checksum of an envelope of any kind and version.
func Verify(data []byte) error {
	if len(data) < Overhead {
		return fmt.Errorf("%w: only %d bytes", ErrCorrupt, len(data))
	}
	body, sum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	if crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(sum) {
		return fmt.Errorf("%w: it fails its checksum", ErrCorrupt)
	}
	return nil
}

// HasChecksumOf reports whether damaged bytes still end with an envelope's checksum. Any other
// envelope's would match once in four billion.
func HasChecksumOf(damaged, sound []byte) bool {
	return bytes.HasSuffix(damaged, sound[len(sound)-checksumBytes:])
}

// IsRemainsOf is HasChecksumOf that also allows for damage to the checksum alone. It is only
// for envelopes with something random in them: one bad bit can turn a counter into its neighbour.
func IsRemainsOf(damaged, sound []byte) bool {
	return HasChecksumOf(damaged, sound) || bytes.HasPrefix(damaged, sound[:len(sound)-checksumBytes])
}
