package ops

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestBashCompletesCommandsFlagsAndChoices(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	// Runs what the script registers, as bash does at a tab.
	const tab = `source <(tarn completion bash); [[ $(complete -p tarn) =~ -C\ \'?([a-z]+) ]] && COMP_LINE=$1 ${BASH_REMATCH[1]}`
	for line, want := range map[string]string{
		"tarn co":                   "compactor compare completion consume",
		"tarn topic de":             "delete describe",
		"tarn broker --s3-b":        "--s3-bucket",
		"tarn up --store-profile s": "spells standard storm",
	} {
		cmd := exec.Command("bash", "-c", tab, "bash", line)
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(harness.Binary(t))+":"+os.Getenv("PATH"))
		if got := slices.Sorted(strings.FieldsSeq(harness.Output(t, cmd))); strings.Join(got, " ") != want {
			t.Errorf("%q completes to %v", line, got)
		}
	}
}

func TestVersionNamesTheBuild(t *testing.T) {
	t.Parallel()
	if got := harness.Output(t, exec.Command(harness.Binary(t), "version")); !regexp.MustCompile(`^tarn \S+ \(go1.*\)\n$`).MatchString(got) {
		t.Errorf("got %q", got)
	}
}
