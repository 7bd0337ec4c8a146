# KafkaJS reported a rewind that was half done (narrowed)

**How it showed.** An independent tester of the clients found it. With the store paused for 7 s, `admin.setOffsets` resolved with 26 or 5 of 60 partitions rewound, and a consumer that sought in 60 partitions lost one seek.
A SIGTERM to the coordinator did the first too.

**Cause.** KafkaJS commits each seek by itself, and each [waits for the bucket](commits-lost-with-the-catalog.md), so 60 take 20 s. After 5 s without the bucket a commit failed, and its member was taken out of the group.
The next partition's commit was then refused, and KafkaJS never repeats one. `setOffsets` stops its consumer after 5 s, and resolves whether the commits have ended or failed.

**Fix.** A KafkaJS member's commit waits for 25 s, of the 30 that it allows a request. `TestKafkaJSsSeekOutlastsAShortAbsenceOfTheBucket` shows it. With the pause of 7 s, the stock client then rewound all 60 partitions, in both ways.

**Cost.** While the bucket is away, such a member's heartbeats wait so long too. So can a rebalance of its group.

## A timeout under 25 s

**How it showed.** An independent tester of that fix found it. A consumer with a `requestTimeout` of 10 or 15 s sought while the store was paused for 24 s, and went on from its old place without a word, eight times of eight.

**Cause.** The client gave up on the commit, and dropped the seek. The commit was then confirmed, so the member stayed in its generation, and its next commit undid the seek.

**Fix.** If a KafkaJS member's commit is confirmed after more than 5 s, its group is asked to join again, and the member then goes by what is stored. Until it has joined its commits are taken, so a client that did wait finishes its rewind.
`TestKafkaJSJoinsAgainAfterASeekThatIsConfirmedLate`, in `test/sim`, shows both.

**Cost.** One rebalance after such a wait, as there was before the 25 s. A timeout under 5 s can still lose a seek in this way.
Another tester found that with any timeout shorter than the outage, a rewind of several partitions loses some: 6 of 12 were rewound, against 4 before the fix. `TestKafkaJSsSeekIsAnsweredWithinAShortTimeoutThoughTheStoreIsAway` shows the wait that causes it, and is expected to fail.

## A coordinator that stops or is drained

**Fix.** A connection is in a rewind while a KafkaJS member's commit on it waits for the bucket, and for a second afterwards (`api/kafka/rewind.go`). A stopping broker stays in the routing until no connection is.
A drained one leaves such a connection open, and goes on serving the group while the seeks keep coming (`staysForRewind`). That is safe, since every write of a group is a compare-and-swap. Both last 20 s at most.

**Tests.** `TestAStoppingCoordinatorLetsKafkaJSFinishItsRewind` and `TestADrainedCoordinatorLetsKafkaJSFinishItsRewind`, in `test/sim`, play its requests.
The stock client rewound 60 of 60 partitions through a SIGTERM and through a drain, by `setOffsets` and by `seek`, in one run each.

**Cost.** A stop can take 20 s longer. A new KafkaJS group's first commits wait for the bucket too, so they count as a rewind.

## A lag monitor during a drain

**How it showed.** An independent tester of that fix found it. With a lag monitor running, `setOffsets` resolved with 20 of 60 partitions unchanged, in two runs of two. A SIGTERM with the same monitor left none.

**Cause.** The monitor asks the next coordinator, which took the group even for a read. The drained broker's next write then failed.

**Fix.** For 20 s after a drain, a group whose head still names the drained broker is not taken for a read. The next coordinator reads it from the catalog, answers, and forgets it (`leavesForRewind`).
That read begins after the request came, so it has every commit that was confirmed before. Holding the request back until the rewind is over would have stalled every monitor in every drain.

**Test.** `TestKafkaJSsRewindOutlastsADrainThoughItsOffsetsAreRead`, in `test/sim`.

**Cost.** Until a member turns up at the next coordinator, and for 20 s at most, each such request reads the whole group from the catalog. It does not start the sessions of members that are gone.

## Still open

After 25 s without the bucket it happens as before (`TestKafkaJSsSeekOutlastsALongAbsenceOfTheBucket`, expected to fail). So it does if the rewind needs over 20 s more
(`TestKafkaJSsLongRewindOutlastsItsCoordinatorsStop`, likewise): a service manager kills a broker after 30 s. A coordinator that is killed or avoided for being slow waits for nobody.
`TestKafkaJSsRewindOutlastsItsCoordinatorsDeath` shows the first, and is expected to fail.
A drained one loses the group early if one seek takes over 2 s, or if another member, or a client that changes offsets, turns to the next coordinator.
`TestKafkaJSsRewindOutlastsADrainThoughAnotherMemberJoins` shows that, and is expected to fail. The next coordinator cannot tell whether a rewind is under way, so it would have to hold back the members of every group in every drain. That was not built.
Confirming the commit without the bucket could make the group skip events after a restore. Leaving the member in its group would let its next commit undo the failed seek.

## A pause of the whole catalog (narrowed)

**How it showed.** Independent testing of the clients found it. With a lag monitor running and the catalog paused for 7 s, `setOffsets` resolved with most of 300 partitions unchanged.

**Causes.** The monitor's failed read dropped the group, and failed the seek in its batch. Another broker took the group while the leases were coming back.
Or a heartbeat that had waited behind the seek was told to join again, which KafkaJS does at once, beside its own run of seeks.

**Fix.** A commit that continues a run is decided again for 25 s, and at its own broker, whatever the routing says (`doSeek`). Each decision checks its age and generation anew. A heartbeat that waited behind it is not told to join.

**Tests.** `TestTheNextSeekOfARunOutlastsAStallOfTheCatalog` and `TestAHeartbeatThatWaitedBehindALateSeekDoesNotEndKafkaJSsRewind`. In the script that found it, 5 of 42 rewinds were half done, against 12 of 28 before.

**Cost.** Such a member stays up to 25 s at a broker that is cut off, and hears of a rebalance one heartbeat later.

**Still open.** Those five met no refusal of a commit. In the one such run that was traced, the broker closed the connection, as it does when another's lease outlives its own and it has [been away](../stale-requests.md). Sparing it would let a seek that its client gave up on undo a later commit.

## Why a lost coordinator cannot be mended

KafkaJS 2.2.4 takes a seek off its list before it sends it (`consumerGroup.js`, `seekOffsets`). A closed connection ends that fetch without an error, the first fetch to end stops the consumer, and `stop` swallows every failure.
So `setOffsets` resolves whatever any broker says next, and no broker has seen the remaining offsets. A long outage of the store is the same once the client's own timeout has passed.
Before that a broker could only confirm the seek without the bucket, and a restore would then make the group skip events.
