# Three times the peak, ten times the counts, and machines that fail

**The questions,** written before the runs. One machine carries a sixth of the peak and a tenth of `tenfold`'s counts, and cannot cut one node's power or link while the others run at full speed.

1. Do the fixes for slow seats hold at the peak, with the hosts as they come?
2. With all of `tenfold`'s counts, how often is the catalog read, how many PUTs do tables make, and what breaks first?
3. At 4.5M events/s, is the catalog written under 10 MB/s, and do consumers and tables keep up?
4. At the peak with TLS and logins, what does each fault of a machine, the catalog or a zone cost, and is anything lost?
