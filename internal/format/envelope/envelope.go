// Package envelope gives stored bytes a kind, a version and a checksum, and
// reads the varints inside them without trusting their lengths.
// See docs/formats/envelope.md.
package envelope

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

var (
	// ErrCorrupt means that the bytes are not what was written.
	ErrCorrupt = errors.New("corrupt data")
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

// A Format names one version of one kind of stored data.
type Format struct {
	Tag     string // two letters, unique in the project
	Version byte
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
	if len(data) < Overhead {
		return nil, fmt.Errorf("%w: %s of only %d bytes", ErrCorrupt, f.Tag, len(data))
	}
	body, sum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	switch {
	case crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(sum):
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, f.Tag)
	case string(body[:2]) != f.Tag:
		return nil, fmt.Errorf("%w: found %q where %s was expected", ErrCorrupt, body[:2], f.Tag)
	case body[2] != f.Version:
		return nil, fmt.Errorf("%s version %d: %w", f.Tag, body[2], ErrVersion)
	}
	return body[headerBytes:], nil
}

// Marshal seals v as JSON. It panics if v's type has no JSON form.
func (f Format) Marshal(v any) []byte {
	payload, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("envelope: %s: %v", f.Tag, err))
	}
	return f.Seal(payload)
}

// Unmarshal reverses Marshal.
func (f Format) Unmarshal(data []byte, v any) error {
	payload, err := f.Open(data)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, v); err != nil {
		return fmt.Errorf("%w: %s: %v", ErrCorrupt, f.Tag, err)
	}
	return nil
}
