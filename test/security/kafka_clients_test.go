package security

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func installed(t *testing.T, path string) string {
	return filepath.Join(harness.Root(t), ".tools", "clients", path)
}

func TestKafkasOwnToolsManageUsersAndACLs(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1})
	admin := c.Info().Security
	bob := filepath.Join(t.TempDir(), "bob.properties")
	settings := strings.NewReplacer(`"admin"`, `"bob"`, admin.Password, "bobs-password", "SHA-512", "SHA-256").Replace(string(must(os.ReadFile(admin.Properties))))
	check(t, os.WriteFile(bob, []byte(settings), 0o600))
	c.CreateTopic("orders-eu", 1)
	c.CreateTopic("salaries", 1)

	for _, step := range []struct{ as, tool, args, input, want string }{
		{admin.Properties, "ConfigCommand", "--alter --user bob --add-config SCRAM-SHA-256=[iterations=8192,password=bobs-password]", "", `Completed`},
		{admin.Properties, "ConfigCommand", "--describe --user bob", "", `SCRAM-SHA-256=iterations=8192`},
		{admin.Properties, "AclCommand", "--add --allow-principal User:bob --producer --consumer --topic orders --group g --resource-pattern-type prefixed", "", `Adding ACLs`},
		{admin.Properties, "AclCommand", "--list --topic orders-eu --resource-pattern-type match", "", `(?s)name=orders, patternType=PREFIXED.*principal=User:bob, host=\*, operation=WRITE`},
		{bob, "TopicCommand", "--list", "", `^orders-eu\n$`},
		{bob, "ConsoleProducer", "--topic orders-eu", "a\nb\n", ``},
		{bob, "consumer.ConsoleConsumer", "--topic orders-eu --group g --from-beginning --max-messages 2", "", `a\nb\n`},
		{bob, "AclCommand", "--list", "", `ClusterAuthorizationException`},
		{admin.Properties, "AclCommand", "--remove --force --topic orders --resource-pattern-type prefixed", "", ``},
		{bob, "TopicCommand", "--list", "", `^\s*$`},
		{admin.Properties, "ConfigCommand", "--alter --user bob --delete-config SCRAM-SHA-256", "", `Completed`},
		{bob, "TopicCommand", "--list", "", `wrong user name or password`},
	} {
		cmd := exec.CommandContext(t.Context(), "java", append([]string{"-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", installed(t, "jars/*"),
			"org.apache.kafka.tools." + step.tool, "--bootstrap-server", c.Info().Kafka[0], "--command-config", step.as}, strings.Fields(step.args)...)...)
		var stderr strings.Builder
		cmd.Stdin, cmd.Stderr = strings.NewReader(step.input), &stderr
		out, err := cmd.Output()
		refusal := strings.Contains(step.want, "Exception") || strings.Contains(step.want, "wrong")
		if refusal {
			out = append(out, stderr.String()...)
		}
		if !regexp.MustCompile(step.want).Match(out) || refusal != (err != nil) {
			t.Fatalf("%s %s: %v, and printed:\n%s\n%s\nwant %s", step.tool, step.args, err, out, &stderr, step.want)
		}
	}
}

// Each client writes its own name, and reads it back in a group.
const pythonClients = `
import os, sys
broker, ca, mechanism, client = sys.argv[1:]
password, name = os.environ["PASSWORD"], (client + mechanism).encode()
if client == "kafka-python":
    import kafka
    s = dict(bootstrap_servers=broker, security_protocol="SASL_SSL", ssl_cafile=ca, sasl_mechanism=mechanism, sasl_plain_username="bob", sasl_plain_password=password)
    kafka.KafkaProducer(**s).send("t", name).get(60)
    next(m for m in kafka.KafkaConsumer("t", group_id=name.decode(), auto_offset_reset="earliest", consumer_timeout_ms=60000, **s) if m.value == name)
else:
    import confluent_kafka as k
    s = {"bootstrap.servers": broker, "security.protocol": "SASL_SSL", "ssl.ca.location": ca, "sasl.mechanism": mechanism, "sasl.username": "bob", "sasl.password": password}
    p = k.Producer(s | {"enable.idempotence": True})
    p.produce("t", name)
    assert p.flush(60) == 0
    c = k.Consumer(s | {"group.id": name.decode(), "auto.offset.reset": "earliest"})
    c.subscribe(["t"])
    while c.poll(60).value() != name: pass
    c.close()
`

func TestStockClientsLogInWithEveryMechanism(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	c.CreateTopic("t", 1)
	bob, broker := c.AddUser("bob"), c.Info().Kafka[0]
	c.Run("acl", "allow", "bob", "read", "write", "--topic", "t", "--group", "*")
	for _, b := range c.Info().Kafka {
		l := logIn(t, b, bob)
		harness.Eventually(t, func() error {
			if failed, _ := l.errorsOf(t, &kmsg.InitProducerIDRequest{}); failed != nil {
				return failed[0]
			}
			return nil
		})
	}
	mechanisms := func(user, password string) []sasl.Mechanism {
		auth := scram.Auth{User: user, Pass: password}
		return []sasl.Mechanism{auth.AsSha256Mechanism(), auth.AsSha512Mechanism(), plain.Auth{User: user, Pass: password}.AsMechanism()}
	}
	franz := func(m sasl.Mechanism) *kgo.Client {
		return c.ClientAs(login.Login{}, kgo.Dialer(login.DialTLS(bob.CA)), kgo.SASL(m))
	}
	for _, m := range append(mechanisms("bob", "wrong"), mechanisms("nobody", bob.Password)...) {
		if err := franz(m).Ping(t.Context()); !strings.Contains(fmt.Sprint(err), "SASL_AUTHENTICATION_FAILED") {
			t.Errorf("%s with a wrong name or password: %v", m.Name(), err)
		}
	}
	for _, m := range mechanisms("bob", bob.Password) {
		check(t, franz(m).ProduceSync(t.Context(), &kgo.Record{Topic: "t"}).FirstErr())
		for client, path := range map[string]string{"librdkafka": "", "older-librdkafka": installed(t, "older"), "kafka-python": ""} {
			t.Run(client+"/"+m.Name(), func(t *testing.T) {
				cmd := exec.CommandContext(t.Context(), installed(t, "bin/python"), "-c", pythonClients, broker, bob.CA, m.Name(), client)
				cmd.Env = append(os.Environ(), "PASSWORD="+bob.Password, "PYTHONPATH="+path)
				harness.Output(t, cmd)
			})
		}
	}
}

// Debian's kcat has librdkafka 2.0.
func TestAnOldLibrdkafkaLogsInBySCRAM(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1})
	admin := c.Info().Security
	for _, mechanism := range []string{"SCRAM-SHA-256", "SCRAM-SHA-512"} {
		harness.Output(t, exec.CommandContext(t.Context(), harness.Tool(t, "kcat"), "-L", "-m", "120", "-b", c.Info().Kafka[0],
			"-Xsecurity.protocol=SASL_SSL", "-Xssl.ca.location="+admin.CA, "-Xsasl.mechanism="+mechanism, "-Xsasl.username=admin", "-Xsasl.password="+admin.Password))
	}
}
