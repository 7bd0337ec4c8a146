package bystander

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/attack"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// commit stores an offset for a group, as admin.
func commit(ctx context.Context, admin *kadm.Client, group string, at int64) error {
	var offsets kadm.Offsets
	offsets.AddOffset("theirs", 0, at, -1)
	return admin.CommitAllOffsets(ctx, group, offsets)
}

// hoardedBy lets eve have topics and groups of her own, and runs an attack until it has been
// refused. Beside the bystander that produces, there is one that commits offsets.
func (s *scene) hoardedBy(run attack.Attack, kind string) {
	t := s.t
	s.Run("acl", "allow", "eve", "read", "write", "create", "--topic", "mine-*")
	s.Run("acl", "allow", "eve", "read", "--group", "mine-*")
	admin := kadm.NewClient(s.Client())
	harness.Must(t, commit(t.Context(), admin, "readers", 0))

	var committing sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer committing.Wait()
	defer stop()
	committing.Go(func() {
		var slowest time.Duration
		for at := int64(1); ctx.Err() == nil; at++ {
			began := time.Now()
			if err := commit(ctx, admin, "readers", at); err != nil && ctx.Err() == nil {
				t.Errorf("the bystander could not commit: %v", err)
			}
			slowest = max(slowest, time.Since(began))
			time.Sleep(100 * time.Millisecond)
		}
		t.Logf("the bystander's slowest commit took %v", slowest.Round(time.Millisecond))
	})

	s.endure(run)
	// How soon an attack gets to its limit depends on the machine.
	harness.Eventually(t, func() error {
		const refusals = "tarn_limit_refusals_total"
		labels := []string{"kind", kind, "user", "eve"}
		if s.Sum(up.Broker, refusals, labels...)+s.Sum(up.Compactor, refusals, labels...) > 0 {
			return nil
		}
		more, cancel := context.WithTimeout(ctx, attackTime/3)
		defer cancel()
		return errors.Join(run(more, s.target), fmt.Errorf("eve has not reached the limit on %s", kind))
	})
	t.Logf("the catalog uses %.0f MiB\n%s", s.Sum(up.Broker, "tarn_catalog_used_bytes")/(1<<20), s.Run("limits"))
}

// hoardLimits are the limits that a hoarder must reach.
func hoardLimits() []nodeFlag {
	if raced() {
		// Such nodes are too slow to be filled. The pass `bounds` runs the full sizes.
		return []nodeFlag{
			{up.Broker, "--max-schemas-mib=8"}, {up.Broker, "--max-subject-versions=50"}, {up.Broker, "--max-groups-mib=16"},
			{up.Broker, "--max-partitions=20000"}, {up.Broker, "--max-new-producers=20000"}, {up.Compactor, "--max-layouts-mib=4"},
		}
	}
	// The defaults of these two take a minute to reach.
	return []nodeFlag{{up.Broker, "--max-new-producers=50000"}, {up.Broker, "--max-subject-versions=300"}}
}

// hoarders are attacks, each with the kind of limit that stops it.
var hoarders = map[string]struct {
	run  attack.Attack
	kind string
}{
	"large-schemas":     {attack.LargeSchemas, "subject_bytes"},
	"schema-per-event":  {attack.SchemaPerEvent, "subject_versions"},
	"endless-subjects":  {attack.EndlessSubjects, "schema_bytes"},
	"endless-topics":    {attack.EndlessTopics, "partitions"},
	"wide-tables":       {attack.WideTables, "layout_bytes"},
	"endless-groups":    {attack.EndlessGroups, "group_bytes"},
	"heavy-members":     {attack.HeavyMembers, "group_bytes"},
	"made-up-producers": {attack.MadeUpProducers, "new_producers"},
}

func TestAHoarderIsRefusedAndOthersGoOn(t *testing.T) {
	for name, c := range hoarders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, hoardLimits()...)
			s.hoardedBy(c.run, c.kind)
			s.CreateTopic("later", 1)
			harness.Must(t, commit(t.Context(), kadm.NewClient(s.Client()), "later", 1))
		})
	}
}

// Without limits, these fill such a catalog in seconds.
func TestASmallCatalogIsNotFilledAndAnOperatorFreesIt(t *testing.T) {
	t.Parallel()
	s := newScene(t, nodeFlag{up.Catalog, "--quota-mib=64"})
	s.hoardedBy(func(ctx context.Context, target attack.Target) error {
		errs := make(chan error)
		go func() { errs <- attack.EndlessSubjects(ctx, target) }()
		return errors.Join(attack.EndlessGroups(ctx, target), <-errs)
	}, "schema_bytes")

	if out := s.Run("limits", "free-groups", "--owner", "eve"); !strings.Contains(out, "would remove") || !strings.Contains(s.Run("limits"), "eve") {
		t.Errorf("without --yes: %s", out)
	}
	s.Run("limits", "free-groups", "--owner", "eve", "--yes")
	s.Run("limits", "free-schemas", "--owner", "eve", "--subjects", "mine-", "--yes")
	if out := s.Run("limits"); strings.Contains(out, "eve") {
		t.Errorf("eve still keeps something:\n%s", out)
	}
	if offsets, err := kadm.NewClient(s.Client()).FetchOffsets(t.Context(), "readers"); err != nil || len(offsets) == 0 {
		t.Errorf("the bystander's offsets: %v, %v", offsets, err)
	}
	_, err := s.Check()
	harness.Must(t, err)
}

