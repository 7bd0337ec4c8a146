# How committed offsets are stored

**Status:** stands.

## The problem

Two groups commit 20,000 partitions every second. With a key for each partition that is 40,000 keys a second, and the
catalog's whole budget, most of which the stream needs, is 3,000 transactions, 25,000 keys and 10 MB a second.

Packing partitions into fixed pages looked unpromising, and was not built: a member's partitions are often spread over all
pages, so nearly every write would rewrite nearly all of them, as in the first row below.

## Options

Two groups of 500 members; each member commits its 40 partitions once a second, at its own moment, with its id as
metadata, as franz-go does. Time is virtual and the catalog takes up to 13 ms each way. Figures are for one second.

    go test ./internal/stream/group -run TwentyThousand -v

| Design | Transactions | Keys | KB written | KB held |
|---|---|---|---|---|
| The whole group in every write | 18 | 53 | 2,758 | 330 |
| A log of changes, written as soon as the last write ends | 75 | 164 | 515 | 554 |
| A log, with a rest of up to 100 ms between writes (4b7eeb5) | 18 | 37 | 464, 467 | 640, 650 |
| **The same, without a table of metadata strings** | **18** | **37** | **307 to 309** | **502 to 552** |

The first two rows are the third with one line changed: always start the log afresh, and `maxRest = 0`.

## The choice

A log of changes that starts afresh from a snapshot when it has grown to twice the snapshot's size. Membership goes through
the same log, and a record may span transactions, so no size of group or of metadata meets the catalog's limits.

The rest trades latency for transactions, and grows with the group: a lone consumer that commits synchronously hardly waits.

## On real processes

Three brokers, three catalog members, and a thousand connections; one group classic and one incremental; random offsets.
One 20 s run each, on 32 cores that other work kept busy (load 47 and 86), so the latencies are upper bounds.

    go test ./test/groups -run '^$' -bench Commits -benchtime 20x

| | Transactions/s | Keys/s | KB/s | Commit p50, p99 | Forming the classic group | Forming the incremental group |
|---|---|---|---|---|---|---|
| With the table | 18.1 | 37 | 426 | 67, 129 ms | 1.7 s, 65 KB | 4.0 s, 441 KB |
| Without | 17.6 | 36 | 297 | 73, 144 ms | 1.8 s, 65 KB | 3.0 s, 260 KB |

That is 0.6% of the budget's transactions and 3% of its bytes.

## Wrong guess

Since franz-go repeats its member id for every partition, each record first stored each distinct string once and referred to
it by number. Taking the table out made the writes a third *smaller*, presumably because zstd finds the repeated string and the
bytes around it as one match. The simpler format won.
