// Package model checks the rules of the write path, by visiting every state of one small band.
//
// Nothing in it has a deadline. A PUT or a commit that was sent acts at any later step or never, and a
// sequencer gives up at any step. That covers crashes, pauses, cuts, takeovers and lost replies. The whole
// catalog may be lost in any state, so each is checked twice: as it is, and as a restore would rebuild it.
//
// It checks safety and not progress, and shares no code with Tarn. See journal/model-check.md.
package model

// A Rule is one that the write path keeps. The tests show that none can be left out.
type Rule string

// The rules of sequencers and writers.
const (
	ClaimStored          Rule = "a claim is stored before it is committed"
	EmptyClaimStored     Rule = "so is one that adds no events"
	BlockStored          Rule = "its blocks are stored too"
	NameStoredCopy       Rule = "the entry names a copy of the segment that is stored"
	OpenerFirst          Rule = "no claim is issued until its opener is known to be committed"
	OneClaim             Rule = "a term has one claim for each position"
	InOrder              Rule = "a claim is sent only once the one before it is known to be committed"
	OutcomesWait         Rule = "no tentative outcome is released before its claim is committed"
	NoRefusal            Rule = "a batch that has had a claim is never called not written"
	FindResent           Rule = "an offer that is sent again is first sought in the catalog"
	LogObjectAfterRepair Rule = "no claim follows a repair's entry until a log object has that"
)

// The rules of a restore, and of the sweep.
const (
	OpenerWins           Rule = "an opener that a claim proves beats any claim for its position"
	Base                 Rule = "a claim proves all openers since its base"
	SameTerm             Rule = "only claims of the newest term are adopted"
	ListedCopy           Rule = "an adopted claim names a copy that is listed"
	AboveHorizon         Rule = "no claim is adopted whose blocks are below the horizon"
	CarrierFenced        Rule = "a commit compares the horizon with the segment of a late claim too"
	LogObjectBeforeSweep Rule = "the sweep deletes only once a log object has its horizon"
)

// The rules of a restore beside a cluster that is still alive.
const (
	StoreClock    Rule = "a lease is counted on the store's clock"
	LeaseAfterPut Rule = "it must hold when the PUT is answered"
	AllEndMarks   Rule = "a restore stores every end mark before it waits"
	WaitOutLease  Rule = "it waits for longer than a lease before it lists"
)

// The rules for a catalog that may have been rolled back.
const (
	PausedNodesVerify      Rule = "a node that was paused must verify the catalog, like one that starts"
	NoLateCommit           Rule = "a commit from before a rollback does not apply after it"
	RollForward            Rule = "stored claims are committed before the next era begins"
	LeaseCheckAfterListing Rule = "they are committed only if a lease check after their listing finds no end mark"
	SealOnProof            Rule = "a catalog that lacks a proven opener is sealed"
	EraInClaims            Rule = "claims of other eras are ignored"
	EraInCommits           Rule = "a commit applies only in its era"
	LogObjectOfEra         Rule = "no term is opened in an era until a log object has that"
	LogObjectOfRolled      Rule = "what was rolled forward is served only once a log object has it"
)

// A Model is the bounds of one search.
type Model struct {
	// Offers is how many of the offers take part. Openers and Claims count all that are ever made.
	Sequencers, Offers, Openers, Claims int8

	Copies   bool // a segment may land under two names
	Repair   bool // a tool appends a hole, once
	Sweep    bool // the horizon is raised, once
	Restore  bool // a restore runs beside the cluster, all of whose own clocks stand still
	Rollback bool // the catalog is rolled back, once, while all nodes are paused
	Eras     int8 // how often the nodes may roll forward, with a reason or without

	Without Rule
}

func (m Model) keeps(rule Rule) bool { return m.Without != rule }
