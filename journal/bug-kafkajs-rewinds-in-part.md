# KafkaJS reported a rewind that was half done (narrowed)

**How it showed.** An independent tester of the clients found it. With the store paused for 7 s, `admin.setOffsets` resolved with 26 or 5 of 60 partitions rewound, and a consumer that sought in 60 partitions lost one seek.
A SIGTERM to the coordinator did the first too.

**Cause.** KafkaJS commits each seek by itself, and each [waits for the bucket](bug-commits-lost-with-the-catalog.md), so 60 take 20 s. After 5 s without the bucket a commit failed, and its member was taken out of the group.
The next partition's commit was then refused, and KafkaJS never repeats one. `setOffsets` stops its consumer after 5 s, and resolves whether the commits have ended or failed.

**Fix.** A KafkaJS member's commit waits for 25 s, of the 30 that it allows a request. `TestKafkaJSsSeekOutlastsAShortAbsenceOfTheBucket` shows it. With the pause of 7 s, the stock client then rewound all 60 partitions, in both ways.

**Cost.** While the bucket is away, such a member's heartbeats wait so long too. So can a rebalance of its group.

**Still open.** After 25 s it happens as before (`TestKafkaJSsSeekOutlastsALongAbsenceOfTheBucket`, expected to fail), and so it does when the coordinator stops or is drained in the middle.
Confirming the commit without the bucket could make the group skip events after a restore. Leaving the member in its group would let its next commit undo the failed seek.
A stopping coordinator could keep such a group for as long as the seeks keep coming. That was not built.
