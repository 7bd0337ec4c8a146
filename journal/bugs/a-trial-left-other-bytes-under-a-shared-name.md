# A trial left other bytes under a shared name

**How we knew.** One simulated seed broke "write-once": `probes/63` was overwritten.

**The cause,** found by reading and then shown by a test. A starting node checks that the store honours `If-None-Match`. It wrote a probe, and then tried to create one byte under that name.
If the sweep deleted the probe in between, the byte stayed, and the next health probe replaced it. No data was at stake.

| Option | Verdict |
|---|---|
| Exempt `probes/` from the simulation's check | That changes the test, and not the system |
| Try to create the same bytes | `Create` takes those for its own earlier attempt, so it proves nothing |
| **A random name for each trial** | The sweep deletes it like any probe |
