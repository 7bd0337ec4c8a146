package upgrade

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

// -record saves a cluster that later releases must serve; there is no measured gain. Off because it writes
// testdata. Turn it on once for each release that has a new format level. See journal/format-levels.md.
var recordAs = flag.String("record", "", "write testdata for the release of this name, which TARN_TEST_BINARY must be")

// everyKind matches at least one key or object of each kind that a cluster stores.
// A recording fails if it lacks one.
var everyKind = strings.Fields(`
	^cluster/identity ^cluster/generation ^cluster/horizon ^cluster/kept ^~restore ^producer-ids
	^topics/name/ ^topics/free ^topics/deleted ^schemas/id/ ^schemas/subject/ ^schemas/head ^access/user/ ^access/head ^access/token-key
	^band/ ^checkpoint/ ^table/ ^layout/ ^proposal/ ^groups/head/ ^groups/log/ ^groups/deleted/
	^routes/broker/ ^routes/cells ^traffic/ ^weights/ ^pulse/ask ^pulse/node/

	^s3:log/ ^s3:checkpoints/.*CP ^s3:checkpoints/.*SP ^s3:checkpoints/.*CI
	/data/.*\.parquet /metadata/.*\.metadata\.json -list\.avro -m0\.avro /live/.*\.parquet
	\.head \.page \.starts ^s3:sweep/ ^s3:cluster/ \.backup \.(root|transcript) ^s3:restores/ ^s3:repairs/
	/holes/ ^s3:offsets/ ^cluster/log-buckets ^latest/ /latest/ ^resting/ ^s3:erasures/
`)

// TestRecord makes the test data of a release, in about nine minutes:
//
//	TARN_TEST_BINARY=/path/to/its/tarn go test ./test/upgrade -run TestRecord -record NAME -timeout 20m
//
// What a release has recorded is never recorded again.
func TestRecord(t *testing.T) {
	if *recordAs == "" {
		t.Skip("not a test: it writes test data, if given -record")
	}
	flags := map[up.Role][]string{up.Broker: {"--checkpoint-entries", "8"}}
	s := newScene(t, harness.Start(t, harness.Options{Compactors: 1, Secure: true, StoreProfile: "none", LogStoreProfile: "none", Grace: 5 * time.Second, Flags: flags}))

	// A restore comes first, since it forgets producers.
	s.createTopics()
	s.createUsers()
	s.produceToAll(20)
	s.Run("backup")
	s.loseCatalog()
	s.producer = s.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))

	s.loseAnEvent("holed", s.Command("repair", "--accept-loss"))
	s.leaveHints()
	s.produceRetry()
	s.produceOddEvents()
	s.produceSuperseded()
	s.commitOffsets()
	s.await("a merge", func() bool { s.produceToAll(5); return s.Sum(up.Compactor, "tarn_merge_files_total") > 4 })
	s.deleteRecords()
	s.createSparseTopics()
	s.transact()
	s.changeDrivers("-early")
	s.erase("ana", "--wait")
	s.await("the sweep", func() bool { return s.storedBytes() < 4<<20 })

	// With a long grace period files are not merged for minutes, so the index grows a page.
	s.KillAll()
	flags[up.Compactor] = []string{"--grace", "1h"}
	s.StartAgain()
	for !s.has(`\.page`) {
		s.produce("wide", 15)
		s.produce("slow", 1)
		time.Sleep(500 * time.Millisecond)
	}
	// Producers that have gone move to the store after three minutes of a busy lane.
	for !s.has(`^s3:checkpoints/.*CI`) {
		s.produce("slow", 1)
		time.Sleep(500 * time.Millisecond)
	}

	// The sweep makes a pass at its start, and what it finds then waits for an hour.
	due := s.namesIn("sweep/")
	s.Restart("compactor-0")
	s.await("a new list of objects to delete", func() bool {
		return slices.ContainsFunc(s.namesIn("sweep/"), func(name string) bool { return !slices.Contains(due, name) })
	})

	s.leaveARestingTable()
	s.stopWithAProposal()
	s.transact()
	s.changeDrivers("-late")
	s.erase("ben")
	for range 20 {
		s.produceToAll(2) // a tail, which is spilled
	}
	s.produceRetry()
	s.awaitTable("live", "orders")
	s.Run("backup")
	s.leaveANote()
	for _, kind := range everyKind {
		if !s.has(kind) {
			t.Errorf("nothing is stored that matches %s", kind)
		}
	}
	s.leaveANote()
	s.begin("clerk", 10*time.Second)
	s.KillAll()
	harness.Must(t, os.WriteFile(s.Dir+"/"+recordFile, must(json.Marshal(s.record)), 0o644))
	harness.Must(t, pack(s.Dir, archiveOf(*recordAs)))
}

