# A repair of a busy band did not finish, and three smaller faults

**Who found it.** The simulations of damage, which failed now and then. Each cause was the product's. The rates are from the later work that is set aside, where these fixes were first made.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repair's commit kept conflicting, and a lane stayed closed. One run in 25 | Any new checkpoint of the band voided a mend. One may come every second, and a look takes longer | A mend follows the checkpoints that overtake it, while they leave alone what it replaces | `TestLostProducersAreDerivedOrHeldAndNeverMisjudged`, `TestAMendOfSpillsKeepsThoseThatCameMeanwhile` |
| A hold blamed a sound object. One in 53 | It always named the checkpoint's base, though only its carried entries were damaged | It names the damaged object | `TestAHoldIsNotInstalledOverEventsThatACheckpointHasTrimmedMeanwhile` |
| An object under `repairs/kept/` was overwritten. One in 148 | A second repair copied it again, after it had changed | The first copy stays | `TestASecondRepairLeavesTheKeptCopyAsItIs` |
| A lost spill stayed named. Once | A band's lanes share one object for their spills, and the repair remembered one lane for each object | It remembers the objects of each lane | `TestALostSpillIsDroppedFromEveryLaneThatSharesItsObject` |

**Cost.** Three GETs for each object that is kept.

**Not taken over.** In one run of 53 none of the simulation's twelve seeds gave up an event, which fails it as idle. The later work added seeds until one did.
Here the seeds stay. Instead, a segment that is damaged for good now loses all its copies, where half of those strikes used to hit a twin that nobody read.
