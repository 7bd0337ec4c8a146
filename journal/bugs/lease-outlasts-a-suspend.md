# The lease on rights stood still while a machine was suspended

**How it showed.** In virtual time, a node that was cut off from the catalog took a password that had been changed an hour before, by the time of day. It would have for up to 30 s after waking.

**Cause.** [The lease](../stale-rights.md) was counted on the monotonic clock. That runs while a process is paused, but not while its machine is suspended.

**Fix.** The lease's age is the greater of what the monotonic clock and the time of day say, so a clock that is set back stretches nothing. The node looks at it every second, to renew it.
A virtual machine whose clocks both stand still has no way to know, until its time of day is set.

**Tests.** `TestTheLeaseRunsOutWhileAMachineIsSuspended`, `TestAClockThatIsSetStretchesNoLeaseAndStopsANodeForASecondAtMost`. They shift the time of day; no real machine was suspended.
Two runs of `tarn chaos --secure --wrong-clocks` (seeds 5 and 6: 35 wrong clocks and 12 pauses) broke no promise.

**Cost.** One more clock reading for each request on a secured cluster. If a broker's clock is set forward by over 20 s, it can close its users' connections for a second, and they reconnect.
