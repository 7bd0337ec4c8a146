package health

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// reportLife is how long a report counts. A slow node's come late.
	reportLife = 2500 * time.Millisecond
	// firstReportTime is how long a healthy node may take to have something to report.
	firstReportTime = 2 * reportPeriod
	// sitPeriod is how often a judge looks at the reports.
	sitPeriod = reportPeriod / 2
	// restPeriod is how often a judge looks at the verdicts between rounds.
	restPeriod = time.Second
)

// A judge is what one of the judges remembers. There are several, because one may
// be the slow node. They see the same reports, so whichever writes first will do.
type judge struct {
	*Monitor
	state   State
	reports map[string]received // by reporter
	// silent has, for each suspect without a report that counts, since when that is so.
	silent map[string]time.Time
}

type received struct {
	revision catalog.Revision
	at       time.Time // zero for a report that was there before the round
	samples  []Sample
}

// judge keeps the verdicts whenever this node is one of the judges, until ctx ends.
func (m *Monitor) judge(ctx context.Context) {
	j := judge{Monitor: m}
	for ctx.Err() == nil {
		latest := m.news.Load()
		if len(latest.suspicions)+len(latest.Verdicts) == 0 || !m.isJudge(latest) {
			j = judge{Monitor: m}
			if len(latest.suspicions) == 0 {
				j.state = AfterQuiet(time.Now()) // an outage would have raised some
			}
			latest.await(ctx, j.watchPeriod(latest))
			continue
		}
		if inRound := j.sit(ctx, latest); inRound {
			_ = backoff.Sleep(ctx, sitPeriod)
		} else {
			latest.await(ctx, j.watchPeriod(latest))
		}
	}
}

// watchPeriod is short while anything is pending, also for a node that may have to replace a judge.
func (j *judge) watchPeriod(latest *news) time.Duration {
	if latest.pending() {
		return restPeriod
	}
	return idlePeriod
}

func (m *Monitor) isJudge(latest *news) bool {
	working := machinesFirst(latest.working(m.shuffledNodes()))
	// If only avoided nodes are left, they must let each other back.
	return len(working) == 0 || slices.Contains(first(working, judges), m.cfg.Self)
}

// sit judges once, and reports whether a round is going on.
func (j *judge) sit(ctx context.Context, latest *news) (inRound bool) {
	nodes := j.cfg.Nodes()
	r := j.round(latest)
	suspects := r.suspects
	inRound = len(suspects) > 0
	var samples []Sample
	if inRound {
		var ok bool
		if samples, ok = j.readReports(ctx, r); !ok {
			return true
		}
		samples = append(samples, j.silences(suspects)...)
		samples = withoutFull(samples)
	} else if j.reports != nil {
		j.reports = nil
		j.silent = nil
		j.commit(ctx, judgeRequest, nil, catalog.Delete(catalog.Prefix(j.keys.reports())))
	}

	now := time.Now()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return latest.Drained[node.Name] })
	if j.cfg.Busy != nil {
		busy := j.cfg.Busy()
		for i := range nodes {
			nodes[i].Busy = busy[nodes[i].Name]
		}
	}
	j.state = j.state.Adopt(latest.Verdicts, now)
	next := j.policy.Judge(j.state, now, nodes, samples)
	if maps.Equal(next.Verdicts, latest.Verdicts) {
		j.state = next
	} else {
		// The verdicts follow once the catalog shows the change. If it never does, it is made again.
		j.state = j.state.Pending(next)
		j.store(ctx, latest, next.Verdicts)
	}
	j.suspectExcused(ctx, latest, r.members())
	j.deleteOldSuspicions(ctx, latest)
	return inRound
}

