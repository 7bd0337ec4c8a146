# Tests that failed by chance, and what was behind them

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** Three whole runs in a row each failed one or two tests of 4,861, and never the same. [An earlier list](../bugs/r2-tests-that-fail-now-and-then.md) has more of the kind.

| Test, and how often | Cause | Fix |
|---|---|---|
| A retry after two lost checkpoints: 3 to 8% | Tarn's. A backup was stored before the image of its entries. A restore follows claims only from the newest anchor, so if the catalog was lost between the two, nothing told of the last entries' producers | The image comes first, for at most 10 s. None of 400 runs failed |
| A starved fleet hung, once | Tarn's. Preloads waited in a `sync.Once` for another's GET, which stops simulated time. The dump was cut short, so this comes from a search of the code | They wait on a channel |
| Damage, and compaction with damage: each once in 25 | Tarn's. A repair's commit kept conflicting, and a lane stayed closed. Its band's checkpoints are the likely rival, since one may come every second, and a look takes longer | A mend follows the checkpoints that overtake it. Not seen again in 320 runs |
| Damage: once in 53 | Tarn's. A hold named the checkpoint's sound base, where only its carried entries were damaged | It names the damaged object |
| Compaction with damage: once in 148 | Tarn's. A second repair overwrote the kept copy of an object that had been put back | The first copy stays |
| Damage: once in 53 | The test's. None of its twelve seeds happened to give up events | It adds up to 24 seeds until one does, and checks them all |
| A starved librdkafka 2.6 on gofakes3, once | Probably the test's: 177 runs on a busy machine passed. That server has no delay. On a store without, 24 of 28 such producers kept up, and were rightly given no connections | It keeps the stand-in store in that pass |
| `live` after a lost confirmation: 24 of 830 | Tarn's. After the ledger was read anew, its earlier watch delivered the page that the catalog had lost | Each watch has its own channel |
| A paused broker hung after a put-back, once | Probably Tarn's. A mirror kept a watched change that the catalog had lost, so the turn to record could never be taken. That was played in virtual time, and not on real nodes | A read that is older than what was watched drops that |
| Random schemas in large files, once | The suite's. At the lowest priority it got a fifth of a core, and was taken for stuck after 20 minutes | Such jobs have an hour |

## Locks across calls

A throwaway search of the call graph listed each mutex and `Once` that is held while something waits for the store, the catalog, a timer or a channel.
Beside the preloads it found the veto of stale changes, and a repair's copy of the ledger. Both now wait on channels. The others that it listed seem to have one caller at a time, not really to wait, or to be in no simulation.

## The queue

It admitted tests by what they had cost on one machine, and the builds took every core from those that had begun. Builds now give way.
While work that does not give way takes over 70% of the machine, tests with deadlines get 35% of the cores and not 65%. Neither gain was measured. **The cost:** a run beside other work takes longer.

## Wrong guesses

- That the restore's entries were trimmed before the transcript had them. They were in the backup, without their producers.
- That slowness was the danger. A whole run at a load of 300 to 500 failed two tests. The simulation of damage alone failed in one run of twenty, and librdkafka's trouble was a store that was too fast.
- That the order of two PUTs could change nothing else. The image got its backup's revision, and was deleted one backup early. Only a slow test showed it.

## Still open

- Sarama once gave up a batch just as the first broker came back from an upgrade. It does so if one search for a leader fails, which its own threads can cause by dropping a dead broker meanwhile. That is from reading: 280 runs on busy cores passed.
- KafkaJS once threw `Broker not connected` out of a `send` during an upgrade. It was not looked into.
- A node that starts while the newest segment is lost, and for which no other vouches, stops as it is meant to. The simulation calls that a crash. It did not happen in over 200 runs.
- The witness of rights needs 30 of its 90 s to let a change age, and once ran out on a starved machine.
