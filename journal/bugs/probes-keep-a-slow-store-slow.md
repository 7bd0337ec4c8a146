# Probes kept a slow store slow

**How it showed.** On a host that was short of CPU, `TestEveryPromiseHoldsUnderFaultsOnMotoAndStandAloneEtcd` broke `recovers` now and then under the race detector: for minutes after the faults had ended, next to nothing
was acknowledged. `TestARollingUpgradeWithARollbackAndKillsFailsNoProduce` broke it once too, when creating, filling and deleting a topic kept taking over 3 s for a request. No event was lost, and no answer was wrong.

We had moto log each request. With a third of a core it serves about 30 a second. During the stalls **half to three quarters of them were probes**, and `d8df9b6` did the same, so it is no regression.
An acknowledgement waits for a segment, and then for up to two images and listings in a row. Behind the probes each took 3 to 9 s, so producers gave up and sent again.

| Cause | Fix |
|---|---|
| A broker took a store that answers after 2 s for silent, and raised a doubt. Every broker then sent three probes each 0.7 s until one of each kind was answered, and the doubter did so once more. The longer the queue, the more probes joined it | While answers do come, but late, a broker waits 4 s in place of one before it probes. And it settles a doubt with probes that are 2.1 s apart |
| Where CPU is short, some node always finds itself slower than usual, so the examination of [slow nodes](../../docs/operate/nodes.md#slow-nodes) never ends. Its PUTs of 256 KiB came at 10 to 17 a second for minutes, also with no traffic. Its reads load the catalog likewise | Undone: see below. A node saved up 40 probes of each kind, and made one a second beyond those |

These are two runs of the first test, side by side on five busy cores, the second with both fixes. The counts are of one minute, from about 35 s after the faults had ended.

| | Requests | Probes for silence | Probes of the checkup | Mean time in moto | All 9,000 events acknowledged | `recovers` |
|---|---|---|---|---|---|---|
| Before | 1,925 | 1,187 | 279 | 3.0 s | Not within 180 s, when it had about 1,000 | Broken |
| After | 1,726 | 181 | 386 | 0.6 s | After 94 s | Held |

So the first fix is the one that ends the stall. The second does not show in that minute, since probes that take 3 s are few anyway, and quicker ones are still hedged. It was undone, because a store that hung again and again then [got healthy nodes avoided](a-broker-is-avoided-when-the-store-returns.md).
Two more pairs, with earlier forms of the fix, had nearly all events acknowledged after 122 s against more than 154 s, and after 102 s against 118 s at `d8df9b6`. Single runs on a shared machine are noisy.

**Cost.** A broker that is cut off from the store just after an answer that took over 0.7 s leaves the routing up to 3 s later. Together with [the excuse after an outage](a-broker-is-avoided-when-the-store-returns.md) it is up to 6 s:
with a store that took 1 to 3.5 s for all, an independent tester saw a cut-off broker leave after 9 to 12 s, where `d8df9b6` took 3.6 to 14.5 s. A cluster that is well, or has one fault, behaves as before.

**What is left.**

- **The second test's failure is not fixed.** It came again with the probes cut, on cores that were shared with other work. Its store was quick, and its catalog starved. An image takes about ten calls to the catalog in a row, and a change waits for up to two images, so calls of 150 ms use up the witness's 3 s.
  There an image took 1 to 5 s, three or four nodes wrote one at once, and most lost. The witness of a fresh topic fails first, since it needs three to five such waits in a row to end in time.
  `TestTheTurnSeldomPassesWhileTheCatalogIsSlowForAll` shows the lost images.
- An examination that never ends still probes at its full rate.
- A node that has just started has 50 hedges saved, and spends them within seconds on a slow store. When all restart together, that is 8 s of moto's time.
- After an absence a node may list the images for a commit, for a read and for a stamp, all at once. That was about 1% of the requests in the stalls, though more during the faults.

**Wrong guesses.**

- When a step of the transcript takes over half a second, the turn passes several times in each, and most images lose. We let a node wait as long as its own last step had taken. In virtual time that saved up to half of the images,
  but changes waited as long as before, or longer, so it was dropped.
  Then we let it wait three times as long as its own last read of the catalog. In virtual time, with a slow catalog, the turn passed 60 times in place of 275. But in a pair of runs of the second test
  both broke `recovers` alike, with 45 images lost against 52, so that was dropped too.
- We first spaced out a compactor's probes for silence too. `TestOthersTakeTheWorkOfASlowCompactor` then failed: without them it makes too few PUTs to notice that it is slow.

**Tests.** `TestAStoreThatAnswersLateIsNotSilentUntilItStops` and `TestAStoreThatAnswersLateGetsOneProbeOfEachKind`, in `internal/storage/objstore`.
