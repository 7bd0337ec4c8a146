# The write path waits for memory, and the catalog for wake-ups

**Status:** stands.

**The problem.** At 750,000 events/s on one machine a broker took 10.9 µs an event and the catalog 2.3. The aim was a third less for the write path.

## The catalog

Three members under 220 commits and 320 reads a second. The slack was switched four times a second in the running processes, so the host's noise falls on all alike.

| | Cores | Commit, p50 / p99, ms | At seven times the load | Commits a second when saturated |
|---|---|---|---|---|
| No slack | 1.82 | 3.5 / 12.2 | 3.12; 9.4 / 66 | 3,482 |
| **1 ms** | **1.40** | 3.4 / 10.2 | 2.81; 7.7 / 32 | 3,467 |
| 0.5 ms | 1.49 | 3.5 / 9.6 | 2.85; 7.7 / 37 | 3,291 |
| 1 ms for the runtime's monitor alone | 1.46 | 3.2 / 10.1 | 2.85; 7.4 / 31 | 3,528 |
