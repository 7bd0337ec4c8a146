# Transactions and the on-call tools, checked on a secured cluster

**Status:** a record of runs.

A tester who wrote neither had twenty minutes and five cores. No promise was seen to break. The load was light: 20 inputs a second for the copiers, beside one plain producer.

## Stock clients

Java, librdkafka and franz-go ran as the [copiers](../test/restore/copiers_secured_test.go), over TLS and SCRAM, with Java's group on `commit.durability=catalog`.
The judge is the transactions' author's. It compares what the clients were told with a tailing consumer, a replay, `tables` and `live`. It reads the tables' files, and runs no SQL engine.

| Faults | Runs | Confirmed commits | Aborts | Tables read meanwhile | Result |
|---|---|---|---|---|---|
| Each broker and compactor cut off from the catalog or the store, then the catalog lost | 3 | 1,225 | 384 | 138 | exact |
| Four rights revoked in turn, a restart of the catalog, kills and pauses, then the catalog put back | 2 | 1,102 | 384 | 205 | exact |
| Three zones and three members: cut-offs during kills and pauses, and two restarts of the whole catalog | 1 | 590 | 200 | 82 | exact |
| The older test, on an open cluster: kills, pauses, a loss and a put-back | 1 | 911 | 363 | 130 | exact |

The first run with revocations failed, and is not in the table: librdkafka committed nothing for two minutes after Read on its input came back.
A consumer that subscribes without the right asks again only after `topic.metadata.refresh.interval.ms`, five minutes. Against Tarn and Apache Kafka 4.4 alike,
it got nothing in the 25 s after a grant, and with that setting at 5 s it got the event after 4 s and 3 s. The copier had swallowed the error. It now exits, as at any other, and its author has read that change.

## An operator acts during a transaction

Thirteen cases ran with franz-go: a topic made again before a commit or an abort, or under staged offsets; a reset, a deletion of the group and a quick commit over staged offsets;
DeleteRecords; more partitions; a fenced producer; a deleted user, whose transaction timed out; and the console. They ran without faults, and with a restore both before and after the
transaction's end, from a lost catalog and from one put back. Stream, `tables` and `live` had just the committed rows, and of two offsets the one written later won. The cases were not kept as tests.

- A wrong guess: a quick commit of offset 2 came back from a restore as 0. The topic was empty, and a restore lets no group skip. With events in it, the offset was 2.
- `tarn schema infer` drafted fields from aborted and open events, until `tarn consume`, whose reader it shares, read only committed ones.

## On call

- A protected topic refused deletion, DeleteRecords, a shorter retention by time or size, compaction, and settings that leave the protection out or lift it along with another change.
- Eleven requests to the new routes were made 5 s after a topic's and then a group's right was revoked. Each was refused or left those out. The one for a subject named it wrongly, and shows nothing.
- A reset beside a live member was refused. So were offsets beyond the end, and unknown partitions.
- The commands quoted markup, escapes and newlines in group and client names. In Chromium, eleven odd names of groups, such as `..`, `%2F` and `a#b?c`, each opened their own page.

Not tried: a reset that races with a join, the audit log through faults, and transactions under overload.
