# R2. Tests that failed now and then

Each was seen in a whole run of the tests. [R1](r1-nearly-full-for-ever.md) and [K6](k6-warnings-when-healthy.md) have pages of their own.

| Test | Cause | Fix |
|---|---|---|
| franz-go's `Test848RegexBrokerResolves`, once: "did not consume from" | The test's own. It polls until it has seen two topics, and counted `__consumer_offsets`, which its pattern also matches | [A patch](../../test/clients/testdata/franz-go-count-wanted-topics.patch) makes it count only the two that it then checks |
| `TestTheDemoGivesItsTourAndRunsUntilInterrupted`, once: "broker-1 is still running" | Most likely the test's own; it was not reproduced. The demo waits for every node to exit. The test asked only whether the id was in use, and a busy machine goes through its 32,768 ids, which threads share, in minutes | It also compares the command line |
| `TestANearlyFullCatalogTakesWritesAgainThoughNobodyWrites`, once, with the race detector on full cores | The test's own. It deleted 10,000 keys in one commit, which has two seconds | It sets its scene inside the server, a hundred keys at a time |
| `TestNoFlippedBitChangesADatabaseUnnoticed`, once | [Tarn's](catalog-lost-position.md) | |
| `TestADrainedBrokerGetsNoWorkUntilItIsUndrained`, once | Tarn's: a broker that was back in the routing dismissed its new clients | `TestClientsAreDismissedOnlyWhileTheBrokerIsOutOfTheRouting` |

**Cost.** None: Tarn's own two have their pages, and the rest changed only tests.

## Creating a test's topics

Twice, on a machine with several times more work than cores, a test failed as it set its scene: `CreateTopics` said `REQUEST_TIMED_OUT`. A broker gives each topic 8 s for a read and a commit
of the catalog, and that answer means that the topic may be there or not. `harness.CreateTopic` and `tarn load` took it for a refusal. They now ask again, and only then accept that the topic exists.
`TestALargeClustersPagesStaySmall` makes 120 in one request, and once got `TOPIC_ALREADY_EXISTS` on such a machine, as a client does that sends a request again. It now accepts that too.

Two tests met the same with deletions, on a machine with over ten times more work than cores. Each was told that what it deleted was not there, as a repeat is once an attempt that timed out has taken effect.
`TestDeletingGoesOnInAFullCatalog` now sees that its group is there, and then takes that answer if its offsets are gone. The long test of `test/upkeep` that deletes all topics takes it too, and then sees that none is left.

## The turn of the hour

Files of different hours are never merged. To find the tests that forget this, the packages that fold were run on a build whose "hour" turns every three seconds in a cluster's first half minute. Three tests failed.

| Test | Fails at a real turn | Fix |
|---|---|---|
| `TestEnginesReadTypedValuesAcrossASchemaChangeAndAMerge` | Between its two versions, which must end up in one file | `harness.StayInOneHour` |
| `TestAtLevelOneABackupFromBeforeAMergeAndASweepIsRolledForward` | After its first file, which must be merged away | The same |
| `TestQueriesAndStreamsDoNotNoticeMerges` | No: one turn leaves two of its three files together | |

The second was also started twice just before a real turn: it failed both times without the fix, and passed both times with it. Two such starts of the first missed its few seconds.

## A registration on moto

`TestASchemaEvolvesAndIsDeletedWhileTrafficFlows` once passed the 5 s that franz-go gives a registry. With 16 busy loops on its two cores it did so in four runs of six, on that day's code and on later code.

The cause is moto's speed. The test sends it 30 to 140 requests a second, each of which costs it 6 ms, in one thread. With a ninth of a core they queue, and each PUT or LIST took 1 to 2.6 s, where
the catalog took milliseconds. A registration waits for the transcript: for the step that is under way, and then for a PUT and a LIST of its own. Nodes that lose patience with the holder of the turn
add to the queue, and one's image can lose to another's older one, which costs a further step. Nothing was stuck.

`make test-outside` now runs `test/schemas` on gofakes3, like the other packages that outran moto. The test and its limits are unchanged. Beside the same 16 loops it passed five times of five, and no change
to the registry took more than half a second.

## Registering a run's schemas

`TestAfterLoadAndFaultsTheBucketIsTheTableFilesAndThenNothingOnceTheTopicsAreDeleted` once failed before its load began: a registration had waited for the transcript in vain. With 60 busy loops on its one core it did so again.
The transcript had not stood still. The bucket got about an image a second, and the cursor was 5 to 10 s behind. But `tarn load` registers 16 schemas at once, and the registry takes two at a time from one sender.
So a try can spend most of its 10 s behind the others, and there were only four.

It now registers two at a time, so a try does not count its own queue: `TestSetUpSendsNoMoreSchemasAtOnceThanTheRegistryTakes`. There are still four tries, so a registry that stalls for about 40 s still ends the run:
`TestSetUpGivesUpOnARegistryAfterFourTimeouts`. A first fix asked again for five minutes, and an independent tester pointed out that it would hide such a stall.
With that one, beside the same loops, the load got past its schemas and ran into its client's timeout as it created topics. That is unchanged, and the present fix was not tried beside those loops.

## The largest commit

`TestEtcdKeepsTheContract/LimitsAreExact` failed once, with the race detector on a machine with over ten times more work than cores: its commit of 1 MiB took more than the 2 s that a commit has.
It now sends the two commits that just fit again after that timeout. A refusal still fails it at once.

## A reader whose broker leaves

`TestNoBrokerLeavesWhenTheStoreIsDownForAll` failed once as it read its topic back, just when a broker was avoided for being slow. franz-go took a new connection that was closed for a missing password.
That the broker had dismissed it is the likely cause. The verdict came 3 s after the store had returned, and that is [a bug of the system](a-broker-is-avoided-when-the-store-returns.md).
For a while the harness's reader tried again, which hid it. That is undone.

## The witness of `fresh-topic`

It is the first thing in `test/promises` to fail on a starved machine: in four runs of its tests, with the race detector and many times more work than cores. Each request of its round waits for the transcript,
it gives up on one after 3 s, and four whole rounds must succeed once the faults have ended. On two shared cores those requests took 0.2 to 2.2 s, and the test passed. No stall was found. It is unchanged.

It later failed once more, in `TestARollingUpgradeWithARollbackAndKillsFailsNoProduce`, and that could not be made to happen again. On one core beside 4 and 10 busy loops the test passed, with 0.6 and 0.4 of a core for all its processes.
Beside 28, with 0.2, it failed before the witnesses' last rounds: tables did not catch up in time, and loading them timed out. No event was lost or refused, and no answer was wrong. The cause of the one failure is unproven.

## KafkaJS's long waits

`TestClientsCarryOnThroughAKilledBroker/kafkajs` takes a minute and a half, and nothing hangs in it. Its producer has one `send` for each of 60 partitions, and KafkaJS sends them one at a time to
[its one leader](k1-false-retries.md). Each waits for a flush and the store, so a wait for the producer is about 100 acknowledgements in a row: 35 to 37 s of the 120 allowed.
The consumer retries its dead coordinator on its own timers, for 50 to 57 s. Both are timers and not work: the test took 92 to 95 s in three runs on a machine that was well overloaded. It is unchanged.

The 120 s are for each wait, not for the whole test. Since [orphaned groups are loaded](orphaned-group-waits-a-session.md), the longest wait was 50 s, with the race detector on an overloaded machine.
The nearer limit is KafkaJS's own: a `send` waits at most 65 s for its turn, here behind 59 others. So the test fails if acknowledgements take 1.1 s on average, three times the usual.
That happened in one run of three with the race detector and thirteen runnable threads to a core.

**An attack that never began.** `TestAQuotaHoldsAClientThatIgnoresItAndOutlivesARestart` failed once at a load of 200, with nobody throttled and a broker of 237 MiB. The attacker compressed its batch within the attack's 15 s,
which takes 2.6 s of a core with the race detector. That is the likely cause; it was not made to happen again. The batch is now made before the clock starts, so the attack lasts its whole time.

## A revision that another case took

`TestEtcdKeepsTheContract/AWatchMissesNothingAfterItsRevision` once saw its deletion a revision later than it expected. All cases shared one server, in random order, and revisions are the server's.
An earlier case can write after its end, by a commit that timed out or a lease that runs out; which it was is not known. Each case now has its own server, and asserts what it did before.

## Seconds of work on one thread

`make test-virtual` gives each test one thread and the race detector. Two tests that need seconds of a core failed there on a machine with over five times more work than cores.
Both failed in the same way when their process was held to a small share of a core, and pass at that share now. The tests themselves were wrong, and no node of Tarn runs in the first. Rates, seeds and checks are as they were; the timing has changed as follows, and an independent reader judged each as strict as before.

| Test | Cause | Fix |
|---|---|---|
| `TestARunCatchesABrokerThatLies`, at 8% of a core | Its five runs shared the thread, so no round of probes got its answers in time | They take turns, as do those of the two other tests of that package that made several at once |
| `TestBatchesAreChargedWhatTheySwellTo`, at 4% | The minute that keeps a broken test from hanging ran from the dial. Making the batches and the wait for the log had used it up before the reply was due | The wait for the reply has its own minute, like the wait for the log |

## A deletion that waits for the transcript

`TestBucketEndsUpWithOnlyWhatIsNamed` failed once on that machine, with the race detector in its nodes. It deletes a topic just after it has restarted a compactor, and was told `REQUEST_TIMED_OUT`.
A broker says so when the catalog or the transcript is late, and the client is to ask again. Which of them it was is not known: the logs show no error, and one node's reads of the catalog took 1.4 s.
Letting the test ask again was undone: an independent reader found that it would hide a transcript that stands still after a compactor's death. So the test is as it was, and that one failure is unexplained.

## An outcome that the contract allows

On that machine a commit of `RacingWritersLoseNoUpdate`, in the catalog's contract, got no answer from etcd within 2 s. `ErrUnknown` is the right answer then, but the test took it for a failure.
It now finds out the outcome, as the contract says, and still fails if a second try gets no answer. Each writer has its own letter, and checks at every read that exactly its confirmed writes are there.
