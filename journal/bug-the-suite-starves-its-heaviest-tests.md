# The suite starved its heaviest tests on a busy machine

**Found by** two whole runs beside other work, at loads of 200 to 320, with the host taking up to a fifth of the cores. The same three tests failed in both, though the code differed by dozens of fixes.

**How it showed.** In two tests of upkeep under load, with the race detector, compactors got half a core each, and tables lagged by 82 and 159 s. In the test of `live` on moto, the store gave no answer in time. No answer was wrong.

**Cause.** The longest tests start first, so the heaviest run together. Each was counted at its average over a load and a long wait. And moto can use one core, of which that test needs 70%, on this code and on the code before those fixes alike. It competed with everything else for it.

**Fix.** A long test that puts a load on a cluster counts as 1.6 times its average, so fewer run at once. moto runs at a higher priority where that is allowed. No test's limit, load or seed changed.

**What this does not mend.** A cluster that is short of cores is still late. That has its own known issues.

**Cost.** A whole run takes a few minutes longer.
