package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"testing"
	"time"
)

var (
	testFence   = bytes.Repeat([]byte{'f'}, MaxFenceBytes)
	testSegment = bytes.Repeat([]byte{'s'}, MaxFenceBytes+1)
)

const contested = "log/0/contested"

var losses = map[string]func(*logRig, int){
	"nothing": func(*logRig, int) {}, "hung": (*logRig).hang, "failing": (*logRig).fail, "emptied": (*logRig).empty,
}

// wantWinner checks that a listing and reads from every bucket agree on who has the name.
func (r *logRig) wantWinner(content []byte) {
	r.t.Helper()
	if listed := listAll(r.t, r, "log/"); len(listed) != 1 || listed[0].Size != int64(len(content)) {
		r.t.Errorf("the listing has %v, want %d bytes", listed, len(content))
	}
	for range LogBucketCount {
		if data, err := r.Get(Lasting(r.t.Context()), contested, Whole); !bytes.Equal(data, content) {
			r.t.Errorf("read %q, want %q: %v", data, content, err)
		}
	}
}

// The writer's PUT has reached any set of buckets, and any one bucket is lost in any way, when a restore comes.
func TestAWriterAndAFenceNeverBothGetAName(t *testing.T) {
	for reached := range uint(1 << LogBucketCount) {
		for how, lose := range losses {
			for lost := range LogBucketCount {
				t.Run(fmt.Sprintf("reached %03b, %d %s", reached, lost, how), func(t *testing.T) {
					inLogRig(t, func(t *testing.T, r *logRig) {
						for i, disk := range r.disks {
							// Those that have it are slow, so that the others could answer for them.
							if reached&(1<<i) != 0 {
								mustPut(t, disk, contested, testSegment)
								r.delay(i, 100*ms)
							}
						}
						lose(r, lost)
						err := Create(t.Context(), r, contested, testFence)
						if errors.Is(err, ErrExists) {
							r.wantWinner(testSegment)
							wantBytes(t, r, contested, Whole, testSegment)
							wantBytes(t, r.main, contested, Whole, testSegment)
							return
						}
						if err != nil || bits.OnesCount(reached) >= logQuorum {
							t.Fatalf("the fence: %v", err)
						}

						r.delay(lost, 0)
						if err := Create(t.Context(), r, contested, testSegment); !errors.Is(err, ErrExists) {
							t.Errorf("the writer, once it has thawed: %v", err)
						}
						time.Sleep(time.Second)
						r.wantWinner(testFence)
					})
				})
			}
		}
	}
}

func TestAFenceOutlastsTheLossOfOneLogBucketAfterAnother(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		r.hang(2)
		if err := Create(t.Context(), r, contested, testFence); err != nil {
			t.Fatal(err)
		}
		r.delay(2, 0)
		for lost := range LogBucketCount {
			r.empty(lost)
			r.repair()
		}
		if err := Create(t.Context(), r, contested, testSegment); !errors.Is(err, ErrExists) {
			t.Errorf("the writer: %v", err)
		}
	})
}

// A restore that died has left its fence in the one bucket that the writer had missed.
func TestAFenceInTheNearBucketHidesNoSegment(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		mustPut(t, r.disks[0], contested, testFence)
		mustPut(t, r.disks[1], contested, testSegment)
		mustPut(t, r.disks[2], contested, testSegment)
		wantBytes(t, r, contested, Whole, testSegment)
		r.wantWinner(testSegment)
	})
}

func TestALogBucketThatIgnoresTheConditionIsRefused(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		r.hang(1)
		if err := CheckCreate(t.Context(), r); err != nil {
			t.Errorf("with one that is only hung: %v", err)
		}
		r.ways[1].SetHook(func(_ context.Context, _ Call, do func() error) error {
			_ = do()
			return nil
		})
		if err := CheckCreate(t.Context(), r); !errors.Is(err, ErrUnconditional) {
			t.Error(err)
		}
	})
}
