# Bulk allocations wait for the collector

**Status:** [set aside](../work-set-aside.md). It came back in [memory-headroom](../memory-headroom.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** [The promise check](../promise-check-on-claims.md) saw a broker with `--memory-mib 1024` reach 1,098 MiB, on a machine with a load average of 600.

**The cause.** Heap profiles of the same scenario showed only 325 to 445 MB in use. The rest was garbage, of which the broker made 200 MB a second. Go's memory limit is soft. Once the collector
seems to take half of the time, the runtime stops making allocators help it, and stops giving pages back. It measures that on the wall clock, so starved cores are enough.

| Option | Most memory, with a limit of 128 MiB, eight allocators and a heap that is slow to mark |
|---|---|
| Go's limit alone | 681 MiB |
| More slack below `--memory-mib` | Only argued: the overshoot has no bound, so no slack is enough |
| **Announce each bulk allocation, and wait for a whole collection if it would not fit** | Within the test's 152 MiB |

`base/headroom` replaces the guard that only folds had. It is called where bytes come in or swell: request frames, replies of the store, packing and unpacking blocks, and decoding page groups.
It looks at the heap once for each MiB, and acts a sixteenth above the collector's limit, which a collector that keeps up does not reach. `tarn_node_memory_waits_total` counts the waits.

In the scenario itself the broker reached 823 and 819 MiB before, on eight cores. Afterwards, on two cores beside twelve busy loops, it reached 835. That is one run, and the old code was not run so.

A block is now built in a buffer of its final size. Growing it batch by batch had made 14% of the garbage.

**What it does not do.** It bounds garbage, and the budgets bound what is in use. A broker's budgets add up to more than its memory, so clients that filled every one at once could still pass it. No test has done that.

**A wrong guess.** We first blamed segments that waited for the hung store. They were not among the nine largest items of any profile.
