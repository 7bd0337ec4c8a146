# A slow broker stays listed while it owes replies to producers without idempotence

**Status:** stands.

**The bug that led to it.** A slow broker's producers without idempotence wrote events twice.

**Found by** taking four such producers across two swaps on real processes, after [a reading](cells-read-independently.md) had asked for that. They ask for metadata every 300 ms, or Java every second.

**Cause.** A slow broker left Metadata at once, so that its clients would hang up. franz-go and librdkafka did, and sent again what it was about to acknowledge.

| Option | |
|---|---|
| List every slow broker, as a drained one is | Argued. Behind a capped link its cut arrives late, and hanging up is what saves idempotent clients |
| The slow broker announces that it owes replies | Argued. It hears last, and the others have left it out by then |
| **Its report says that it has such producers, and the swap stores that** | Chosen. It then counts as drained for Metadata, and announces itself as leaving until it has answered. Idempotent connections are still cut |

| Of about 1,460 events each | Twice, before (2 runs) | Twice, after (6 runs) | Out of order, after |
|---|---|---|---|
| franz-go | 13, 6 | 0 | 0 |
| librdkafka | 53, 30 | 0 | 1 to 8 |
| librdkafka and Java with `retries=0` | 0 | 0 | 0, and 2 to 8% fail |

A split doubled nothing, before or after. A librdkafka that retries is reordered by a split too (3 to 5 of 700), since the old writer refuses an overtaken batch. Kafka does the same at a change of leader, and promise 19 never covered it. Promise 108 now says so.

**What is left.** A broker's very first such producer, in the second before its swap, is not in its report. It is safe only once the broker has heard. A broker that is silent for its whole lease is unlisted, as a dead one is.

**Tests.** `TestProducersWithoutIdempotenceAreNotRepeatedWhenSlowBrokersLoseTheirSeats`, whose first victim also ends its tenure as sequencer with claims open, and `…WhenTheirCellIsSplit`.
