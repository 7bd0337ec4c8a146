package iceberg

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// An Avro file has a marker of 16 arbitrary bytes after its header and after
// each block. Tarn's is markerTag followed by a checksum of all the other bytes,
// so it needs no field that an engine or an older node would have to know.
//
// Files from before this have a random marker. One is never mistaken for the
// other, since damage would have to change every copy of the marker alike.
const (
	avroMagic   = "Obj\x01"
	markerBytes = 16
	markerTag   = "tarn.xx1"
)

// A frame is the outer structure of an Avro file.
type frame struct {
	header  map[string]string
	markers []int // where each copy of the marker begins; the last ends the file

	checksummed bool
}

// markerFor returns the marker of a file whose markers begin at the given offsets.
func markerFor(data []byte, markers []int) []byte {
	sum := xxhash.New()
	from := 0
	for _, at := range markers {
		_, _ = sum.Write(data[from:at]) // a hash takes everything
		from = at + markerBytes
	}
	return binary.LittleEndian.AppendUint64([]byte(markerTag), sum.Sum64())
}

// parseFrame allocates no more than the size of data, whatever lengths it claims.
func parseFrame(data []byte) (frame, error) {
	in := envelope.NewReader(data)
	if string(in.Take(len(avroMagic))) != avroMagic {
		return frame{}, errors.New("it is not Avro")
	}
	f := frame{header: map[string]string{}}
	takeBytes := func() []byte { return in.Take(int(in.Varint())) }
	takeMarker := func() {
		f.markers = append(f.markers, len(data)-in.Len())
		in.Take(markerBytes)
	}

	// Tarn writes the header as one block of a map.
	for pairs := in.Varint(); pairs > 0 && in.Len() > 0; pairs-- {
		key := takeBytes()
		f.header[string(key)] = string(takeBytes())
	}
	if in.Varint() != 0 {
		in.Fail()
	}
	takeMarker()

	for in.Len() > 0 {
		if records := in.Varint(); records <= 0 || records > maxBlockBytes {
			in.Fail()
		}
		takeBytes()
		takeMarker()
	}
	if in.Close() != nil {
		return frame{}, errors.New("it is cut short, or a length in it is wrong")
	}
	return f, nil
}

// Verify checks a manifest or a manifest list without decoding its records. If
// the file is from before they had a checksum, checksummed is false: the records
// may then be wrong although they decode.
func Verify(data []byte) (checksummed bool, err error) {
	f, err := checkFrame(data)
	if err == nil && !f.checksummed {
		err = f.checkHeader()
	}
	if err != nil {
		return false, corrupt("Avro file", err)
	}
	return f.checksummed, nil
}

// checkFrame parses a file's frame, and checks its checksum if it has one.
func checkFrame(data []byte) (frame, error) {
	f, err := parseFrame(data)
	if err != nil {
		return frame{}, err
	}
	marker := data[len(data)-markerBytes:]
	for _, at := range f.markers {
		if !bytes.Equal(data[at:at+markerBytes], marker) {
			return frame{}, errors.New("its markers differ")
		}
	}
	f.checksummed = bytes.HasPrefix(marker, []byte(markerTag))
	if f.checksummed && !bytes.Equal(marker, markerFor(data, f.markers)) {
		return frame{}, errors.New("it fails its checksum")
	}
	return f, nil
}

// checkHeader is for files with no checksum. Engines go by parts of the header that
// Tarn's decoding does not need, such as the field ids.
func (f frame) checkHeader() error {
	if f.header["avro.codec"] != "deflate" || f.header["format-version"] != fmt.Sprint(formatVersion) {
		return errors.New("its header has the wrong codec or version")
	}
	switch f.header["avro.schema"] {
	case listSchema:
		return nil
	case manifestSchema:
		spec := string(mustMarshal(partitionFields()))
		if f.header["content"] == "data" && f.header["partition-spec"] == spec && json.Valid([]byte(f.header["schema"])) {
			return nil
		}
	}
	return errors.New("its header is not one that Tarn writes")
}

// decodeAvro checks a file, and then calls decode. Iceberg's library panics on
// some damage, such as to the schema of a file that has no checksum.
func decodeAvro[T any](what string, data []byte, decode func() (T, error)) (result T, err error) {
	var none T
	defer func() {
		if p := recover(); p != nil {
			result, err = none, corrupt(what, fmt.Errorf("it cannot be decoded: %v", p))
		}
	}()
	if _, err := checkFrame(data); err != nil {
		return none, corrupt(what, err)
	}
	result, err = decode()
	if err != nil {
		return none, corrupt(what, err)
	}
	return result, nil
}
