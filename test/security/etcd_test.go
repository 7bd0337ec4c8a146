package security

import (
	"context"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAnEtcdWithTLSAndItsOwnUsersCanBeTheCatalog(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	env := map[up.Role][]string{}
	c := harness.Start(t, harness.Options{Secure: true, Etcd: true, Brokers: 1, StoreProfile: "none", Env: env})
	c.CreateTopic("t", 1)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	s := c.Info().Security
	connect := func(user string) *clientv3.Client {
		etcd := must(clientv3.New(clientv3.Config{
			Endpoints: c.Info().Catalog, Username: user, Password: user, Logger: zap.NewNop(),
			TLS: must(certs.Load(certs.Config{Cert: s.NodeCert, Key: s.NodeKey, CA: s.CA})).Client(),
		}))
		t.Cleanup(func() { etcd.Close() })
		return etcd
	}
	etcd := connect("")
	for _, name := range []string{"root", "tarn"} {
		must(etcd.UserAdd(ctx, name, name))
		must(etcd.RoleAdd(ctx, name))
		must(etcd.UserGrantRole(ctx, name, name))
	}
	must(etcd.RoleGrantPermission(ctx, "tarn", "/tarn/", clientv3.GetPrefixRangeEnd("/tarn/"), clientv3.PermissionType(clientv3.PermReadWrite)))
	must(etcd.AuthEnable(ctx))

	env[up.Broker] = []string{"TARN_CATALOG_USER=tarn", "TARN_CATALOG_PASSWORD=tarn"}
	c.Restart("broker-0")
	producer, pid := c.Client(), c.Node("broker-0").PID
	for i, lapse := range []func(){
		func() {},
		func() { must(connect("root").UserChangePassword(ctx, "tarn", "tarn")) }, // which voids the user's tokens
		func() { c.Restart("catalog-0") },
	} {
		lapse()
		check(t, producer.ProduceSync(ctx, &kgo.Record{Topic: "t"}).FirstErr())
		c.AddUser(fmt.Sprint("user-", i))
		check(t, c.Up.WaitReady(ctx))
	}
	if c.Node("broker-0").PID != pid {
		t.Error("the broker restarted")
	}
}
