package lane

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// SecretKey holds the Secret. It is among cluster.Keys, so backups have it.
const SecretKey = "cluster/fingerprint-secret"

const (
	secretBytes = 32
	// secretAttempts allows for losing the race to make it, and then reading the winner's.
	secretAttempts = 2
)

var secretFormat = envelope.Format{Tag: "FS", Version: 1}

// A Secret hides from Kafka's clients how their names enter fingerprints. It changes only if it is lost.
// See docs/internals/formats/entry.md.
type Secret struct {
	Key    []byte `json:"key"`
	MadeMs int64  `json:"made_ms"`
	// Replaces says that an earlier one was damaged, so older fingerprints no longer tell their authors.
	Replaces bool `json:"replaces,omitempty"`
}

// Mask returns what stands for an author in fingerprints. Zero stays zero, and needs no Secret.
func (s *Secret) Mask(author record.Author) record.Author {
	if author == 0 {
		return 0
	}
	var input [secretBytes + 4]byte
	copy(input[:], s.Key)
	binary.BigEndian.PutUint32(input[secretBytes:], uint32(author))
	sum := sha256.Sum256(input[:])
	return record.Author(binary.BigEndian.Uint32(sum[:]))
}

// OpenSecret returns the cluster's Secret and the revision that stored it, and makes it if there is none.
// A damaged one is put back from known, if the caller has that. Otherwise it is replaced: that can cost
// some retries their offsets, where waiting would stop every producer.
func OpenSecret(ctx context.Context, reader catalog.Reader, member *cluster.Cluster, known *Secret, nowMs int64) (*Secret, catalog.Revision, error) {
	for range secretAttempts {
		item, err := catalog.Get(ctx, reader, SecretKey)
		if err != nil {
			return nil, 0, err
		}
		stored, err := decodeSecret(item.Value)
		if item.Revision != 0 && !errors.Is(err, envelope.ErrCorrupt) {
			return stored, item.Revision, err
		}

		made := known
		if made == nil {
			made = &Secret{Key: make([]byte, secretBytes), MadeMs: nowMs, Replaces: item.Revision != 0}
			_, _ = rand.Read(made.Key) // it never fails
		}
		result, err := member.Commit(ctx, cluster.NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(SecretKey, item.Revision)},
			Then: []catalog.Op{catalog.Put(SecretKey, secretFormat.Marshal(made))},
		})
		if err == nil {
			return made, result.Revision, nil
		}
		if !errors.Is(err, catalog.ErrConflict) {
			return nil, 0, err
		}
	}
	return nil, 0, catalog.ErrConflict
}

// CheckSecret returns nil if the cluster has a secret that can be read, or has none yet.
func CheckSecret(ctx context.Context, reader catalog.Reader) error {
	item, err := catalog.Get(ctx, reader, SecretKey)
	if err == nil && item.Revision != 0 {
		_, err = decodeSecret(item.Value)
	}
	return err
}

func decodeSecret(value []byte) (*Secret, error) {
	s := new(Secret)
	if err := secretFormat.Unmarshal(value, s); err != nil {
		return nil, fmt.Errorf("catalog key %s: %w", SecretKey, err)
	}
	if len(s.Key) != secretBytes {
		return nil, fmt.Errorf("catalog key %s: %w: a secret of %d bytes", SecretKey, envelope.ErrCorrupt, len(s.Key))
	}
	return s, nil
}
