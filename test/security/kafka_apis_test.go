package security

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A line is a connection that sends exactly what a test tells it to.
type line struct{ net.Conn }

func dialBroker(t *testing.T, address string, dial login.DialFunc) line {
	t.Helper()
	conn, err := dial(t.Context(), "tcp", address)
	check(t, err)
	_ = conn.SetDeadline(time.Now().Add(harness.Timeout))
	t.Cleanup(func() { conn.Close() })
	return line{conn}
}

func logIn(t *testing.T, address string, user login.Login) line {
	t.Helper()
	return dialBroker(t, address, user.Over(new(net.Dialer).DialContext))
}

// ask returns a reply, and its bytes.
func (l line) ask(req kmsg.Request) (kmsg.Response, []byte, error) {
	_, _ = l.Write(kmsg.NewRequestFormatter().AppendRequest(nil, req, 0)) // the read says what became of it
	var size [4]byte
	if _, err := io.ReadFull(l, size[:]); err != nil {
		return nil, nil, err
	}
	frame := make([]byte, binary.BigEndian.Uint32(size[:])%(16<<20))
	if _, err := io.ReadFull(l, frame); err != nil {
		return nil, nil, err
	}
	resp, body := req.ResponseKind(), frame[4:]
	if resp.IsFlexible() && req.Key() != int16(kmsg.ApiVersions) {
		body = body[1:]
	}
	return resp, body, resp.ReadFrom(body)
}

// errorsIn returns the errors in all the ErrorCode fields of a reply.
func errorsIn(v reflect.Value) (found []error) {
	switch v = reflect.Indirect(v); v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.Name == "ErrorCode" && value.Int() != 0 {
				found = append(found, kerr.ErrorForCode(int16(value.Int())))
			}
			found = append(found, errorsIn(value)...)
		}
	case reflect.Slice:
		for i := range v.Len() {
			found = append(found, errorsIn(v.Index(i))...)
		}
	}
	return found
}

func (l line) errorsOf(t *testing.T, req kmsg.Request) ([]error, []byte) {
	t.Helper()
	resp, body, err := l.ask(req)
	if err != nil {
		t.Fatalf("%s: %v", nameOf(req), err)
	}
	return errorsIn(reflect.ValueOf(resp)), body
}

func nameOf(req kmsg.Request) string {
	return fmt.Sprintf("%s v%d", kmsg.NameForKey(req.Key()), req.GetVersion())
}

func (l line) wantClosed(t *testing.T, who string, req kmsg.Request) {
	t.Helper()
	defer l.Close()
	if _, _, err := l.ask(req); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s sent %s, and was not cut off: %v", who, nameOf(req), err)
	}
}

