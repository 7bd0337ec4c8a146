# The suite starved its heaviest tests on a busy machine

**Found by** two whole runs beside other work, at loads of 200 to 320, with the host taking up to a fifth of the cores. The same three tests failed in both, though the code differed by dozens of fixes.

**How it showed.** In two tests of upkeep under load, with the race detector, compactors got half a core each, and tables lagged by 82 and 159 s. One ran out of the load's patience for tables to catch up, and the other saw no merge. That this was slowness and no stall is inferred from the cores, and not shown. In the test of `live` on moto, the store gave no answer in time. No answer was wrong.

**Likely cause.** The longest tests start first, so the heaviest run together. Each was counted at its average over a load and a long wait. And moto can use one core, of which that test needs 70%, on this code and on the code before those fixes alike. It competed with everything else for it.

**Fix.** A long test that puts a load on a cluster counts as 1.6 times its average, so fewer run at once. The factor is an estimate, and was not tried at such a load. No test's limit, load or seed changed.

**What was undone.** A higher priority for moto. An independent check found that it changes a fault test's timing. Nor was it enough: with a higher priority for all its processes, the test still failed on the busy machine.

**What this does not mend.** A cluster that is short of cores is still late. That has its own known issues, and the three failures stay among the [open sightings](../sightings-without-a-test.md).

**Cost.** A whole run takes a few minutes longer.
