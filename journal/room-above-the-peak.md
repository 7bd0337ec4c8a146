# The highest rate at which every promise holds

**Status:** a record of runs.

**The questions,** written before the runs. One machine carries half the peak, and its brokers share no links and lose CPU together, so it cannot answer them.

1. On 200 brokers and 40 compactors, at which rate does a promise first break as the rate rises, and which stage, on which machines, breaks it?
2. How much of a late run is the load generator's own lateness?
3. After the changes that this leads to, does 3M events/s hold for five minutes?
