package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

const testCluster = "K123"

// A logRig is a LogStore in memory, whose bucket 0 is near.
type logRig struct {
	*LogStore
	t     *testing.T
	main  *Memory
	disks [LogBucketCount]*Memory
	ways  [LogBucketCount]*Faulty
}

func inLogRig(t *testing.T, test func(*testing.T, *logRig)) {
	t.Helper()
	inZonedLogRig(t, [LogBucketCount]string{}, test)
}

func inZonedLogRig(t *testing.T, zones [LogBucketCount]string, test func(*testing.T, *logRig)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &logRig{t: t, main: NewMemory()}
		var buckets [LogBucketCount]LogBucket
		for i := range buckets {
			r.disks[i] = NewMemory()
			r.ways[i] = NewFaulty(r.disks[i], uint64(i))
			r.delay(i, 7*time.Millisecond)
			buckets[i] = LogBucket{Name: fmt.Sprint("log-", i), Store: r.ways[i], Zone: zones[i], Near: i == 0}
		}
		r.LogStore = NewLogStore(r.main, "main", buckets)
		r.repair()
		test(t, r)
		time.Sleep(time.Minute)
	})
}

func (r *logRig) repair() []string {
	r.t.Helper()
	repaired, err := r.Repair(r.t.Context(), testCluster)
	if err != nil {
		r.t.Fatal(err)
	}
	return repaired
}

func (r *logRig) delay(bucket int, d time.Duration) {
	r.ways[bucket].SetHook(nil)
	r.ways[bucket].SetFaults(Faults{MinDelay: d})
}

func (r *logRig) fail(bucket int) { r.ways[bucket].SetFaults(Faults{FailBefore: 1}) }

func (r *logRig) hang(bucket int) {
	r.ways[bucket].SetHook(func(ctx context.Context, _ Call, _ func() error) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

func (r *logRig) empty(bucket int) {
	for _, o := range r.disks[bucket].Objects("") {
		_ = r.disks[bucket].Delete(r.t.Context(), o.Name) // a Memory cannot fail
	}
}

// putWithout stores an object, whose bytes are its name, while one bucket fails.
func (r *logRig) putWithout(bucket int) string {
	name := fmt.Sprint("log/0/without-", bucket)
	r.fail(bucket)
	mustPut(r.t, r, name, []byte(name))
	r.delay(bucket, 7*time.Millisecond)
	return name
}

func listError(ctx context.Context, s Store) error {
	for _, err := range s.List(ctx, "log/") {
		if err != nil {
			return err
		}
	}
	return nil
}

func namesOf(objects []Object) (names []string) {
	for _, o := range objects {
		names = append(names, o.Name)
	}
	return names
}

func TestAnyOneLogBucketMayBeLost(t *testing.T) {
	for how, lose := range map[string]func(*logRig, int){"hung": (*logRig).hang, "failing": (*logRig).fail, "emptied": (*logRig).empty} {
		for lost := range LogBucketCount {
			t.Run(fmt.Sprint(how, lost), func(t *testing.T) {
				inLogRig(t, func(t *testing.T, r *logRig) {
					names := []string{r.putWithout(0), r.putWithout(1), r.putWithout(2), "log/1/after"}
					lose(r, lost)
					mustPut(t, r, names[3], []byte(names[3]))
					wantOnly(t, r, names)
					if err := r.Delete(t.Context(), names[1:]...); err != nil {
						t.Fatal(err)
					}
					wantOnly(t, r, names[:1])
					if _, err := r.Get(t.Context(), names[1], Whole); !errors.Is(err, ErrNotFound) {
						t.Errorf("reading what was deleted: %v", err)
					}
					if _, err := r.Get(t.Context(), names[0], Range{Offset: 1, Length: 100}); !errors.Is(err, ErrRange) {
						t.Errorf("reading past the end: %v", err)
					}
				})
			})
		}
	}
}

func wantOnly(t *testing.T, s Store, names []string) {
	t.Helper()
	for _, name := range names {
		wantBytes(t, s, name, Whole, []byte(name))
	}
	if got := namesOf(listAll(t, s, "")); !slices.Equal(got, names) {
		t.Errorf("listed %q, want %q", got, names)
	}
}

func TestOneLogBucketAloneStoresAndDeniesNothing(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		stored := r.putWithout(0)
		r.fail(1)
		r.fail(2)
		if err := r.Put(t.Context(), "log/0/alone", []byte("x")); err == nil {
			t.Error("one copy counts as stored")
		}
		if _, err := r.Get(t.Context(), stored, Whole); !errors.Is(err, ErrInjected) || errors.Is(err, ErrNotFound) {
			t.Errorf("reading: %v", err)
		}
		if err := listError(t.Context(), r); !errors.Is(err, ErrInjected) {
			t.Errorf("listing: %v", err)
		}
	})
}

