// Package vitals is the evidence on which a seat leaves a slow machine.
//
// Each broker's Meter times the work that it does anyway, and sums that up as Vitals, which package
// route carries in its reports. Judge is a pure function of all reports. A wrong finding costs time, never an answer.
//
// Three rules keep the findings right:
//
//   - A broker times only what is in its own hands: its processors, and its own ways to the store,
//     the catalog and its clients. Waits for a mate's claim or commit are left out, so a victim is not blamed.
//   - A seat is compared with seats that have about as much work. Busy brokers look sick beside idle ones.
//   - Its lasting delay is compared with their worst of the last seconds. What slows everybody shows
//     sooner in the second figure, and stays longer, so nobody stands out as it begins or ends.
//
// These words are used throughout:
//
//	seat     a broker that is sent writes. Its mates are the other seats of its cell: see package route
//	look     one reading of each signal, about four times a second
//	peer     a seat with enough work for another to be compared with it
//	witness  a broker that times a few small PUTs, so that it has delays to show though it may have no work
//	slow     of a seat: far worse than its peers in some signal
//	sick     slow in a way that no backlog explains, so that it is swapped even during one
//
// See journal/vitals.md.
package vitals

import (
	"fmt"
	"time"
)

// Vitals are what one broker has measured of itself. See docs/internals/formats/routes.md.
type Vitals struct {
	// Working says that it is a seat with traffic, and so will report again within a second.
	Working bool `json:"working,omitempty"`
	// Witness says that it has just measured itself because a judge asked, though it may have no work.
	Witness bool `json:"witness,omitempty"`
	// LoadKB is the kilobytes a second that it writes.
	LoadKB int `json:"load_kb,omitempty"`
	// Full says that its processors or its link are used up, while it gets as much done as ever.
	Full bool `json:"full,omitempty"`
	// HinderedMs is how long its uploads take, if it has carried as much with much quicker ones. Then it is not Full.
	HinderedMs int `json:"hindered_ms,omitempty"`
	// Limited says that it holds its producers back.
	Limited bool `json:"limited,omitempty"`
	// Newcomer says that it has only just begun to work in its seat, and may be taking all that its clients had held back.
	Newcomer bool `json:"newcomer,omitempty"`
	// Noise grades its late timers and stolen CPU. 0 is quiet, and each grade is twice the one before.
	Noise int `json:"noise,omitempty"`

	// Delays has those that it has lately been able to measure.
	Delays map[Signal]Delay `json:"delays,omitempty"`
	// WaitsMs has how much of its CPU and Stalls a working seat's requests have kept meeting for seconds. See waits.go.
	WaitsMs map[Signal]int `json:"waits_ms,omitempty"`
	// QuickestUploadMs is its quickest upload of the last eight seconds, and UsualUploadMs the median of fewer.
	// Outages of the store hide a bad way to it from the Delays, but not from these. Each is zero if it is not known.
	QuickestUploadMs int `json:"quickest_upload_ms,omitempty"`
	UsualUploadMs    int `json:"usual_upload_ms,omitempty"`
	// Clients has the round trips to a few of its clients, by host.
	Clients map[string]Delay `json:"clients,omitempty"`
}

// A Signal is one kind of delay.
type Signal string

const (
	// CPU is a request's time in the broker's own hands: its Stalls, and the work of encoding.
	CPU Signal = "cpu"
	// Stalls is the part of CPU in which the process did not run. Unlike the rest, it needs no traffic.
	Stalls Signal = "pauses"
	// Upload and Download are the times of segments' PUTs and GETs.
	Upload   Signal = "store"
	Download Signal = "store_reads"
	Catalog  Signal = "catalog"
	// Network is the round trip to its sequencer.
	Network Signal = "network"
	// Clients is a round trip of Vitals.Clients.
	Clients Signal = "clients"
	// Lag is the age of the oldest events that it hands to consumers who are not replaying.
	// By itself it convicts no seat: a consumer may be slow on its own account, and a successor would inherit it.
	Lag Signal = "consumers"
	// Silent is the age of a working seat's last report.
	Silent Signal = "silent"
)

// A Delay is one signal's, in two forms.
type Delay struct {
	// LastingMs is what it has kept reaching for the last second or two. One pause does not move it.
	LastingMs int `json:"lasting_ms,omitempty"`
	// PeakMs is nearly the worst of several seconds.
	PeakMs int `json:"peak_ms,omitempty"`
}

// A Report is what the judge knows of one running broker.
type Report struct {
	ID      int32
	Machine string
	Seat    bool
	// Sequencer is that of a seat's cell.
	Sequencer int32
	// Avoided says that it has lost a seat for being slow.
	Avoided bool
	// Age is how long ago the Vitals came, by the judge's clock.
	Age    time.Duration
	Vitals Vitals
}

// Findings are what all reports together show.
type Findings struct {
	// Slow has the seats that should be replaced, the worst first.
	Slow []Finding
	// Sick has those whose way to the store has been far worse than their peers' for long, or that keep being stopped,
	// and a lone seat that is slow beside a witness. No backlog explains that.
	Sick []Finding
	// Backlog says that most seats are behind, so that a move would only add to their work.
	Backlog bool
	// NeedsWitness says that a seat may be slow, and no other has the work to be compared with.
	// The judging broker should then call Meter.Witness.
	NeedsWitness bool
	// Narrow has the seats whose uploads are slow beside those of a broker that is not behind.
	// Their own links are full, so more seats would carry more. With a slow store they would not.
	Narrow []int32
	// Spares are all brokers without a seat, the best first.
	Spares []Spare
}

// A Finding says why a seat is slow.
type Finding struct {
	ID      int32  `json:"id"`
	Signal  Signal `json:"signal"`
	DelayMs int    `json:"delay_ms"`
	PeersMs int    `json:"peers_ms"`
}

// Reason is for operators.
func (f Finding) Reason() string {
	return fmt.Sprintf("%s: %d ms, against %d ms for its peers", f.Signal, f.DelayMs, f.PeersMs)
}

// A Spare is a broker that could take a seat.
type Spare struct {
	ID int32
	// Noisy says that it is so much less quiet than others that it would be slow too. One
	// that is Avoided must also have shown, as a witness, that its calls are as quick as the seats'.
	Noisy bool
}
