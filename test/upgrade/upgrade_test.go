package upgrade

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// releases have test data, and these format levels.
var releases = map[string]level.Level{"0abc5be": 1, "ea5e78b": 2, "d8df9b6": 3, "ed0a052": 3, "8a7b0f7": 4, "1a001b9": 5, "0e9b042": 6}

func TestAnEarlierReleasesFolderIsMigratedServedFoldedMergedAndRestored(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for release, recorded := range releases {
		t.Run(release, func(t *testing.T) {
			s := resume(t, release)
			s.wantMigratedFrom(recorded)
			s.wantEverything()
			s.wantNoSecondCopyOfTheRetry()

			s.produceToAll(6)
			s.awaitMerged()
			s.wantEverything()

			s.Run("backup")
			s.loseCatalog()
			s.wantMigratedFrom(recorded)
			s.wantEverything()
		})
	}
}

// Level 1 had unfolded events only in the catalog and in backups. No node runs here that could store a log object.
func TestOnceAnUpgradeHasReturnedAnAcknowledgedEventOutlivesTheCatalog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "none", Unmigrated: true, Prepare: func(dir string) error {
		return unpack(archiveOf("0abc5be"), dir)
	}})
	store := c.Store()
	for object, err := range store.List(t.Context(), cataloglog.Folder) {
		harness.Must(t, err, store.Delete(t.Context(), object.Name))
	}
	c.Run("upgrade")

	c.Kill("catalog-0")
	harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
	c.Restart("catalog-0")
	restore(t, c)
	serve(t, c).wantEverything()
}

// The kills follow the command's own log, so that each comes one step later than the one before.
func TestAnUpgradeThatIsKilledAgainAndAgainLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, release := range []string{"0abc5be", "ed0a052"} {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "fast", Unmigrated: true, Prepare: func(dir string) error {
				return unpack(archiveOf(release), dir)
			}})
			if status := statusOf(t, c); status.Stage != migrate.NotBegun || status.Level != releases[release] {
				t.Fatalf("the status is %+v", status)
			}
			for _, line := range []string{"backed up the catalog", "are fenced", "record the new level", "the pause is over"} {
				killUpgradeAt(t, c, line)
				t.Logf("killed after %q, at the stage %q", line, statusOf(t, c).Stage)
			}
			c.Run("upgrade")

			s := serve(t, c)
			s.wantMigratedFrom(releases[release])
			s.wantEverything()
			s.wantNoSecondCopyOfTheRetry()
		})
	}
}

// killUpgradeAt runs `tarn upgrade` until it logs some text, or ends.
func killUpgradeAt(t *testing.T, c *harness.Cluster, text string) {
	command := c.Command("upgrade")
	command.Stderr = nil
	log := bufio.NewScanner(must(command.StderrPipe()))
	harness.Must(t, command.Start())
	for log.Scan() && !strings.Contains(log.Text(), text) {
		if strings.HasPrefix(log.Text(), "tarn: ") {
			t.Errorf("the upgrade failed: %s", log.Text())
		}
	}
	_ = command.Process.Kill() // it may have ended
	_ = command.Wait()
}

func TestAnEarlierReleasesBackupsAreRestoredAtTheNewestLevel(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for release, recorded := range releases {
		t.Run(release, func(t *testing.T) {
			// No node of this release may see the old catalog, or it would write backups of its own.
			c := harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "none", Unmigrated: true, Prepare: func(dir string) error {
				return errors.Join(unpack(archiveOf(release), dir), os.RemoveAll(filepath.Join(dir, "catalog-0")))
			}})
			var flags []string
			if len(c.Info().S3.LogBuckets) > 0 {
				flags = []string{"--old-bucket-gone"} // level 6 did not record the bucket's address
			}
			restore(t, c, flags...)
			s := serve(t, c)
			s.wantMigratedFrom(recorded)
			s.wantEverything()
		})
	}
}

func TestANodeThatCannotReadItsClusterSaysWhyAndDoesNotStart(t *testing.T) {
	t.Parallel()
	const says = "the cluster is at format level 200"
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	nodes := []string{"broker-0", "compactor-0"}
	for _, node := range nodes {
		c.Kill(node)
	}
	cat := must(c.Info().DialCatalog())
	defer cat.Close()
	id := must(cluster.DecodeIdentity(must(catalog.Get(t.Context(), cat, cluster.IdentityKey))))
	later := envelope.Format{Tag: "ID", Version: 2}.Seal(fmt.Appendf(nil, `{"ID":%q,"Epoch":0,"Bound":true,"Level":200}`, id.ID))
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IdentityKey, later)}}))

	for _, node := range nodes {
		harness.Must(t, c.Up.Release(node))
		harness.Eventually(t, func() error {
			if last := c.Node(node).LogTail(1); !strings.HasPrefix(last, "tarn: ") || !strings.Contains(last, says) {
				return fmt.Errorf("%s has not exited with the reason: %s", node, last)
			}
			return nil
		})
		if log := string(must(os.ReadFile(c.Node(node).Log))); strings.Count(log, "is ready") != 1 {
			t.Errorf("%s was ready again:\n%s", node, log)
		}
	}
	wantRefusal(t, c, says, "upgrade")
}

