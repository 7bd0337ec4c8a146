# Compactors that are short of processors keep every machine folding

**Status:** stands.

## The problem

At [the peak on separate machines](three-times-and-failing.md), with four compactors on each of ten machines of four cores, table lag grew with no fault to 59 s, and to 117 s after faults. 15 is promised.
We had blamed merges, which took 28% of the profile. They were the smaller part.

## What the runs showed

- **Whole machines stood idle beside full ones.** With no fault of its own, one machine was 39 and 21% busy for 40 s while others were at 98%. The medians of 74 to 86% had hidden that.
- **Work was piled on a few.** In one scrape single compactors had six and eight bands, where the mean is 1.6, and over half had a lowered share.
- **Bands never settled.** In a usual minute some 30 were taken, and two deals moved 35 of the 63 each.
- It was not folding twice: 0.4% of proposals were stale, and 4% in a backlog. Commits took 0.3 to 0.5 s. Lag began to grow before anything expired.

The causes, read from the code and then shown in the model:

1. The compactors of a full machine are [overdue](overdue-folds.md) together, and lose their shares together. They rest for 15 s, then a minute, then four, and may take nothing meanwhile.
   Their bands fill the next machine. Two thirds of the compactors could be put out so.
2. A taker showed that it had time by a quick probe. A compactor without bands passes that on the fullest machine.
3. A deal knows shares and not machines. Each one undid what the takes had found.
4. A deal filled each compactor to the limit, so 63 equal bands went to 32 of 40. The other eight were neighbours by name, and so by machine.
5. Merges looked only at their own process. One that had waited 5 s went on with a whole core, which is all that a compactor has.

## The model

Forty real compactors in virtual time, with 63 bands. Folds and merges are charged CPU on ten machines that share it evenly among threads (`bench/peakmodel` at 6d0a1821).
At a load of 1, folds need 61% of all processors, and merging each row once 20%. The old code has the real runs' idle machines and growing lag from 1.2.

Worst lag in seconds at 1.25, over four minutes. **One run each,** and runs of one design differ by up to half, so only the large steps mean anything.

| Design | Worst | At the end |
|---|---|---|
| As it was | 60 | 51 |
| Only even deals | 105 | 105 |
| Only merges that give way on a full machine | 57 | 48 |
| Both | 36 | 23 |
| Both, and no takes at all | 33 | 26 |
| Both, and at most a third lose work | 54 | 54 |
| Both, and rests that do not grow under overload | 27 | 23 |
| That, and machines with room take first, whatever their share | 43 | 17 |
| Both, those takers, and no deals under overload | 22 | 13 |
| **And one band at a time** | 12 | 11 |
| That, with no bound on how many lose work | 25 | 14 |

The first seven rows judged a machine by its threads' wait for a processor, which a compactor without bands never sees. The others called it full at 90% busy. With 80%, two pairs of runs gave 15 and 19 s, against 25 and 21.

## The choice

A compactor reads how busy the processors that it may use are, whoever uses them. Over 80% the machine is *full*. The cluster is *overloaded* once a third of the compactors, and at least two, have a lowered share.

- Full machines take last.
- Under overload, one that lost its share on a full machine may take, one band at a time. No band goes from one full machine to another, unless it has made no file for 7.5 s. No deal is made until no band has been overdue for 20 s.
- A deal spreads the bands over all compactors.
- On a full machine, while its own compactor is pressed or any is overdue, merges go one at a time and rest seven times as long as they work.

| Load | Before: worst, and at the end | After |
|---|---|---|
| 1.1, and one machine with 40% of its speed | Not run | 18, 10 |
| 1.25 | 60, 51 | 12, 10; 16, 12 |
| 1.35 | 123, 123 | 24, 10; 26, 22; 33, 16 |

The price is that half of the rows or more stay unmerged at those loads. The worst lag comes in the first two minutes, while takes find the machines with room.

**On the separate machines,** five minutes of the peak with TLS and no fault had a lag of **15.7 s at worst and 9 to 10 usually**, and it did not grow. That is one run, on other hosts, with no control.
No deal was made after its first 80 s, and takes fell from 25 a minute to 12. So the promise is still missed by a little, and the aim of 10 s by more.

## What failed

- **Waiting 10 s before a full machine takes from a full one.** It did as well in the model. But a compactor that was broken too lost one band in 10 s, and a new test failed once in forty runs. Hence the rule about 7.5 s.
- **Having backfill and scrubbing give way like merges.** They stop while they do, so one band that stayed overdue anywhere would have stopped them for good. A review found that.
- **Longer rests for merges,** 31 times their work: 20 to 28 s at 1.35, against 22 to 34, and no gain at 1.25. Not kept. For that pair the model favoured threads that have slept, as Linux does.
- **Real processes on one machine showed no gain.** Eight compactors on two cores, at 160,000 events/s for 110 s, lagged by 25 s before and 26 after, though merges wrote half as much. Other work disturbed the second run.
  Twelve on three quiet cores lagged by 39 s at 250,000, and their control did not finish in its time. Folding alone probably filled those cores, and then no rule helps.
- A low priority for merges' threads was only argued. A starved thread would hold up each collection of the whole process.

A CPU quota does not make a machine look full. Merges then give way only to their own compactor's folds, as before. Only Linux tells how busy it is.

## Rows were merged twice

The model charged 1.37 merges for each row at a light load. A file spans a quarter of the retention at most. When that was a little more than the wait for a first merge, the merged file was soon merged again with the next folds.
Such files now wait for their span. In the policy alone, rewrites fall from 1.9 to 1 with our runs' settings, and from 1.7 to 1 with the default grace period and a retention of 30 minutes. **Longer retentions gain nothing.**
The gain on separate machines is not measured. They merged about 1.1 times the rows that they folded.

## What is left of the CPU

A compactor still takes 13 µs an event, and the aim is 10. The profile is flat: no function but `memmove` and zstd's search has over 6%, and [the larger steps](encoding-twice.md) cost too much elsewhere.
Compactors send and receive 1,030 bytes an event, of which 14% are hedged requests. Nodes had 21 cores of machines that were computing on 29, so the network is the next place to look.
