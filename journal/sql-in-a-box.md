# Letting the kernel hold the console's SQL

**Status:** stands.

## The problem

The console's SQL relied on DuckDB's settings and on a check that a statement is a query. But DuckDB allows `COPY` inside `WITH`, and a function can run
a statement from a string. With `--max-disk 64MiB` a user wrote 955 MiB in 2.4 s. The writes stayed in the query's folder, but whoever can write a file can
hand chosen bytes to DuckDB's native readers, in a process that could read `secrets/`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse more statements | The next release of DuckDB brings the next way in. Both of these got past a check that used its own parser |
| A mount namespace with a bounded tmpfs | The one way to make the kernel bound the total, but it spends memory as disk, and containers often forbid user namespaces |
| Project quotas | They need root and a certain file system |
| **Landlock, `RLIMIT_FSIZE`, and a watch on the folder from the server** | Chosen. None needs a privilege |

The kernel thus bounds where the process reads and writes, and each file. The total is bounded from outside the process, every 20 ms, so a query can pass
it by what it writes in that time. The network is still held by DuckDB alone: the process must reach brokers and the store, whose ports it learns as it goes.

## What went wrong

- A query whose server died could no longer remove its folder, since that takes a right on the parent. It was allowed to remove empty folders there, until [another process took that over](bugs/sql-box-names-threads-mappings.md).
- In the same change the catalog's client port became Tarn's own on open clusters too, so that it can refuse browsers. That exposed a bug which secured members had
  always had: one that was asked to stop before it had a leader waited for ever in `grpc.Server.Stop`. `TestAMemberStopsWhenAskedInAnyState` had only run on open ones.
