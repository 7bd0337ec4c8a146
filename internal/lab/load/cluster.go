package load

import (
	"net"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// For returns the settings that point a run at a Tarn cluster.
func For(info up.Info) Config {
	c := Config{Kafka: info.Kafka, Iceberg: info.Iceberg, Registry: info.Registry, Leaderless: true}
	if info.Secured() {
		c.Dial, c.HTTP = info.Security.Over(new(net.Dialer).DialContext), info.HTTPClient()
	}
	for _, node := range info.Nodes {
		c.Nodes = append(c.Nodes, Node{Name: node.Name, Role: string(node.Role), Admin: node.Admin})
	}
	return c
}
