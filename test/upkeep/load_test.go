package upkeep

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	grace          = 8 * time.Second
	shortRetention = 20 * time.Second

	// Events a second.
	heavy, light = 4000, 200

	merged  = "tarn_merge_files_total"
	expired = "tarn_commit_expired_files_total"
	swept   = "tarn_sweep_deleted_total"
)

func TestAfterLoadAndFaultsTheBucketIsTheTableFilesAndThenNothingOnceTheTopicsAreDeleted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := loadUnderFaults(t, heavy, 0, merged, swept)
	awaitBucket(t, c, func(r check.Report) error {
		if r.FileBytes == 0 {
			return errors.New("the tables have no files")
		}
		return atMost("bytes in the bucket", r.Bytes, r.FileBytes*105/100)
	})
	_, err := c.Check()
	harness.Must(t, err)

	admin, cat := kadm.NewClient(c.Client()), dialCatalog(t, c)
	topics, err := admin.ListTopics(withTimeout(t))
	harness.Must(t, err)
	deleted, err := admin.DeleteTopics(withTimeout(t), topics.Names()...)
	harness.Must(t, err)
	for _, topic := range deleted {
		// The client repeats a request that times out, and that may have taken effect.
		if !errors.Is(topic.Err, kerr.UnknownTopicOrPartition) {
			harness.Must(t, topic.Err)
		}
	}
	harness.Eventually(t, func() error {
		left, err := admin.ListTopics(withTimeout(t))
		if len(left) > 0 {
			return fmt.Errorf("%v are still there", left.Names())
		}
		return err
	})
	awaitBucket(t, c, func(check.Report) error {
		return noneLeft(append(list(t, c.Store(), snapshot.Root), list(t, c.Store(), lane.Folder)...))
	})
	for _, prefix := range []string{index.RootPrefix, index.LayoutPrefix, index.ProposalPrefix, lane.BandPrefix, lane.CheckpointPrefix} {
		if left := keys(t, cat, prefix); len(left) > 0 {
			t.Errorf("the catalog keeps %d keys such as %s", len(left), left[0].Key)
		}
	}
}

// A merged file spans a quarter of the retention at most. Compactors that are behind fold more than
// that at once, and rightly merge nothing. So only a light load is sure to have merges meet expiry.
func TestEveryPromiseHoldsWhileFilesAreMergedAndExpire(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	awaitNearlyEmpty(t, loadUnderFaults(t, light, shortRetention, merged, expired, swept))
}

func TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	awaitNearlyEmpty(t, loadUnderFaults(t, heavy, shortRetention, expired, swept))
}

func awaitNearlyEmpty(t *testing.T, c *harness.Cluster) {
	// What stays is each table's empty snapshot, its starts and their spare, producers' state for a day, and the catalog's backups.
	const bytesForATable = 16 << 10
	kinds, store := regexp.MustCompile(`^(tables/[^/]+)/(?:metadata|index)/.*(\.metadata\.json|-list\.avro|-m0\.avro|\.starts|\.starts-spare)$`), c.Store()
	awaitBucket(t, c, func(r check.Report) error {
		seen := map[string]bool{}
		var checkpoints, rest, backups int64
		var others []objstore.Object
		for _, object := range list(t, store, "") {
			if strings.HasPrefix(object.Name, cataloglog.Folder) {
				backups += object.Size
				continue
			}
			rest += object.Size
			switch kind := kinds.FindStringSubmatch(object.Name); {
			case kind != nil && !seen[kind[1]+kind[2]]:
				seen[kind[1]+kind[2]] = true
			case strings.HasPrefix(object.Name, lane.Folder):
				checkpoints++
			case !strings.HasPrefix(object.Name, cluster.Folder) && !strings.HasPrefix(object.Name, chain.Folder):
				others = append(others, object)
			}
		}
		return errors.Join(
			atMost("table files", r.Files, 0),
			atMost("checkpoints", checkpoints, int64(r.Lanes)),
			atMost("bytes in the bucket", rest+backups, int64(r.Topics)*bytesForATable),
			noneLeft(others),
		)
	})
}

// loadUnderFaults runs Larkfield's traffic while compactors are killed, paused and
// duplicated, and audits the cluster all the while. Each of the counters must
// have moved during the faults.
func loadUnderFaults(t *testing.T, rate float64, retention time.Duration, counters ...string) *harness.Cluster {
	c := harness.Start(t, harness.Options{Compactors: 2, Grace: grace})
	moved, audits := map[string]bool{}, 0
	cfg := load.For(c.Info())
	cfg.Rate, cfg.Producers, cfg.Partitions, cfg.Seed = rate, 10, 400, 5
	cfg.Duration, cfg.Retention, cfg.Grace, cfg.Untimed = 70*time.Second, retention, grace, true
	cfg.During = func(ctx context.Context) {
		var auditing sync.WaitGroup
		defer auditing.Wait()
		auditing.Go(func() {
			for ; ctx.Err() == nil; audits++ {
				if _, err := c.Check(); err != nil {
					t.Error(err)
					return
				}
			}
		})
		began := time.Now()
		for step := 0; ctx.Err() == nil; step++ {
			if err := harass(ctx, c, step); err != nil {
				t.Error(err)
			}
			for _, node := range c.Info().Role(up.Compactor) {
				if metrics, err := (admin.Client{HTTP: http.DefaultClient}).Scrape(t.Context(), node.Admin); err == nil {
					for _, counter := range counters {
						if sum := metrics.Sum(counter); sum > 0 {
							moved[counter] = true
							t.Logf("after %.0f s, %s of %s is %.0f", time.Since(began).Seconds(), counter, node.Name, sum)
						}
					}
				}
			}
		}
	}
	report, err := load.Run(t.Context(), cfg)
	harness.Must(t, err)
	if t.Logf("with %d audits:\n%s", audits, report.Summary()); report.Violations > 0 {
		t.FailNow()
	}
	for _, counter := range counters {
		if !moved[counter] {
			t.Errorf("%s never moved", counter)
		}
	}
	return c
}

// harass kills, duplicates and pauses each compactor in turn. A pause outlasts
// the sweep's horizon.
func harass(ctx context.Context, c *harness.Cluster, step int) error {
	wait := func(d time.Duration) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	name := fmt.Sprint("compactor-", step%2)
	defer wait(2 * time.Second)
	switch step % 3 {
	case 0:
		wait(3 * time.Second)
		return errors.Join(c.Up.Hold(name), c.Up.Release(name), c.Up.WaitReady(context.WithoutCancel(ctx), name))
	case 1:
		info := c.Info()
		duplicate := c.Command("compactor", "--name", name, "--admin", "127.0.0.1:0", "--grace", grace.String(),
			"--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", info.S3.Endpoint, "--s3-bucket", info.S3.Bucket)
		duplicate.Env = append(duplicate.Env, "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
		if err := duplicate.Start(); err != nil {
			return err
		}
		wait(10 * time.Second)
		_ = duplicate.Process.Kill()
		if err := duplicate.Wait(); duplicate.ProcessState.Exited() {
			return fmt.Errorf("the duplicate ended by itself: %v", err)
		}
		return nil
	default:
		err := c.Up.Signal(name, syscall.SIGSTOP)
		wait(2*grace + 4*time.Second)
		return errors.Join(err, c.Up.Signal(name, syscall.SIGCONT))
	}
}
