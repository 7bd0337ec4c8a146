package compactor

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

const rebuilt = "rebuilt a table's damaged Iceberg metadata"

// metadataFile returns the current snapshot's metadata.json, list or oldest manifest.
func (s *scene) metadataFile(t *topic.Topic, kind string) string {
	state := s.table(t).Root.Iceberg
	manifests, err := snapshot.NewReader(s.store, "tarn").Manifests(s.t.Context(), state)
	s.must(err)
	return map[string]string{"metadata": state.Metadata, "list": state.List, "manifest": manifests[len(manifests)-1].Object}[kind]
}

// spoil deletes an object, or flips a bit near its end.
func (s *scene) spoil(object, how string) {
	data, err := s.store.Get(s.t.Context(), object, objstore.Whole)
	s.must(err)
	s.must(s.store.Delete(s.t.Context(), object))
	if how == "flipped" {
		data = bytes.Clone(data)
		data[len(data)-40] ^= 4
		s.must(s.store.Put(s.t.Context(), object, data))
	}
}

// awaitSoundMetadata waits, sending events if it is given topics.
func (s *scene) awaitSoundMetadata(within time.Duration, t *topic.Topic, sending ...*topic.Topic) {
	s.t.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(time.Second) {
		err := snapshot.NewReader(s.store, "tarn").CheckAll(s.t.Context(), s.table(t).Root.Iceberg)
		if err == nil {
			return
		}
		if !errors.Is(err, snapshot.ErrDamaged) || time.Now().After(deadline) {
			s.t.Fatal(err)
		}
		if len(sending) > 0 {
			s.send(sending...)
		}
	}
}

func TestDamagedIcebergMetadataIsRebuilt(t *testing.T) {
	for _, kind := range []string{"metadata", "list", "manifest"} {
		for _, how := range []string{"lost", "flipped"} {
			for _, when := range []string{"idle", "busy"} {
				t.Run(kind+" "+how+" while "+when, func(t *testing.T) {
					play(t, 1, func(s *scene) {
						s.grace = 10 * time.Minute
						orders := s.create("orders", 3, nil)
						first := s.start("x")
						s.flow(20*time.Second, orders)
						s.caughtUp(20*time.Second, orders)
						var sending []*topic.Topic
						if when == "busy" {
							// The next compactor must read what this one remembers.
							first.stop()
							sending = append(sending, orders)
						} else {
							s.flow(5 * time.Minute) // until all is merged
						}
						object := s.metadataFile(orders, kind)
						s.spoil(object, how)
						if when == "busy" {
							s.start("y")
						}

						s.awaitSoundMetadata(time.Minute, orders, sending...)
						s.flow(time.Minute, orders)
						if !s.log.hasError(rebuilt) || !s.log.hasError(object) {
							s.t.Error("the rebuild was not reported")
						}
						s.caughtUp(20*time.Second, orders)
						if n := strings.Count(s.log.String(), rebuilt); n != 1 {
							s.t.Errorf("it was rebuilt %d times", n)
						}
					})
				})
			}
		}
	}
}

func TestBadReadsOfIcebergMetadataCauseNoRebuild(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		var last atomic.Pointer[string]
		last.Store(new(""))
		var bad atomic.Int64
		s.start("x").store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			isManifest := c.Op == objstore.OpGet && strings.HasSuffix(c.Name, "-m0.avro")
			if isManifest && *last.Swap(&c.Name) != c.Name && bad.Add(1)%2 == 0 {
				return objstore.ErrNotFound
			}
			return do()
		})
		s.flow(2*time.Minute, orders)
		s.caughtUp(20*time.Second, orders)
		if bad.Load() < 2 || s.log.hasError(rebuilt) {
			s.t.Errorf("after %d bad reads, the metadata was rebuilt: %v", bad.Load()/2, s.log.hasError(rebuilt))
		}
	})
}

// A rebuild drops the table's older snapshots, and with them the place of every streaming read.
func TestIcebergMetadataThatIsBrieflyMissingIsNotRebuilt(t *testing.T) {
	for _, when := range []string{"idle", "busy"} {
		t.Run(when, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				s.grace = 10 * time.Minute
				orders := s.create("orders", 3, nil)
				first := s.start("x")
				s.flow(20*time.Second, orders)
				s.caughtUp(20*time.Second, orders)
				first.stop() // the next compactor must read what this one remembers

				// A busy table reads its metadata at once, and an idle one at its first audit.
				begin := time.Now().Add(map[string]time.Duration{"idle": 15 * time.Second}[when])
				var denials atomic.Int64
				s.start("y").store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
					away := time.Now().After(begin) && time.Since(begin) < 15*time.Second
					if away && c.Op == objstore.OpGet && strings.Contains(c.Name, "/metadata/") {
						denials.Add(1)
						return objstore.ErrNotFound
					}
					return do()
				})
				var sending []*topic.Topic
				if when == "busy" {
					sending = append(sending, orders)
				}
				s.flow(2*time.Minute, sending...)
				s.caughtUp(20*time.Second, orders)
				if denials.Load() == 0 || s.log.hasError(rebuilt) {
					s.t.Errorf("after %d denials, it was rebuilt: %v", denials.Load(), s.log.hasError(rebuilt))
				}
			})
		})
	}
}

// Queries fail until the rebuild, so the wait for a missing file must not come on top of that for a first audit.
func TestIcebergMetadataThatWasLostBeforeATakeoverIsWaitedForOnlyOnce(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace = 10 * time.Minute
		orders := s.create("orders", 3, nil)
		first := s.start("x")
		s.flow(20*time.Second, orders)
		s.caughtUp(20*time.Second, orders)
		first.stop()
		manifest := s.metadataFile(orders, "manifest")
		s.spoil(manifest, "lost")

		s.start("y")
		// The sweep's complaint shows that the compactor is at work.
		for begin := time.Now(); !strings.Contains(s.log.String(), manifest); time.Sleep(time.Second) {
			if time.Since(begin) > 15*time.Second {
				s.t.Fatal("the loss was not noticed")
			}
		}
		s.awaitSoundMetadata(25*time.Second, orders)
	})
}

// Queries fail meanwhile. The bound is the lag that a table is allowed. See journal/bugs/v4-damaged-manifests.md.
func TestATableCanBeReadSoonAfterItsManifestIsLost(t *testing.T) {
	var verdict error
	play(t, 1, func(s *scene) {
		s.grace = 10 * time.Minute
		orders := s.create("orders", 3, nil)
		s.start("x")
		s.flow(20*time.Second, orders)
		s.caughtUp(20*time.Second, orders)
		s.flow(5 * time.Minute) // until all is merged
		s.spoil(s.metadataFile(orders, "manifest"), "lost")

		s.flow(15 * time.Second)
		verdict = snapshot.NewReader(s.store, "tarn").CheckAll(s.t.Context(), s.table(orders).Root.Iceberg)
		s.awaitSoundMetadata(time.Minute, orders)
	})
	knownbug.Shows(t, verdict)
}
