# A5, P1: losing the catalog lost acknowledged events, and gave their offsets out again

**How it showed.** All catalog disks were emptied and `tarn restore` was run. At `0abc5be` 266 of 1,235 acknowledged events were gone, and new events got their offsets.
With [the transcript](../transcript.md) no offset was reused, but the last moment's events were still lost (29 in one run), unless their topic had asked to wait.

**Cause.** An event was acknowledged when only the catalog knew its offset.

**Fix.** `ack.after.transcript` is now on unless a topic turns it off. Since everybody waits for them, images may follow each other after 100 ms in place of 250.
One damaged value used to stop every waiting topic, which would now be all of them. It holds up only [the topics that a restore would undo](p70-new-topic-beside-a-damaged-value.md).

**Tests.** `TestTheCatalogIsLostUnderLoadAndFaults` and `TestTheCatalogIsLostUnderLoad`, whose lossless topic now has no setting; `TestANewValueThatIsDamagedIsOwedUntilItCanBeRead`;
`TestWaitingForTheTranscriptLeavesEventsWithinASecondOfTheirConsumers`.

**Cost.** In the simulation, where every request to the store takes 10 to 150 ms, with eight franz-go producers through a surge that moves lanes. Two runs each, in ms:

| | Acknowledged: p50 | p99 | max | At the consumer: p50 | p99 | max |
|---|---|---|---|---|---|---|
| Idempotent, not waiting | 178 | 400 | 776 | 178 | 408 | 774 |
| Idempotent | 513 | 1,056 | 1,955 | 230 | 694 | 1,722 |
| One request in flight, not waiting | 154 | 347 | 626 | 166 | 389 | 625 |
| One request in flight | 572 | 986 | 1,710 | 279 | 662 | 1,334 |

On real processes, three brokers and the `standard` store, with `tarn load --scale 0.005` for 40 s on a shared and busy machine:

| | Acknowledged: p50 | p99 | At the consumer: p50 | p99 | max |
|---|---|---|---|---|---|
| Not waiting (2c366c1) | 177 | 274 | 179 | 276 | 363 |
| Waiting, two runs | 583, 610 | 955, 1,136 | 238, 238 | 579, 661 | 732, 1,026 |
| Waiting, with the image's PUT and the LIST after it each sent twice, as they now are | 507 | 841 | 224 | 505 | 677 |

The full load has not been run with it.

A late store costs about four of its delays instead of one. With every request 1.7 s late, an acknowledgement took 7 to 8 s, and 1.8 s without waiting.
At 2.5 and 3.3 s, five of six requests timed out although their events were stored; without waiting, none did.
So the wait for the transcript now lasts up to 20 s in place of 8: `TestEventsAreAcknowledgedWhileEveryRequestToTheStoreIsLate`, at 3.3 s. A store that is later than about 5 s still makes requests time out.

In those runs the second holds at the 99th percentile. Under a heavy load it does not: see below. A producer whose rate is bound by its requests in flight sends about a third as much.
Two tests turn the wait off for that reason. With it on, `TestASurgeRecruitsSparesAndNoProducerNotices` failed in 7 of 8 plays: its slowest acknowledgement took 1.0 to 2.4 s, where it allows 1.2,
and a producer with one request in flight can load the brokers too little to recruit a fourth. In `TestClientsAreThrottled`, Java's five batches of 16 kB reached 160 kB/s of a quota of 200.
Producing now needs the transcript to work, and stops for about half a second when its writer dies. A cluster at format level 1 has no transcript until `tarn upgrade`.

**Still open at format level 1,** where nodes may write only what the previous release can restore from: `TestAtLevelOneAnAcknowledgedEventOutlivesTheCatalog`, `TestAtLevelOneACatalogThatWasPutBackIsRefused`.
Both need something in the bucket between an event's commit and its acknowledgement. These ways were weighed, and none was built:

- A broker of `0abc5be` puts nothing there, and no other node can hold its acknowledgement back. While one runs, there is no fix.
- Of level 1's formats only a backup has entries. One before each acknowledgement is the whole catalog, several times a second.
- A mark before each acknowledgement would give most rollbacks away, but not in a shared etcd, and the restore that follows would still lose the events.
- A transcript in a folder of its own would help only once every broker is of this release, which is when `tarn upgrade` can be run. After a way back, the old release would neither read it nor ever delete it.

What level 1's formats can do is done: [changes to topics, schemas, users and ACLs](a5-restore-undoes-deletions.md) wait for a recovery root.

## Under load

On one 32-core machine, each commit with its own generator and store. Medians of three runs; the first two rows were run alternately.

```
STORE_IN=/dev/shm bench/run --no-sql --brokers 8 --compactors 4 --grace 10s -- --scale 0.6 --duration 75s --retention 30s
```

| Commit | Events/s | Acknowledged: p50 / p99, ms | At the consumer: p50 / p99, ms | Table lag, s | Events a core-second | Promises |
|---|---|---|---|---|---|---|
| `0abc5be` | 900,000 | 267 / 544 | 262 / 535 | 10.2 | 46,517 | kept |
| `f9f87f1` | 900,000 | 1,182 / 2,645 | 542 / **1,809** | 12.4 | 39,421 | **late in all three runs** |
| `f9f87f1`, 45 s, `NICE=0` | 900,000 | 1,703 / 3,619 | 817 / **2,711** | 13.4 | | **late in all three.** One fell 25 s behind, with a table lag of 34 s |
| `f9f87f1`, 45 s, `--scale 0.3` | 450,000 | 639 / 1,139 | 298 / 719 | 8.0 | | kept |

No run lost, changed or refused an event. The wait is the likely cause of the lateness: [the code just before](../runs-one-machine.md#one-machine-against-0abc5be) did as many events a core-second, and kept the second at that rate.
It has not been run on separate machines.

Waiting stays the default, because an event that was confirmed counts for more than time. [The lateness is less now, but still open](transcript-delays-consumers.md).
