package chaos

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

func TestOnlyTheOldReleasesKnownCrashAtItsStopIsExcused(t *testing.T) {
	const (
		status = "\nv3rpc.(*maintenanceServer).Status(0x1)\n"
		known  = nilPointerPanic + status
		other  = nilPointerPanic + "\ncatalog.(*Member).Run(0x1)\n"
	)
	for name, c := range map[string]struct {
		upgraded              bool
		before, during, after string
		want                  string
	}{
		"the known crash":         {during: known},
		"in the new release":      {upgraded: true, during: known, want: known},
		"another crash":           {during: other, want: other},
		"another in Status":       {during: "panic: bad page" + status, want: "panic: bad page" + status},
		"before it was asked":     {before: known, want: known},
		"after it was restarted":  {after: known, want: known},
		"another after the known": {during: known, after: other, want: other},
	} {
		t.Run(name, func(t *testing.T) {
			node := up.Node{Name: "catalog-0", Log: filepath.Join(t.TempDir(), "log")}
			u := &upgrader{old: "old", new: "new", upgraded: map[string]bool{node.Name: c.upgraded}, nemesis: &nemesis{excused: map[string][]up.LogSpan{}}}
			report := &Report{Report: new(load.Report)}
			report.ByPromise = map[verify.Promise]int{}
			for _, err := range []error{
				os.WriteFile(node.Log, []byte(c.before+c.during), 0o600),
				u.excuseOldStop(node, len(c.before)),
				os.WriteFile(node.Log, []byte(c.before+c.during+c.after), 0o600),
				report.judgeLogs(up.Info{Nodes: []up.Node{node}}, u.nemesis.excused),
			} {
				if err != nil {
					t.Fatal(err)
				}
			}
			found := ""
			for _, violation := range report.Examples {
				found += strings.TrimPrefix(violation.Detail, node.Log+": ") + "\n"
			}
			if found != c.want {
				t.Errorf("found %q, want %q", found, c.want)
			}
		})
	}
}