func TestAnEmptiedLogBucketDeniesNothingUntilItIsRepaired(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		stored := []string{r.putWithout(0)}
		r.empty(1)
		r.delay(2, 10*thirdWait)
		wantOnly(t, r, stored)

		r.fail(2)
		if _, err := r.Get(t.Context(), stored[0], Whole); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("reading: %v", err)
		}
		if listError(t.Context(), r) == nil {
			t.Error("a listing has succeeded that lacks a stored object")
		}
		if repaired, err := r.Repair(t.Context(), testCluster); err == nil {
			t.Errorf("%q was repaired from one other bucket", repaired)
		}

		r.delay(2, 0)
		if repaired := r.repair(); !slices.Equal(repaired, []string{"log-1"}) {
			t.Errorf("repaired %q", repaired)
		}
		r.fail(2)
		wantOnly(t, r, stored)
	})
}

func TestWhatIsReadAsLastingOutlastsTheOneBucketThatItReached(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		names := []string{"log/0/half", r.putWithout(0)}
		mustPut(t, r.disks[2], names[0], []byte(names[0]))
		for _, name := range names {
			if _, err := r.Get(Lasting(t.Context()), name, Range{Offset: 1, Length: 2}); err != nil {
				t.Fatal(err)
			}
		}
		if copied := namesOf(r.main.Objects("")); !slices.Equal(copied, names[:1]) {
			t.Errorf("the main bucket has %q", copied)
		}
		r.empty(2)
		wantOnly(t, r, names)
	})
}

func TestLogBucketsTakeOnlyKeyRangesAndListingsHaveBothInOrder(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		names := []string{"cluster/x", "log/0/g1", "log/0/g2", "log/0/g3", "log/f/g1", "log/g0.salvage", "tables/x"}
		mustPut(t, r.main, names[2], []byte(names[2])) // from before there were log buckets
		for _, name := range slices.Concat(names[:2], names[3:]) {
			mustPut(t, r, name, []byte(name))
		}
		wantOnly(t, r, names)
		if got := namesOf(r.disks[1].Objects("log/")); !slices.Equal(got, []string{names[1], names[3], names[4]}) {
			t.Errorf("a log bucket has %q", got)
		}
		for prefix, want := range map[string][]string{"lo": names[1:6], "log/0/": names[1:4], "log/0/g3": names[3:4], "log/g": names[5:6]} {
			if got := namesOf(listAll(t, r, prefix)); !slices.Equal(got, want) {
				t.Errorf("under %s: %q", prefix, got)
			}
		}
	})
}

func TestReadsKeepToTheNearLogBucketUnlessThatIsSilent(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		var unread []string
		for i := range 300 {
			unread = append(unread, fmt.Sprint("log/0/read-", i))
			mustPut(t, r, unread[i], []byte(unread[i]))
		}
		time.Sleep(time.Second)
		var far atomic.Int64
		for _, way := range r.ways[1:] {
			way.SetHook(func(_ context.Context, _ Call, do func() error) error {
				far.Add(1)
				return do()
			})
		}
		read100 := func() (farReads int64, took time.Duration) {
			far.Store(0)
			began := time.Now()
			for _, name := range unread[:100] {
				wantBytes(t, r, name, Whole, []byte(name))
			}
			unread = unread[100:]
			return far.Load(), time.Since(began)
		}
		farReads, usual := read100()
		r.hang(0)
		if _, took := read100(); took > usual*11/10 {
			t.Errorf("with the near bucket hung, reads take %v for %v", took, usual)
		}
		r.delay(0, 7*time.Millisecond)
		time.Sleep(trialEvery)
		if afterwards, _ := read100(); farReads+afterwards > 0 {
			t.Errorf("%d reads went far before, and %d afterwards", farReads, afterwards)
		}
	})
}

func TestThreeReadsOfTheSameBytesFindTheOneSoundCopy(t *testing.T) {
	for sound := range LogBucketCount {
		inLogRig(t, func(t *testing.T, r *logRig) {
			for _, disk := range r.disks {
				mustPut(t, disk, "log/0/x", []byte("damaged bytes"))
			}
			mustPut(t, r.disks[sound], "log/0/x", []byte("sound bytes"))
			for range LogBucketCount {
				if data, _ := r.Get(t.Context(), "log/0/x", Whole); string(data) == "sound bytes" {
					return
				}
			}
			t.Errorf("the copy in bucket %d was never read", sound)
		})
	}
}

func TestLogBucketsOfAnotherClusterOrAnotherMainBucketAreRefused(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		wantMarks := []string{"owner/K123.main", "owner/has-fences"}
		if got := namesOf(r.disks[0].Objects("")); !slices.Equal(got, wantMarks) {
			t.Errorf("the stored marks have changed to %q", got)
		}
		r.empty(0)
		if _, err := r.Repair(t.Context(), "K456"); !errors.Is(err, ErrForeignLogBucket) {
			t.Errorf("for another cluster: %v", err)
		}
		r.mainName = "copy"
		if _, err := r.CheckOwner(t.Context(), testCluster); !errors.Is(err, ErrForeignLogBucket) {
			t.Errorf("for a copy of the main bucket: %v", err)
		}
	})
}

func TestAPutIsDatedByTheLaterOfItsTwoBuckets(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		r.disks[0].MoveClock(-time.Hour)
		r.hang(2)
		date, err := Dated(t.Context(), func(ctx context.Context) error { return r.Put(ctx, "log/0/x", nil) })
		if err != nil || time.Since(date) > time.Second {
			t.Errorf("dated %v ago: %v", time.Since(date), err)
		}
	})
}

