# Cells at the peak, on separate machines

**The question,** written before the run. One machine of 32 cores carries a sixth of Larkfield's peak, and its brokers all lose CPU together. It cannot show whether 13 cells keep the p99 under 700 ms
at 1.5M events/s when hosts take CPU from some machines and not from others, whether a seat leaves such a machine in time, or what the brokers' cores and the bill come to.
The control is the last release, on the same machines.

**The second question,** written before the second set of machines: whether the fixes that the first runs led to hold, and what the changes to compactors and replay gain at this size.
