package groups

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var kinds = map[string][]kgo.Opt{
	"eager":             {kgo.Balancers(kgo.RangeBalancer())},
	"cooperative":       {kgo.Balancers(kgo.CooperativeStickyBalancer())},
	"kafka-2.0":         {kgo.Balancers(kgo.RoundRobinBalancer()), kgo.MaxVersions(kversion.V2_0_0())},
	"incremental":       {kgo.ServerSideBalancer()},
	"incremental-range": {kgo.ServerSideBalancer(), kgo.Balancers(kgo.RangeBalancer())},
	"incremental-regex": {kgo.ServerSideBalancer(), kgo.ConsumeRegex(), kgo.ConsumeTopics("^incremental-re.ex$")},
}

func TestMembersComeAndGoAndEachEventIsReadOnce(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	for kind, options := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newCrew(t, c, kind, options...)
			first := w.hire()
			w.flow()
			w.hire()
			w.hire()
			w.send()
			w.awaitShares(3)
			w.flow()
			if moved := w.revocations(); (kind == "cooperative" || kind == "incremental") && moved >= partitions {
				t.Errorf("%d partitions were taken away, to move 8", moved)
			}
			first.stop()
			w.awaitShares(2)
			w.flow()

			described, _ := w.admin.DescribeConsumerGroups(withTimeout(t), kind)
			if incremental := len(described[kind].Members) == 2; incremental != strings.HasPrefix(kind, "incremental") {
				t.Errorf("it spoke the other protocol: %+v", described[kind])
			}
		})
	}
}

func TestStaticMemberRestartsWithoutARebalance(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	for _, kind := range []string{"eager", "cooperative", "incremental"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w := newCrew(t, c, kind, kinds[kind]...)
			members := map[string]*member{"a": w.hire(kgo.InstanceID("a")), "b": w.hire(kgo.InstanceID("b"))}
			w.awaitShares(2)
			w.flow()
			for instance, m := range members { // one of them leads
				m.stop()
				before := w.revocations()
				w.hire(kgo.InstanceID(instance))
				w.awaitShares(2)
				if w.flow(); w.revocations() != before {
					t.Errorf("restarting %s took partitions from the other", instance)
				}
			}
		})
	}
}

func TestKcatResumesWhereItsGroupLeftOff(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	w := newCrew(t, c, "orders")
	var read []string
	for range 2 {
		w.send()
		kcat := exec.CommandContext(withTimeout(t), harness.Tool(t, "kcat"), "-b", c.Info().Kafka[0], "-q", "-e",
			"-X", "auto.offset.reset=earliest", "-G", w.name, w.name)
		read = append(read, strings.Fields(harness.Output(t, kcat))...)
		slices.Sort(read)
		if want := int(w.sent) * partitions; len(read) != want || len(slices.Compact(slices.Clone(read))) != want {
			t.Fatalf("kcat has read %d events, want each of %d once", len(read), want)
		}
		w.awaitCommitted()
	}
}

func TestGroupAdministration(t *testing.T) {
	t.Parallel()
	w := newCrew(t, harness.Start(t, harness.Options{}), "orders")
	ctx := withTimeout(t)
	m := w.hire()
	w.flow()
	expect := func(what string, got, want any) {
		t.Helper()
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	one := kadm.TopicsSet{w.name: {0: {}}}
	var rewind kadm.Offsets
	rewind.Add(kadm.Offset{Topic: w.name, Partition: 1, At: 3, LeaderEpoch: -1, Metadata: strings.Repeat("m", 4096)})

	listed, err := w.admin.ListGroups(ctx, "stable")
	expect("listed", listed.Groups(), []string{w.name})
	lags, err2 := w.admin.Lag(ctx, w.name)
	harness.Must(t, err, err2, lags.Error())
	expect("members", len(lags[w.name].Members), 1)
	expect("partitions and lag", []any{len(lags[w.name].Lag[w.name]), lags[w.name].Lag.Total()}, []any{partitions, 0})

	// While it has a member, nobody else may touch its offsets.
	expect("a reset", w.admin.CommitAllOffsets(ctx, w.name, rewind), kerr.UnknownMemberID)
	forgotten, _ := w.admin.DeleteOffsets(ctx, w.name, one)
	expect("deleting an offset", forgotten.Error(), kerr.GroupSubscribedToTopic)
	_, err = w.admin.DeleteGroup(ctx, w.name)
	expect("deleting the group", err, kerr.NonEmptyGroup)

	m.stop()
	forgotten, err = w.admin.DeleteOffsets(ctx, w.name, one)
	harness.Must(t, err, forgotten.Error(), w.admin.CommitAllOffsets(ctx, w.name, rewind))
	offsets, err := w.admin.FetchOffsets(ctx, w.name)
	harness.Must(t, err)
	expect("offsets left", len(offsets[w.name]), partitions-1)
	expect("the offset that was reset", offsets[w.name][1].At, 3)
	expect("its metadata", offsets[w.name][1].Metadata, rewind[w.name][1].Metadata)

	_, err = w.admin.DeleteGroup(ctx, w.name)
	listed, err2 = w.admin.ListGroups(ctx)
	harness.Must(t, err, err2)
	expect("groups left", len(listed), 0)
}