// onDirectoryBuckets returns a store whose log buckets are stand-ins with the habits of S3 Express.
func onDirectoryBuckets(t *testing.T) Store {
	cfg := S3Config{Endpoints: s3test.Start(t, 1).URLs, Bucket: s3test.Bucket, AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey, Zone: "use1-az1"}
	for i := range LogBucketCount {
		name := fmt.Sprint("log--use1-az", i, s3.DirectorySuffix)
		server := s3test.Start(t, 1, func(c *s3.Config) { c.Bucket = name })
		cfg.LogBuckets = append(cfg.LogBuckets, LogBucketConfig{Bucket: name, Endpoint: server.URLs[0]})
	}
	store, err := Open(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// Otherwise each segment would wait for a look at the main bucket, which takes ten times as long.
func TestAPutInLogBucketsIsDatedOnceTheStoreHasProvedItsDates(t *testing.T) {
	t.Parallel()
	store := onDirectoryBuckets(t)
	// On a busy machine trials are repeated, but the first that succeeds is enough.
	proving, stop := context.WithCancel(t.Context())
	var proof sync.WaitGroup
	defer proof.Wait()
	defer stop()
	proof.Go(func() { store.ProveDates(proving) })
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * ms) {
		date, err := Dated(t.Context(), func(ctx context.Context) error { return store.Put(ctx, "log/0/dated", nil) })
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("no PUT has a date: %v", err)
		}
		if !date.IsZero() {
			return
		}
	}
}

func TestDirectoryBucketsServeAsLogBuckets(t *testing.T) {
	store := onDirectoryBuckets(t)
	var names []string
	for i := range 20 {
		name := fmt.Sprintf("log/0/g%02d", i)
		if chosen, err := PutAny(Urgent(t.Context()), store, []string{name, name + ".1"}, []byte(name)); err != nil || chosen != 0 {
			t.Fatal(chosen, err)
		}
		names = append(names, name)
	}
	if err := Create(t.Context(), store, names[0], testFence); !errors.Is(err, ErrExists) {
		t.Errorf("a fence on a name that is taken: %v", err)
	}
	wantOnly(t, store, names)
	var last []string
	for o, err := range ListAfter(t.Context(), store, "log/0/g1", "log/0/g17") {
		if err != nil {
			t.Fatal(err)
		}
		last = append(last, o.Name)
	}
	if !slices.Equal(last, names[18:]) {
		t.Errorf("listed %q", last)
	}
	if err := store.Delete(t.Context(), names[0]); err != nil {
		t.Fatal(err)
	}
	if err := CheckCreate(t.Context(), store); err != nil {
		t.Error(err)
	}
	if near := slices.IndexFunc(store.Log().buckets, func(b *logBucket) bool { return b.Near }); near != 1 {
		t.Errorf("bucket %d is taken to be in the node's zone", near)
	}
}

func TestAnythingButThreeDifferentLogBucketsIsRefused(t *testing.T) {
	for _, buckets := range [][]LogBucketConfig{
		{{Bucket: "a"}, {Bucket: "b"}},
		{{Bucket: "a"}, {Bucket: "b"}, {Bucket: "a"}},
		{{Bucket: "a"}, {Bucket: "b"}, {Bucket: "main"}},
		{{Bucket: "a"}, {Bucket: "b"}, {}},
		{{Bucket: "a", Zone: "a"}, {Bucket: "b"}, {Bucket: "c"}},
	} {
		cfg := S3Config{Endpoints: []string{"http://127.0.0.1:1"}, Bucket: "main", AccessKey: "a", SecretKey: "s", LogBuckets: buckets}
		if _, err := Open(t.Context(), cfg); err == nil {
			t.Errorf("%v are accepted", buckets)
		}
	}
}

// A bucket with versioning keeps a marker for each deletion, also of a name that it never had.
func TestTheMainBucketIsAskedToDeleteOnlyWhatItHas(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		names := []string{"log/0/both", "log/0/in-log", "log/1/in-log", "offsets/f/both", "tables/file"}
		for _, name := range names {
			mustPut(t, r, name, []byte(name))
		}
		for _, name := range []string{"log/0/both", "log/0/stays", "offsets/f/both"} {
			mustPut(t, r.main, name, []byte(name))
		}
		main := &deletionRecorder{Store: r.main}
		r.Store = main
		if err := r.Delete(t.Context(), names...); err != nil {
			t.Fatal(err)
		}
		if slices.Sort(main.deleted); !slices.Equal(main.deleted, []string{"log/0/both", "offsets/f/both", "tables/file"}) {
			t.Errorf("it was asked to delete %q", main.deleted)
		}
		wantOnly(t, r, []string{"log/0/stays"})
	})
}

type deletionRecorder struct {
	Store
	deleted []string
}

func (r *deletionRecorder) Delete(ctx context.Context, names ...string) error {
	r.deleted = append(r.deleted, names...)
	return r.Store.Delete(ctx, names...)
}
