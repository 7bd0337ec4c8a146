# A holder's notice ran out while nobody probed the catalog

**Seen** as a failure of `TestTwoHundredOverloadedBrokersTakeNoBandFromEachOther`. Repeated, it failed 12 of 72 times, and 10 of 72 without the latest change to handovers, which was the first suspect.

**Cause.** Each slow probe of the catalog prolongs the notice that a band's sequencer has before another broker takes it. [Resting after a slow probe](../a-catalog-that-stays-overloaded.md) made those probes up to five times rarer.
So the notice ran out during a rest, and one probe that happened to be quick then set off a takeover. A trace of 24 such attempts showed a quick last probe in 23.

**Fix.** A rest prolongs the notice too, within the same bounds. To stop the notice's clock instead would have let a catalog that stays slow put off a needed takeover five times as long.

The test is unchanged, and then passed 145 times of 145.

A model that read the fix found that it could also shorten a notice. The bound goes by the slowest probe that accused the holder, and a slow probe for a plain Join is not one of those.
So two seconds became 16 ms, just as the catalog turned slow. Now prolonging never shortens (`TestASlowProbeDoesNotCutANoticeShort`).
