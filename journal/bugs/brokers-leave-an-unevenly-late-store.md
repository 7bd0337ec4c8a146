# Healthy brokers leave the routing when the store is unevenly late for all

**How it showed.** An independent tester of another fix made every answer of the store take 0.8 to 7.8 s at random. Healthy brokers left the routing in each of four runs, at times two of three, at `d8df9b6` too.
Their clients had to move. No produce failed.

**Cause.** A broker leaves if the store answers another's probes within 4 s, and then not its own. With such delays that happens by luck.

**Fixed later,** in [bounded-health-checks](../bounded-health-checks.md). At first no fix was tried. A longer wait would keep a broker that really is cut off from a slow store for longer, and that takes [9 to 12 s](probes-keep-a-slow-store-slow.md) already.

**Test.** `TestNobodyMovesWhenTheStoreIsUnevenlyLateForAll`.
