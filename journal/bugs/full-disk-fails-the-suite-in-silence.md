# The suite failed without saying why

**Who found it.** CI. Several packages said only `suite: exit status 1`, and failed within 0.03 s.

**Cause.** The suite copies each test binary with `cp`, and dropped its message. A full disk gives exactly that output. That the disk was full is inferred: nothing recorded it.
A run writes about 8.6 GB of test binaries, 9 GB of Go's cache and 4 GB of tools, and left the binaries behind, in every checkout.

**Fix.** The message is printed. A run looks for room before it builds. Each test binary is deleted after its last job, and the programs at the end.
A failed job's report also has the text around its first panic or failure, since a dump of goroutines had pushed the cause of a hang out of the part that was printed.

Builds now run at a lower priority than the tests that have begun. The queue counts each test's cores, but a build took all of them beside it.
It also leaves out the cores that a virtual machine's host takes. In one run that was half of them, with other work beside, and two tests failed: Trino's first query most likely outlasted its keys of 20 s,
and a replay did not come back from its spare, after a broker had lost its lease. Neither cause was proved. No test's limits changed, and on a machine that gets its cores the queue is as before.
In that run three tests that only compute got a tenth of a core, and were taken for stuck after 20 minutes. Such a test now gives way for only its first ten.

**Not taken.** A longer timeout for tests that only compute, and fewer tests at once whenever the machine is busy. Both would hide what they work around.

**Cost.** A second run links its test binaries again, as it did before. A full run refuses to start with under 22 GB free.

**Tests.** Those of `test/suite/room_test.go`.
