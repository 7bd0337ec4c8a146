# The load generator read its start time before it was set

**How it showed.** CI failed once with a data race in `internal/lab/load`. Six copies of that package's tests on four cores gave the same race in one.

**Cause.** Consumers start before the traffic does, and counted a late event by its distance from the run's start. With several processes, each notes the start for itself.
One that got no core for a second read the others' events, late, before it had. Those events were also missing from the timeline's count of late ones.

**Fix.** Late events are counted by their own timestamps. The start is subtracted at the end, when the consumers have stopped.

**Test.** `TestAnEventThatIsReadBeforeThisProcessHasStartedCountsAsLate`.

**Cost.** The generator keeps a counter for each millisecond in which a late event was sent, where it kept one for each second. Nodes are unchanged.
