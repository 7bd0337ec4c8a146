// Package level numbers the sets of stored formats that a cluster may hold.
//
// Goal: stored data of every release opens, and only one set of formats is ever
// written. So a node reads every format from Oldest to Newest, and serves only a
// cluster that is at Newest. `tarn upgrade` brings an older cluster there.
//
// The level is kept in the cluster's identity, which every commit of every release
// compares. So raising it fences the nodes of earlier releases, paused ones too.
//
// A version on each format is not enough: an older program would sweep a kind of
// object that it does not know, or drop a field when it rewrites a value.
//
// To change a format, write the new form and go on reading the old. If the newest
// level has been released, add a level. See docs/internals/formats/levels.md.
package level

// A Level is a cluster's format level. It never falls.
type Level uint8

const (
	// Oldest is the level of the oldest release that is supported.
	Oldest Level = 1
	// Newest is the level at which this program serves, and the highest that it can read.
	Newest Level = 7
)