// Here the catalog fills with what no limit counts: more history than it was sized for would do it too.
func TestDeletingGoesOnInAFullCatalog(t *testing.T) { deleteFromAFullCatalog(t) }

// After a restart nodes serve nothing until they have rolled the catalog forward, which takes writes.
func TestDeletingGoesOnInAFullCatalogThatHasRestarted(t *testing.T) {
	deleteFromAFullCatalog(t, "catalog-0")
}

// deleteFromAFullCatalog kills and restarts some nodes once the catalog is full.
func deleteFromAFullCatalog(t *testing.T, restarted ...string) {
	t.Parallel()
	tier.Slow(t)
	s := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Flags: map[up.Role][]string{up.Catalog: {"--quota-mib", "32"}}})
	s.CreateTopic("mine", 1)
	s.CreateTopic("theirs", 1)
	admin := kadm.NewClient(s.Client())
	harness.Must(t, commit(t.Context(), admin, "doomed", 1))
	kept := s.Feed("kept", 3)
	harness.Must(t, kept.Send(10))

	raw, err := catalog.Dial(catalog.EtcdConfig{Endpoints: s.Info().Catalog, KeepRoom: true})
	harness.Must(t, err)
	defer raw.Close()
	const junkBytes = 128 << 10
	junk := func(n int) catalog.Txn {
		return catalog.Txn{Then: []catalog.Op{catalog.Put(fmt.Sprint("~junk/", n), make([]byte, junkBytes))}}
	}
	// The bytes in use include pages that are about to be free, so they can pass 85% and fall
	// back. The junk alone must be that much, and only a client that keeps no room can write it.
	hoarder, err := catalog.Dial(catalog.EtcdConfig{Endpoints: s.Info().Catalog})
	harness.Must(t, err)
	defer hoarder.Close()
	for n := 1; (n-1)*junkBytes < (32<<20)/100*85; n++ {
		harness.Eventually(t, func() error {
			_, err := hoarder.Commit(t.Context(), junk(n))
			return err
		})
	}
	harness.Eventually(t, func() error {
		_, err := raw.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put("~junk/more", make([]byte, 1<<10))}})
		if err == nil || !strings.Contains(err.Error(), "takes only deletions") {
			return fmt.Errorf("the catalog takes more: %v", err)
		}
		return nil
	})
	for _, name := range restarted {
		s.Kill(name)
		s.Restart(name)
	}
	harness.Eventually(t, func() error {
		if used := s.Sum(up.Broker, "tarn_catalog_used_bytes"); used < 0.85*(32<<20) {
			return fmt.Errorf("the broker takes %.0f bytes to be in use", used)
		}
		return nil
	})
	if quota := s.Sum(up.Broker, "tarn_catalog_quota_bytes"); quota != 32<<20 {
		t.Errorf("the alerts would take the quota for %v", quota)
	}
	var consumed harness.Digest
	s.Stream("kept", func(r *kgo.Record) { consumed.Add(r) })
	if _, acked := kept.Acked(); consumed != acked {
		t.Errorf("%v were acknowledged, but the stream has %v", acked, consumed)
	}
	// A broker that wrote on would take the room that deleting needs.
	acknowledged := make(chan error, 1)
	s.Client().Produce(t.Context(), &kgo.Record{Topic: "theirs"}, func(_ *kgo.Record, err error) { acknowledged <- err })
	select {
	case err := <-acknowledged:
		if err == nil {
			t.Error("the broker wrote to a full catalog")
		}
	case <-time.After(3 * time.Second):
	}

	harness.Eventually(t, func() error {
		offsets, err := admin.FetchOffsets(t.Context(), "doomed")
		if len(offsets) == 0 {
			return errors.Join(errors.New("the group that is to be deleted has no offsets"), err)
		}
		return nil
	})
	harness.Eventually(t, func() error {
		deleted, err := admin.DeleteGroup(t.Context(), "doomed")
		if err = errors.Join(err, deleted.Err); !errors.Is(err, kerr.GroupIDNotFound) {
			return err
		}
		// An attempt that timed out may have taken effect.
		left, err := admin.FetchOffsets(t.Context(), "doomed")
		if len(left) > 0 {
			return fmt.Errorf("the group is said not to exist, and still has %v", left)
		}
		if errors.Is(err, kerr.GroupIDNotFound) {
			return nil
		}
		return err
	})
	s.Run("topic", "delete", "mine")

	_, err = raw.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Prefix("~junk/"))}})
	harness.Must(t, err)
	harness.Must(t, s.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "theirs"}).FirstErr())
}
