# Forgetting the producers of a quiet lane

**Status:** stands.

## The problem

Brokers drop idle producers when they checkpoint a lane, and they checkpoint by the number of entries. A lane that went quiet kept
its producers and its last few hundred entries for ever. After a 70 s load on 22 lanes, with every event expired, the catalog still
held 2,654 entries.

## Options

**Let a compactor write an empty checkpoint.** This is wrong. An entry has no sequence numbers: it continues the producer's state,
and repeats that state only after three *busy* minutes, in which a quiet day counts as a second. A broker that still has the
producer in memory would write an entry that no other broker can apply, and the lane would be stuck. Brokers drop a lane after two
idle minutes, but that is a timer, and retries keep it alive without adding entries.

**Append an empty entry in the same transaction.** It takes the lane's next position, so such a broker loses its compare-and-swap
and learns the lane's new time. Since that never falls, it must then see every earlier producer as a day idle, and repeat its state.
This needs one more condition in `Sequence`, no new format, and no trust in any clock or timer. It is what `lane.Rest` does.

## What was seen

With every clock of a real cluster moved on by 25 hours, the lane fell to one entry and no object. The broker that had kept running
then wrote for the same producer, and its successor followed on from that.
