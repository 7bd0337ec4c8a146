# Two log buckets in one zone counted as two copies

**Found by** independent checking of what Tarn assumes of outside services. Several of Amazon's regions have S3 Express in only two zones.

**How it showed.** With zones `a,b,a` and zone a's buckets paused, none of ten events was acknowledged in 40 s. By reading, an event could also be acknowledged from those two alone, and be lost with their zone.

**The cause.** Every rule counted buckets: two copies, two answers, two that are intact.

**The fix.** They count zones, in `objstore/log_zones.go`. An object is stored once its copies are not all in one zone. Those that answer speak for all once the silent ones are all in one zone.
Where two share a zone, a PUT also goes to the main bucket if a zone fails, is avoided, or is 100 ms late. That needed no new rule for readers, since an object in the main bucket has always counted, and so has a fence there.
With three zones, or none given, each rule comes out as before.

Level 6 may have left objects in one zone. So one bucket speaks alone only once there is [a deed](../whose-log-buckets.md), and the upgrade copies such objects to the main bucket before it makes one.

**Not chosen.** Refusing the layout would keep those regions from having log buckets, and an existing cluster from starting. Dropping the third bucket for the main one would write every segment there.

**The cost.** With two zones an acknowledgement waits for the lone bucket of the second, and no longer for the middle one of three. While a zone is away it takes the main bucket's time. Neither was measured. All nodes need the same `--log-zones`, and nothing checks that.

**Shown by** `TestAnyOneZoneOfLogBucketsMayBeLost`, `TestAFenceStopsAWriterThatTurnsToTheMainBucket` and `TestOneLogBucketSpeaksAloneOnlyOnceOlderObjectsAreInTwoZones`.
