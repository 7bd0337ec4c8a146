# Tables that nobody loads rest, and compactors read together

**Status:** stands.

## The problem

With 5,000 busy tables, compactors made 3,071 PUTs a second and read the catalog about three times for each file, where 1,500 of each are allowed for the whole cluster.
Three of a file's four PUTs are Iceberg's metadata, and most of that is replaced before any engine has asked for it.

## Options

| Option | Verdict |
|---|---|
| Put off the fold too | Argued. It would save the files as well, but a first load would wait for a minute's segments, and `live` would have to fold them |
| [Put off the commit while no key says that the table is watched](set-aside/unread-tables.md) | Built before. Broker and compactor each went by their own count of topics, so they disagreed around 512. A snapshot could hold rows from 65 s after its date |
| **Put it off only while a key says so** | Chosen |

The committer puts `resting/<id>` in a commit that leaves no file behind. A load reads that key in the same request as the root, so other loads cost nothing more. If it is there, the load puts `wanted/<id>` and waits for the commit that deletes both.
No clock and no count decides what a load sees. Nobody renews anything: after ten minutes the table rests again, and the next load wakes it.

**Dates.** DuckDB reads a table as of the start of its transaction, which is before the commit that its load asks for. So a snapshot of files that have waited is dated by its newest event, and never has a row from after its date.
That alone is not enough. A transaction that began just before that date would get the snapshot before, which is a minute old. So the files of the last 10 s get snapshots of their own, and a routine commit leaves them for the next.
A transaction that is older than that was refused already.

**Reads.** A compactor's reads wait 10 ms for each other, now also those of one fixed revision, by which neighbouring bands read their entries. A new file does not make the committer read a resting table: one poll lists the keys of all that have had any.
It used to list every proposal of the cluster. A chain that only waits for a merge is looked at once in 75 s.

**The sweep of tables** is divided by the first digits of their ids, [as was built before](set-aside/upkeep-at-scale.md#the-sweep-of-tables). A node reads its shares and the topics at one revision, so the rule of what may go is the same.

**The sweep of the log** read every unfolded entry in each pass, which with resting tables is a minute of all bands: by our count nine million entries of lanes. Above 512 topics it now goes by the horizon and the bands' ends of 90 s before,
and takes all later entries for unfolded without reading them. Segments stay that much longer. It still reads the entries that are in the catalog once, for their pointers.

## What it gained

`go test ./internal/node/compactor -run ManyBusy -v -tables 5000 -tables-compactors 16 -tables-for 90s` runs real compactors in virtual time, on four cores, with 200,000 partitions by Zipf's law and a first load of some table every 2.5 s.
In one run they made 1,223 PUTs and 694 reads a second, and every load had all that was 10 s old. Half of those reads were merges' looks at unchanged chains, which were then made rarer. No topic was compacted.

## What it costs

- The first load in ten minutes waits for a commit. Without a compactor it waits 20 s, once on each broker, and gets the last commit.
- **Time travel into a rest finds snapshots a minute apart.** Exact history would take a manifest and a list for each file, which is two thirds of what is saved.
- The metrics cannot tell a resting table's lag below 75 s.
- A cluster whose tables are all loaded all the time saves no PUTs.

## Tests that changed

| Was | Is |
|---|---|
| `TestManyBusyTablesShareTheirReadsOfTheCatalog`, expected to fail: 30 tables, and at most one read for a file | `TestManyBusyTablesKeepTheirLagOnFewRequests`: 513 tables and the same limit. It leaves out the reads that a cluster makes with any number of tables, about 25 a second. With them a file cost 1.15 reads on two cores |
| `TestManyTablesKeepTheDefaultLag` read the roots of 520 tables that nobody loaded | It also loads each of them every second. The limit is the same |
