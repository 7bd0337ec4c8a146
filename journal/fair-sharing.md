# A broker waits for what it will allocate, sheds what is kept, and serves tenants in turn

**Status:** stands.

## The problem

`--memory-mib` bounded frames and replies to Fetch, and little else. With a bound of 2,560 MiB, three of seven attacks of `internal/lab/attack` took a broker
past it within 15 s, on a busy machine: to 2,634, 4,809 and 6,287 MiB. The others kept it collecting garbage.
And budgets were first come, first served. Beside 100 connections of batches that decompress a thousandfold, a neighbour that also compressed
waited behind all 100 for memory, and had a p99 of 26 s.

## Options

**Keep a request's claim until its reply has one** (argued). It mends one case. Long polls, sessions and buffers can be kept for as long as the
client likes, so whoever waits for that memory waits for ever.

**Shed.** What is kept is counted for its connection, and the tenant with the most loses connections. Chosen, with budgets for what is yet to be
allocated. The price is that connections are counted at last: the default allows about 5,000, not 10,000.

**Charge a multiple of the frame for decoding.** It was 8, but three bytes can become a map. A multiple that is safe would let no large request
in. So a request's things are counted before it is decoded, by an outline that is learnt from kmsg.

**Turns at the budgets alone.** The neighbour's p99 fell from 26 s to 8 s, on a busy machine: five batches of 30 MB in flight were enough to fill four cores.

**Shrink a heavy tenant's window when a light one is slow** (argued). A slow store looks the same, and it would then cut honest throughput.

**Bound what a tenant has in flight beyond sixteen times what it sent.** Chosen. It needs no feedback, and ordinary compression never meets it.

## Measured

`go test ./test/bystander -run - -bench . -benchtime 1x`: one broker and one compactor of four cores each, with TLS, and a neighbour that sends 240 events a second
to a topic in the attacker's lane. Three runs of 15 s on a quiet machine. The neighbour's table lag was at most 8.2 s in all of them.

| Attack | p99 before (9cda8d1) | p99 after (64e5d58) | With the pause and slow readmission | Most memory of a node, at the last |
|---|---|---|---|---|
| none | | 0.48 to 0.54 s | | 144 MiB |
| compressed batches | 25 to 27 s | 1.18 to 1.21 s | 0.59, 0.70 and **1.23 s** | 1,302 MiB |
| wide polls | | 1.9 to 2.2 s | 0.48 to 0.53 s | 1,498 MiB |
| request flood | 2.4 to 2.9 s | 0.51 to 0.54 s | | 222 MiB |
| the six others | | 0.47 to 0.64 s | 0.46 to 0.65 s (four of them) | 1,479 MiB |

A Produce of 50 batches took 52 to 58 µs before and 51 to 61 µs after, from a client with no quota that had the broker to itself.

**The last miss.** One batch of 30 MB is one upload, and a lane commits in order, so a topic that shares the attacker's lane waits for it. The broker
used a sixth of one core meanwhile. The upload was long because a block over 8 MiB, which is MinLZ's limit, was stored uncompressed. It is now
compressed in pieces, with a new codec in the segment format. In nine runs each, taken alternately on a quiet machine, the neighbour's p99 was
0.72 to 1.59 s before (f4b7c1a; five runs over a second) and 0.49 to 0.61 s after.

## Every attack, at 6990ad1

The target is a p99 under 1 s, a table lag under 15 s, and no node past its bound of 2,560 MiB. **All 26 attacks meet it**, and the neighbour got no error.
The worst p99 was 536 ms (`empty-lists`). The worst lag was 10.3 s and the most memory 1,798 MiB (both `wide-tables`).

This is the same benchmark, with **one run** of 15 s for each attack, five clusters at a time on a quiet machine of 32 cores. Latency is from send to acknowledgement.
One run says little about a miss that comes now and then, as that of compressed batches did. Nor does the benchmark check that a hoarder got as far as
its limit in 15 s: [the tests](catalog-limits.md) do that.

| Attack | p50 / p99, ms | Table lag, s | Most memory, MiB: broker / compactor |
|---|---|---|---|
| none | 194 / 343 | 5.5 | 92 / 87 |
| `abandoned-loads` | 201 / 351 | 7.4 | 449 / 328 |
| `compressed-batches` | 204 / 339 | 5.5 | 813 / 544 |
| `dear-schemas` | 202 / 337 | 5.6 | 399 / 89 |
| `empty-lists` | 311 / 536 | 5.7 | 475 / 89 |
| `empty-messages` | 194 / 321 | 7.0 | 190 / 337 |
| `empty-objects` | 216 / 369 | 5.5 | 538 / 477 |
| `endless-groups` | 196 / 324 | 5.4 | 266 / 132 |
| `endless-nulls` | 198 / 344 | 5.8 | 104 / 240 |
| `endless-subjects` | 200 / 346 | 5.6 | 294 / 377 |
| `endless-topics` | 207 / 351 | 5.5 | 92 / 109 |
| `flipped-settings` | 201 / 342 | 5.5 | 98 / 93 |
| `heavy-members` | 199 / 351 | 5.5 | 487 / 347 |
| `hollow-produce` | 239 / 380 | 5.5 | 1,394 / 92 |
| `idle-crowd` | 210 / 347 | 5.4 | 886 / 87 |
| `large-schemas` | 206 / 347 | 5.5 | 196 / 182 |
| `made-up-producers` | 202 / 360 | 5.5 | 177 / 111 |
| `nested-bodies` | 224 / 366 | 5.4 | 277 / 83 |
| `request-flood` | 230 / 364 | 5.4 | 150 / 92 |
| `schema-per-event` | 213 / 358 | 5.5 | 102 / 101 |
| `slow-bodies` | 207 / 344 | 5.7 | 292 / 88 |
| `topic-churn` | 205 / 341 | 5.5 | 92 / 103 |
| `unknown-groups` | 198 / 359 | 5.5 | 257 / 90 |
| `unread-replies` | 204 / 349 | 5.4 | 1,202 / 86 |
| `wide-nulls` | 198 / 347 | 5.5 | 102 / 169 |
| `wide-polls` | 198 / 335 | 5.7 | 1,169 / 86 |
| `wide-tables` | 209 / 374 | 10.3 | 173 / 1,798 |

## Wrong guesses

- That memory was the whole of it. With memory bounded, 300 connections of tiny requests still had 300 shares of the scheduler. Hence the turnstile.
- That muting a connection enforces a quota. A hundred connections each got one batch of 30 MB in first, so a batch that has waited for its turn looks at the quota again.
- That one huge batch at a time is harmless. Hence the pause after it.
- That shedding ends an attack. The attacker came back at once, and its requests were decoded only to be shed again. Hence ten new connections a second.
