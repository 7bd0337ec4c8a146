package catalogserver

import (
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

// A stage is how far a member's disk has come.
//
// Founding takes two rounds, so that it cannot be confused with the loss of
// disks. Nobody is founded until all are willing, and nobody starts a log until
// all are founded. So an empty disk beside a founded one has been wiped, while
// beside disks that are only willing it is new.
type stage int

const (
	stageEmpty   stage = iota
	stageWilling       // has agreed on the name of a new cluster
	stageFounded       // has seen that all agreed
	stageLogged        // holds a Raft log
)

// A report is what a member tells one that is recovering.
type report struct {
	Name    string
	Cluster string // the random name of its cluster, if it has one
	Stage   stage
	Damaged bool // its disk holds something that cannot be read
	Running bool // its etcd is started, so it can give a copy
	Led     bool // and knows of a leader; Last and Term are then left out
	Serving bool // and answers clients
	Opening bool // or is about to, which an earlier release does not say
	Last    etcddisk.Position
	Term    uint64 // the latest that it has seen
	// Unproven says that nothing confirms its database's position, and no operator has accepted that.
	Unproven bool
	Override bool // an operator has accepted loss

	extendable bool // its disk needs nothing but entries; only the member itself knows
}

type action int

const (
	actWait    action = iota
	actAdvance        // move the disk to the next stage of founding
	actFound          // start the log of a new cluster
	actImport         // fill the disk from an outside etcd
	actKeep           // start from the member's own log
	actExtend         // start from that, with the donor's entries that it lacks
	actCopy           // start from a copy of the donor's database and log
)

// A step is what a recovering member does next.
type step struct {
	action  action
	reason  string            // for actWait
	usual   bool              // the wait is part of any first start
	cluster string            // empty with actAdvance: draw a name
	term    uint64            // the member must never again vote in this term or an earlier one
	donor   string            // for actExtend and actCopy
	fresh   etcddisk.Position // the least that the donor's log must reach
	serving bool              // the donor answers clients
	lossy   bool              // only an override allows it
}

func wait(format string, args ...any) step { return step{reason: fmt.Sprintf(format, args...)} }

func waitToFound(format string, args ...any) step {
	return step{reason: fmt.Sprintf(format, args...), usual: true}
}

const unprovenDisk = "this disk has no bookmark, as those of format levels 1 and 2 have none, so damage to its position could skip a write unnoticed. " +
	"Start the members on the release that wrote it, and then replace them one at a time. A single member needs --trust-old-disk once. See docs/operate/upgrading.md"

// overrideTerms is how far an override moves the term, so that the history
// that the operator chose outranks the log of any member that was left out.
const overrideTerms = 1 << 16

// decide says what self does when the others have no leader. names lists all
// members in order, and others holds the reports of those that answered, all
// made since this process started.
//
// A committed entry was on a majority of the disks. If only a minority have
// been lost or rolled back, some disk still has it, and then so does the freshest
// log. Which disks are old cannot be known, so all must be heard.
func decide(names []string, self report, others map[string]report) step {
	var all []report
	var missing []string
	override := false
	for _, name := range names {
		r, ok := others[name]
		if name == self.Name {
			r, ok = self, true
		}
		if !ok {
			missing = append(missing, name)
			continue
		}
		all = append(all, r)
		override = override || r.Override
	}

	var cluster, logged report
	for _, r := range all {
		if r.Cluster != "" && cluster.Cluster != "" && r.Cluster != cluster.Cluster {
			return foreign(cluster, r)
		} else if r.Cluster != "" {
			cluster = r
		}
		if r.Stage == stageLogged && (logged.Name == "" || r.Last.Compare(logged.Last) > 0) {
			logged = r
		}
	}

	majority := len(names)/2 + 1
	switch {
	case len(missing) > 0 && logged.Name == "" && self.Stage < stageFounded:
		return waitToFound("waiting for %s: no member that answers has a log, and a new catalog is founded only by all its members together", list(missing))
	case len(missing) > 0 && (!override || len(all) < majority || logged.Name == ""):
		return wait("waiting for %s: the other members have no quorum, and a missing member may hold the only copy of an acknowledged write. See docs/operate/catalog.md", list(missing))
	case logged.Name == "":
		return found(self, all, cluster.Cluster)
	}
	lost := below(stageFounded, all)
	if len(lost) >= majority && !override {
		return tooManyLost(lost)
	}

	next := step{action: actCopy, cluster: cluster.Cluster, fresh: logged.Last}
	for _, r := range all {
		next.term = max(next.term, r.Term)
		if r.Running && r.Last == logged.Last {
			next.donor = r.Name
		}
	}
	if override {
		next.term += overrideTerms
		next.lossy = len(missing) > 0 || len(lost) >= majority
	}
	isFreshest := self.Stage == stageLogged && self.Last == logged.Last
	switch {
	case isFreshest && !self.Unproven:
		next.action, next.donor = actKeep, ""
	// An override seals the log, which only a copy can do before it counts as a good disk.
	case !isFreshest && self.extendable && !override:
		next.action, next.donor = actExtend, logged.Name
	case isFreshest && next.donor == "":
		return wait(unprovenDisk)
	case next.donor == "":
		return wait("waiting for %s to start: it has the freshest log", logged.Name)
	}
	return next
}

// found decides for a catalog of which all members answer and none has a log.
func found(self report, all []report, cluster string) step {
	for _, r := range all {
		if r.Damaged {
			return wait("no member has a readable log, and the disk of %s is damaged. See docs/operate/catalog.md", r.Name)
		}
	}
	founded := len(below(stageFounded, all)) < len(all)
	if lost := below(stageWilling, all); founded && len(lost) > len(all)/2 {
		return tooManyLost(lost)
	}
	switch behind := below(self.Stage, all); {
	case len(behind) > 0:
		return waitToFound("founding a new catalog: waiting for %s", list(behind))
	case self.Stage == stageFounded && isImported(cluster) && self.Name != all[0].Name:
		return waitToFound("waiting for %s to import the cluster from the outside etcd", all[0].Name)
	case self.Stage == stageFounded && isImported(cluster):
		return step{action: actImport, cluster: cluster}
	case self.Stage == stageFounded:
		return step{action: actFound, cluster: cluster}
	case cluster == "" && self.Name != all[0].Name:
		return waitToFound("founding a new catalog: waiting for %s", all[0].Name)
	}
	return step{action: actAdvance, cluster: cluster}
}

func below(s stage, all []report) (names []string) {
	for _, r := range all {
		if r.Stage < s {
			names = append(names, r.Name)
		}
	}
	return names
}

func tooManyLost(names []string) step {
	return wait("the disks of %s are empty or damaged, and a majority may have held the only copies of an acknowledged write. Bring one of them back, or see docs/operate/catalog.md", list(names))
}

func foreign(a, b report) step {
	return wait("the disk of %s belongs to catalog %s and that of %s to catalog %s. Move the wrong one away and restart its member", a.Name, a.Cluster, b.Name, b.Cluster)
}

func list(names []string) string { return strings.Join(names, ", ") }