func TestTablesFromBeforeTheOldestReleaseRefuseTheUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "none", Unmigrated: true, Prepare: func(dir string) error {
		return unpack(archiveOf("0abc5be"), dir)
	}})
	cat := must(c.Info().DialCatalog())
	defer cat.Close()
	root := catalog.Put(index.RootKey([16]byte{1}), must(os.ReadFile("testdata/unsupported-root.bin")))
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{root}}))

	wantRefusal(t, c, "in a format older than any supported release", "upgrade")
	if status := statusOf(t, c); status.Level != level.Oldest {
		t.Errorf("the status is %+v", status)
	}
	for _, tool := range []string{"backup", "repair"} {
		wantRefusal(t, c, "run `tarn upgrade`", tool)
	}
}

func TestTheFlagForAnOlderLevelSaysWhatToDoInstead(t *testing.T) {
	t.Parallel()
	flag := exec.Command(harness.Binary(t), "broker", "--format-level", "2")
	variable := exec.Command(harness.Binary(t), "compactor")
	variable.Env = append(os.Environ(), "TARN_FORMAT_LEVEL=2")
	for _, command := range []*exec.Cmd{flag, variable} {
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "always runs at the newest format level") {
			t.Errorf("%v said: %s", command.Args, output)
		}
	}
}

func wantRefusal(t *testing.T, c *harness.Cluster, says string, args ...string) {
	t.Helper()
	if output, err := c.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(output), says) {
		t.Errorf("`tarn %s` said: %s", strings.Join(args, " "), output)
	}
}

func statusOf(t *testing.T, c *harness.Cluster) (status migrate.Status) {
	t.Helper()
	harness.Must(t, json.Unmarshal([]byte(c.Run("upgrade", "--status", "--format", "json")), &status))
	return status
}

func (s *scene) wantMigratedFrom(from level.Level) {
	s.t.Helper()
	if status := statusOf(s.t, s.Cluster); status.Level != level.Newest || status.From != from || status.Stage != cluster.Done {
		s.t.Fatalf("the status is %+v, want a finished upgrade from level %d", status, from)
	}
	harness.Eventually(s.t, func() error {
		if got := s.Sum(up.Broker, "tarn_cluster_format_level"); got != float64(level.Newest) {
			return fmt.Errorf("the broker is at level %v", got)
		}
		return nil
	})
	id := must(kadm.NewClient(s.producer).BrokerMetadata(s.t.Context())).Cluster
	if uuid, err := base64.RawURLEncoding.DecodeString(id); err != nil || len(uuid) != 16 {
		s.t.Errorf("the cluster's id, %q, is not of Kafka's form", id)
	}
}

// wantEverything compares the cluster with the record.
func (s *scene) wantEverything() {
	s.t.Helper()
	ctx := s.t.Context()
	if s.Topics["erased"] != nil {
		s.awaitErasures()
	}
	for name, topic := range s.Topics {
		s.wantStream(name)
		s.awaitTable("live", name)
		if topic.SchemaID != 0 && must(s.registry().SchemaByVersion(ctx, name+"-value", -1)).ID != topic.SchemaID {
			s.t.Errorf("%s has lost its schema", name)
		}
	}

	if s.Latest != nil {
		s.awaitLatest()
	}

	for group, want := range s.Groups {
		got, _ := must(kadm.NewClient(s.producer).FetchOffsets(ctx, group)).Lookup("orders", 0)
		if got.At != want {
			s.t.Errorf("group %s is at %d, want %d", group, got.At, want)
		}
	}

	reader := s.ClientAs(login.Login{CA: s.Info().Security.CA, User: "reader", Password: s.Password})
	defer reader.Close()
	if visible := must(kadm.NewClient(reader).ListTopics(ctx)).Names(); fmt.Sprint(visible) != "[orders]" {
		s.t.Errorf("the reader sees %v", visible)
	}

	if _, err := s.Check(); err != nil {
		s.t.Error(err)
	}
}

func (s *scene) wantStream(name string) {
	s.t.Helper()
	var streamed harness.Digest
	read := s.Stream
	if s.Topics[name].Sparse {
		read = s.StreamCommitted
	}
	read(name, streamed.Add)
	if want := s.Topics[name].Stream; streamed != want {
		s.t.Errorf("a consumer of %s got %+v, want %+v", name, streamed, want)
	}
}

// wantNoSecondCopyOfTheRetry allows a refusal, since a producer is remembered for only a day.
func (s *scene) wantNoSecondCopyOfTheRetry() {
	s.t.Helper()
	offset, err := s.sendBatch(s.Retry)
	// NOT_LEADER has other causes too.
	unknown := errors.Is(err, kerr.NotLeaderForPartition) && strings.Contains(err.Error(), "does not know this producer")
	if forgotten := unknown || errors.Is(err, kerr.UnknownProducerID); !forgotten && (err != nil || offset != s.RetryOffset) {
		s.t.Errorf("a retry got offset %d and %v, want %d", offset, err, s.RetryOffset)
	}
}

// awaitMerged waits until every topic is folded, and has few files. The recording
// leaves "wide" with over two dozen in one band.
func (s *scene) awaitMerged() {
	s.t.Helper()
	for topic := range s.Topics {
		if topic == "slow" {
			continue // it folds once in a quarter of an hour
		}
		harness.Eventually(s.t, func() error {
			if files := s.awaitTable("tables", topic).Files; len(files) > maxFiles {
				return fmt.Errorf("%s still has %d files", topic, len(files))
			}
			return nil
		})
	}
}

// maxFiles allows for two bands, for the hours of the recording and of the test,
// and for files that are too unlike in size to be merged.
const maxFiles = 16
