# W4: one idle connection held the memory for producing

**How it showed.** A connection queued 400 long polls, and Produce requests behind them. Each kept its share of the budget until its reply, hours away, and other producers stopped.

**Cause.** A request claimed memory while an earlier one could wait for as long as its client liked. Sharing the budget among tenants (2c366c1) saved a bystander
with another name, but the idle connection still held 300 of 320 MiB.

**Fix.** A request that needs a claim is not read while a Fetch, JoinGroup or SyncGroup is unanswered on its connection.

**Test.** `TestRequestsBehindALongPollTakeNoMemory`.

**Cost.** A client that produces and polls on one connection has its Produce started after the poll, as in Kafka. The reply always came after it.
