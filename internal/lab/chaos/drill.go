package chaos

import (
	"cmp"
	"debug/buildinfo"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// Drill is one long strain in place of a schedule of faults, so that the way
// back to normal can be timed. It starts a quarter of the way into the run, and
// lasts a minute or half the run, as the workload surge does. Each of the slow
// kinds of fault is a drill too, on a broker, the busiest compactor or the catalog's leader.
type Drill string

const (
	SurgeDrill Drill = "surge"
	HangDrill  Drill = "store-hang"
	FailDrill  Drill = "store-fail"
)

const (
	Bounded   verify.Promise = "bounded"        // brokers and compactors stay within their memory
	Retriable verify.Promise = "retriable"      // in a drill, producers are slowed or told to retry, and none gives up
	Avoided   verify.Promise = "avoided"        // new events are on time again 5 s after a node has become slow, and tables stay so
	Normal    verify.Promise = "back-to-normal" // service is normal within 30 s of a drill's end
)

const (
	maxRecovery  = 30 * time.Second
	maxAvoidance = 5 * time.Second
	maxTableLag  = 15 * time.Second
	// normalFor is how many seconds in a row must keep the promised times.
	normalFor = 10
)

func drillSpan(duration time.Duration) (from, to time.Duration) {
	return duration / 4, duration/4 + min(time.Minute, duration/2)
}

func planDrill(config Config, info up.Info) ([]fault, error) {
	from, to := drillSpan(config.Load.Duration)
	if config.Drill.isSlow() {
		return planSlowDrill(config, info)
	}
	if config.Load.Duration-to < maxRecovery+normalFor*time.Second {
		return nil, fmt.Errorf("a drill of %v leaves too little time to see it end; use --duration 135s", config.Load.Duration)
	}
	if config.Drill == SurgeDrill {
		return nil, nil
	}
	i := slices.IndexFunc(kinds, config.Drill.is)
	if i < 0 {
		return nil, fmt.Errorf("there is no drill %q", config.Drill)
	}
	return []fault{{kind: &kinds[i], at: from, length: to - from, targets: info.Role(up.Store)}}, nil
}

func planSlowDrill(config Config, info up.Info) ([]fault, error) {
	k := &kinds[slices.IndexFunc(kinds, config.Drill.is)]
	role := cmp.Or(config.DrillOn, up.Broker)
	if !slices.Contains(k.roles, role) {
		return nil, fmt.Errorf("the drill %q cannot be done on a %s; see --drill-on", k.name, role)
	}
	if flag := flagLacking(config, k.name); flag != "" {
		return nil, fmt.Errorf("the drill %q needs %s", k.name, flag)
	}
	from, to := drillSpan(config.Load.Duration)
	return []fault{{kind: k, at: from, length: to - from, targets: info.Role(role), aimed: true}}, nil
}

func (d Drill) is(k kind) bool { return k.name == Kind(d) }

func (d Drill) isSlow() bool { return Kind(d) == slowDisk || slices.ContainsFunc(slowKinds, d.is) }

func (r *Report) judgeDrill(drill Drill, duration time.Duration) {
	if r.Refused > 0 {
		r.Add(Retriable, fmt.Sprintf("%d events were never acknowledged", r.Refused))
	}
	start, end := drillSpan(duration)
	if drill.isSlow() {
		r.judgeAvoidance(start, end)
		return
	}
	took, found := recovery(r.Timeline, end, duration, r.Acked, r.OfferedPerS)
	if !found {
		r.Add(Normal, fmt.Sprintf("service was not normal again in the %v that the run had left", duration-end))
		return
	}
	if r.RecoveryS = new(took.Seconds()); took > maxRecovery {
		r.Add(Normal, fmt.Sprintf("service was normal again only after %v", took))
	}
}

// judgeAvoidance finds the last second of a slow drill in which more than one event in a hundred was sent to be late.
func (r *Report) judgeAvoidance(start, end time.Duration) {
	var took time.Duration
	for _, s := range r.Timeline {
		if s.At > start && s.At <= end && r.LatePercent(s) > 1 {
			took = s.At - start
		}
	}
	r.AvoidedS = new(took.Seconds())
	if took > maxAvoidance {
		r.Add(Avoided, fmt.Sprintf("events that were sent %v after a node became slow were still late", took))
	}
	if i := slices.IndexFunc(r.Timeline, func(s load.Second) bool { return s.At > start && s.TableLag > maxTableLag }); i >= 0 {
		r.Add(Avoided, fmt.Sprintf("a table was over %v behind, %v after a node became slow", maxTableLag, r.Timeline[i].At-start))
	}
}

// recovery is the time from end to the first of normalFor seconds in which the
// promised times are kept. Latency alone would miss producers that are stuck,
// so consumers must also have all that was due a second before.
func recovery(timeline []load.Second, end, duration time.Duration, events int64, perS float64) (took time.Duration, found bool) {
	unread, normal := float64(events), 0
	for i, s := range timeline {
		unread -= float64(s.Consumed)
		behind := unread - perS*(duration-s.At).Seconds()
		if s.At <= end || s.At > duration || s.P99Ms > 1000 || s.TableLag > maxTableLag || behind > perS {
			normal = 0
		} else if normal++; normal == normalFor {
			return max(0, timeline[i+1-normalFor].At-time.Second-end), true
		}
	}
	return 0, false
}

// judgeMemory adds the kernel's own peak for the processes that are running, since samples miss short ones.
func (r *Report) judgeMemory(info up.Info, limitMiB int) {
	peaks := map[up.Role]int64{}
	for _, role := range []up.Role{up.Broker, up.Compactor} {
		for _, node := range info.Role(role) {
			peaks[role] = max(peaks[role], r.PeakMemory[string(role)], PeakResident(node.PID))
		}
	}
	for _, role := range slices.Sorted(maps.Keys(peaks)) {
		if r.PeakMemory[string(role)] = peaks[role]; peaks[role] > int64(limitMiB)<<20 {
			r.Add(Bounded, fmt.Sprintf("a %s held %d MiB, with a limit of %d", role, peaks[role]>>20, limitMiB))
		}
	}
}

// PeakResident returns the most memory that a process has held, or 0 where there is no /proc.
func PeakResident(pid int) (bytes int64) {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status")
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

// hasRaceDetector says whether a program holds memory that its limit does not count.
func hasRaceDetector(program string) bool {
	info, err := buildinfo.ReadFile(program)
	return err == nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
