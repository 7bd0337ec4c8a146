package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

const (
	// A wait is logged once it has lasted quietWait, and again every repeatWait.
	// A usual one becomes a warning only when it is repeated.
	quietWait  = 3 * time.Second
	repeatWait = 30 * time.Second
	// importRetry spaces the tries at an import, each of which reads the whole cluster.
	importRetry = 2 * time.Second
)

// evidence is what a member can tell the others before its etcd starts. It is kept
// while etcd opens its files, or the others would wait for that before they open theirs.
type evidence struct {
	report
	log etcddisk.RaftLog
}

// recover returns, with the name of the cluster, once the disk covers all that
// an earlier process of this member could have promised. That stays true
// however long this process then pauses, as it has promised nothing since.
func (m *Member) recover(ctx context.Context) (cluster string, err error) {
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: 400 * time.Millisecond}
	nextLog, repeated := time.Now().Add(quietWait), false
	for {
		next, err := m.nextStep(ctx)
		if err != nil {
			return "", err
		}
		if err := m.checkImport(next); err != nil {
			return "", err
		}
		switch next.action {
		case actAdvance:
			if next.cluster == "" {
				next.cluster = m.drawName()
			}
			if err := m.disk.advance(next.cluster); err != nil {
				return "", err
			}
			m.evidence.Store(nil)
			retry.Reset()
			continue
		case actFound:
			m.log.Info("founding a new catalog", "catalog", next.cluster)
			m.evidence.Store(nil)
			return next.cluster, m.disk.clearLog()
		case actImport:
			m.waiting.Store(new("importing the cluster from the outside etcd"))
			if err := m.importCluster(ctx, next.cluster); err != nil {
				next = wait("could not import from the outside etcd: %v", errors.Join(err, os.RemoveAll(m.disk.incoming())))
				m.waiting.Store(&next.reason)
				_ = backoff.Sleep(ctx, importRetry) // the wait below returns the error
				break
			}
			if err := m.disk.install(); err != nil {
				return "", err
			}
			m.own = nil
			m.evidence.Store(nil)
			continue
		case actKeep:
			m.log.Info("recovered: this member's log is the freshest")
			if err := m.keep(next.term); err != nil || !next.lossy {
				return next.cluster, err
			}
			m.evidence.Store(nil)
			return next.cluster, m.recordDataLoss(m.disk.member())
		case actExtend:
			m.waiting.Store(new("catching up from " + next.donor))
			received, err := m.fetchSuffix(ctx, next)
			if err == nil {
				m.log.Info("recovered: took the entries that this member lacked", "from", next.donor, "entries", len(received.Entries))
				m.joinedServing = next.serving
				m.own.received = received
				return next.cluster, m.keep(max(next.term, received.Term))
			}
			if errors.Is(err, errNeedsCopy) {
				m.own.wantsCopy = true
				continue
			}
			next = wait("could not catch up from %s: %v", next.donor, err)
		case actCopy:
			m.waiting.Store(new("catching up from " + next.donor))
			began := time.Now()
			size, err := m.fetchCopy(ctx, next)
			if err == nil {
				m.log.Info("recovered: caught up from another member", "from", next.donor, "bytes", size, "took", time.Since(began).Round(time.Millisecond))
				m.joinedServing = next.serving
				m.evidence.Store(nil)
				return next.cluster, m.disk.install()
			}
			next = wait("could not catch up from %s: %v", next.donor, errors.Join(err, os.RemoveAll(m.disk.incoming())))
			// A full disk must not keep a donor sending copies all the time.
			if size > 0 {
				m.waiting.Store(&next.reason)
				rest := backoff.Backoff{Min: 4 * time.Since(began), Max: repeatWait}
				_ = rest.Wait(ctx)
			}
		}

		m.waiting.Store(&next.reason)
		if time.Now().After(nextLog) {
			if next.usual && !repeated {
				m.log.Info(next.reason)
			} else {
				m.log.Warn(next.reason)
			}
			nextLog, repeated = time.Now().Add(repeatWait), true
		}
		if err := retry.Wait(ctx); err != nil {
			return "", err
		}
	}
}

// keep prepares the member's own disk for a start, and tells the others what it then holds.
func (m *Member) keep(term uint64) error {
	m.post.Expect(m.own.records())
	if err := m.disk.keep(m.own, term, m.cfg.peerURLs()); err != nil {
		return err
	}
	if before := m.evidence.Load(); before != nil {
		after := &evidence{report: before.report, log: m.own.log}
		after.Last = after.log.Last()
		after.Term = after.log.State.GetTerm()
		m.evidence.Store(after)
	}
	return nil
}

// examine reads the member's own disk, unless that is known.
func (m *Member) examine() error {
	if m.own != nil {
		return nil
	}
	m.own = m.disk.examine()
	if m.own.fault != nil {
		_ = m.noteDamage(m.own.fault) // recovery replaces the disk
	}
	return m.finishRecordingDataLoss()
}

// nextStep asks the others and decides.
//
// If they have a leader, the member's own log does not count. The donor
// commits a barrier, and gives its entries up to that or a copy from after it. This member
// is not running, so a majority without it has stored the barrier, and so all
// that came before. No vote or acknowledgement that it has forgotten can
// overturn that majority.
func (m *Member) nextStep(ctx context.Context) (step, error) {
	if err := m.examine(); err != nil {
		return step{}, err
	}
	others, silent := m.survey(ctx)
	// Map order spreads the tries, in case a donor is stuck.
	for _, other := range others {
		if !other.Led || other.Opening {
			continue
		}
		self, err := m.disk.identity()
		if self.Cluster != "" && self.Cluster != other.Cluster {
			return foreign(self, other), err
		}
		next := step{action: actCopy, cluster: other.Cluster, donor: other.Name, serving: other.Serving}
		if self.Stage == stageFounded && m.own.isExtendable() && slices.Equal(m.own.database.Names(), m.names) {
			next.action = actExtend
		}
		return next, err
	}

	for _, other := range others {
		if other.Led {
			// A new incarnation may or may not be among what it would give, so this member would have to write another.
			return wait("waiting for %s to open to clients", other.Name), nil
		}
	}

	if m.evidence.Load() == nil {
		self, err := m.disk.inspect(m.own, m.names)
		if err != nil {
			return step{}, fmt.Errorf("folder %s: %w", m.cfg.Dir, err)
		}
		self.Unproven = self.Stage == stageLogged && !m.cfg.TrustOldDisk && !m.own.database.IsProven(m.own.log)
		m.evidence.Store(&evidence{report: self, log: m.own.log})
	}
	self := m.evidence.Load().report
	self.extendable = self.Stage == stageLogged && m.own.isExtendable()
	self.Override = m.override.Load()
	if self.Unproven && len(m.names) == 1 {
		return step{}, errors.New(unprovenDisk) // no other member can end the wait
	}
	next := decide(m.names, self, others)
	if next.action == actWait && len(silent) > 0 {
		next.reason += " (" + strings.Join(silent, "; ") + ")"
	}
	return next, nil
}
