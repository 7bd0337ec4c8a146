# Open: with Spark's default cache, `live` does not show new events

**How it shows.** Ten events, a count, ten more events, and a second count gives ten. It stays so for as long as the table is queried at least every 30 s.

**Cause.** Iceberg's Spark catalog keeps a loaded table until 30 s after its last use, and does not refresh it. The second query sends Tarn no request.

**Why it is open.** The catalog takes `cache-enabled` from Spark's own settings, and not from what a server's `/v1/config` overrides. Tarn could only make the second
query fail, by deleting files that it has promised to keep for the grace period, and a count reads no data file. Set `cache-enabled` to false, as [the snippet](../docs/tables.md#spark) does.

**Test.** `TestSparkWithItsDefaultCacheSeesNewEventsInLive`, expected to fail.
