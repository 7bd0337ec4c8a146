# Open faults and leads that have no test

**Status:** a list, and no decision.

The [known issues](../docs/reference/known-issues.md) each have a test. These have none yet, so they are not on that list. None is known to be fixed. Some promises are [not settled](settling-the-promises.md#not-settled) either.

## Losses and wrong answers

The README repeats this list, worst first. Those with no link are told below.

- After many restores from files, a partition once ended before its acknowledged events
- `live` once lacked two acknowledged events, just after a rollback of the catalog
- After a restore, and once in a group of KIP-848, consumers did not get some events within 90 s
- With the newest offset records and log objects lost, a restore can lose a confirmed transaction, or leave part of one only in salvage ([runs](runs-transactions.md))
- A restore from an old file only salvages the unfolded events of newer topics, without their offsets
- An erasure does not judge a row that reaches its subquery's table between its two queries ([note](bugs/an-erasure-trusts-a-subquery.md))
- If an erasure's order has lost both copies, a restore says so, but goes on
- A restore withholds all unknown topics from salvage if an erasure or a deletion of level 6 may concern them
- One wrong `--log-endpoints` value, or nodes with different `--log-zones`, can leave an event in one zone only ([note](bugs/log-buckets-at-another-address.md))
- A restore may reuse offsets if late claims are lost, or a cut-off sequencer's statement is stale ([witnesses](witnesses.md))
- Only a clock stops a frozen writer after a restore, if its last link or two log buckets are lost ([chains](chains.md))
- Once an event has expired, another with its sequence numbers passes for its retry, one time in two billion ([note](bugs/used-numbers.md))
- `latest` misses deletes in Avro without a schema id under `table.columns=none`, and may lag an erasure until it is `hidden`
- If a JSON Schema declares both `t` and `T`, a query of `T` gives the values of `t`
- A time that was first inferred as a string stays text under a later schema, and `infinity` in nanoseconds shows as 2262
- `latest` keeps an old row if a converter begins to write a default in place of a key's null ([note](bugs/latest-splits-a-key-whose-schema-is-renamed.md))
- `latest` differs from Postgres after a column is renamed, given a default, or dropped and added again, and for some toasted arrays ([schemas](carried-schemas.md))
- Switching `latest` on shows a deleted key, if its tombstone has already left another partition ([floor](latest-floor.md))
- A schema id from another registry that matches one of the topic's gives wrong columns, with no error ([values](values-without-a-frame.md))
- Inferred ids sort as text, and a large JSON integer stays out of sums after Avro declares it long ([names](an-oracle-for-names.md))
- Filters on a float that was widened before the upgrade can be wrong until its backfill ends, and in older snapshots ([note](bugs/retyped-numbers.md))
- `latest` keeps an overtaken change away if its successor is lost, and takes some keys of eight bytes for a long ([note](bugs/latest-splits-a-key-whose-schema-is-renamed.md))
- A running streaming read keeps a retyped field's old column, which lacks some values ([manual](../docs/use/schema-evolution.md))
- Above 512 topics, time travel is up to a minute stale, and the metric of lag leaves out 75 s ([resting](resting-tables.md))
- When a cell splits or a seat is swapped, a producer without idempotence can be reordered, or doubled ([note](slow-brokers-stay-listed.md))
- `kafka_partition()` names the wrong partition for librdkafka's producers, so a lookup misses rows ([manual](../docs/use/lookups.md))
- Behind a proxy, KafkaJS's late request can join its next transaction ([runs](runs-transactions.md))
- Deleting a group during a transaction lets that commit without its offsets
- A member that has rejoined can commit a transaction twice at a new coordinator ([rejoin](transactions-after-a-rejoin.md))
- After a short pause of a broker, an old commit can undo a newer one ([note](bugs/a-broker-removes-the-evidence-of-its-absence.md))
- After an erasure says `gone`, a paused node can upload a copy ([erasure](erasure.md))
- Without `--engine-role`, ACLs do not bind engines that have their own keys ([manual](../docs/use/tables-secured.md))
- A user who deletes itself leaves its ACLs to the next user of that name
- The audit log in the catalog drops changes at a crash ([audit](audit-log.md))
- Damaged manifests or Parquet footers can mislead stock engines until they are noticed ([manual](../docs/operate/repair.md))
- One unreadable segment makes a restore skip offsets in every partition, and a broker can serve an event that is a hole in the table ([promises](settling-the-promises.md))
- A restore may revive deleted keys if a compacted file, its hole map and its index are all lost ([recovery](recovery-refuses-to-guess.md))
- A machine that thaws after a restore may give old answers for a minute ([lease](serving-lease.md))
- Nodes may keep a lost history in their caches if the catalog is rolled back together with its memory ([runs](one-run.md))
- After a rollback a group's generation can repeat, and a restore may offer to revive a deleted topic
- `tarn check` does not report lost backups
- Order once broke after an accepted loss, and deleted rows once stayed 396 s during restores
- DuckDB with a clock that is under ten seconds slow reads that much older rows ([clock](duckdb-with-a-slow-clock.md))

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
| At 55% of the peak, with a burst in some topics, other topics' p99 was 1.1 to 1.5 s. Five seats were swapped meanwhile | One run on separate machines |
| A field with a default that was added under load had no column after 60 s, since every old file is read first | 3 of 10 tables, in that run |
| With an outside etcd 85% full, `tarn consume -g` failed or timed out | Three of three |
| A paused broker beside a slow catalog stopped a healthy zone for 33 s | Once in four |
| kafka-python's members exited under kills and cuts, once with `KafkaConnectionError`. Kafka was not compared | Three times |
| In the random history of schemas with seed 63, an Avro row shows `7`, a later version's default, and the judge expects nothing. Which is right was not settled | Both runs of it alone, one of them on `77ba9b62` |
| That history's backfill did not end in 120 s | Once, among 48 histories on two crowded cores. Not in a run of it alone |
| ClickHouse failed on a nested member named `null` | Once each |

The first two rows fit two bugs of groups that have since been fixed: a static member that restarts between two cooperative rounds, and a topic that is deleted as it is assigned. That they were the causes is not shown.

## Tests that failed on a starved machine

In one whole run the load was over 200, and the host took half of the cores. These failed there, and no other cause was found: `TestAReplayGoesToASpareAndBackAndOutlivesTheSpare`, `TestEnginesReadASecuredClusterAsAnOrdinaryUser`,
`TestAHealthyClusterAndACleanStopLogNoWarning`, `TestEveryKafkaAPIRefusesUnauthenticatedClientsAndUsersWithoutRights`, `TestDebeziumFollowsPostgresThroughAKilledBrokerAndANewTable`, `TestAHoarderIsRefusedAndOthersGoOn`,
`TestNoDamageReachesAClientOrATable` (no round of probes was answered in 90 s) and `TestKafkaJSSetsEveryOffsetThoughItsCoordinatorIsStopped` (its member had not left).

At loads of 200 to 320 these ran out of time too: `TestLiveShowsEveryAcknowledgedEventWithOrWithoutCompactors`, `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty` and `TestEnginesFindAFieldsNameOnlyOnAColumnWithAllItsValues` (a registry write took over 5 s).
`TestAfterLoadAndFaultsTheBucketIsTheTableFilesAndThenNothingOnceTheTopicsAreDeleted` failed there twice; in the run that was read, its tables did not catch up in time. See [what the suite does about it](bugs/the-suite-starves-its-heaviest-tests.md).
At a load of 300 to 420, `TestFranzGosOwnTests` with the race detector failed in one of its first three runs: three creations of topics got `REQUEST_TIMED_OUT`. The likely cause, by reading and from deletions logged 0.4 s apart: when the catalog is slow, each deletion holds its broker's turn through a gap of up to 0.5 s, and a creation waits only 8 s behind them. It was not reproduced, and no fix was tried.

`TestAHungStoreNodeMakesNoTableLate` failed once in a crowded run, with a table 16.25 s behind. Of 260 further runs of its harder cases, before and after the changes of level 7, the worst were 14 and 14.75 s. So it is the tail of [a known issue](../docs/reference/known-issues/stops-hung-store-node-stalls-tables.md), and can fail any run.
`TestProducersWithoutIdempotenceAreNotRepeatedWhenTheirCellIsSplit` saw no split at a load of 200. Beside a second cluster on five busy cores, `TestAHealthyClusterAndACleanStopLogNoWarning` still swapped a seat in two runs of six.

## Understood

- The random history of schemas with seed 113 fails by a gap in its judge. A Protobuf record `price` is renamed `place`, gets other members, and becomes an Avro string. No decoder reads the old row, and it shows its own record
  as exact text, as the rule allows. The judge first drops a member whose name the later record has under another number.
- A rebuild of `latest` is refused if its history ever had too many live keys, and a burial's keys are in no budget of memory ([steps](latest-in-steps.md#what-is-left)).
- A seat whose machine chokes its consumers, but not its uploads, keeps its seat ([moves](moves-that-can-help.md)).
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
