# Planning a hostile Protobuf schema passed its bound on memory

**Found by** the full suite, with the race detector, before any release had it.

**How it showed.** A schema of 6,000 messages allocated 257 MiB, where the test allows 256.

**The cause.** Two lists grew one element at a time, and each step copied them. The test had been just under its bound, and a plan had become 32 bytes larger for the order of carried schemas, which is the likely last straw.

**The fix.** Both lists get their size at once. The same schema now takes 249 MiB, in each of three runs. It costs nothing.

**Shown by** `TestPlanningATableIsBoundedWhereTypesAreUsedOften`, which is unchanged.
