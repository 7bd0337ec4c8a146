# Which known issues are limits

**Status:** stands.

**The problem.** The list of losses and wrong answers mixed bugs with cases that were said to have no fix. Readers could not tell which would ever go, and each attempt at the second kind added a special case.
But "no server can fix it" is also the cheapest way to shorten a list.

| Option | Verdict |
|---|---|
| Keep one list | It never ends, and hides the bugs that can be fixed |
| Move all that were called unfixable or misfiled | Eleven of them seemed to have a fix, or a part that had one. Most did |
| **Move only what passes an independent check** | Chosen. Twelve became [limits](../docs/reference/limits.md) at once, and eight once their fixable parts were fixed |

**The check is model-made.** A language model that had written neither the code nor the proofs read each issue, its test and its argument, and looked for a fix once more. No person has reviewed it, and no proof is formal.

**The rule.** A case is a limit if every answer breaks some promise. Mostly two histories give the server the same bytes, and demand different answers. A part whose only fix would leave users worse off is called a choice, with that price. If a part has any other fix, the file stays a known issue.

## What was run on Apache Kafka

Kafka 4.4.0 ran on loopback, with one controller and two brokers. Topics had two replicas, and the offsets topic had one partition. Each scene was played once.
A throwaway program wrote the requests itself, so only the last two rows had a stock client.
A "held" request was written to a relay by a client that then hung up. The relay delivered it over 12 s later, on a connection that had made its handshake before.

| Scene | What Kafka did |
|---|---|
| Produce v7 three times with one producer, epoch and sequence number: an event, another timestamp, another value | Acknowledged all at offset 0, and stored one |
| One event at sequence 0, in epoch 0 and then in epoch 1 | Stored it at offsets 0 and 1 |
| A member's commit of 2 is held, and it commits 5 over another connection | Took both, and ended at 2 |
| The same from outside the group | The same |
| DeleteGroups is held, and 5 is committed | Deleted the group, with that offset |
| DeleteTopics v3 is held. The topic is made again, and gets an event | Deleted the new topic |
| Produce v7 without idempotence is held, and the topic is made again | Stored it in the new topic, at offset 0 |
| A member commits 100. The topic is made again, and the member rejoins and commits 100 | Had dropped the old offset, and stored the new one, though the topic was empty |
| Two classic members. The owner of partition 0 commits 80, and the one that has lost it commits 10 | No error, and the offset was 10 |
| The same with the KIP-848 protocol | The same |
| ListGroups at the broker without groups. The other is killed, started 5 s later, and asked until it answers | Both listed none of five groups, with no error |
| KafkaJS 2.2.4 rewinds 48 partitions with `setOffsets`. The coordinator is killed at the tenth commit | It resolved after 5.3 s, with 38 unmoved. The call before, with no fault, set all 48 |
| The same, but the coordinator is paused for 45 s | It resolved after 45 s, with 38 unmoved |

**Only read in that first check, or taken from earlier entries:** that stock KafkaJS and librdkafka send the requests of the first two rows; all that is said of librdkafka at a pause or before 1.6, of Confluent's registry, of Spark and of Amazon;
and a doubled listing on Kafka. Kafka was not run for any restore, and those limits claim nothing of it.
On Tarn the limits' tests were run, and each showed its case, except the script for the newest segment, which was not run.

## Limits

