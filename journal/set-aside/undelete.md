# Undeleting and protecting topics

**Status:** [set aside](../work-set-aside.md). Protection came back in [protected-topics](../protected-topics.md), and undeleting did not.

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

A topic's table is the only copy of its events. `tarn topic delete` removed it in 0.3 s with no question, and `retention.ms=1000`, Kafka's usual way to purge a topic, emptied it in 16 s.
The files outlived a deletion by a grace period, but nothing could bring them back.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Rebuild the topic from its files and the transcript | Races the sweep, which drops roots and lanes at its next pass. The unfolded tail is lost within a minute |
| A flag on the topic | Every lookup by name must remember it, and the name is not free for a new topic |
| **Move the topic to another key** | Whoever serves clients needs no change. The few that free, record or restore data ask for `Set.WithDeleted` |

A deleted topic is frozen: its tail is not folded, so the few segments with that tail stay for the grace period.
Purging and undeleting both swap `topics/free`, so there is no race to reason about: the sweep deletes nothing of it before the purge.

## What we got wrong first

The purge at first handed the files to the ordinary sweep, which added a second grace period. An existing test caught it: a file went after 2 h 17 min.
Next, the pass that purged a topic sentenced its files with no further wait. Another test caught that: sentencing is a write, so a store that had filled up meanwhile was never freed.
Now the files are sentenced at the deletion, as they always were, but on condition that the topic is purged when that is due.
If the store takes no writes, they go before the transcript has the purge. A restore would then find a deleted topic without its files.

A sequencer remembers that the transcript has a slot's topic. After an undeletion it would have acknowledged events that a restore put into a deleted topic. It now waits again.

## Bounds

Deleted topics could have counted against the limits, but then deleting would free no room for an hour. They have limits of their own instead, of the same size, beyond which the oldest go, a user's own first.
So everything can be deleted and undeleted at once, and churn at most doubles what the catalog holds. Layouts do count until the purge, since nothing else bounds their size.

## Asking, and protection

The command asks only if its input is a terminal. Refusing scripts would break them for little gain, now that a deletion can be undone. `tarn topic purge` cannot be undone, and does need `--yes`.

Topics are created on first use, so a running producer takes the name again at once, and again after each deletion. Hence `--replace`, which exchanges the two in one change.

`deletion.protection` compares the settings' effects, and not their text: going from `compact` to `delete` shortens retention too. It is judged by the old settings, so one request cannot both lift it and do harm.
AlterConfigs resets what it leaves out, so leaving this one out is refused.
