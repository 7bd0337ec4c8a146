package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/node/upgrade"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
)

// releases have test data, and these format levels.
var releases = map[string]level.Level{"0abc5be": 1, "ea5e78b": 2, "d8df9b6": 3}

func TestAnEarlierReleasesClusterIsServedFoldedMergedUpgradedAndRestored(t *testing.T) {
	t.Parallel()
	for release, recorded := range releases {
		t.Run(release, func(t *testing.T) {
			s := resume(t, release)
			s.wantLevel(recorded)
			s.wantEverything()
			s.wantNoSecondCopyOfTheRetry()

			s.produceToAll(3)
			s.awaitMerged()
			s.wantEverything()
			s.wantLevel(recorded)

			s.Run("upgrade")
			s.wantLevel(level.Newest)
			s.produceToAll(3)
			s.awaitMerged()
			s.wantEverything()

			s.Run("backup")
			s.loseCatalog()
			s.wantLevel(level.Newest)
			s.wantEverything()
		})
	}
}

func TestAnEarlierReleasesBackupsAreRestored(t *testing.T) {
	t.Parallel()
	for release, recorded := range releases {
		t.Run(release, func(t *testing.T) {
			// No node of this release may see the old catalog, or it would write backups of its own.
			c := harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "none", Prepare: func(dir string) error {
				return errors.Join(unpack(archiveOf(release), dir), os.RemoveAll(filepath.Join(dir, "catalog-0")))
			}})
			restore(t, c)
			c.KillAll()
			c.Resize(1, 1)
			c.StartAgain()

			s := newScene(t, c)
			s.readRecord()
			s.wantLevel(recorded)
			s.wantEverything()
		})
	}
}

func TestANodeThatCannotReadItsClusterSaysWhyAndDoesNotStart(t *testing.T) {
	t.Parallel()
	for name, try := range map[string]struct {
		spoil func(identity catalog.Item) catalog.Op
		says  string
	}{
		"a later level": {
			says: "the cluster is at format level 200",
			spoil: func(identity catalog.Item) catalog.Op {
				id := must(cluster.DecodeIdentity(identity))
				payload := fmt.Appendf(nil, `{"ID":%q,"Epoch":0,"Bound":true,"Level":200}`, id.ID)
				return catalog.Put(identity.Key, envelope.Format{Tag: "ID", Version: 2}.Seal(payload))
			},
		},
		"tables from before the oldest release": {
			says: "in a format older than any supported release",
			spoil: func(catalog.Item) catalog.Op {
				return catalog.Put(index.RootKey([16]byte{1}), must(os.ReadFile("testdata/unsupported-root.bin")))
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
			nodes := []string{"broker-0", "compactor-0"}
			for _, node := range nodes {
				c.Kill(node)
			}
			cat := must(c.Info().DialCatalog())
			defer cat.Close()
			identity := must(catalog.Get(t.Context(), cat, cluster.IdentityKey))
			must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{try.spoil(identity)}}))

			for _, node := range nodes {
				harness.Must(t, c.Up.Release(node))
				harness.Eventually(t, func() error {
					if last := c.Node(node).LogTail(1); !strings.HasPrefix(last, "tarn: ") || !strings.Contains(last, try.says) {
						return fmt.Errorf("%s has not exited with the reason: %s", node, last)
					}
					return nil
				})
				if log := string(must(os.ReadFile(c.Node(node).Log))); strings.Count(log, "is ready") != 1 {
					t.Errorf("%s was ready again:\n%s", node, log)
				}
			}
			if output, err := c.Command("upgrade").CombinedOutput(); err == nil || !strings.Contains(string(output), try.says) {
				t.Errorf("`tarn upgrade` said: %s", output)
			}
		})
	}
}

func (s *scene) wantLevel(want level.Level) {
	s.t.Helper()
	var status upgrade.Status
	harness.Must(s.t, json.Unmarshal([]byte(s.Run("upgrade", "--status", "--format", "json")), &status))
	if status.Level != want {
		s.t.Fatalf("the cluster is at level %d, want %d", status.Level, want)
	}
	harness.Eventually(s.t, func() error {
		if got := s.Sum(up.Broker, "tarn_cluster_format_level"); got != float64(want) {
			return fmt.Errorf("the broker is at level %v, want %d", got, want)
		}
		return nil
	})
}

// wantEverything compares the cluster with the record.
func (s *scene) wantEverything() {
	s.t.Helper()
	ctx := s.t.Context()
	for name, topic := range s.Topics {
		var streamed harness.Digest
		s.Stream(name, streamed.Add)
		if streamed != topic.Stream {
			s.t.Errorf("a consumer of %s got %+v, want %+v", name, streamed, topic.Stream)
		}
		s.awaitTable("live", name)
		if topic.SchemaID != 0 && must(s.registry().SchemaByVersion(ctx, name+"-value", -1)).ID != topic.SchemaID {
			s.t.Errorf("%s has lost its schema", name)
		}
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
