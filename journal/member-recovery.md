# A restarting catalog member takes a copy before it starts

**Status:** partly. The argument stands, but a member with a sound disk no longer takes a whole copy ([restarts-without-a-copy](restarts-without-a-copy.md)).

## The problem

Raft counts on a member to remember its votes and the entries that it acknowledged. One whose disk was wiped or put back does not, and etcd lets
it vote all the same. `TestWithoutRecoveryAnOldDiskLosesAnAcknowledgedWrite` shows it on real processes: A and B commit while C lags, B's disk
goes back, A is down; B and C elect a leader, and the write is gone. An old disk is whole and consistent, so nothing local can detect it. Every restart is a suspect.

## Options

Only the last was built. The others were ruled out by reading etcd, not by measuring.

1. **Remove the member and add it as a learner**, as etcd's manual says. A voter cannot be demoted, so each restart would take a new identity, a whole
   database and three changes of membership, and the process can die between any two. It also has nothing to offer when there is no quorum.
2. **Start at once, but hold back votes** until caught up. etcd has no switch for that, so it means filtering its peer protocol. And a leader that remembers
   how far the member had got makes it panic with `tocommit out of range`.
3. **Catch up before etcd starts.** Build the member's folder from another's database, under the same identity. There is no change of membership, and
   empty, old, damaged and good disks all take one path, which every restart therefore tests.

## Why it is safe

**With a leader elsewhere**, the donor commits a barrier first. The member is not running, so a majority without it stores the barrier and all before it.
Every later quorum meets that majority, which refuses older terms and shorter logs, so no forgotten acknowledgement or vote for a later term can matter. A forgotten
vote in the barrier's term or before could still make two leaders of one term. So the copy is written with that term, and with its vote already spent.

**With no leader**, each committed entry is still on some disk, if only a minority have failed, and then the freshest log has it. The member hears from all, takes
the freshest log and the highest term, and spends its vote likewise. Since nobody starts with less than the freshest log, no election needs to be rigged.

In both cases the result holds however long the process then pauses, because it has promised nothing since. That is why the members need no agreement among themselves about who recovers when.

**Founding** takes two rounds. With one, "A has begun, B and C are empty" could be a new catalog or two wiped disks. etcd derives its cluster id from the addresses and a
token, so the token is drawn at random, and a disk from an earlier catalog at the same addresses is recognised.

## What it costs

`BenchmarkRestart`: a follower is killed and started under 10 MB of writes a second, the catalog's whole budget. The machine was overloaded (load average about 50 on 32 cores).

| Start | Database MB | etcd started after, s | Ready after, s |
|---|---|---|---|
| With a copy | 576 | 4.7 | 9.1 |
| Plain etcd | 657 | 3.8 | 7.8 |
| With a copy | 579 | 6.7 | 12.9 |
| Plain etcd | 625 | 4.2 | 8.9 |

Copies of 473, 661 and 928 MB took 2.0, 3.0 and 6.4 s; the rest is etcd loading its database and catching up. At half that load on a quieter machine, restarts took
from 0.7 s when the database was new to 4.6 s at 289 MB. The worst that we saw was 42 s, at 1.3 GB, while compactions were queueing (see
[lane-commit-shape.md](lane-commit-shape.md)); plain etcd took 20 s at 1.5 GB in the same run.

Sending only the missing entries would save the copy, at the price of a second path that empty disks could not use. At a third or so of the restart, it is not worth that yet. [It was, at the peak](restarts-without-a-copy.md).

The real cost is in availability: two members of three cannot recover without the third. No design avoids that, since the third may hold the only copy of a write.

## One member paused and another restarted

That stops the catalog until the paused member is back: 28 s in an outside test, with two good disks up. We looked for a way to carry on, by argument only.

Say A runs, B is silent and C restarts. Two histories look the same to A and C. In one, C's disk is as it was. In the other, A was cut off for a while,
B and C committed a write, and then C's disk was put back. Going on is right in the first and loses an acknowledged write in the second. Checksums do not help, as an old disk is a sound one.

- **A was the leader, and heard from C until it died.** That rules out the second history only if no election fits between the last heartbeat and the death. That is a lease, so it rests on clocks, and A may have been paused itself.
- **C tells A where its log ends, as it stops.** A's memory is then evidence from outside C's disk, and it is safe, provided that A forgets it as soon as any later process of C
  could have run. But it covers only an orderly stop, which is the one case in which the operator could have looked at B's `/readyz` first. A kill, a crash or damage leaves no such message.
  It would be a third way to start, taken too rarely to be trusted, in the code where a mistake loses data.

So it stays. Five members carry on through exactly this. [The argument was checked again](bugs/a4-one-paused-one-restarted.md).

## One failure that is not explained

`TestNothingAcknowledgedIsLostWhileMembersAndDisksComeAndGo` kills, pauses, wipes and puts back members under writes. In one long run
(`-churn.rounds=40 -churn.seed=18432901083775918508`, three members, round 19) a member that had been paused for 2 s never gave a report again and logged nothing, so the two that were
recovering waited for it until the test gave up. No wrong answer was seen, but the run did not reach its final check, and the test recorded too little to say why.

It did not come back in some 850 further rounds, 14 of the runs with that seed. Our guess was that a running member's log had become unreadable, but reading it twenty times a second through 150 rounds
never failed three times in a row. We have not found the cause, so it may still be there. A member now exits if its peer port fails, a waiting member says why each silent one gave no report, and the test prints both.

### A second reading

Somebody who had not written the package then looked for ways to be silent in both senses.

- **A peer port that dies.** etcd's listener fails `Accept` if it cannot set keep-alive on a connection, and a pause fills the backlog with connections that
  were given up. But 3,000 closed and reset ones were all accepted without an error, so on Linux this is not it.
- **A log that cannot be read.** etcd records its own snapshots and the leader's from two goroutines. A member that wakes from a pause has a backlog to apply, and often a
  snapshot to take in as well, since a leader that started from a copy has no older entries. If its own, older record lands last, then reading from the last record meets a gap, and does so
  until the next snapshot. The error went only to the member that asked, and only when there was no leader. That fits all that was seen, and is rare enough.
  We built such a log by hand and now read it (`TestALogWhoseSnapshotsAreOutOfOrderCanBeRead`). We have not seen etcd write one, so this is a likely cause and not a proven one.

A member now also logs when it cannot read its own log, and why it stops before it begins to.

The same reading found no hole in the argument above, but two beside it. A full disk keeps a good database from being opened, so it counted as damaged and could be
overwritten from a shorter log; a member then tried a write before it said so, and now examines its disk without writing. And an override lost writes without telling anyone: see [catalog-restore.md](catalog-restore.md).

One run of `TestAFullCatalogTakesWritesAgainOnceThereIsRoom` on an overloaded machine then never lifted its alarm. The database counts freed pages only after further commits, and a full catalog
makes none (`TestRoomThatTheLastCommitFreedIsSeen`), so a member under an alarm now commits before it looks. That fits the failed run, which logged too little to prove it.
