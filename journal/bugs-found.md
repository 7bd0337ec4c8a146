# Bugs that the checks found

**Status:** a list, and no decision.

One line for each: what went wrong, what found it, and the test that now fails without the fix.

| Bug | Found by | Test |
|---|---|---|
| A fetch carried offsets above its own high watermark. A consumer that was behind was served from a fresh reading of the catalog, while the end came from a watch that had fallen silent | Simulation, `end-offset`, 1 seed of 240 | `TestAFetchNeverGoesPastTheEndThatItReports` |
| A topic that was refused for its backlog stayed refused after its table had caught up. A checkpoint ended the watch on the backlog, found it short, and left nobody to lift the refusal. Only two idle minutes would have, which a busy neighbour in the lane prevents | Simulation, `recovers`, 1 seed of 630 | `TestATableThatCatchesUpDuringACheckpointIsNoLongerRefused` |
| A broker or compactor exited if one read of the catalog failed just after it had joined. The etcd client retries most failures itself, so this was rare on real processes | Simulation, `no-crash`, 2 seeds of 630 | `TestNodesThatStartWhileReadsFailKeepTrying` |
| A compactor reported a segment as missing that another had folded and swept. It raises that alarm at the second failure, and had counted an outage of the store as the first | Simulation, `no-alarm`, 1 seed of 4,250 | `TestSegmentThatAnotherFoldedAfterAnOutageIsNotReportedMissing` |
| Compactors that were short of CPU did not catch up. A band's weight was what had been folded in 30 s, so a slower round made it look idle; bands then moved, which cancelled the rounds. The catalog's log showed one weight go 8, 0, 13, 6, 0 MB/s, and 9 million rows were encoded for a backlog of 7.5. A band that is behind can now only get heavier | `tarn chaos` on race-detector nodes, `recovers`, seed 109 | `TestSlowRoundDoesNotMakeItsBandLookIdleAndMove` |
| With that fixed, the same run still showed no progress for 90 s. Every batch of a backlog began at once on about four cores, so rounds took 100 s, and one round's files had waited so long that the sweep's horizon refused them. A round now starts with two batches, and widens while they are quick | The same | `TestStarvedCompactorFinishesTheOldestFilesFirst` |
| After a topic was deleted and made again, a broker that had not yet heard gave the old topic's end for the new one: it read the lane afresh, but not the topics | `tarn chaos`, `fresh-topic`, seed 115 | `TestEndOffsetIsNeverThatOfADeletedTopicOfItsName` |
| A compactor that took over a table during catch-up committed 1 s after the last commit, not 3 s. It judged that commit's age by the snapshot's date, which follows the events. It now goes by the catalog's revision of 3 s ago | Reading the code | `TestTakeoverDuringCatchUpWaitsThreeSeconds` |
| A Protobuf descriptor with an extension of nothing made the registry's request panic | Fuzzing, after a minute | `FuzzAnyTwoTextsCanBeCompared`, with the input in its `testdata/` |
| An emptied bucket stayed larger than it need be for a quarter of an hour. The last three backups had been taken during a backlog, and held its entries. They are now taken anew once a cluster is quiet | `make test`, on an overloaded machine | `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty`, when there is such a backlog |
| Clients stayed at a broker for five minutes after their lane had been routed elsewhere, so a hot broker stayed hot and moved lanes had two writers. Slow, never wrong: see [moving-clients.md](moving-clients.md) | 200 brokers at 1.5M events/s, their metrics | `TestAClientIsToldOnceThatItsLaneHasMoved` |
| An acknowledged group commit was replaced by an older one. That had waited in a connection which a stalling broker accepted late, and so took for new: see [group-fencing.md](group-fencing.md#wrong-guesses) | Reading the fence while reviewing a test, and then a script of pauses. Random faults never hit it | `TestStutteringCoordinatorCannotOverwriteNewerOffsets` |
| A healthy catalog warned if founding it took over 3 s, as it does when members start apart or the machine is busy. That wait is now a warning only after 30 s more | `TestAHealthyClusterAndACleanStopLogNoWarning`, at a load average of 150 | `TestMembersThatFirstStartSecondsApartAreNoCauseForAWarning` |

## In the checker

- On a busy machine a run of three seconds could end before the probe had left its first gap, so `TestARunCatchesABrokerThatLies` failed
  once. The probe now finishes its first round even if the traffic has ended.
- It waited for ever for a table to "catch up" with events that had all expired. The simulation's retention of seconds showed that.
- The cure for that took any earliest offset as read, even one beyond the partition's end, and so excused events that were written later.
  Reading showed it. `TestAnEarliestOffsetBeyondTheEndIsNotExpiry`
- `true-answer` and `sql` would have missed an acknowledged event whose offset went to another, and `no-crash` a panic that a node
  survived. Reading showed both. `TestAFalseAnswerToASingleAttemptIsCaught`, `TestAnOffsetThatIsAcknowledgedTwiceIsCaught`,
  `TestACrashIsFoundInALog`
- It did not catch a sweep with no grace period in 150 seeds, because it reads each snapshot at once and each file only once.
  The simulation now keeps every snapshot that it is given for the whole grace period, and the planted bug was caught by seed 22.
- Nor did 150 seeds catch retention by a wrong clock: with a retention of 8 s, early is hard to tell from due, and few clocks were
  wrong by the default's week. With a retention of an hour and larger errors, seed 47 did.

## By reading

Each was then shown by the test that is named, which failed before the fix.

- **A scrape of a node that was still starting panicked** in its handler, and got no answer. `tarn_node_ready` called a check that the node
  had not yet set. `TestANodeThatIsStartingCanBeScraped`.
- **A new topic could be unwritable for ever.** The sweep deleted the checkpoint object of a lane with no topics. If the lane still had
  free slots, its checkpoint key stayed, and the next small topic was put there. Deleting a topic and creating it again was enough.
  Such a lane is now closed. `TestNewTopicNeverGetsALaneWhoseCheckpointWasSwept`.
- **A broker cut off from the catalog told consumers that there was nothing new**, for as long as the fault lasted. It now answers
  with an error that sends them to look for another. `TestABrokerThatIsCutOffDoesNotKeepAConsumerWaiting`.
- **That broker also kept naming itself in Metadata**, so a client with no other connection was sent back to it. After five seconds
  it now leaves itself out. The price: after an outage of the whole catalog, some lanes have two writers until clients next
  ask. `TestBrokerThatStaysCutOffSendsClientsToOthers`.
- **A Protobuf value could be typed as the wrong message.** A map takes a number among the nested messages, and printing a descriptor
  moved it to the front. The order is now kept. Source that a client has printed may have lost it already, so messages nested beside
  a map get no columns. `TestNestedMessagesKeepTheirNumbersBesideAMap`, `TestMessageNestedBesideAMapIsKeptWhole`.
- **Two legal batches could spoil a lane for ever.** Millions of empty records, by turns without a timestamp, each took a batch header
  in the block. That outgrew what an entry may name, so the entry was committed and could never be decoded. A batch now has at most
  2²⁰ records. `TestBatchesThatSwellInABlockCannotSpoilALane`.
- **A new consumer could be given a deleted namesake's events**, by a broker that had not yet heard of the new topic. A Fetch by name
  that does not carry on from the last reply now reads the topics afresh. `TestNewConsumerNeverGetsEventsOfADeletedTopicOfItsName`.
- **So could its earliest offset**, if the broker failed to read the topics and the catalog came back just after. A consumer would
  have skipped the new topic's first events. `TestEarliestOffsetIsNeverThatOfADeletedTopicOfItsName`.
- **The stand-in store confirmed a repeated DELETE without a sync**, since the first attempt had already removed the file.
  `TestDeleteThatIsSentAgainStillSyncsTheFolder`.
- **A paced replay could fall behind for ever**, beside two others in its lane, or with large `fetch.min.bytes` or small fetches.
  See [pacing-replay.md](pacing-replay.md). `TestEveryReplayGainsOnItsLane`.
- **A tiny JSON number was typed as the integer 0**, and 0.99999999999999999999e0 as 1, because its double was asked whether it is whole.
  The event's bytes were kept. `FuzzJSON` found it. `TestANumberThatOnlyRoundsToAnIntegerIsNotOne`.
- **An old commit could create a deleted group again, or replace a newer offset if a proxy had held its connection back.** See
  [group-fencing.md](group-fencing.md). `TestOldCommitCannotReviveADeletedGroupOrOverwriteItsNextLife`; its second test went with [that fence](stale-requests.md).
- **A broker or a compactor that could read the store but not write it kept its work for ever.** See [leaving-the-routing.md](leaving-the-routing.md).
  `TestABrokerThatAloneCannotWriteLeavesUntilItCan`, `TestCompactorThatLosesCatalogOrStoreIsReplaced`. The fault `no-uploads` then showed that small writes which
  succeeded still hid large ones that hung. `TestSmallWritesThatSucceedDoNotHideLargeOnesThatHang`.
- **`tarn user rescue` ignored `--cluster`**, and went to whichever catalog the variables or defaults named. `tarn backup` lacked the flag.
  `TestBackupAndRescueGoToTheClusterThatIsNamed`.
- In a test: with the horizon's guard removed, `TestBrokerPausedAcrossASweepCannotCommitWhatWasSwept` still passed one run of two. It
  never saw whether the commit that it had held back was judged. It now sends that commit itself, and failed three runs of three.
- In a test: `TestCheckNamesWhatWasDamagedAndFails` once found no damage. Most likely a slow PUT, whose hedge had won, landed after the forgery and mended it:
  delaying that PUT gave the same failure four times in four, though 504 ordinary runs did not. The test now damages again, but only if it finds the object whole.

## By attacking a secured cluster

| Bug | Who could | Test |
|---|---|---|
| A Protobuf schema of 60 kB, with an option nested 20,000 deep, took a broker from 0.65 to 1.6 GB. As a descriptor, 9,000 deep allocated 7.5 GiB in 85 s. The first fix bounded only the source and the descriptor's own messages, and the test's last case showed that | Whoever may read one topic | `TestDeepProtobufIsRefusedBeforeItTakesMemory` |
| Importing a schema with the id 2³¹−1 used up the ids of all subjects, for good | The owner of one topic | `TestATopicsACLsGuardItsSchemas` |
| A fetch session kept up to 100,000 made-up names of 32 KiB, outside every budget, and repeated them in each reply | A user with no rights | `TestSessionCannotHoardPartitionsThatItCannotRead` |
| FindCoordinator, and the requests that change topics, read the catalog for each name before they checked the right | A user with no rights | `TestForbiddenGroupsAndTopicsCostTheCatalogNothing` |
| A request of 4 MiB could list four million empty names, and each got an answer. Three at a time took a broker from 0.07 to 1.2 GB, and then to 1.8 | A user with no rights | `TestRequestCannotListMillionsOfEmptyNames` |
| The catalog's peer port kept a caller that trickled its handshake, because etcd's listener sets a new deadline at each read. Neither port had a bound on connections | A stranger | `TestUnauthenticatedClientsNeitherFillNorHoldTheCatalogsPorts` |
| Only Go's own bounds held for a Kafka handshake: 64 KiB of greeting and 256 KiB of certificates, for each of 2,500 connections from one host | A stranger | `TestAnUnauthenticatedClientsHandshakeIsSmall` |
| A KIP-848 group gave partitions to members who could not be told of them, so nobody read them | Members with different rights | `TestPatternsPartitionsGoOnlyToMembersThatMayDescribeThem` |
| The stand-in store's files, with every event and the backups, were open to all users of the machine | A local user | `TestOtherUsersOfTheMachineCannotReadTheStoresFiles` |
