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
// level has been released, add a level. See docs/formats/levels.md.
package level

// A Level is a cluster's format level. It never falls.
type Level uint8

const (
	// Oldest is the level of the oldest release that is supported.
	Oldest Level = 1
	// Newest is the level at which this program serves, and the highest that it can read.
	Newest Level = 4
)

// The level from which each feature may be written.
const (
	// Stored is the first level that is written down, in the cluster's identity
	// and in the bucket's marks. Where none is, the level is Oldest.
	Stored Level = 2
	// CommitInOlderEpoch stores when a group's member was given each partition (KIP-1251).
	CommitInOlderEpoch Level = 2
	// Stamps lets catalog and bucket vouch for each other: see cluster.Cluster.Stamp.
	Stamps Level = 2
	// Transcript puts every lane's new entries into the bucket several times a second.
	Transcript Level = 2
	// HeldProducers lets a checkpoint refuse the producers whose state a lane has lost.
	HeldProducers Level = 2
	// Extra gives layouts _kafka_extra, and with it inferred columns and table.columns=none.
	Extra Level = 2
	// UserColumnsFirst gives tables the Iceberg schemas of column.Shown.
	UserColumnsFirst Level = 2
	// EverySchema lets the registry keep metadata, and take imports of google/type/* and confluent/*.
	EverySchema Level = 2
	// Holes are offsets that have no event: see package hole.
	Holes Level = 2
	// Sums lets a table file's footer hold checksums of its events and its columns.
	Sums Level = 2
	// Quotas lets the catalog hold client quotas, which an older broker would not enforce.
	Quotas Level = 2
	// RareSettings lets a topic have all of Kafka's settings that mean nothing here.
	RareSettings Level = 2
	// Owners notes whose each topic, schema, subject and group is, for the limits of one user.
	Owners Level = 2
	// BlocksInPieces compresses the blocks of segments that have over 8 MiB.
	BlocksInPieces Level = 2
	// Checkups let work avoid slow and drained nodes, which an older node would go on using.
	Checkups Level = 2
	// Fanout gives starved producers more connections, which an older broker's Metadata would take away again.
	Fanout Level = 2
	// Leaving keeps a broker that is stopping in Metadata, under a key that an older one would take for a member's.
	Leaving Level = 2
	// LiveLanes leaves the lanes of deleted topics out of the routing's plan.
	LiveLanes Level = 2
	// Trimming takes the rows below a DeleteRecords start out of their table.
	Trimming Level = 2
	// PageGroups gives table files large row groups of many pages, and bloom filters.
	PageGroups Level = 2

	// The next two are newer than level 2. Its release overlooks what they store, so
	// they protect a cluster as far as its nodes are newer. See docs/formats/levels.md.

	// SpillCopies keeps copies of the spills that tables lack.
	SpillCopies Level = 2
	// TrimmedEntries has checkpoints store the entries that they trim.
	TrimmedEntries Level = 2

	// GrantOwners notes whose each grant of connections is, so that one user cannot take all.
	GrantOwners Level = 3
	// BackupsInParts stores a large backup as several objects.
	BackupsInParts Level = 3
	// ConfirmedStamps has a stamp count only once a second write has named it, which an older node would not send.
	ConfirmedStamps Level = 3
	// Takeovers has every commit compare whether a starting node has made its own bucket the cluster's.
	Takeovers Level = 3
	// Fingerprints lets entries and checkpoints keep a fingerprint of each batch that may be retried.
	Fingerprints Level = 3
	// Fills puts a field into the columns that other versions of its schema have for it, and defaults into older rows.
	// It also keeps the cells of unfolded rows when table.columns becomes none, and which columns
	// of a layout that a repair has derived hold JSON text.
	Fills Level = 3
	// StartsInRoot keeps a copy of a table's log start offsets in its root, in the catalog.
	StartsInRoot Level = 3
	// Homebound notes in a group's head that no member has reconnected, so that the next coordinator can date their commits.
	Homebound Level = 3
	// CarryOver acknowledges the events of a topic that is newer than a damaged value, which an older restore would lose.
	CarryOver Level = 3
	// OwingHint has the transcript's hints say whether a value is owed.
	OwingHint Level = 3
	// KafkaID gives a cluster that is founded at this level an id of Kafka's form. An older broker would show another.
	KafkaID Level = 3
	// DrainsInImages has backups and the transcript list the drained nodes, which an older node would leave out again.
	DrainsInImages Level = 3
)
