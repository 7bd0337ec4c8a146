package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestEverydayCommands(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	wantOutput := func(want string, args ...string) {
		t.Helper()
		if got := strings.Join(strings.Fields(c.Run(args...)), " "); !strings.Contains(got, want) {
			t.Errorf("tarn %v printed %q, want %q in it", args, got, want)
		}
	}
	wantLines := func(want string, args ...string) {
		t.Helper()
		if got := strings.Join(strings.Fields(c.Run(args...)), " "); got != want {
			t.Errorf("tarn %v printed %q, want %q", args, got, want)
		}
	}
	wantFailure := func(reason string, args ...string) {
		t.Helper()
		if out, err := c.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
			t.Errorf("tarn %v gave %v and %q, want a failure that says %q", args, err, out, reason)
		}
	}

	wantFailure("tarn topic create orders", "produce", "orders", "x")
	wantFailure("tarn topic create orders", "consume", "orders")
	c.Run("topic", "create", "orders", "--partitions", "3", "--config", "retention.ms=3600000")
	wantFailure("exists already", "topic", "create", "orders")
	wantOutput("orders 3", "topic", "list")
	wantLines("", "consume", "orders", "--exit")

	produce := c.Command("produce", "orders", "--partition", "1", "--key-separator", ":", "--header", "from=test")
	produce.Stdin = strings.NewReader("k:a\nb\nk:c\nk:d")
	if got := harness.Output(t, produce); got != "4 saved in orders\n" {
		t.Errorf("produce printed %q", got)
	}
	wantFailure("saved", "produce", "orders", "--partition", "7", "x")
	wantOutput("offsets 4", "topic", "describe", "orders")
	wantOutput("retention.ms 3600000", "topic", "describe", "orders")

	wantLines("a b c d", "consume", "orders", "--exit")
	wantLines("a b", "consume", "orders", "--count", "2")
	wantLines("b c d", "consume", "orders", "--exit", "--from", "1")
	wantLines("d", "consume", "orders", "--exit", "--from=-1")
	wantLines("a b c d", "consume", "orders", "--exit", "--from", "1h")
	wantLines("", "consume", "orders", "--exit", "--from", "2999-01-01T00:00:00Z")
	wantLines("", "consume", "orders", "--exit", "--partition", "0,2")
	wantFailure("cannot start from", "consume", "orders", "--from", "dawn")
	wantLines("b c", "consume", "orders", "--group", "g", "--from", "1", "--count", "2")
	wantLines("d", "consume", "orders", "--group", "g", "--exit")
	wantLines("", "consume", "orders", "--group", "g", "--exit")

	var event struct {
		Partition, Offset int
		Key, Value        string
		Headers           []struct{ Key, Value string }
	}
	if err := json.Unmarshal([]byte(c.Run("consume", "orders", "-n", "1", "--format", "json")), &event); err != nil || fmt.Sprint(event) != "{1 0 k a [{from test}]}" {
		t.Errorf("as JSON: %v, %v", event, err)
	}

	var many []string
	for i := range 5000 {
		many = append(many, fmt.Sprintf("%04d", i))
	}
	c.Run("topic", "create", "many", "-p", "8")
	produce = c.Command("produce", "many", "-K", "0")
	produce.Stdin = strings.NewReader("0" + strings.Join(many, "\n0") + "\n")
	harness.Output(t, produce)
	if got := slices.Sorted(strings.FieldsSeq(c.Run("consume", "many", "--exit"))); !slices.Equal(got, many) {
		t.Errorf("read %d lines, not the %d that were sent", len(got), len(many))
	}

	c.Run("topic", "delete", "orders")
	wantFailure("there is no topic", "topic", "describe", "orders")
	wantOutput("Topics 1, with 8 partitions", "status")
	c.Kill("broker-0")
	wantFailure("broker-0 is down", "status")
	c.Pause("store-0")
	wantFailure("store-0 is silent", "status")
}

func TestBackupAndRescueGoToTheClusterThatIsNamed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	for _, step := range []struct {
		args, variable, want string
	}{
		{"backup", "", "backed up"}, // by TARN_CLUSTER
		{"backup --cluster " + c.Dir, "TARN_CATALOG=127.0.0.1:1", "backed up"},
		{"backup", "TARN_CATALOG=127.0.0.1:1", "give either"},
		{"backup --catalog 127.0.0.1:1 --cluster " + c.Dir, "", "give either"},
		{"user rescue carol --bootstrap 127.0.0.1:1", "", "does not go through the brokers"},
		{"user rescue bob --cluster " + c.Dir, "TARN_CLUSTER=absent", "set the password of bob"},
		{"user list", "", "bob"},
	} {
		cmd := c.Command(strings.Fields(step.args)...)
		cmd.Env, cmd.Stdin = append(cmd.Env, strings.Fields(step.variable)...), strings.NewReader("a long enough password")
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), step.want) {
			t.Errorf("%s tarn %s printed %q, want %q in it", step.variable, step.args, out, step.want)
		}
	}
}

