package console

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func (p *page) signIn(user login.Login) {
	p.t.Helper()
	p.enter("[name=user]", user.User)
	p.enter("[name=password]", user.Password)
	p.click("button", "Sign in")
}

func TestAUserSeesOnlyWhatTheirACLsAllow(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, SQL: true})
	for _, topic := range []string{"orders", "salaries"} {
		c.CreateTopic(topic, 1)
		produce(t, c, &kgo.Record{Topic: topic, Value: []byte("a row of " + topic)})
	}
	for _, group := range []string{"billing", "auditors"} {
		commit(t, c, group, "orders", map[int32]int64{0: 0})
	}
	ann, admin := c.AddUser("ann"), kadm.NewClient(c.Client())
	allow := func() *kadm.ACLBuilder {
		return kadm.NewACLs().Allow("User:ann").AllowHosts().ResourcePatternType(kadm.ACLPatternLiteral)
	}
	for _, acls := range []*kadm.ACLBuilder{
		allow().Topics("orders").Groups("billing").Operations(kadm.OpRead),
		allow().Topics("salaries").Operations(kadm.OpWrite, kadm.OpDescribe),
	} {
		_, err := admin.CreateACLs(t.Context(), acls)
		harness.Must(t, err)
	}

	// The administrator goes first, so that whatever could be cached is.
	p := browse(t, c.Info().Console)
	p.signIn(login.Login{User: "admin", Password: "guess"})
	p.await(".notice", "Wrong user name or password")
	p.picture("sign-in")
	p.signIn(c.Info().Security.Login)
	p.await("#verdict", "No compactor is running")
	p.open("#/topics/salaries")
	p.await("#events", "a row of salaries")
	p.open("#/topics/orders")
	p.await("#groups tbody", "^auditors 0 1 billing 0 1$")
	p.click("nav a", "SQL")
	p.ask("SELECT decode(_kafka_value) FROM salaries")
	p.await(".answer", "a row of salaries")
	p.click("button", "Sign out")

	p.signIn(ann)
	p.await(".list", "^orders$")
	if draft := p.eval(`document.querySelector("textarea").value`); draft != "" {
		t.Errorf("the last user's query is still there: %s", draft)
	}
	p.ask("SELECT decode(_kafka_value) FROM orders")
	p.await(".answer", "a row of orders")
	p.ask("SHOW TABLES")
	p.await(".answer tbody", "^orders$")
	for _, name := range []string{"salaries", "tables.salaries", "query_table('live.salaries')"} {
		p.ask("FROM " + name)
		p.await("pre.notice", "salaries")
		if answer := p.text(".answer"); answer != "" {
			t.Errorf("%s gave %s", name, answer)
		}
	}
	p.open("#/")
	p.await("main", "^ann may not describe the cluster")
	p.open("#/topics")
	p.await("main", "1 topic, 1 partition")
	p.open("#/topics/salaries")
	p.await("main", "^Topics / salaries user ann may not do this; it needs Read on the topic$")
	p.open("#/topics/orders")
	p.await("#groups tbody", "^billing 0 1$")
	p.await("#events", "a row of orders")

	// tarn-sql's own port is no way around the broker.
	for _, unauthenticated := range []login.Login{{User: "ann", Password: "guess"}, {}} {
		if status, answer := postSQL(t, c, c.Info().SQL+"/query", unauthenticated, "SELECT 42"); status != 401 {
			t.Errorf("tarn-sql gave %+v %d: %s", unauthenticated, status, answer)
		}
	}
	if _, answer := postSQL(t, c, c.Info().SQL+"/query", ann, "SELECT decode(_kafka_value) FROM salaries"); strings.Contains(answer, "a row of") {
		t.Errorf("tarn-sql gave ann %s", answer)
	}

	c.Run("user", "delete", "ann")
	p.await("main", "^Sign in")
}