func (s *scene) createTopics() {
	schemaTypes := map[larkfield.Format]sr.SchemaType{
		larkfield.JSON: sr.TypeJSON, larkfield.FramedJSON: sr.TypeJSON, larkfield.Avro: sr.TypeAvro, larkfield.Protobuf: sr.TypeProtobuf,
	}
	for _, t := range []struct {
		name       string
		partitions int
		format     larkfield.Format
		typed      bool
		setting    string
	}{
		{name: "orders", partitions: 3, format: larkfield.Avro, typed: true},
		{name: "calls", partitions: 2, format: larkfield.Protobuf, typed: true},
		{name: "positions", partitions: 2, format: larkfield.JSON, typed: true},
		{name: "framed", partitions: 1, format: larkfield.FramedJSON, typed: true},
		{name: "clicks", partitions: 2, format: larkfield.JSON},
		{name: "trimmed", partitions: 1, format: larkfield.Text, setting: "table.retention.ms=-1"},
		{name: "holed", partitions: 1, format: larkfield.Text},
		{name: "retried", partitions: 1, format: larkfield.Text},
		{name: "compacted", partitions: 1, format: larkfield.Text, setting: "cleanup.policy=compact max.compaction.lag.ms=1000"},
		{name: "slow", partitions: 1, format: larkfield.Text, setting: "table.lag.ms=900000"},
		{name: "wide", partitions: 340, format: larkfield.Text},
	} {
		s.CreateTopic(t.name, int32(t.partitions), strings.Fields("retention.ms=-1 "+t.setting)...)
		s.Topics[t.name] = &topicRecord{Format: t.format, Partitions: t.partitions}
		if t.typed {
			schema := sr.Schema{Type: schemaTypes[t.format], Schema: courierTopic(t.format).Schema}
			s.Topics[t.name].SchemaID = must(s.registry().RegisterSchema(s.t.Context(), t.name+"-value", schema, -1, -1))
		}
	}
}

func (s *scene) createUsers() {
	s.Password = s.AddUser("reader").Password
	s.Run("acl", "allow", "reader", "read", "--topic", "orders")
}

// produceToAll leaves out the sparse topics, and those of produceRetry and produceSuperseded.
func (s *scene) produceToAll(n int) {
	for name, topic := range s.Topics {
		if name != "retried" && name != "compacted" && !topic.Sparse {
			s.produce(name, n)
		}
	}
}

// loseAnEvent leaves a hole in a topic: the store loses a segment, and the operator accepts that.
func (s *scene) loseAnEvent(topic string, repair *exec.Cmd) {
	ctx, store := s.t.Context(), s.Store()
	s.Kill("compactor-0")
	earlier := s.namesIn(segment.Folder)
	harness.Must(s.t, s.producer.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: []byte("lost")}).FirstErr())
	// A broker has the block in its memory, and may still be storing a second copy.
	for _, broker := range s.Info().Role(up.Broker) {
		s.Restart(broker.Name)
	}
	for _, name := range s.namesIn(segment.Folder) {
		if !slices.Contains(earlier, name) {
			harness.Must(s.t, store.Delete(ctx, name))
		}
	}
	s.Restart("compactor-0")
	harness.Output(s.t, repair)
	s.produce(topic, 3)
}

// leaveHints loads a topic heavily enough for a weight, and deletes it.
func (s *scene) leaveHints() {
	s.CreateTopic("gone", 340)
	s.get(s.Info().Console + "/console/api/cluster")
	s.await("the hints", func() bool {
		event := &kgo.Record{Topic: "gone", Value: make([]byte, 900_000)}
		harness.Must(s.t, s.producer.ProduceSync(s.t.Context(), event, &kgo.Record{Topic: "gone", Partition: 339}).FirstErr())
		time.Sleep(300 * time.Millisecond)
		return s.has("^weights/") && s.has("^pulse/ask")
	})
	s.Run("topic", "delete", "gone")
}

// produceRetry writes two batches as a new idempotent producer, and keeps the second.
func (s *scene) produceRetry() {
	reply := must(kmsg.NewPtrInitProducerIDRequest().RequestWith(s.t.Context(), s.producer))
	for sequence := range int32(2) {
		event := larkfield.Event{TimestampMs: time.Now().UnixMilli(), Value: fmt.Append(nil, sequence)}
		var batch wire.Batch
		batch.Add(&event)
		s.Retry = batch.AppendTo(nil, wire.Identity{ID: reply.ProducerID, Epoch: reply.ProducerEpoch}, sequence)
		s.RetryOffset = must(s.sendBatch(s.Retry))
		sent := &kgo.Record{Offset: s.RetryOffset, Timestamp: time.UnixMilli(event.TimestampMs), Value: event.Value}
		s.Topics["retried"].Stream.Add(sent)
		s.Topics["retried"].Table.Add(sent)
	}
}

// produceOddEvents gives typed tables every way of keeping a row.
func (s *scene) produceOddEvents() {
	for _, topic := range []string{"positions", "orders", "clicks"} {
		for _, value := range [][]byte{
			nil, {}, {0xff, 0}, []byte(`{"city":"oslo","tip":5}`), []byte(`{"city":"a","city":"b"}`), []byte(`{"lat":"north"}`),
		} {
			s.send(&kgo.Record{
				Topic: topic, Value: value, Timestamp: time.UnixMilli(1000),
				Headers: []kgo.RecordHeader{{Key: "h"}, {Key: "h", Value: []byte{}}, {Key: "\xff", Value: []byte{1}}},
			})
		}
	}
}