func TestAnInterruptedCommandFails(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)

	produce := c.Command("produce", "orders")
	input, err := produce.StdinPipe()
	harness.Must(t, err)
	harness.Must(t, produce.Start())
	fmt.Fprintln(input, "first")

	consume := c.Command("consume", "orders", "--count", "2")
	output, err := consume.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, consume.Start())
	// Once this is out, both are at work, and neither has reached its end.
	_, err = bufio.NewReader(output).ReadString('\n')
	harness.Must(t, err)

	for _, cmd := range []*exec.Cmd{produce, consume} {
		harness.Must(t, cmd.Process.Signal(syscall.SIGTERM))
		if err := cmd.Wait(); err == nil || !cmd.ProcessState.Exited() {
			t.Errorf("tarn %s ended with %v, want an error of its own", cmd.Args[1], cmd.ProcessState)
		}
	}
}

func TestConsumeExitsThoughItsLastEventsGoToAnotherMemberOrAreDeleted(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for _, name := range []string{"committed", "deleted"} {
		c.CreateTopic(name, 1)
		c.Run("produce", name, "x")
		holder := c.Client(kgo.ConsumerGroup(name), kgo.ConsumeTopics(name), kgo.DisableAutoCommit())
		admin := kadm.NewClient(holder)
		harness.Must(t, holder.PollFetches(t.Context()).Err())

		consume := c.Command("consume", name, "--group", name, "--exit")
		harness.Must(t, consume.Start())
		// It has found the topic's end before it joins.
		harness.Eventually(t, func() error {
			groups, err := admin.DescribeGroups(t.Context(), name)
			if members := len(groups[name].Members); err != nil || members != 2 {
				return fmt.Errorf("%d members: %v", members, err)
			}
			return nil
		})

		harness.Eventually(t, func() error {
			if name == "committed" {
				return holder.CommitRecords(t.Context(), &kgo.Record{Topic: name, LeaderEpoch: -1})
			}
			deleted, err := admin.DeleteRecords(t.Context(), kadm.Offsets{name: {0: {Topic: name, At: 1}}})
			return errors.Join(err, deleted.Error())
		})
		if err := consume.Wait(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestProduceSendsEachHeaderAsItIsGiven(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	c.Run("produce", "orders", "-H", "type=text/plain; charset=utf-8", "-H", "via=a,b", "-H", "via=c", "x")
	var event struct{ Headers []struct{ Key, Value string } }
	harness.Must(t, json.Unmarshal([]byte(c.Run("consume", "orders", "-n", "1", "--format", "json")), &event))
	if got, want := fmt.Sprint(event.Headers), "[{type text/plain; charset=utf-8} {via a,b} {via c}]"; got != want {
		t.Errorf("the headers are %s, want %s", got, want)
	}
}

func TestAGroupThatBeganAtTheEndSkipsNothingBetweenTwoRuns(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 2)
	produce := func(partition, value string) {
		cmd := c.Command("produce", "orders", "--partition", partition)
		cmd.Stdin = strings.NewReader(value + "\n")
		harness.Must(t, cmd.Run())
	}
	consume := func() string { return c.Run("consume", "orders", "--group", "billing", "--from", "end", "--exit") }

	// While the group has a member, it takes no commit from outside.
	c.CreateTopic("refunds", 1)
	c.Run("produce", "refunds", "x")
	other := c.Client(kgo.ConsumerGroup("billing"), kgo.ConsumeTopics("refunds"), kgo.HeartbeatInterval(200*time.Millisecond))
	harness.Must(t, other.PollFetches(t.Context()).Err())

	produce("1", "before")
	first := consume()
	produce("1", "between")
	if second := consume(); first != "" || second != "between\n" {
		t.Errorf("the first run printed %q, and the second %q", first, second)
	}
}

// An unset shell variable must not turn a command about one thing into a command about all.
func TestAnEmptyValueDoesNotWidenACommand(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for _, args := range [][]string{
		{"acl", "delete", "bob", "--denials", "--topic", ""},
		{"acl", "delete", "bob", "--group", ""},
		{"acl", "allow", "bob", "read", "--topic", "orders", "--host", ""},
		{"limits", "free-groups", "--owner", "bob", "--groups", ""},
		{"limits", "free-schemas", "--owner", "", "--subjects", "old"},
		{"repair", "--accept-loss", "--topic", ""},
		{"quota", "set", "bob", "--client-id", "", "--produce", "1kB"},
		{"quota", "delete", "", "--client-id", "billing"},
	} {
		if out, err := c.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), "is empty") {
			t.Errorf("tarn %q: %v: %s", args, err, out)
		}
	}
}
