# Moves that feed themselves, and seats that stayed too long

**Status:** partly. Late consumers [no longer move a seat](moves-that-can-help.md).

**The problem.** [At the peak](cells-at-the-peak.md), 13 cells became 20 in backlogs that more seats could not cure. On one overloaded machine, seats were replaced every few seconds.
A later run on 141 machines, with a median of 5% stolen, had a p99 of 3.9 s beside a p50 of 390 ms. Its logs showed two more cases:

- **A chain of swaps.** One seat went through four brokers in five seconds, and its cell was then split in three. The third was on a quiet machine. It had read 230 MB of its clients' backlog, so its encoding waited for 440 ms, while its timers showed 20.
- **Seats that stayed.** Five seats' machines lost 30 to 50% of their CPU for 20 to 40 s, with a `cpu` delay of 6 to 13 ms. Acknowledgements were on time. Three processes of consumers fell up to 19 s behind at just those times.
  Fine slices of stolen time delay no timer, but these machines' network runs on their own cores. The late consumers read from two of them, and spent most of their time receiving.

## Decisions

Unless a run is named, the evidence is the simulation of 200 brokers in `stream/route`, or real Meters in virtual time.

| Question | Options, and what we chose |
|---|---|
| A successor with a backlog | Comparing loads does not spare it, since a backlog is read before it is counted. **For 8 s only its stalls count,** and its cell is not split for 10. A bad link on a new seat is found that much later |
| Stolen CPU | Alone it would have moved about ten seats a minute, most of them harmless. Consumers' lag alone would let one slow application move a seat for ever. **Both together,** so the seat stops on the first quiet machine |
| Producers wait: split? | Trying one round and watching the traffic had allowed 13 cells to become 26 on a slow store. Trying one cell misleads, since two seats get two shares of a shared limit. **Waiting counts only if the seat's uploads are slow beside those of a broker that keeps up.** In a backlog that is the first spare, with three small PUTs in six seconds. 13 cells stay 13 on a slow store or catalog, and narrow links still get help |
| The catch-up of a cold cluster | It has no usual traffic to fall from. So five seconds of backlog in which all seats had room are a stall too |
| Swaps in a cold start | They put off the evening out, and the badly cut cells were split meanwhile. Now splits wait for it, and it goes by ten seconds' mean |
| What is a surge | The least of three samples had to be over 160%. Noise then hid a load of 180% for over five seconds in 8 of 24 simulated runs. Now the least must be over 130%, and their mean over 160%, or 150% for four |
| A newcomer as a peer | Its one quick upload was its peak, and convicted a healthy seat in 4 of 85 simulated surges. It is no peer for its 8 s |
| The end of a long backlog | With 200 brokers on an overloaded machine, each end spent the whole budget: ten swaps in four seconds, and the backlog was back. So it is earned anew, one swap in about 3 s |
| A missed renewal | Holding the seat for the absent broker is not enough, since it would still close all its connections. **The second lease is back,** for a starved broker in a backlog. Nor is a stand-in stored at once then |
| Outages that keep coming | They fill the peers' peaks. A seat's quickest upload of 8 s is now also set against their median of 6 s, at twice that plus 250 ms. Such a seat is swapped even in a backlog, one in 30 s, unless it is starved or full. So is one that keeps being stopped while its peers run: on an overloaded machine, such a seat had stayed for 17 s. That bends "nothing swaps in a backlog" |
| Taking a broker back | It was a spare after 15 s, untested. Now it makes a witness's PUTs while it is out, and returns once they are quick. A narrow link still does not show |
| Steps | Sliding all cut points moves a lane through several cells, and a sweep needs brokers with two ranges: both argued. **Cells with room trade one split for one merge, or shift,** by a tenth of the traffic in 3 s. Overloaded cells are still relieved at once, by whatever share that takes |
| 200,000 quiet partitions | A seat for each 512 took all 200 brokers. Starting with 39 would leave 4.5M events/s on 60,000 partitions at 115,000 a seat. **So start wide, on up to 60% of the brokers, and give up what ten steady seconds do not need,** in steps. 4.5M keeps its 39 cells and never splits. 300,000 goes from 40 cells to 13 or 14 in under a minute |

## Wrong guesses

- That the successor in the chain was a poor choice of spare. Its host took 2 to 4%.
- That the broker with the slowest GETs was the seat that stayed. It had been swapped out, and served a replay.
- That franz-go waited 4.8 s in some simulated surges because two old writers had refused it together. Having them take turns seemed to help (1 run in 160, for 2 in 48). A trace then showed the needless swap above, so the turns were dropped.

## The events that were called unreadable

A run that reached its deadline went on to its last check, which takes every acknowledged event that no consumer has read yet for lost. It did so against an honest broker too, and now has no verdict
(`TestARunThatIsStoppedWithConsumersBehindCallsNothingUnreadable`). The first run's data is gone, so that explains its message and does not prove it harmless.
Run again with these changes, on a machine at a load of 110 to 130, the test was far too late (p99 10.7 s), made seven swaps and two splits in 100 s, caught up, and read all 24 million events.

## 200 brokers on a machine that others were using

`TestStalledNodesSetOffNoStorm` ran at a load of 100 to 350, so its times say nothing. It showed how an overload lasts. Through two minutes of backlog no seat lapsed or was swapped, and no cell was split.
But producers timed out, and the cluster never caught up, even once a quarter of the cores were idle. A few brokers of 400 MiB spent all their CPU answering retries, which means reading each one's original.
One had over 7,000 goroutines doing so, with 76 MB of stacks. Its collector thrashed, the reads timed out, and the producers tried again.

A broker now reads the retries of 128 blocks at once, at most (`TestRetriesOfManyLanesAreReadInTurn`). **That this ends the collapse has not been shown.** Answering a retry by its fingerprint alone would need no read, but that has only 32 bits.

With 40 brokers, at a load of about 100, one run each:

- After 20 s with every broker stopped, events were on time again in about 9 s, and the largest broker held 347 of its 400 MiB.
- `TestOverloadKeepsItsGoodput` failed. It caught up about 85 s after its surge, with at least 14 swaps meanwhile. Several looked like successors that were still behind after their 8 s.
  So one that holds producers back now gets 30 s, and must stall for 100 ms to be found. That was not run again.
- `TestWritersOnNarrowLinksGetHelp` failed: 3 cells became 13, but about one in ten seconds. Before these changes it was as late, in a run that we ended early.

The drill `capped`, with 4 brokers and at most 7,500 events/s, never took the capped broker's seat: in three runs with these changes, and two without. The cause is not known.
A guess is that all five producers stall, so that no other seat works, and a lone seat's silence is left to its lease.
