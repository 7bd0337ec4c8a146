package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/damage"
	"github.com/tarnhq/tarn/internal/lab/keyed"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// NoCrash is broken by a node that panics, or in which the race detector finds a race.
const NoCrash verify.Promise = "no-crash"

// Report is a load report with the faults that it ran under.
type Report struct {
	*load.Report
	Faults       int          `json:"faults"`
	FaultsByKind map[Kind]int `json:"faults_by_kind"`
	// AckedUnderFaults leaves out the events that had to wait until the cluster was healed.
	AckedUnderFaults int64 `json:"acked_under_faults"`
	// Witnessed counts the rounds in which a witness got all its answers.
	Witnessed map[verify.Promise]int `json:"witnessed,omitempty"`
	// Compacted is of the witnesses' compacted topic.
	Compacted *keyed.Report `json:"compacted,omitempty"`
	// RecoveryS is the time from a drill's end to normal service.
	RecoveryS *float64 `json:"recovery_s,omitempty"`
	// AvoidedS is the time from the start of a slow drill until new events were on time again.
	AvoidedS *float64 `json:"avoided_s,omitempty"`
	// DamageFaults counts those of Damage, and the catalog's damaged disks.
	DamageFaults int            `json:"damage_faults,omitempty"`
	Damage       *damage.Report `json:"damage,omitempty"`
	// UpgradedAtS is how far into the run the format level had been raised.
	UpgradedAtS *float64 `json:"upgraded_at_s,omitempty"`
}

func newReport(result *load.Report, done map[Kind]int, duration time.Duration) *Report {
	report := &Report{Report: result, FaultsByKind: done}
	for _, count := range done {
		report.Faults += count
	}
	for _, second := range report.Timeline {
		if second.At <= duration {
			report.AckedUnderFaults += second.Acked
		}
	}
	return report
}

// judgeLogs gives a crash with its stack, because the log is often gone by the time that anybody looks.
func (r *Report) judgeLogs(info up.Info, excused map[string][]up.LogSpan) error {
	for _, node := range info.Nodes {
		crash, err := node.Crash(excused[node.Name]...)
		if err != nil {
			return err
		}
		if crash != "" {
			r.Add(NoCrash, fmt.Sprintf("%s: %s", node.Log, crash))
		}
	}
	return nil
}

// Summary is the report for people.
func (r *Report) Summary() string {
	summary := fmt.Sprintf("%d faults: %s\n%d events were acknowledged before the healing\n", r.Faults, listCounts(r.FaultsByKind), r.AckedUnderFaults)
	if len(r.Witnessed) > 0 {
		summary += fmt.Sprintf("witnesses' rounds: %s\n", listCounts(r.Witnessed))
	}
	if r.Compacted != nil {
		summary += r.Compacted.Summary()
	}
	if r.RecoveryS != nil {
		summary += fmt.Sprintf("service was normal again %.0f s after the drill\n", *r.RecoveryS)
	}
	if r.AvoidedS != nil {
		summary += fmt.Sprintf("new events were on time again %.0f s after the node became slow\n", *r.AvoidedS)
	}
	if r.UpgradedAtS != nil {
		summary += fmt.Sprintf("the upgrade was complete %.0f s into the run\n", *r.UpgradedAtS)
	}
	if r.Damage != nil {
		summary += r.Damage.Summary()
	}
	return summary + r.Report.Summary()
}

func listCounts[Name ~string](counts map[Name]int) string {
	var list []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		list = append(list, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(list, ", ")
}