// produceSuperseded leaves a compacted topic from which every other event has gone.
func (s *scene) produceSuperseded() {
	for i := range 5 {
		key := fmt.Append(nil, "key", i)
		harness.Must(s.t, s.producer.ProduceSync(s.t.Context(), &kgo.Record{Topic: "compacted", Key: key, Value: []byte("old")}).FirstErr())
		s.send(&kgo.Record{Topic: "compacted", Key: key, Value: []byte("new")})
	}
	s.awaitTable("tables", "compacted")
}

// commitOffsets leaves a group of each protocol with a member in it, and deletes a third.
func (s *scene) commitOffsets() {
	for name, options := range map[string][]kgo.Opt{
		"classic":     {kgo.Balancers(kgo.RangeBalancer())},
		"incremental": {kgo.ServerSideBalancer()},
		"deleted":     nil,
	} {
		client := s.Client(append(options, kgo.ConsumerGroup(name), kgo.ConsumeTopics("orders"), kgo.DisableAutoCommit())...)
		for s.Groups[name] == 0 {
			for _, r := range client.PollFetches(s.t.Context()).Records() {
				if r.Partition == 0 {
					harness.Must(s.t, client.CommitRecords(s.t.Context(), r))
					s.Groups[name] = r.Offset + 1
				}
			}
		}
		if name == "deleted" {
			client.Close()
			must(kadm.NewClient(s.producer).DeleteGroup(s.t.Context(), name))
			delete(s.Groups, name)
		}
	}
}

// leaveANote moves a group forward, so that the newest log objects lack its offset.
func (s *scene) leaveANote() {
	for range 2 {
		s.Groups["noted"]++
		var offsets kadm.Offsets
		offsets.AddOffset("orders", 0, s.Groups["noted"], -1)
		harness.Must(s.t, kadm.NewClient(s.producer).CommitAllOffsets(s.t.Context(), "noted", offsets))
	}
}

func (s *scene) deleteRecords() {
	var starts kadm.Offsets
	starts.AddOffset("trimmed", 0, s.Topics["trimmed"].Stream.Rows, -1)
	harness.Must(s.t, must(kadm.NewClient(s.producer).DeleteRecords(s.t.Context(), starts)).Error())
	s.Topics["trimmed"].Stream = harness.Digest{}
}

// stopWithAProposal pauses the compactor between a fold and its commit.
func (s *scene) stopWithAProposal() {
	cat := must(s.Info().DialCatalog())
	defer cat.Close()
	proposed := func() bool {
		return len(must(cat.Read(s.t.Context(), catalog.Latest, catalog.Prefix("proposal/"))).Ranges[0]) > 0
	}
	for {
		s.produce("orders", 2)
		for deadline := time.Now().Add(10 * time.Second); !proposed() && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		harness.Must(s.t, s.Up.Signal("compactor-0", syscall.SIGSTOP))
		time.Sleep(time.Second) // for a commit that was on its way
		if proposed() {
			s.Kill("compactor-0")
			return
		}
		s.Resume("compactor-0")
	}
}

func (s *scene) await(what string, done func() bool) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		if !done() {
			return errors.New("waiting for " + what)
		}
		return nil
	})
}

func (s *scene) namesIn(folder string) (names []string) {
	for object, err := range s.Store().List(s.t.Context(), folder) {
		names = append(names, must(object, err).Name)
	}
	return names
}

func (s *scene) storedBytes() (n int64) {
	for object, err := range s.Store().List(s.t.Context(), "") {
		n += must(object, err).Size
	}
	return n
}

// has reports whether a pattern of everyKind matches anything. An object goes by "s3:" and
// its name, and a checkpoint's also by the tags of the envelopes that it seems to hold.
func (s *scene) has(pattern string) bool {
	kind := regexp.MustCompile(pattern)
	if !strings.HasPrefix(pattern, "^") || strings.HasPrefix(pattern, "^s3:") {
		return s.hasObject(kind)
	}
	cat := must(s.Info().DialCatalog())
	defer cat.Close()
	for _, item := range must(cat.Read(s.t.Context(), catalog.Latest, catalog.Range{Start: "\x00", End: "\xff", KeysOnly: true})).Ranges[0] {
		if kind.MatchString(item.Key) {
			return true
		}
	}
	return false
}

func (s *scene) hasObject(kind *regexp.Regexp) bool {
	store := s.Store()
	for object, err := range store.List(s.t.Context(), "") {
		name := "s3:" + must(object, err).Name
		if strings.HasPrefix(name, "s3:checkpoints/") && strings.Contains(kind.String(), "checkpoints") {
			data, _ := store.Get(s.t.Context(), object.Name, objstore.Whole) // it may have been swept since
			for _, tag := range []string{"CP", "SP", "CI"} {
				// A tag is followed by its format's version. Which one depends on the release.
				if regexp.MustCompile(tag + `[\x01-\x04]`).Match(data) {
					name += " " + tag
				}
			}
		}
		if kind.MatchString(name) {
			return true
		}
	}
	return false
}
