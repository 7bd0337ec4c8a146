# What a compactor remembered of its tables was outside `--memory-mib`

**How it showed.** The documents admitted 0.55 MiB for each busy table, or 1.1 GB for 2,000. Twenty tables held 5 MB after a hundred commits each.

**Cause.** Each table's writer keeps its snapshots and newest manifests between commits, and nothing added those up.

**Fix.** They share a tenth of the memory, by an estimate of their size. A table that finds no room forgets after each commit, and reads its metadata again for the next, as after a takeover.

**Test.** `TestManyBusyTablesStayWithinACommittersMemory` measures the heap, and fails without the fix.

**Cost.** Beyond some 500 busy tables on a default compactor, or fewer if they are wide, the others' commits take two more round trips to the store, and parse and pack all of their metadata. That was not measured.