func TestEveryKafkaAPIRefusesUnauthenticatedClientsAndUsersWithoutRights(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	ctx, broker, admin := t.Context(), c.Info().Kafka[0], kadm.NewClient(c.Client())
	c.CreateTopic(hiddenTopic, 1, "retention.ms=86400000")
	check(t, c.Client().ProduceSync(ctx, &kgo.Record{Topic: hiddenTopic, Value: []byte("hidden-event")}).FirstErr())
	var offsets kadm.Offsets
	offsets.Add(kadm.Offset{Topic: hiddenTopic, At: 1, Metadata: "hidden-note"})
	check(t, admin.CommitAllOffsets(ctx, hiddenGroup, offsets))
	rules := kafkaRules(must(admin.ListTopics(ctx))[hiddenTopic].ID)

	root := logIn(t, broker, c.Info().Security.Login)
	advertised, _, err := root.ask(&kmsg.ApiVersionsRequest{})
	check(t, err)
	versions := map[int16][]int16{}
	for _, api := range advertised.(*kmsg.ApiVersionsResponse).ApiKeys {
		for v := api.MinVersion; v <= api.MaxVersion; v++ {
			versions[api.ApiKey] = append(versions[api.ApiKey], v)
		}
		if !slices.ContainsFunc(rules, func(r kafkaRule) bool { return r.request.Key() == api.ApiKey }) {
			t.Errorf("the broker serves %s, which has no rule in kafkaRules", kmsg.NameForKey(api.ApiKey))
		}
	}
	inEveryVersion := func(r kafkaRule, try func()) {
		if len(versions[r.request.Key()]) == 0 {
			t.Fatalf("%s is not served", nameOf(r.request))
		}
		for _, v := range versions[r.request.Key()] {
			r.request.SetVersion(v)
			try()
		}
	}

	// One user, whose ACLs are replaced for each try. The broker that makes a change applies it at once.
	bob := c.AddUser("bob")
	user := logIn(t, broker, bob)
	grant := func(needs ...need) {
		wipe := &kmsg.DeleteACLsRequest{Version: 1, Filters: []kmsg.DeleteACLsRequestFilter{{
			Principal: new("User:bob"), ResourceType: 1, ResourcePatternType: 1, Operation: 1, PermissionType: 1,
		}}}
		add := &kmsg.CreateACLsRequest{Version: 1}
		for _, n := range needs {
			add.Creations = append(add.Creations, creation("bob", n))
		}
		for _, req := range []kmsg.Request{wipe, add} {
			failed, _ := root.errorsOf(t, req)
			check(t, errors.Join(failed...))
		}
	}
	c.Run("acl", "allow", "bystander", "read", "--topic", "other")
	state := func() string {
		grant()
		return fmt.Sprintln(c.Run("topic", "list"), c.Run("topic", "describe", hiddenTopic), c.Run("user", "list"), c.Run("acl", "list"),
			must(admin.FetchOffsets(ctx, hiddenGroup)), len(must(admin.DescribeGroups(ctx, hiddenGroup))[hiddenGroup].Members))
	}
	before := state()

	ca := c.Info().Security.CA
	for _, r := range rules {
		key := kmsg.Key(r.request.Key())
		r.request.SetVersion(slices.Max(versions[int16(key)]))
		dialBroker(t, broker, new(net.Dialer).DialContext).wantClosed(t, "a client without TLS", r.request)

		wrong := dialBroker(t, broker, login.DialTLS(ca))
		wrong.errorsOf(t, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
		if failed, _ := wrong.errorsOf(t, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00admin\x00" + bob.Password)}); !slices.Equal(failed, []error{kerr.SaslAuthenticationFailed}) {
			t.Fatalf("a wrong password got %v", failed)
		}
		wrong.wantClosed(t, "a client with a wrong password", r.request)

		if key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
			inEveryVersion(r, func() { dialBroker(t, broker, login.DialTLS(ca)).wantClosed(t, "an unauthenticated client", r.request) })
			halfway := dialBroker(t, broker, login.DialTLS(ca))
			halfway.errorsOf(t, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "SCRAM-SHA-256"})
			if failed, _ := halfway.errorsOf(t, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("n,,n=admin,r=nonce")}); failed != nil {
				t.Fatal(failed)
			}
			halfway.wantClosed(t, "a client halfway through SCRAM", r.request)
		}

		wantRefusal := func(who string, missing need) {
			inEveryVersion(r, func() {
				failed, body := user.errorsOf(t, r.request)
				if r.lists == "" && (failed == nil || slices.ContainsFunc(failed, func(err error) bool { return err != refusalOf[missing.on.Kind] })) {
					t.Errorf("%s from a user with %s: got %v, want %v", nameOf(r.request), who, failed, refusalOf[missing.on.Kind].Message)
				}
				asked := r.request.AppendTo(nil)
				for _, secret := range []string{hiddenTopic, hiddenGroup, "hidden-event", "hidden-note", "86400000", "bystander"} {
					if bytes.Contains(body, []byte(secret)) && !bytes.Contains(asked, []byte(secret)) {
						t.Errorf("%s showed %q to a user with %s", nameOf(r.request), secret, who)
					}
				}
			})
		}
		for i, missing := range r.needs {
			if i == 0 {
				grant()
				wantRefusal("no rights", missing)
			}
			grant(slices.Concat(r.needs[:i], r.needs[i+1:], missing.nearMisses())...)
			wantRefusal(fmt.Sprint("all but ", missing), missing)
		}
	}
	if after := state(); after != before {
		t.Errorf("refused requests changed the cluster from\n%s\nto\n%s", before, after)
	}

	for _, r := range rules {
		grant(r.needs...)
		r.request.SetVersion(slices.Max(versions[r.request.Key()]))
		failed, body := user.errorsOf(t, r.request)
		if strings.Contains(fmt.Sprint(failed), "AUTHORIZATION") || !bytes.Contains(body, []byte(r.lists)) {
			t.Errorf("%s was refused to a user with just the rights for it: %v", nameOf(r.request), failed)
		}
	}
}
