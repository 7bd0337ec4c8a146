# A reader's way through

**Status:** a record of a reading.

**The problem.** The rooms of the code were rearranged so that an engineer who knows Kafka could follow an event. Those who
moved them cannot tell whether that worked.

**The check.** The reader was a model that knows Kafka and had written none of this code. No person has repeated it. It read the
README and [the architecture](../docs/concepts/architecture.md), and then the main files on one event's way: `api/kafka`,
`stream/relay`, `stream/ingest`, `state/lane`, `state/cluster`, `table/fold`, `format/tablefile` and `table/commit`, and on a
Fetch's way back through `stream/read`. It did not read the side roads, such as retries, checkpoints, pacing and the caches, and
of `format/tablefile` only the package comment and the writer.

The way could be followed. Produce reads as decode, admit, append, answer, and `ingest.Path` states its promises in one place.
Most of the squeezed lines came after the acknowledgement, in `table/fold`, `table/commit` and `stream/read`.

## What was mended

No behaviour changed.

| Where | The stumble | Now |
|---|---|---|
| Architecture | "Every 100 to 200 ms", where the flags say 50 to 200. `state/cluster` and `format/tablefile` were missing from an event's way | Corrected, and named |
| Glossary | "Tail" had one meaning there, and a second in the read path. "Page group" and "twin" were missing | They are there |
| `api/kafka` | `settle` gave a connection its tenant, but elsewhere resolves a doubt or a commit. `dropSpare` had nothing to do with spare brokers | `joinTenant`, `shrink` |
| `api/kafka`, `ingest` | `Written` is called for a refused batch too | Its comment says so |
| `relay` | "An unusual broker". No reason why a refusal becomes "unknown" | The broker that Metadata names as leader; the other broker may have written the batch |
| `ingest` | `errLost` read as lost events. The package's diagram ended before the wait for the transcript | `errLostRace`; the wait is named |
| `ingest` | Why does `Submit` count one batch more than there are? When may a second transaction begin? | A comment; a named condition |
| `lane` | `decide` was fifty lines of "hot", "pair" and "returning", with no word on its steps | Each step has one |
| `cluster` | "The fence has four parts" was not true of `guard`, and the type `Fence` is only some of them | The parts are listed |
| `fold` | A `mark`, with `after`, `clear`, `settled` and `lasting`, is no mark of the bucket's. Its `horizon` is not garbage collection's, nor its `survey` the shredder's | `laneCursor`, with `folded`, `scanned`, `committed` and `reported`; `cutoff`; `findEntries` |
| `fold` | Twenty files and no map. A `batch` is not Kafka's | The package comment follows a round through its files, and the type says so |
| `tablefile` | No word on why a value is dropped as it is added, or why timestamps and header keys have two columns | Each has its reason |
| `fold`, `read` | `stumbled` was a failed entry in one, and a late consumer in the other | `mustRetry`, `brieflyBehind` |
| `read` | `Want`, `Start` and `End`. A second `errLost` | `PartitionFetch`, `LogStartOffset`, `HighWatermark`; `errCutOff` |
| `read` | One `if` changed the wait and held six reasons to end a fetch | The reasons have names |
| `fold`, `commit`, `read` | Effects inside conditions, such as `if <-tb.turns; !again`, and several effects on a line | One to a line, in the files that were read |

## What was left

- Variables of `PartitionFetch` are still called `wants`, and `findEntries` is still in `survey.go`.
- "Hold" still has several meanings: memory that a connection holds, a request that waits for an upload's place, and a
  producer that is refused after a restore.
- "Turn" is a connection's place before a flush, a batch's leave to be folded, and a table's leave to commit.
- A `walk` still embeds its `fetch` and changes its fields. That needs a new design, and not a new name.
- `conn.take` is still one long function, whose steps are explained in a dozen other files.
