# With no compactor, a topic was refused after 20 minutes

**Found by** independent testing of the core, with producers in three zones. Three hours are promised.

**Cause.** The limit counts [spills](../spills.md), each checkpoint adds one, and a checkpoint came every 256 entries. Several writers make those in seconds.

| Option | Verdict |
|---|---|
| A limit in time | Argued. Thousands of spills in a key that is rewritten every few seconds |
| Join each spill to the last | Argued. Repairs and backups take a spill to be what one checkpoint trimmed |
| **Fewer checkpoints while a table is far behind** | Chosen |

**Fix.** Beyond a thirty-second of `--max-backlog`, a checkpoint also waits for 50 s, unless its entries take 512 KiB for each written lane, and 2 MiB in all.
At first that wait was scaled by `--checkpoint-entries`, which broke the bound that a low value asks for. Such a value now switches it off.

**Cost.** Such a band keeps up to about three times as much in the catalog, or twelve times if it has one lane, and its spills are as much larger.
A band that fills those bytes in under 45 s is still refused early: by arithmetic, from about 200 small entries a second.

**Test.** `TestABandWithSeveralBusyWritersIsRefusedNoSoonerThanAnother`: 100 s of a promised 360 before.
