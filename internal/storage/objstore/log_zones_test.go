package objstore

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

var twoZones = [LogBucketCount]string{"a", "b", "a"}

func (r *logRig) putDeed() {
	r.t.Helper()
	if err := r.PutDeed(r.t.Context(), "1"); err != nil {
		r.t.Fatal(err)
	}
}

func TestAnyOneZoneOfLogBucketsMayBeLost(t *testing.T) {
	losses := map[string]func(*logRig, int){"hung": (*logRig).hang, "failing": (*logRig).fail, "emptied": (*logRig).empty}
	for _, zones := range [][LogBucketCount]string{twoZones, {"a", "a", "a"}, {"a", "b", "c"}} {
		for _, lost := range slices.Compact(slices.Sorted(slices.Values(zones[:]))) {
			for how, lose := range losses {
				t.Run(fmt.Sprint(lost, " of ", zones, " ", how), func(t *testing.T) {
					inZonedLogRig(t, zones, func(t *testing.T, r *logRig) {
						r.putDeed()
						r.repair()
						names := []string{r.putWithout(0), r.putWithout(1), r.putWithout(2), "log/1/after"}
						for i, zone := range zones {
							if zone == lost {
								lose(r, i)
							}
						}
						mustPut(t, r, names[3], []byte(names[3]))
						wantOnly(t, r, names)
						if _, err := r.Get(t.Context(), "log/1/absent", Whole); !errors.Is(err, ErrNotFound) {
							t.Errorf("an object that was never stored: %v", err)
						}
						if owner, err := r.CheckOwner(t.Context(), testCluster); err != nil || !owner.Whole {
							t.Errorf("the log buckets are %+v (%v)", owner, err)
						}
					})
				})
			}
		}
	}
}

func TestLogBucketsInTwoZonesLeaveTheMainBucketAloneWhileBothAnswer(t *testing.T) {
	inZonedLogRig(t, twoZones, func(t *testing.T, r *logRig) {
		r.putWithout(0)
		time.Sleep(time.Minute)
		if inMain := r.main.Objects("log/"); len(inMain) > 0 {
			t.Errorf("the main bucket has %v", inMain)
		}
	})
}

func TestAFenceStopsAWriterThatTurnsToTheMainBucket(t *testing.T) {
	inZonedLogRig(t, twoZones, func(t *testing.T, r *logRig) {
		r.putDeed()
		r.hang(0)
		r.hang(2)
		if err := Create(t.Context(), r, "log/0/next", []byte("x")); err != nil {
			t.Fatal(err)
		}
		r.delay(0, 0)
		r.delay(2, 0)
		r.hang(1)
		if err := Create(t.Context(), r, "log/0/next", []byte("a late segment")); !errors.Is(err, ErrExists) {
			t.Errorf("the writer was told: %v", err)
		}
	})
}

// Level 6 took any two copies for stored.
func TestOneLogBucketSpeaksAloneOnlyOnceOlderObjectsAreInTwoZones(t *testing.T) {
	inZonedLogRig(t, twoZones, func(t *testing.T, r *logRig) {
		const name = "log/0/older"
		for _, i := range []int{0, 2} {
			mustPut(t, r.disks[i], name, []byte(name))
			r.fail(i)
		}
		if _, err := r.Get(t.Context(), name, Whole); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("without its zone: %v", err)
		}

		r.delay(0, 0)
		r.putDeed()
		r.empty(0)
		wantOnly(t, r, []string{name})
	})
}

func TestALogBucketsZoneIsInItsName(t *testing.T) {
	for config, want := range map[LogBucketConfig]string{
		{Bucket: "a--b--euw1-az1--x-s3"}:         "euw1-az1",
		{Bucket: "a--euw1-az1--x-s3", Zone: "b"}: "b",
		{Bucket: "a--b"}:                         "",
		{Bucket: "a--x-s3"}:                      "",
	} {
		if got := config.zone(); got != want {
			t.Errorf("%+v is in zone %q", config, got)
		}
	}
}
