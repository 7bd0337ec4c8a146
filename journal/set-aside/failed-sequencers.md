# What a failed sequencer costs, and two ways in which it cost everything

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** In [the check from outside](../promise-check-on-claims.md) a band took no write for 45 s while its sequencer was paused. Other failures cost up to 5.5 s, against a target of one.

## The 45 s

In the logs one broker kept failing to read the catalog for that band, and the four others only timed out. They had asked it, it answered their pings, and it had no term in which to say that it had stalled.
Reading the rules again showed a second such trap. Both stopped a band in virtual time for as long as the test lasted.

| Trap | Now |
|---|---|
| The broker that is asked to sequence a band cannot reach the catalog | It says `Stalled` after 0.6 s and some commits' time, and its writers ask their own brokers |
| A sequencer with no producers of its own hands a band to a failed broker. Writers are sent back to it, as the holder, and by it to the failed one again | A redirect carries the writer's complaint along, so the holder keeps the band |

Either could explain the one event that waited 28 s [at the peak](../peak-on-claims.md). That is not shown.

**A wrong guess:** that slow takeovers void each other. With 0.7 s for each call to the catalog, the old code needed one takeover in 20 runs of 20. Now that a slow taker says `Stalled`, they could, so a turn lasts at least eight looks at the catalog.
A takeover has 30 s, where it had 8, since nobody depends on its giving up. A catalog whose every commit takes over 2 s still commits nothing that anybody learns of.

## The ordinary cases

Six brokers in simulated time, on real links, each with one producer of the same band. The store takes 10 to 150 ms. Each figure is the longest wait at any other broker in one run. Flushes became more frequent between the two columns, which explains 0.06 s.

| The sequencer is | Before, one run | After: median and worst of 120 runs or more |
|---|---|---|
| Killed | 0.36 s | 0.30 and 0.42 s |
| Paused | 0.36 s | 0.30 and 0.84 s |
| Cut off from the other brokers | 1.43 s | 0.75 and 0.95 s |
| Cut off from the catalog | 0.91 s | 0.74 and 0.86 s |
| Cut off from the store | Not measured; 1.35 s after the first change below | 0.69 and 0.84 s |

The changes, in the order in which they were made:

| Change | Gain |
|---|---|
| A commit is given 0.3 s and three usual ones, and not six uploads' time. But a stalled sequencer is replaced only if two looks, 100 ms apart, find its band still | Without the catalog, 0.91 to 0.73 s. Fifteen stalls of the *whole* catalog, of 0.3 to 1.7 s, caused 4 to 6 takeovers, and now cause none |
| A sequencer that several writers have just joined takes its band back as soon as the taker has committed once | Without other brokers, 1.4 to 0.8 s, and 1.1 at worst |
| Tried: half the patience with a late claim that follows a cut of the sequencer's own writer | Without the store, 1.35 to 0.87 s, and 1.00 at worst. Replaced by the next |
| While its own writer holds up another, the sequencer stores that claim too, and says `Stalled` if that is slow as well | 0.71 s, and 1.14 at worst |
| No handover to a broker that is known to be silent | None that this test shows. It spares a failed handover after 10, 30, 70 s and so on |
| A new link is silent at once if the last one was. An offer that is sent again gets its claim only once stored. No handover begins just after a cut | Not measured apart. The worst cases fell from 1.15 to 0.91 s (brokers), and from 1.14 to 0.82 (store) |
| Writers ignore the stalls of a sequencer that they have left | One run in 150 had taken 1.1 s: such a complaint spoiled a handover |
| A sequencer that loses its band to a silent broker has its writers ask it, and not their own brokers | With no producer of its own, one run in 75 had taken 1.05 to 1.1 s |

## On real processes

The outside check's longest gap between acknowledgements, with seed 7423, on three cores of a machine at a load average of about 100. One run each. **So under a second is shown only in simulated time.**

| The sequencer is | With all but the last change above | With that, and the fix below |
|---|---|---|
| Well | 0.9 s | 1.0 s |
| Killed | 0.8 and 1.0 s | 1.6 and 1.2 s |
| Paused | 0.8 and 1.1 s | 1.1 and 0.9 s |
| Cut off from everything | 4.5 and 0.8 s | 1.1 and 1.0 s |
| Cut off from brokers | 1.7 s | 1.3 s |
| Cut off from the catalog | 2.9 s | 1.6 s |
| Cut off from the store | 1.0 s | 1.2 s |

The 4.5 s were not the sequencer's. The batch was committed at once, and answered together with other producers' old retries. A recent retry waited for the traces of all old ones in its block, and no longer does.

## What it costs

- A broker that is cut off from the others waits 3 s for its turn, where it waited 2, since shorter turns would otherwise make more terms. So do both brokers of a band that has only two writers.
- A first version stored the own writer's claim whenever that was overdue. On a store that is slow for all, those PUTs made batches time out. It now needs another writer who has stored a later segment.

## Two faults that one process in twenty showed

When a node polls the catalog is drawn once for each process, and shifts every simulated delay. So `-count 1000` passed, while 100 processes found these.

| Fault | Processes | Change |
|---|---|---|
| With a catalog at 0.7 s, the loser of a takeover waited over 8 s | 2 of 100 | A look reads the opener only if that is news: none of 100, but 7.9 s at worst. The loser now also learns the winner from its own commit's reply: 5.8 s at worst in 380 |
| A stall of the whole catalog replaced a sequencer, probably since a healthy band can stand still between two looks | 5 of 100 | A writer that gets a result takes its complaint back: none of 379 |
