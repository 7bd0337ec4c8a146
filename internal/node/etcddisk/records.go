package etcddisk

import (
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// eachRecord visits the records of a database that has been verified.
func eachRecord(path string, visit func(r record, id, stored []byte) error) error {
	return withBoltFile(path, func(file boltFile) error {
		_, err := file.walk(func(bucket string, id, stored []byte) error {
			if bucket != "key" {
				return nil
			}
			r, err := parseRecord(id, stored)
			if err != nil {
				return err
			}
			return visit(r, id, stored)
		})
		return err
	})
}

// HashLikeEtcd gives the hash that a member, compacted up to some revision, has
// for this database's records: all later ones, and the earlier that are current.
func HashLikeEtcd(path string, compacted int64) (uint32, error) {
	current := map[string]mvcc.Revision{}
	err := eachRecord(path, func(r record, _, _ []byte) error {
		if r.deleted {
			delete(current, string(r.key))
		} else {
			current[string(r.key)] = r.Revision
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	hash := crc32.New(crcTable)
	hash.Write(schema.Key.Name())
	err = eachRecord(path, func(r record, id, stored []byte) error {
		if r.Main > compacted || current[string(r.key)] == r.Revision {
			hash.Write(id)
			hash.Write(stored)
		}
		return nil
	})
	return hash.Sum32(), err
}

// FindFault looks for a record that is not as this member knew it. In a dispute,
// a value that looks like an envelope and fails its checksum counts too. Outside
// one it does not, since all members may have been given it that way.
func FindFault(path string, own Checksums, disputed bool) error {
	return eachRecord(path, func(r record, id, stored []byte) error {
		known, seen := own[r.Revision]
		switch {
		case seen && known != recordChecksum(id, stored):
			return fmt.Errorf("the record of revision %d, key %q, is not what this member had", r.Main, r.key)
		case !seen && disputed && brokenEnvelope(r.value):
			return fmt.Errorf("the value of key %q fails its checksum", r.key)
		}
		return nil
	})
}

func brokenEnvelope(value []byte) bool {
	if len(value) < envelope.Overhead {
		return false
	}
	capital := func(c byte) bool { return 'A' <= c && c <= 'Z' }
	if !capital(value[0]) || !capital(value[1]) || value[2] >= ' ' {
		return false
	}
	_, err := envelope.Format{Tag: string(value[:2]), Version: value[2]}.Open(value)
	return errors.Is(err, envelope.ErrCorrupt)
}
