# Open faults and leads that have no test

**Status:** a list, and no decision.

The [known issues](../docs/reference/known-issues.md) each have a test. These have none yet, so they are not on that list. None is known to be fixed. Some promises are [not settled](settling-the-promises.md#not-settled) either.

## Seen, and not explained

| What | How often |
|---|---|
| `live` lacked two acknowledged events, about 2 s after a put-back of the catalog with paused nodes (promise 36) | Once, in `put-back-under-load` on seed 58207 of the outside check |
| After many restores from files, a partition ended at 285 though 303 had been acknowledged. A partition that changed its slot may be the cause | Once in six random histories, which had 50 restores. [One cause is fixed](witnesses.md#earlier-restores-count-too) |
| Deleted rows stayed for 396 s in a `compact,delete` table, during repeated restores (promise 100) | Once |
| After a restore under load, a static member held four partitions for 80 s, read one, and never got 12,045 events (promise 30) | Once, on seed 91427 of the outside check, on a starved machine |
| A librdkafka group of KIP-848 lacked 1,765 of 6,752 events 90 s after the faults had ended. One of its topics kept being made anew | Once in 21 groups |
| A librdkafka member got offsets 0 and 1 again after committing 1,822, and went on from there 0.3 s later | Once, in [the work that is set aside](work-set-aside.md). Not in 2,800 resumptions of `8a7b0f77` |
| Order broke after an accepted loss | Once |
| A band took no write for 45 s while its sequencer was paused. Nothing was acknowledged for 90 s after a restore | Once each, before the present rules of takeover |
| In an upgrade, a KafkaJS consumer ended in silence, and sends of KafkaJS and Sarama failed | A few times, on starved machines |
| A healthy, idle cluster had a p99 of 11.9 s. At the peak, one event waited 28 s | Once each |
| Cooperative librdkafka groups whose members had restarted every 2 to 10 s were still behind a minute later. It looks like a chain of session timeouts | 7 of 16 groups. Kafka was not compared |
| With one of two store nodes paused, a Produce timed out after 8.5 s | About 1 in 350 |
| A restore past a damaged image, or from a file, skipped and salvaged hundreds of offsets though every segment was there | Three times. [One cause is fixed](witnesses.md#earlier-restores-count-too) |
| Refusing idempotent events of 30 MiB took 48 s, where it had taken 9, and held up another topic for 2.3 s | Once |
| Of 3,600 searches by time on a slow store, 182 got no answer | Once |
| With an outside etcd 85% full, `tarn consume -g` failed or timed out | Three of three |
| A paused broker beside a slow catalog stopped a healthy zone for 33 s | Once in four |
| kafka-python's members exited under kills and cuts, once with `KafkaConnectionError`. Kafka was not compared | Three times |
| ClickHouse failed on a nested member named `null` | Once each |

The first two rows fit two bugs of groups that have since been fixed: a static member that restarts between two cooperative rounds, and a topic that is deleted as it is assigned. That they were the causes is not shown.

## Tests that failed on a starved machine

In one whole run the load was over 200, and the host took half of the cores. These failed there, and no other cause was found: `TestAReplayGoesToASpareAndBackAndOutlivesTheSpare`, `TestEnginesReadASecuredClusterAsAnOrdinaryUser`,
`TestAHealthyClusterAndACleanStopLogNoWarning`, `TestEveryKafkaAPIRefusesUnauthenticatedClientsAndUsersWithoutRights`, `TestDebeziumFollowsPostgresThroughAKilledBrokerAndANewTable`, `TestAHoarderIsRefusedAndOthersGoOn`,
`TestNoDamageReachesAClientOrATable` (no round of probes was answered in 90 s) and `TestKafkaJSSetsEveryOffsetThoughItsCoordinatorIsStopped` (its member had not left).

At loads of 200 to 320 these ran out of time too: `TestLiveShowsEveryAcknowledgedEventWithOrWithoutCompactors`, `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` and `TestEnginesFindAFieldsNameOnlyOnAColumnWithAllItsValues` (a registry write took over 5 s).
`TestAfterLoadAndFaultsTheBucketIsTheTableFilesAndThenNothingOnceTheTopicsAreDeleted` failed there twice; in the run that was read, its tables did not catch up in time. See [what the suite does about it](bugs/the-suite-starves-its-heaviest-tests.md).
At a load of 300 to 420, `TestFranzGosOwnTests` with the race detector failed in one of its first three runs: three creations of topics got `REQUEST_TIMED_OUT`. The likely cause, by reading and from deletions logged 0.4 s apart: when the catalog is slow, each deletion holds its broker's turn through a gap of up to 0.5 s, and a creation waits only 8 s behind them. It was not reproduced, and no fix was tried.

## Understood

- A user who is granted `__consumer_offsets` by name sees all groups' and topics' names, as on Kafka. A client that makes its connections look slow bears on avoiding a broker.
- A restore from an old file only salvages the unfolded events of newer topics and partitions, and calls compacted offsets lost.
- An idle cluster notices lost backups only after five minutes, and `tarn check` does not report them.
- A group's generation can repeat after a put-back.
- One broker that is cut off from its peers delays everybody by seconds. A damaged entry stops an upgrade inside its pause.
- Deleted rows stay in SQL for hours in a table of terabytes. Above 85% of the catalog's quota, DeleteRecords is refused.
- A slow consumer that reconnects for every fetch may never get a partition's backlog.
- A broker's budgets add up to about 1.5 times its memory, though a mixed load at 512 and 1,024 MiB stayed within it.
- In the work that is set aside, a lost zone took about 70 s, and a capped link delayed everybody. Today's code may do the same.
- A broker that was out of the routing for under two seconds [forgets that](bugs/a-broker-removes-the-evidence-of-its-absence.md), if all the others also leave before it is back.
- PyIceberg reads a null list of structs as empty. DuckDB 1.5.5 hangs on expired keys.
- The mark of a deleted topic is not certain to be stored, and a table with no root gets none.
- Damage to both copies of the counter of producer ids, or to the generation and the horizon together, needs a restore. So does a damaged value that was written as a new revision.
- `tarn user delete` of oneself leaves one's ACLs, and says so.
- By reading, two seconds of other brokers' writes turn off the check of disputed routing for ten minutes, and a Spark stream with `availableNow` cannot restart once its first snapshot has expired.
- After a restore from a file, inferred columns lose their names until a backfill. With a catalog that takes 0.7 s, some zones mostly get `NOT_LEADER_OR_FOLLOWER`.
- On Amazon, segments' names cannot spread over S3's partitions, and the sweep lists all tables in one stream. The store's address for the vote on time is wrong in China. A load of a table ignores `snapshots=refs`.
