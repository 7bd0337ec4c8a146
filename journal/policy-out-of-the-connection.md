# Admission and steering are packages, and the connection only asks them

**Status:** stands.

**The problem.** `kafka.conn` grew with every fix: from 52 fields and 106 methods at one review, to 59 and 124 at the next, to 65 and 155.
Two policies lived among its fields: may this client use more, and where should it go? Each rule could reach the socket, the request and
the server, so nothing said what a rule depended on, and no page listed the rules in the order in which they apply.

**The choice.** Each question has a package below `api/kafka`, with a `Controller` for the broker and a `Conn` for each connection. The rules
and their constants moved as they were. Neither package imports `net` or a type of Kafka's requests, and the compiler keeps `conn` out of both.

| Package | What moved | What the connection tells it |
|---|---|---|
| `admission` | Places for connections, tenants, memory budgets, held memory, quotas and muting, the processors' turnstile, turns for slow admin requests and for highly compressed batches, the naming of offenders | Who the client is, and what each thing costs |
| `steering` | Refusals after a move, warnings of a silent broker, refusals while leaving, starved producers and aliases, the brokers and leaders in Metadata, the wishes in a client id | Who the client is, and its batches or partitions. It gets back a `Verdict` or a `View` |

| Without tests | Before (`0e9b0423`) | After |
|---|---|---|
| Fields of `conn` | 65 | 60 |
| Methods of `conn`, and the files that have any | 155 in 48 | 134 in 43 |
| Fields of `Server` | 23 | 9 |
| Files and lines of `api/kafka` | 111, 13,150 | 103, 11,504 |
| Files and lines of `admission` | | 12, 1,253 |
| Files and lines of `steering` | | 10, 1,095 |

So `conn` is still large, and there are 700 more lines in all: comments, headers and the calls across the boundary. The gain is the boundary.

| Benchmark of `api/kafka` | Before | After |
|---|---|---|
| Allocations for a Produce of 50 batches | 1 | 1 |
| Allocations for a Fetch of 1,000 partitions | 29 | 29 |
| Allocations for Metadata of 20,000 partitions | 40 to 41 | 46 |
| Bytes for each of 20,000 idle connections | 22,386 | 22,325 |

No lock was added. Metadata now hands its topics over as an iterator, which is the likely cause of its extra allocations. Times were taken
on a shared machine, where they varied by a quarter between runs of one build, so they are left out.

**What stayed, and why.**

| In `api/kafka` | Why |
|---|---|
| What a request costs (`conn_memory.go`, `conn_throttle.go`) | It is knowledge of Kafka's requests |
| Stalled frames, pacing, receive buffers, dismissing and cutting connections | They work on the socket |
| Overload (`conn_intake.go`) | Its rules were in `stream/intake` already |
| Sending a replay to a spare (`fetch_spare.go`) | It is steering, and could follow. The fetch path was being changed at the time |
| Which error a refused producer gets, and the watch on its window | They choose no broker and hold nobody back |
| Stale requests | A third question, and one on which safety rests |

**Options that were only argued.** One fair queue for `admission`, `api/bounded`, `stream/intake` and `state/fair`, and steering as one pure
function of the routing and the client's profile, would each remove code. Both change rules that fault tests have tuned, so neither belongs
in a move. Steering cannot be pure as it stands: it remembers what each client was told, and writes grants to the catalog.

**What the counts showed.** Few of `conn`'s fields were these policies': seven left, and two came. The rest serve the socket, staleness, groups and fetch sessions.

**What it cost the tests.** Some of the server's tests looked inside tenants and meters. They now read the metrics, or `Controller.Inspect`, which only they call.
