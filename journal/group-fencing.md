# Stopping a paused coordinator from overwriting newer offsets

**Status:** partly. Comparing the head stands. [stale-requests](stale-requests.md) replaced the marks and challenges on connections.

## The problem

Any broker may believe that it coordinates a group, and one may be paused anywhere. Comparing the generation is not
enough. A group keeps its generation when it moves, since we do not want a rebalance for that, and commits from outside
any generation have none. An old commit can be in three places:

1. on its way to the catalog;
2. in the broker's memory, about to be decided from an old state;
3. unread in a socket, to be decided later from a state that is perfectly fresh.

## Options

| Option | Stops | Why not, or what it costs |
|---|---|---|
| Compare the generation only | none of them, within a generation | |
| Refuse an offset lower than the stored one | all | Breaks resets and rewinds, which are commits too |
| Compare and rewrite one head in every write; never retry | 1, 2 | One more small key in a write |
| The same, and refuse connections older than another coordinator's last write | all | A reconnect when a group moves, and one small read by a broker when brokers come or go, or it has refused a connection (until 931e730, every 400 ms) |

We use the last. The first two were ruled out by reasoning and not built. A Kafka request carries no time and no sequence
number, so the age of its connection is all that bounds its own.

## Evidence

Each guard was taken out in turn. These tests then fail:

| Without | Fails |
|---|---|
| the comparison of the head | seven, among them `TestTwoCoordinatorsNeverHandOutOneGenerationTwice` |
| the connection's age | `TestCoordinatorPausedBeforeItReadsRequests…`, and on real processes `TestPausedCoordinatorCannotOverwriteNewerOffsets` |
| waiting until queued connections are accepted | `TestStutteringCoordinatorCannotOverwriteNewerOffsets` |
| rewriting the head for a commit that changes nothing | `TestCommitThatLandsLateCannotUndoALaterOne` |
| comparing the head before answering a read | `TestDeposedCoordinatorGivesNoStaleOffset` |
| comparing the topics' deletions | `TestOffsetsBelongToOneLifeOfATopic` |
| comparing the groups' deletions | `TestStalledCreationCannotReviveADeletedGroup` |
| the grave's owner | `TestOldCommitCannotReviveADeletedGroupOrOverwriteItsNextLife` |
| asking that the client has waited | `TestCommitThatAProxyHeldBackCannotOverwriteNewerOffsets` |
| reading the brokers before taking a group | `TestBrokerWithStaleRoutesDoesNotTakeAGroupFromALiveOne` |

## A deleted group

Deleting a group forgot who had last written for it. An old commit from outside any generation then created it again: the test read 5 where it
wanted no offset.

| Option | Why not |
|---|---|
| Take the last deletion of any group as the fence of every new one | Each deletion would cost every new group a reconnect, and a steady flow of them would let none begin |
| Keep the head as a tombstone | One key for every console consumer that ever ran, or else a clock to say when to forget |
| **4,096 graves, shared by the names' hashes** | Chosen, and the only one built. A name that has lost its grave to another uses the grave's revision, which is later and so safe |

## A connection that is held back

A proxy, the network or a full queue can keep a connection from the broker for any time, and only a wait of 400 ms covered that. On real processes, commits
of 5 and 6 that arrived on a late connection replaced 101.

The mark is taken before the broker writes its first byte. So whatever a client sends *after it has read a reply* is younger than the mark, with no clock involved.
Clients that wait for `ApiVersions`, TLS or SASL were therefore never in danger, which we had not seen. For the others, a commit that opens a fresh connection and one that opens
a connection from an hour ago are the same bytes. No rule can take one and refuse the other.

| For a commit that the client sent without having waited | Why not |
|---|---|
| Take it, after a longer wait | Still a clock |
| Refuse it and close the connection, as for an old one | The client's next connection begins the same way, for ever |
| Take it unless the client has closed the connection | A client that has died closes nothing |
| **If the group has ever moved, refuse it with an error that is retried on the same connection** | Chosen, and the only one built. It costs such a client one round trip |

Our own tests opened with bare commits, and now ask twice as clients do.

## Requests that arrive one by one

At first a client counted as having waited once a request of its began to arrive when all before it were answered. But a network can deliver old requests like that. On real processes,
a heartbeat and commits of 5, 6 and 7, each sent after the reply before it, replaced 101. And an opening `DeleteGroups` was let through by choice, since KafkaJS gives up at the error; it deleted 101.

| For a client that has neither logged in nor opened with `ApiVersions` | Why not |
|---|---|
| Take a commit if it only moves offsets forward | A held commit then undoes a rewind, and events are skipped |
| Raise the generation when a group moves | A rebalance at every failover, and nothing for commits from outside a generation |
| Take only a request that repeats a refused one | Sarama, by our reading, follows a refusal with newer offsets, and would never get through |
| **Take one that repeats a refused one, or the fourth in a row** | Chosen, and the only one built |

`DeleteGroups` now gets the same challenge, unless the group has been idle for 15 minutes, about as long as Linux resends a segment. That is a clock, and it is there only so that KafkaJS can delete old groups.

## What is left

That a client has waited is provable only under TLS or SCRAM, where it must answer a nonce. No Kafka request echoes anything of an earlier reply on its connection. So the same commit
twice, delivered on either side of our refusal, looks like a client that asks again. A proxy that keeps a request and passes it on over a new connection looks like a new client.

Apache Kafka has all of these, by our reading of its protocol; we did not run them there. It keeps a generation when a coordinator moves and checks nothing else, so it takes a late commit whenever
the broker that reads it is the coordinator.

## Wrong guesses

- A connection's age is the revision that the broker knew when it accepted it, and the kernel queues connections while a broker is
  paused. We held each new revision back for 400 ms, "so that the queue is empty by then", which made safety rest on a clock. A broker
  that ran for 2 ms in every 450, with 4,000 connections queued, let an old commit replace a newer one in six runs of six. Since 7431a99 it
  connects to its own port, and uses the revision only once it has accepted that connection, which is behind all the others.
- The first test of stale routes passed without the guard that it was written for, probably because the brokers' periodic
  reads mended their routes in time. With routes that change only on request, it found a real fault: `FindCoordinator` went
  on naming a broker that answered `NOT_COORDINATOR`. It now reads the list of brokers too.
- In the incremental protocol we remembered a member's previous epoch. A property test lost two replies in a row and had the
  member fenced for nothing. We now remember the epoch that the member last used.
- Under the race detector, Go 1.26 crashed in `testing/synctest` with a thousand groups. The crashes stopped once no goroutine
  waited on a timer that had already expired; a bubble's timers share one race context.
