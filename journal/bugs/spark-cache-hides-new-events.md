# With Spark's default cache, `live` does not show new events

**How it shows.** Ten events, a count, ten more events, and a second count gives ten. It stays so for as long as the table is queried at least every 30 s.

**Cause.** Iceberg's Spark catalog keeps a loaded table until 30 s after its last use, and does not refresh it. The second query sends Tarn no request.

**Why it is open.** The catalog takes `cache-enabled` from Spark's own settings, and not from what a server's `/v1/config` overrides. Tarn could only make the second
query fail, by deleting files that it has promised to keep for the grace period, and a count reads no data file. Set `cache-enabled` to false, as [the snippet](../../docs/use/tables.md#spark) does.

**What was tried.** From Iceberg 1.11 a server can make the client ask it for every scan's plan (`scan-planning-mode` in a table's config), and a cached table does so too. A proxy set that for `live`, and
planned the present whatever snapshot was named. Spark 4.1 with its cache then did see new events. But it gave two new wrong answers:

- One statement that counted the same rows twice got 7 and 8, because an event came between its two plans. That is with the cache **off**, where Spark now reads one snapshot.
- After the topic was made again, the cached schema read another column's values. A snapshot id that stands for the schema could turn this one into an error.

The first has no cure. A plan does not say which statement it is for, so one statement's second plan and the next statement's first are the same request. And no request says whether the cache is on, or that
the client is Spark. So it would take right answers from everybody who follows the snippet, and still not help `tables`, older clients, or a table too large to plan. It was not kept.

**No table property helps, and no honest error is to be had.** We read the bytecode of Iceberg 1.12. `SparkCatalog.initialize` reads `cache-enabled` before it builds the client that asks for `/v1/config`,
and `CachingCatalog.loadTable` keeps whatever table it gets, without looking at it. A first load is the same request with the cache on and off, and with it on there is no second.
So Tarn could only refuse every client of Iceberg's Java library until it sends some header of ours, Trino and Flink on their defaults included.

**Later.** An honest error was to be had after all: see [engines-that-answer-wrongly.md](../engines-that-answer-wrongly.md).

**Why `tables` gets no such error.** With the cache, a query that comes ten minutes after the load sends one request: a plan of the snapshot that it holds. Without the cache, so does a DataFrame that was defined ten minutes ago,
or a statement whose second scan begins that late. Those are right, and are promised the grace period. So refusing the first refuses them too, and planning the present gives one statement two answers, as above.
The first 80 s of `live` are the same case. A library before 1.11 sends no request at all.

## The bound of 18,000 files

A plan had to fit one answer of 16 MiB, so a larger table of `live` was left to the client, and got no error. Such plans now come in pages.
The `plan-task` is the request and an index into the manifest list, so no broker remembers anything. Each page names only the next one: the library
fetches all that it knows of at once, and a user may have only 32 plans waiting. Only the first page can be stale.

| Option | Result |
|---|---|
| **Pages** | Iceberg 1.12 got all 60,000 files of a made-up table in 20 plans of 20, in 0.9 to 2.9 s each on three shared cores |
| One streamed answer | Not built. The library holds an answer as one string, and a slow client would hold one of a broker's four plan slots |

## What Spark 4.1 asks, seen through a proxy

The proxy put `cache-enabled=false` and `cache.expiration-interval-ms=0` into the config's defaults and overrides, the table's config and its properties. Spark cached all the same.
In each row an event came between the two plans.

| Client | Requests | Right answer |
|---|---|---|
| Default cache, two statements | load, plan, plan | The second has the event |
| Default cache, one statement with two scans | The same | Both scans agree |
| Java's API with no cache, two scans of one snapshot | The same | Both scans agree |
| Cache off, one statement with two scans | load, load, plan, plan | Both scans agree |

We expected the last row to equal the first. Spark 4.1 loads again before it executes, so that one can be told apart, but the two between cannot.
Iceberg's Hadoop catalog hides another writer's row from Spark in the same way.
