package iceberg

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"
)

const (
	// pieceItems trades the size of the file against what is packed anew in each
	// commit, which is half a piece at either end of each list.
	pieceItems = 24

	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
)

// PackedName is MetadataName for the result of Pack. Engines go by the name.
func PackedName(sequence int64, unique string) string {
	return strings.TrimSuffix(MetadataName(sequence, unique), ".metadata.json") + ".gz.metadata.json"
}

// A Packer gzips one table's metadata.json, commit after commit.
//
// Nearly all of that file is three lists that grow at the end and expire at the
// front. The Packer keeps their middles as compressed pieces, so a commit
// encodes only the ends, however long the history is. The zero Packer is ready.
type Packer struct {
	snapshots, snapshotLog pieces[int64]
	log                    pieces[string]
}

// pieces are kept by the key of their first item. A table's history is a line of
// descent, so the last item's key determines all before it.
type pieces[Key comparable] map[Key]piece[Key]

type piece[Key comparable] struct {
	last Key
	part
}

// A part is some text, deflated.
type part struct {
	data []byte
	size int
	crc  uint32
}

// Pack returns m.Encode(), gzipped.
func (p *Packer) Pack(m Metadata) []byte {
	frame := m
	frame.Snapshots, frame.Log = m.Snapshots[max(len(m.Snapshots)-1, 0):], m.Log[max(len(m.Log)-1, 0):]
	z := &gzipper{out: []byte(gzipHeader), frame: frame.Encode()}
	id := func(s *Snapshot) int64 { return s.ID }
	packList(z, "snapshots", &p.snapshots, m.Snapshots, id, func(s *Snapshot) any { return s })
	packList(z, "metadata-log", &p.log, m.Log, func(e *LogEntry) string { return e.URL }, func(e *LogEntry) any { return e })
	packList(z, "snapshot-log", &p.snapshotLog, m.Snapshots, id, func(s *Snapshot) any { return logged{s.ID, s.TimeMs} })
	z.text = append(z.text, z.frame...)
	z.flush()
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(z.out, deflateEnd...), z.crc), uint32(z.size))
}

// packList writes the frame up to a list, and then all of its items but the last,
// which the frame has.
func packList[Item any, Key comparable](z *gzipper, name string, kept *pieces[Key], items []Item, key func(*Item) Key, value func(*Item) any) {
	opening := `"` + name + `":[`
	before, after, _ := bytes.Cut(z.frame, []byte(opening))
	z.text, z.frame = append(append(z.text, before...), opening...), after
	encode := func(text []byte, items []Item) []byte {
		for i := range items {
			text = append(append(text, mustMarshal(value(&items[i]))...), ',')
		}
		return text
	}

	old := *kept
	*kept, items = make(pieces[Key], len(old)+1), items[:max(len(items)-1, 0)]
	for i := range min(pieceItems, len(items)) {
		if _, ok := old[key(&items[i])]; ok { // what is before it remains of a piece that has begun to expire
			z.text, items = encode(z.text, items[:i]), items[i:]
			break
		}
	}
	for ; len(items) >= pieceItems; items = items[pieceItems:] {
		first, last := key(&items[0]), key(&items[pieceItems-1])
		p, ok := old[first]
		if !ok || p.last != last {
			p = piece[Key]{last, partOf(encode(nil, items[:pieceItems]))}
		}
		(*kept)[first] = p
		z.flush()
		z.join(p.part)
	}
	z.text = encode(z.text, items)
}

func partOf(text []byte) part {
	return part{deflate(nil, text), len(text), crc32.ChecksumIEEE(text)}
}

// A gzipper joins parts into one gzip member: Java's reader may stop after the
// first of several.
type gzipper struct {
	out  []byte
	size int
	crc  uint32

	text  []byte // not yet deflated
	frame []byte // not yet written
	zeros []byte
}

func (z *gzipper) flush() {
	if len(z.text) > 0 {
		z.join(partOf(z.text))
		z.text = z.text[:0]
	}
}

// join needs no text, because a CRC is linear: going on from z.crc instead of
// from zero changes it as it would change that of as many zeros.
func (z *gzipper) join(p part) {
	if len(z.zeros) < p.size {
		z.zeros = make([]byte, p.size+p.size/8)
	}
	zeros := z.zeros[:p.size]
	z.crc = p.crc ^ crc32.Update(z.crc, crc32.IEEETable, zeros) ^ crc32.ChecksumIEEE(zeros)
	z.out, z.size = append(z.out, p.data...), z.size+p.size
}

// Unpack returns the metadata.json that Pack was given.
func Unpack(data []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, corrupt("metadata.json", err)
	}
	return data, nil
}
