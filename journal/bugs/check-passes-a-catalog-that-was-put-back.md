# `tarn check` passed a catalog that was put back

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The catalog went back by under 15 s, and lost a confirmed topic. Brokers refused it, and the check said "violations 0". It broke promises 54 and 73.

**Cause.** The check compared the catalog only with the bucket's marks. Nodes also compare it with the newest image.

**Fix.** So does the check. A node confirms what it has read with a commit, and then seals the catalog. The check must write nothing, so it reads four times, a second apart.

**Cost.** Two listings of `backups/`. A catalog that lacks only entries from after the newest image still passes: nodes roll it forward.

**Test.** `TestACatalogFromAfterTheNewestMarkAndBeforeTheNewestImageIsAViolation`.
