package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

const (
	// A member reads its whole disk every scrubEvery, but rests scrubRest times as
	// long as that took.
	scrubEvery = 5 * time.Second
	scrubRest  = 30
	// etcd replaces and removes files while they are read, so a fault counts only
	// if it is seen scrubTries times in a row.
	scrubTries = 3
	scrubRetry = 200 * time.Millisecond
)

// scrub looks for damage that no request has met, until it finds some or ctx ends.
func (m *Member) scrub(ctx context.Context, etcd *server) error {
	var compared int64
	for rest := scrubEvery; ; {
		if err := backoff.Sleep(ctx, rest); err != nil {
			return err
		}
		began := time.Now()
		if err := m.scrubDisk(ctx, etcd); err != nil {
			return err
		}
		rest = max(scrubEvery, scrubRest*time.Since(began))
		if err := m.compare(ctx, etcd, &compared); err != nil {
			return err
		}
		m.metrics.scrubs.Inc()
	}
}

func (m *Member) scrubDisk(ctx context.Context, etcd *server) error {
	for try := 1; ; try++ {
		fault := errors.Join(m.verifyRunning(etcd), etcddisk.VerifyLog(m.disk.member()))
		if fault == nil {
			return nil
		}
		if try == scrubTries {
			return m.noteDamage(fault)
		}
		if err := backoff.Sleep(ctx, scrubRetry); err != nil {
			return err
		}
	}
}

func (m *Member) verifyRunning(etcd *server) error {
	database := etcd.Backend()
	if g := m.post.Current(); g == nil || g.Backend != database {
		return nil // it has just been verified, and is about to get its guard
	}
	snapshot := database.Snapshot()
	defer snapshot.Close()

	c, err := etcddisk.VerifySnapshot(m.disk.member(), snapshot)
	if err == nil && !c.Verified {
		err = errors.New("its database has lost its digest")
	}
	return err
}

// compare holds this member's records against the others'. That finds what no
// checksum of its own can: a member that has come to other contents, whether by
// bad memory or by damage under an earlier release.
//
// Each compaction leaves a hash of the records, so this reads nothing. compared
// is the revision of the last one that was looked at.
func (m *Member) compare(ctx context.Context, etcd *server, compared *int64) error {
	// The others may still be at the newest compaction.
	hashes := etcd.KV().HashStorage().Hashes()
	if len(hashes) < 2 || hashes[len(hashes)-2].Revision == *compared {
		return nil
	}
	own := hashes[len(hashes)-2]
	*compared = own.Revision

	ctx, cancel := context.WithTimeout(ctx, scrubEvery)
	defer cancel()
	holders := map[uint32][]string{own.Hash: {m.cfg.Name}}
	var differing []string
	for _, name := range m.names {
		if name == m.cfg.Name {
			continue
		}
		theirs, err := m.askHash(ctx, name, uint64(etcd.Cluster().ID()), own.Revision)
		if err != nil || theirs.CompactRevision != own.CompactRevision {
			continue
		}
		holders[theirs.Hash] = append(holders[theirs.Hash], name)
		if theirs.Hash != own.Hash {
			differing = append(differing, name)
		}
	}
	m.metrics.differing.Set(float64(len(differing)))

	for hash, names := range holders {
		if hash != own.Hash && len(names) > len(m.names)/2 {
			fault := fmt.Errorf("at revision %d, %s agree on other data", own.Revision, list(names))
			return errors.Join(m.noteDamage(fault), m.disk.condemn())
		}
	}
	if len(differing) > 0 {
		m.log.Error("other members hold different data; see docs/operate/catalog.md", "members", list(differing), "agreeing", list(holders[own.Hash]), "revision", own.Revision)
	}
	return nil
}

// noteDamage tells the operator, also through the next process, and returns the
// reason to stop.
func (m *Member) noteDamage(fault error) error {
	m.log.Error("this member's disk is damaged", "dir", m.cfg.Dir, "error", fault)
	m.lastDamage.Store(time.Now().Unix())
	if err := os.WriteFile(m.disk.damageNote(), []byte(fault.Error()+"\n"), 0o600); err != nil {
		m.log.Warn("could not leave a note of the damage", "error", err)
	}
	_ = os.WriteFile(m.disk.suspect(), nil, 0o600) // without it the next process goes by its own checks
	return fmt.Errorf("this member's disk is damaged, and a restart replaces it from the others: %w", fault)
}

// halt ends the process in the middle of a read. etcd's store has no way to
// fail one, and must neither answer nor apply anything on wrong bytes.
func (m *Member) halt(fault error) {
	m.halted.Do(func() {
		m.log.Error("stopping", "reason", m.noteDamage(fault))
		os.Exit(1)
	})
}
