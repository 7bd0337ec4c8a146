# Brokers that disagreed on the leaders reordered a producer without idempotence

**How it showed.** Independent testing of the core found it. After a pause of the catalog for 3 s, two batches were acknowledged in the wrong order, within ten pauses in each of ten runs.

**Cause.** The pause ends all leases, and brokers list themselves again one by one. Each shows clients what it has seen so far, at first itself alone.
[The guard](../order-without-idempotence.md) refused an overtaken batch only if its own broker had seen the lane leave, or had lapsed since the batch came.

**Fix.** While a broker is out of the routing, and for three seconds after, it trusts no table. It refuses any such batch that was on its way when another broker's write to its partition was found.

Two other ways were weighed and not built. Reading the routing for each Metadata costs the catalog most when all clients ask at once, and the old broker can still miss a passing table.
Refusing a contested partition for all three seconds would use up Sarama's three retries.

**Tests.** `TestWhileTheRoutingIsDisputedAnOvertakenBatchIsRefusedThoughItsLaneHasNotLeft` and `TestTheRoutingIsDisputedWhileABrokerIsOutOfItAndJustAfter`. The script that found it saw no reordering in 24 pauses and 62,695 events, in one run.

**Cost.** More batches without idempotence are refused just after a stall. The three seconds are a guess at how far brokers' news can differ.

**What the fix broke, and what stays open.** With zones, other brokers write every partition all the time. Independent testing of the fix saw default Sarama producers fail about 1,000 events at each pause.
So the rule now spares clients that name a zone, and lanes in which others' writes were found for two seconds on end. Those can still be reordered: to tell a successor from a stranger's write, an entry would have to name its client.
