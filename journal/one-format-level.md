# One format level, and a migration with one pause

**Status:** stands.

This replaces the rolling upgrade of [format-levels.md](format-levels.md).

## The problem

A node could serve at any level from 1 to 3, so that releases could run side by side. That took 94 comparisons of the level in 59 files, for
35 features. Worse, a fix that needed a new stored form did not apply below its level. Of 88 known issues, 14 were bugs that had been
fixed, and lived on only there or in old data. One was the upgrade itself: raising level 1 deleted rows that a table had kept.

## Options

| Option | Verdict |
|---|---|
| Keep rolling upgrades for every level | Each new fix needs a branch, and leaves a known issue behind |
| Serve at 3 and 4: migrate to 3, roll the nodes, raise to 4 | No pause from `ed0a052`. But every new format needs a branch again, and old programs stay part of every argument about safety. Not built |
| **Serve only at 4, and migrate in a pause** | Chosen. One set of writers; the readers of old formats stay |

The first two were judged on paper. The price is that nobody is served for some seconds, and that there is no trial period with a way back.

## How it works

The fence is the one that there was: every commit of every release compares the identity, which holds the level. The commit that raises it
also writes [a record](../docs/internals/formats/levels.md#the-record-of-an-upgrade) that keeps new nodes waiting.

The record could have been a field of the identity. Then each change of stage would fence the new nodes too, and a migration that had been held up would
follow the new identity like any node and go on with its steps. So it has a key of its own, whose revision the migration's commits compare.

Only three steps are in the pause: marking the bucket, keeping level 1's rows, and the first image. The rest needs none:

- Log start offsets and spills are copied while nodes serve.
- Old layouts are planned again, and files rewritten, by the compactors when they meet them.
- A batch without a fingerprint is compared with its stored events when it is retried. Reading all of them in advance was not needed.
- The command does not wait for tables to catch up. A script that stops all nodes, upgrades and then starts them would hang. Its status names those tables.

Rows below a log start offset are given a retention only from level 1. From level 2 on they are rows that DeleteRecords has ordered out, and keeping them would be the bug.

The cluster's id becomes one of Kafka's form, unless `--keep-cluster-id` is given. franz-go went through that change in the tests; other clients were not tried with it.

A broker that waits has its port open. During the pause that helps: clients wait there, and use up no retries. Before the pause it would hold a
client that has another broker to ask, so then it closes its connections. What each gains was not measured.

## The pause

`bench/upgrade`, from `ed0a052`: 20,000 partitions in 54 topics, 3,000 events/s, three brokers, two compactors, three catalog members and the
`standard` store, all on three cores of a machine that other work kept busy. Every run that started is here.

| Machine's load | Steps in the pause | Fence to last broker ready | No acknowledgement for | Longest acknowledgement | Refused |
|---|---|---|---|---|---|
| 40 to 55 | not kept | about 6 s | 6 s | 11.1 s | 0 |
| 90 to 230, falling | 0.7 s | 4.6 s | 8 s | 13.9 s | 0 |
| 170 | 0.8 s | 5.2 s | 15 s | 40.1 s | 0 |
| 250 | 1.0 s | 5.2 s | 31 s | 32.9 s | 15,548 of 240,000 |

The last two shared the machine with a run of 240 nodes at a higher priority. In the third, consumers were 10 s late before the fence. In the fourth the
brokers were ready after 5 s and acknowledged nothing for 25 s more; starved cores are the likely cause, but that was not proved. No run lost or repeated an
event. All broke the bounds on latency, as a pause must. There is no run on an idle machine, at the full rate, or with 240 nodes.

Most of the pause is not the migration. In the first run the old brokers took about 1.5 s to exit. A new one waited 2 s for a running node to
vouch for its bucket, though none could.

## A catalog member's bookmark

A member's position has a checksum only in its bookmark, and etcd's own start applied entries before the guard that writes it was attached. The member now
builds etcd's server itself, attaches the guard, commits a bookmark, and then starts it. That costs a copy of 40 settings, which a test compares with etcd's.

A disk that has never had a bookmark stays undecidable in one case, since a sound disk can have the same bytes. Calling it damaged would stop a sound single
member for good, which widens a loss. So it stays a known issue, for one start.

## Under kills, and after mishaps

The chaos run that the rolling upgrade had is back, with its seed, load, kills and witnesses. It starts nodes too early, rolls them back, and kills `tarn upgrade` at the fence.
The kills now go on during the migration too. With 41 of them, all 60,000 events were acknowledged and none was lost.

Its first run failed on the witness of commits that a proxy holds back, which still asked for [a promise that was withdrawn](stale-requests.md). That witness now judges such a commit by its answer.

A catalog that is lost at the fence, after the new mark, or after the pause is restored whole. Disks from before the upgrade are refused by `tarn upgrade`, and by the compactors of all three earlier releases.

**Open: a KafkaJS consumer ended by itself during one upgrade**, with status 0 and no word. It did not recur with 240 consumers in six upgrades, so the cause is not known. KafkaJS's source has two ways to it.
If every broker that it knows closes on its `FindCoordinator`, it does not restart. And it unreferences its sockets as it disconnects, so Node may run out of work before the restart is scheduled.
Both would come as the earlier release's brokers exit, which this release cannot change. The test's program now prints every crash.
For a short while the test restarted that consumer. That was undone: it would have hidden an ending that Tarn causes, and the crash that would tell which this is.

**Sarama's producer failed in two of four runs on a busy machine**, under a second after the old brokers ended, with 25 s of retries configured. The guess was too few retries of the batch.
Its source shows another way out: `retryBatch` fails an idempotent batch at once if the leader cannot be looked up, and that lookup has retries of its own, three in 750 ms.
No broker answers between the old process's end and the new one's start, so Tarn cannot hide that. The manual's settings for Sarama now raise `Metadata.Retry`, and the test of the upgrade uses them.
The tests of killed brokers keep the default. A Sarama program with the earlier manual's settings can get errors, for events that may or may not be stored, in this one pause.

## Wrong guesses

- librdkafka seemed to lose one to five events across the pause, in 4 of 18 runs. Its debug log showed them delivered, without an error and without an offset. The old broker had
  stored the batch, the retry was redirected, and the next batch's success acknowledged it. The test's parser had dropped those lines.
- A change of `table.columns` was to stand in for level 1 in the compactors' fault tests. For an idle table it does not: a setting alone infers no columns from old rows.
- The recording of `ed0a052` lacks one kind of object, a list of objects to delete. That of `d8df9b6`, at the same level, has one.
