# Who measures a table's lag

**Status:** stands.

**The problem.** The only figure for lag was `tarn_commit_lag_seconds`, which a compactor records as it commits. A table that does not
commit records nothing, so the worst case looked like an idle cluster.

| Option | Why not |
|---|---|
| Alert when commits stop while records are acknowledged | It needs a label for each topic to see one stuck table among many, and goes quiet when producers give up |
| Each compactor reports the age of its bands | Nobody reports when all are dead, nor for a band that nobody owns |
| Each broker remembers its oldest unfolded write | A restart forgets it, and every broker would read every table's root |
| **One broker compares the roots with the lanes** | Chosen |

Only the last was built. It needs nothing but what is stored, so it is right after any restart, and its cost does not grow with the number
of brokers. Which broker measures is a hint, chosen like a group's coordinator. When none does, the gauge is absent rather than zero, and
that has an alert of its own.

A table's position in a lane moves only when it has events there. So "the lane's head is past the table's position" does not mean late: a
quiet topic that shares a lane would be late for ever. The meter looks for the first entry with records for that table, and remembers how far it has looked.

**Its cost**, with 20,000 idle partitions on a busy machine: over 30 s the measuring broker used 0.32 s of CPU and made 69 reads of the catalog, and the
other 0.19 s and 36. It was not measured at the peak, or with thousands of topics.

**Checked** with a real Prometheus: the compactor is killed, a few more events are sent, both brokers are restarted, and `TarnTableLate`
fires and later clears. A property test compares the meter with a model, through commits, spills and restarts.
