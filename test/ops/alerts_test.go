package ops

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const monitoring = "deploy/monitoring/"

type rule struct {
	Alert, Expr string
	Annotations map[string]string
}

func rules(t *testing.T) (all []rule) {
	var file struct{ Groups []struct{ Rules []rule } }
	harness.Must(t, yaml.Unmarshal(read(t, monitoring+"alerts.yml"), &file))
	for _, group := range file.Groups {
		all = append(all, group.Rules...)
	}
	if len(all) == 0 {
		t.Fatal("there are no rules")
	}
	return all
}

func TestPromtoolAcceptsTheRulesAndTheirTestsPass(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	for _, args := range []string{"check config --syntax-only prometheus.yml", "check rules --lint-fatal alerts.yml", "test rules alerts_test.yml"} {
		cmd := exec.Command(harness.Tool(t, "promtool"), strings.Fields(args)...)
		cmd.Dir = inRepository(t, monitoring)
		harness.Output(t, cmd)
	}
}

func TestEveryAlertIsTestedAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	cases, guide := string(read(t, monitoring+"alerts_test.yml")), string(read(t, "docs/operate/alerts.md"))
	var names []string
	for _, r := range rules(t) {
		names = append(names, r.Alert)
		if !strings.Contains(cases, `alertname="`+r.Alert+`"`) {
			t.Errorf("no case of alerts_test.yml makes %s fire", r.Alert)
		}
		_, section, _ := strings.Cut(guide, "\n### "+r.Alert+"\n")
		if section, _, _ = strings.Cut(section, "\n#"); !strings.Contains(section, "**Means:**") || !strings.Contains(section, "**Do:**") {
			t.Errorf("docs/operate/alerts.md does not say what %s means and what to do", r.Alert)
		}
		if want := "docs/operate/alerts.md#" + strings.ToLower(r.Alert); r.Annotations["runbook"] != want {
			t.Errorf("the runbook of %s is not %s", r.Alert, want)
		}
	}
	for _, name := range regexp.MustCompile(`\bTarn[A-Z]\w+`).FindAllString(guide, -1) {
		if !slices.Contains(names, name) {
			t.Errorf("docs/operate/alerts.md speaks of %s, which is no alert", name)
		}
	}
}