// suspectExcused makes the round outlast each excuse. The node itself will not: beside
// the outage that it has just got used to, its work seems quick.
func (j *judge) suspectExcused(ctx context.Context, latest *news, nodes []Node) {
	var ops []catalog.Op
	for _, node := range nodes {
		if j.state.Excused(node.Name) && !latest.hasFreshSuspicion(node.Name) && len(ops) < catalog.MaxOps/2 {
			ops = append(ops, catalog.Put(j.keys.suspicions()+node.Name, nil))
		}
	}
	if len(ops) > 0 {
		j.commit(ctx, judgeRequest, nil, ops...)
	}
}

// withoutFull leaves out all that is said of the nodes that are merely full, also by others.
func withoutFull(samples []Sample) []Sample {
	full := map[string]bool{}
	for _, sample := range samples {
		if sample.Signal == fullSignal && sample.Observer == "" {
			full[sample.Subject] = true
		}
	}
	return slices.DeleteFunc(samples, func(sample Sample) bool { return full[sample.Subject] })
}

// silences returns a sample for each suspect whose report is overdue. A node whose
// network is clogged can often send its suspicion, and then never hears of the round.
func (j *judge) silences(suspects []Node) (samples []Sample) {
	silent := map[string]time.Time{}
	for _, suspect := range suspects {
		if time.Since(j.reports[suspect.Name].at) < reportLife {
			continue
		}
		since := cmp.Or(j.silent[suspect.Name], time.Now())
		silent[suspect.Name] = since
		if overdue := time.Since(since) - firstReportTime; overdue > 0 {
			samples = append(samples, Sample{Signal: catalogSignal.Name, Subject: suspect.Name, Delay: overdue, Suspect: true})
		}
	}
	j.silent = silent
	return samples
}

func (j *judge) store(ctx context.Context, latest *news, verdicts Verdicts) {
	key := j.keys.verdicts()
	if !j.commit(ctx, judgeRequest, []catalog.Cond{catalog.Unchanged(key, latest.revision)}, catalog.Put(key, verdictsFormat.Marshal(verdicts))) {
		return
	}
	for name, verdict := range verdicts {
		if verdict.Share() == 0 && latest.Verdicts[name].Share() > 0 {
			j.cfg.Logger.Info("a node is much slower than its peers; moving its work to them", "node", name, "reason", verdict.Reason())
		}
	}
}

func (j *judge) deleteOldSuspicions(ctx context.Context, latest *news) {
	var conds []catalog.Cond
	var ops []catalog.Op
	for name, written := range latest.suspected {
		if key := j.keys.suspicions() + name; time.Since(written) >= suspicionLife && len(ops) < catalog.MaxOps/2 {
			conds = append(conds, catalog.Unchanged(key, latest.suspicions[name]))
			ops = append(ops, catalog.Delete(catalog.Key(key)))
		}
	}
	if len(ops) > 0 {
		j.commit(ctx, judgeRequest, conds, ops...)
	}
}

// readReports returns the samples of the reports that a round's nodes have lately written.
func (j *judge) readReports(ctx context.Context, r round) (samples []Sample, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	// A report is dated by the asking, so that a judge that was paused finds it old.
	asked := time.Now()
	j.metrics.count(judgeRequest)
	view, err := j.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Prefix(j.keys.reports()))
	if err != nil {
		return nil, false
	}
	members := r.members()
	reports := make(map[string]received, len(view.Ranges[0]))
	for _, item := range view.Ranges[0] {
		reporter := strings.TrimPrefix(item.Key, j.keys.reports())
		report := j.reports[reporter]
		switch {
		case j.reports == nil:
			report = received{revision: item.Revision}
		case report.revision != item.Revision:
			report = received{revision: item.Revision, at: asked, samples: decodeReport(reporter, item.Value)}
		}
		reports[reporter] = report
		// A node that has left the round cannot take back its last report, if all have got quicker since.
		inRound := slices.ContainsFunc(members, func(node Node) bool { return node.Name == reporter })
		if inRound && time.Since(report.at) < reportLife {
			samples = append(samples, report.samples...)
		}
	}
	j.reports = reports
	return samples, true
}
