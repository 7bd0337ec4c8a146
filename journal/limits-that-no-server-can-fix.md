# Which known issues are limits

**The problem.** The list of losses and wrong answers mixed bugs with cases that were said to have no fix. Readers could not tell which would ever go, and each attempt at the second kind added a special case.
But "no server can fix it" is also the cheapest way to shorten a list.

| Option | Verdict |
|---|---|
| Keep one list | It never ends, and hides the bugs that can be fixed |
| Move all that were called unfixable or misfiled | Eleven of them seem to have a fix, or a part that has one. See below |
| **Move only what passes an independent check** | Chosen. Twelve are now [limits](../docs/reference/limits.md) |

**The check is model-made.** A language model that had written neither the code nor the proofs read each issue, its test and its argument, and looked for a fix once more. No person has reviewed it, and no proof is formal.

**The rule.** A case is a limit if every answer breaks some promise. Mostly two histories give the server the same bytes, and demand different answers. If a file names any part that looks fixable, the whole file stays a known issue.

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

**Only read, or taken from earlier entries:** that stock KafkaJS and librdkafka send the requests of the first two rows; all that is said of librdkafka at a pause or before 1.6, of Confluent's registry, of Spark and of Amazon;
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
| A hole though nothing was lost | Holds only with the promised second. [A PUT between commit and acknowledgement](bug-what-no-restore-can-see.md) would close it |

## Still known issues

Two of these fixes have since been built: [for a stalled commit](commits-compare-the-rights.md), and [for late requests](closing-for-a-late-request.md), where it failed.

| Case | Why the proof fails |
|---|---|
| A late request deletes something newer; a late Produce lands in a newer topic | Kafka does the same. But in both tests the connection is older than the new topic, which a broker knows. It could close such connections when the name returns, and most clients reconnect unseen. Only a connection that is held back whole is beyond it |
| librdkafka repeats at a pause | [Stand-ins](bug-librdkafka-repeats-at-a-pause.md) cure it where they are shown, and some of the gaps are Tarn's own. Kafka was not run |
| librdkafka before 1.6 is reordered | [One answer ended it](bug-librdkafka-uncounted-retries.md), at the price of loud failures. Tarn also moves partitions in plain use. Kafka was not run |
| A put-back with its last segment | A broker that lives through it knows better |
| The stand-in store accepts an old volume | The proof is for a lone node. Its peers could remember its count of PUTs, and a node that cannot keep that file could refuse to start |
| Lent keys outlive a revocation | Remote signing would check each read, for the engines that have it |
| A stalled commit outlasts a revocation | The commit could compare the revision of the rights |
| A schema's id confirms a guess | A user who can see no subject with that schema could be given a new id |
| A reused Protobuf number | The proof holds where no version between was registered. The bound of a thousand versions is Tarn's own |
| Spark's cache | Likely a limit for `tables`. But the bound of 18,000 files is Tarn's own, its test shows only the error that `live` gives, and Spark was not run |

## Misfiled

Two were no wrong answers, and are now among those that stop or slow the service. A compacted topic that keeps deleted keys costs only space. A query of a name that never returns fails, and says nothing false.