| Case | Verdict on its proof |
|---|---|
| KafkaJS's event passes for a retry | Holds. Refusing both histories would avoid the loss, but [no true retry would ever be confirmed](retries.md) |
| librdkafka repeats in a new epoch | Holds. Equal timestamps make a copy likely, and not certain. Tarn's slow answers make the case far commoner than on Kafka |
| A late commit | Holds. Commits never cease, so closing every older connection at each is no way out. [Refusing failed healthy calls](stale-requests.md) |
| An application's offset for a namesake | Holds, since a consumer may seek anywhere and commit without reading |
| KafkaJS's rewind | Holds. The outage of the store is Tarn's own case: to confirm without the bucket would break promise 116 |
| A listing across a death | Holds, since a client may ask for as long as it likes. Kafka loses the dead broker's share, and Tarn [all groups](listing-groups.md) |
| A member commits for a lost partition | Not impossible: a server knows the assignment. But promise 26 demands Kafka's answer, and Kafka stores it |
| Stray JSON values | Not impossible: the query could fail. It is [a choice](rows-with-errors.md), and its page says so. Stock engines give a short sum with no warning |
| Hidden images; a confirmed change that is undone | [Hold](witnesses.md#what-no-restore-can-do). No copy is left to read |
| The newest segment is lost | Holds only in general. A marker beside each segment would reveal the loss of one object, for twice the PUTs. It would not help a bucket that has lost all its newest objects |
| A hole though nothing was lost | Holds only with the promised second. [A PUT between commit and acknowledgement](bugs/what-no-restore-can-see.md) would close it |

## The second check

The first check refused these. Others then fixed what they could, and a second model, which had written none of it, judged what was left. It ran each scene once, on loopback.

| Scene | Result |
|---|---|
| One node of Kafka 4.4.0. Produce v7 and DeleteTopics v3 arrive after the name has returned, over an old connection and over a new one | Both times it stored the event in the new topic, and then deleted that |
| `bench/resends/run kafka pauses --faults 6 --rate 1000`, librdkafka 2.16 | Two producers with `retries=0` made 4 and 2 copies, in about 120,000 acknowledged events each |
| Spark 4.1.3 with Iceberg 1.12, behind a proxy that puts `cache-enabled=false` in every reply | It still cached. Two statements, one statement with two scans, and two scans of the Java API made the same requests. Metrics reports were not compared |
| The same Spark on Iceberg's own Hadoop catalog | It counted 1 after another writer had committed a second row |
| Google's Protobuf decoder reads `retries = 3` with a schema that reuses the number for `cents` | `cents` is 3 |
| Two brokers of Tarn and librdkafka 2.16. One is paused, and the other killed and started again | The producer wrote to the new process before it asked it for Metadata |
| The tests of all ten on Tarn | Each showed its case, except Spark's, which showed only the later error. Spark's stale answer now has a test, and so have both parts that stay open |

Not run: Kafka for held settings, users, ACLs or records; Confluent's registry, of which the page no longer speaks; Amazon; Trino; Iceberg before 1.11. The prices below were measured or argued by those who tried the fixes.

| Case | Verdict | What is a choice, and the price of the alternative |
|---|---|---|
| A late request deletes something newer | Holds for a new connection: the bytes are a new client's | [Closing idle connections](closing-for-a-late-request.md) when a name returns failed calls of Sarama and kafka-go. librdkafka's calls survived, but 5 of 31 reported that all brokers were down. The bounds of 9 and 10 s are choices too: shorter ones would close more healthy connections |
| A late Produce | Holds for a new connection, and for `acks=0` | Some nameless clients would survive a close, but others would fail or lose a healthy send |
| A restore from an old file | Holds. A released program wrote those bytes, and a guess [swapped two events](bugs/sweep-takes-the-late-claims-of-unfolded-events.md). That both orders leave the same bytes is argued | |
| A put-back with its last segment, when every broker that knew is dead | Holds, and joins the limit of the newest segment | A hole for each stranded or damaged segment would cover some cases, and follow any crash under load |
| The same, when a broker that knows is paused for long | Holds once the three fixes that the judge named [are built](claims-prove-a-loss.md#a-broker-that-speaks-late), which it has not seen. Such a broker looks dead | The bound of 3 s. A longer one would delay every restart at which a broker has died |
| The stand-in store's old volume | Holds for a lone node | Several nodes confirm PUTs while the next one is away. Otherwise one outage would stop two nodes' writes, in a store that is only for tests |
| A reused Protobuf number | Holds | Withholding the name is wrong in neither history, but fails queries of every renamed field |
| [librdkafka repeats at a pause](stand-in-brokers.md) | Holds where the producer has not written on that connection. The check also found a fixable part, a broker that starts after the loss, which was then fixed | A second port for stand-ins, which today's deployments do not open |
| Spark's cache | Holds | A bound below 80 s would fail slow statements sooner, and zero would fail all |
| Lent keys | Not impossible. It is a credential with a stated life | A gateway (commit `a629623c`) ended them in time. It cost a broker about 2 core-seconds a GiB, scans took two to three times as long, and Trino's documented settings stopped working |
| A schema's id confirms a guess | Holds for ids that exist. The guesser has the whole text, and learns no subject | [Hashed ids](bugs/an-id-confirms-a-hidden-schema.md) would hide new schemas. 31 bits collide, and ids would no longer count up |

## A later one

[librdkafka's late look-up](three-broken-promises.md) holds. Its judge, a model that had not written the proof, read the script and ran it on Tarn and on Apache Kafka 4.4.0, with the same result.
The second ListOffsets names no group and is the same bytes as an application's seek to the start, which needs that answer. An error is only retried.

[Quick commits that go with the catalog](../docs/reference/limits/lost-quick-commits-go-with-the-catalog.md) are a choice, which the operator makes with `commit.durability=catalog`. A commit that only the catalog and its coordinator have cannot outlive both.
The alternative is the default, at about ten commits a second for a consumer that waits for each. No second model has judged this one.

## Misfiled

Two were no wrong answers, and are now among those that stop or slow the service. A compacted topic that keeps deleted keys costs only space. A query of a name that never returns fails, and says nothing false.
