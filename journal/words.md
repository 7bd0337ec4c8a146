# The field's words

**Status:** stands.

The code spoke a private language. A reader had to learn a dozen coined words before the safety argument made sense, and several had more than one
meaning: a *twin* was a hedged request, a segment's copy, an equal batch or a pair of keys, and eight unrelated types were named `claim`.
They were renamed in names, comments, messages, tests and the manual. Entries of this journal keep the words of their day, so read them with this table.

| Older entries say | Now | In the code |
|---|---|---|
| patience | timeout | `xTimeout`, `harness.Timeout`, `objstore.SilenceTimeout` |
| patience, with work that keeps failing | failure streak | `catalog.FailureStreak` |
| impatient call | call with a straggle timeout | `objstore.WithStraggleTimeout` |
| hurry | expedite | `Merger.Expedite` |
| put back, a put-back (a catalog, a disk, a bucket) | rolled back, a rollback | |
| doubt | the catalog is unverified | `state/cluster/unverified.go`, `Cluster.AwaitVerified` |
| doubt, of a column's name | ambiguity | `NameBinding.Ambiguity` |
| lapse | disconnect | `state/cluster/disconnect.go` |
| vouch | confirm; verify, of a checksum | |
| knock, by a node that starts | mark request | `state/cluster/markrequest.go` |
| knock, at another broker | probe | `stream/route/confirm.go` |
| knock, at a busy sequencer | pause request | `stream/sequence/pauserequest.go` |
| look, for end marks | lease check | `state/cluster/lease.go` |
| look, at a band | head check by a writer; probe by a sequencer | `stream/ingest/order.go`, `stream/sequence/takeover.go` |
| look, by a repair | attempt | `tableAttempt`, `laneAttempt` |
| mend | repair | `lane.Repair`, `index.RepairPlan`, `repair.Fix` |
| twin, of a request | eager hedge | `storage/objstore/hedge.go` |
| twin, of a segment, a batch, a column or a key | copy, duplicate, key pair | |
| namesake, of a topic | recreated topic | `Roster.CheckRecreated` |
| senior | oldest broker | `stream/route/oldest.go` |
| sentence; pronounce; execute | delete list; schedule deletes; delete what is due | `table/gc/deletelist.go` |
| the name is away | the column is unavailable | `shred.UnavailableName` |
| note | offset record; ledger record | `groupstore.OffsetRecord`, `txn.LedgerRecord` |
| claim, of a column's name | name binding | `shred.NameBinding` |
| claim, of memory | reservation | `admission.Reservation` |
| claim, in the read cache | pin | `stream/read/cache.go` |
| claim, that an object exists | expectation | `inspect.Expectation` |
| claim, of the bucket about its catalog | newest mark | `cluster.NewestMark` |
| claim, in comparing schemas | goal; contender | `format/idl`, `format/evolve` |
| transcript | catalog log | `state/cataloglog` |

## What kept its name

- **Whatever is stored, sent or scraped:** the keys `cluster/knock`, `knock/` and `routes/doubt`, a layout's fields `claims` and `doubt`, the JSON fields `mended` and `unmended`,
  `why="twin"`, `tarn_objstore_twins_refused_total` and the lab's fault `twin`.
- ***Claim*, for an entry that is not yet committed.**
- ***Mark* and *stamp*.** Their keys are named so. "High-water mark" was considered, and means something else in Kafka. The glossary explains both.
- **Ordinary uses.** An operator puts a lost object back, a lease lapses, a commit is in doubt, and two fields can be namesakes.

## How it was checked

A throw-away script applied each group of renames to the newest main, so none was ever rebased by hand. It type-checked the module with its tests before and after,
and compared the declaration that each of about 800,000 identifiers resolves to. That found a local `patience` that would have shadowed a `timeout`,
and a `note` that would have been assigned where a new variable was declared. The compiler would have caught these two as well: no collision was silent.
The script also listed each exported field that it renamed, to be checked for a JSON tag, and made the planted bugs' patches again from the renamed files.

Two things went wrong. One word could not replace one word: a *knock* was three mechanisms, and not all are probes, so each comment had to be read.
And golangci-lint checks only new lines, so renaming exposed old findings.
