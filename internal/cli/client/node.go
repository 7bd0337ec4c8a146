package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/tarnhq/tarn/internal/api/nodes"
)

// maxErrorBytes is how much of a broker's refusal is shown.
const maxErrorBytes = 1 << 10

// Nodes asks one broker's HTTP port about the cluster's nodes.
type Nodes struct {
	URL  string
	HTTP *http.Client
}

// List prints the brokers and compactors, and why any has less than its share of the work.
func (n Nodes) List(ctx context.Context, out io.Writer) error {
	all, err := n.ask(ctx, http.MethodGet, "/nodes")
	if err != nil {
		return err
	}
	table := newTable(out)
	fmt.Fprintln(table, "NODE\tROLE\tSHARE\tSTATE")
	for _, node := range all {
		state := cmp.Or(node.Why, "healthy")
		if !node.Running {
			state += "; not running"
		}
		fmt.Fprintf(table, "%s\t%s\t%d%%\t%s\n", node.Name, node.Role, node.Percent, state)
	}
	return table.Flush()
}

// Drain moves all work off a node, until Undrain.
func (n Nodes) Drain(ctx context.Context, out io.Writer, name string) error {
	if _, err := n.ask(ctx, http.MethodPut, "/nodes/"+url.PathEscape(name)+"/drain"); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s gets no work until: tarn node undrain %[1]s\n", name)
	return nil
}

// Undrain lets a node have work again.
func (n Nodes) Undrain(ctx context.Context, out io.Writer, name string) error {
	if _, err := n.ask(ctx, http.MethodDelete, "/nodes/"+url.PathEscape(name)+"/drain"); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s is not drained\n", name)
	return nil
}

func (n Nodes) ask(ctx context.Context, method, path string) (all []nodes.Node, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(n.URL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.HTTP.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w; name another broker with --url", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // the status says enough without it
		return nil, fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(text)))
	}
	if err := json.NewDecoder(response.Body).Decode(&all); err != nil {
		return nil, fmt.Errorf("reading the list of nodes: %w", err)
	}
	return all, nil
}
