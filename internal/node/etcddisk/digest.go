package etcddisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// DigestKey is where a database keeps its digest, in etcd's meta bucket.
const DigestKey = "tarnDigest"

var crcTable = crc32.MakeTable(crc32.Castagnoli)

var digestFormat = envelope.Format{Tag: "DG", Version: 1}

// A Digest lets a database be checked without any other. It is rewritten in
// each transaction that changes a record. See docs/internals/formats/member.md.
type Digest struct {
	Totals
	Applied uint64 // the database has applied at least this entry
	members string // their names in order, joined by ", "
}

// Totals sum up the records of a database.
type Totals struct {
	Records, sum        uint64 // how many there are, and the sum of their checksums
	Revision            int64  // of the newest
	Scheduled, finished int64  // the last compaction that began, and the last that ended
}

func (t *Totals) add(rev mvcc.Revision, checksum uint32) {
	t.Records++
	t.sum += uint64(checksum)
	t.Revision = rev.Main
}

func (t *Totals) remove(checksum uint32) {
	t.Records--
	t.sum -= uint64(checksum)
}

// outdatedBy reports whether an etcd without a guard has gone on from t to
// found. Earlier releases have none, and it takes a moment to attach one.
func (t Totals) outdatedBy(found Totals) bool {
	resumedCompaction := t.finished < t.Scheduled && found.Records < t.Records
	compacted := found.Scheduled > t.Scheduled || found.finished > t.finished
	return found.Revision > t.Revision || compacted || resumedCompaction
}

// Encode returns the stored form.
func (d Digest) Encode() []byte {
	data := digestFormat.Begin(nil)
	for _, n := range []uint64{d.Records, d.sum, uint64(d.Revision), uint64(d.Scheduled), uint64(d.finished), d.Applied} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return digestFormat.End(append(data, d.members...), 0)
}

// DecodeDigest reverses Encode.
func DecodeDigest(data []byte) (Digest, error) {
	const numbers = 6
	payload, err := digestFormat.Open(data)
	if err != nil {
		return Digest{}, err
	}
	if len(payload) < 8*numbers {
		return Digest{}, fmt.Errorf("%w: a digest of only %d bytes", envelope.ErrCorrupt, len(payload))
	}
	n := func(i int) uint64 { return binary.BigEndian.Uint64(payload[8*i:]) }
	return Digest{
		Totals:  Totals{Records: n(0), sum: n(1), Revision: int64(n(2)), Scheduled: int64(n(3)), finished: int64(n(4))},
		Applied: n(5),
		members: string(payload[8*numbers:]),
	}, nil
}

// A record is one write or deletion of a key. etcd stores it under its
// Revision, in the key bucket, until a compaction removes it.

// Checksums holds the checksum of each record of a database.
type Checksums map[mvcc.Revision]uint32

func recordChecksum(id, stored []byte) uint32 {
	return crc32.Update(crc32.Checksum(id, crcTable), crcTable, stored)
}

// parseRevision reads the bbolt key of a record. etcd's own parser panics.
func parseRevision(id []byte) (mvcc.Revision, error) {
	const idBytes = 8 + 1 + 8 // a deletion has one more
	if (len(id) == idBytes || mvcc.IsTombstone(id)) && id[8] == '_' {
		rev := mvcc.Revision{Main: int64(binary.BigEndian.Uint64(id)), Sub: int64(binary.BigEndian.Uint64(id[9:]))}
		if rev.Main > 1 && rev.Sub >= 0 {
			return rev, nil
		}
	}
	return mvcc.Revision{}, fmt.Errorf("%x is not a revision", id)
}

// A record aliases the bytes that it was parsed from.
type record struct {
	mvcc.Revision
	deleted                           bool
	key, value                        []byte
	created, modified, version, lease int64
}

// parseRecord reads an mvccpb.KeyValue without copying its value, and refuses
// any that etcd cannot have written.
func parseRecord(id, stored []byte) (record, error) {
	rev, err := parseRevision(id)
	if err != nil {
		return record{}, err
	}
	r := record{Revision: rev, deleted: mvcc.IsTombstone(id)}
	if err := r.parseFields(stored); err != nil {
		return record{}, fmt.Errorf("the record of revision %d: %w", rev.Main, err)
	}
	possible := r.modified == rev.Main && r.created > 1 && r.created <= r.modified && r.version > 0
	if r.deleted {
		possible = r.modified == 0 && r.value == nil && r.lease == 0
	}
	if !possible || len(r.key) == 0 {
		return record{}, fmt.Errorf("the record of revision %d, key %q, contradicts itself", rev.Main, r.key)
	}
	return r, nil
}

func (r *record) parseFields(stored []byte) error {
	blobs := [...]*[]byte{1: &r.key, 5: &r.value, 6: nil}
	numbers := [...]*int64{2: &r.created, 3: &r.modified, 4: &r.version, 6: &r.lease}
	var before protowire.Number
	for len(stored) > 0 {
		field, kind, n := protowire.ConsumeTag(stored)
		if n < 0 || field <= before || int(field) >= len(numbers) {
			return errors.New("it has a field that etcd does not write")
		}
		stored, before = stored[n:], field

		switch {
		case kind == protowire.BytesType && blobs[field] != nil:
			*blobs[field], n = protowire.ConsumeBytes(stored)
		case kind == protowire.VarintType && numbers[field] != nil:
			var number uint64
			number, n = protowire.ConsumeVarint(stored)
			*numbers[field] = int64(number)
		default:
			n = -1
		}
		if n < 0 {
			return fmt.Errorf("field %d cannot be read", field)
		}
		stored = stored[n:]
	}
	return nil
}
