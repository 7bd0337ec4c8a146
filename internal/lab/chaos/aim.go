package chaos

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// workMetrics say, for each role, which of its nodes has the most to do.
var workMetrics = map[up.Role]string{
	up.Broker:    "tarn_ingest_segments_total",
	up.Compactor: "tarn_fold_rows_total",
	up.Catalog:   "tarn_catalog_member_is_leader",
}

// busiest returns the one of some nodes whose slowness would hurt most. Of equals it takes the first.
func (n *nemesis) busiest(ctx context.Context, nodes []up.Node) up.Node {
	found, most := nodes[0], 0.0
	for _, node := range nodes {
		if work := n.metric(ctx, node, workMetrics[node.Role]); work > most {
			found, most = node, work
		}
	}
	return found
}

// metric returns the sum of a node's series of one name, or zero if it does not answer.
func (n *nemesis) metric(ctx context.Context, node up.Node, name string) (sum float64) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	client := n.cluster.Info().HTTPClient()
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Admin+"/metrics", nil)
	if err != nil {
		return 0
	}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // what did arrive will do
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && strings.HasPrefix(line, name) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}
