# Damage as a fault

**Status:** stands.

## The problem

Outside tests found that flipped bits did what no crash could. None of our random faults changed a stored byte.

## Choices

All were argued, but for the last two, which runs forced on us.

- **Damage at rest is a PUT or a DELETE through the store's API**, and not a change to the stand-in's files. So the simulation and `tarn chaos` share the code and the verdicts.
- **Reads are damaged in a proxy in front of each node**, so that the checker's own reads stay true. Each answer is well-formed: a truncated object also says that it is shorter.
- **The checker reads a damaged table file as it was written.** A stock reader would stumble over the run's own damage, which says nothing about Tarn. This way it sees only what Tarn
  built on that damage. `tarn check` then reads the bucket as it is.
- **Holes are noted as readers meet them, and judged at the end.** A hole shows before the repair that made it has reported. What a destroyed segment held is taken from its entries as they were committed.
- **Damage goes on during a repair, but for 5 s only.** We first took turns, and one repair of 46 s left 18 faults at rest in a run. We then never paused, and one repair was still looking again after 145 s, with the tables standing still.
- **The last marks are spared.** See below.

## What it found

- A bucket that had lost all its marks stopped every node, and `tarn repair` too, for good: in 6 of some 100 seeds. A repair now writes a mark from the backups.
  A running node could have done that by itself, but it cannot know that the lost marks were not those of a restore that had replaced its catalog.
- `tarn repair` panicked if a spill was lost and no backup could be read.
- Producer state is not always derivable. If no broker has it in memory, it is lost with its checkpoint, and clients then saw `UNKNOWN_PRODUCER_ID` and, twice, a broken `once`. That is what accepting
  the loss means, so the checker excuses those topics from then on, and the run counts it.
- Twice the verdict was wrong, both times where an index and the Iceberg metadata were damaged together. A repair then names the index for a file that it cannot find, and also names again
  the holes that only the index recorded: 9,143 offsets in one run, each of them given up before. The verdict now holds such offsets against all that the run destroyed.
- One run broke `ordered` just after a repair had given up both a partition's producers and one of its offsets, with replies being lost. That fits a retry whose first copy was in the hole:
  an accepted second copy, which the checker excused only if it had read the first. We could not make it happen again in over 400 runs, so this is inferred.
  Excusing all disorder on such topics would hide real faults. The checker instead looks the event up in the destroyed object's bytes, and any other cause still fails the run.

No run gave a consumer a wrong byte, or committed one to a table.
