# A process for each of the console's queries

**Status:** partly. The process for each query stands. The sandbox that it lacked came with [sql-in-a-box](sql-in-a-box.md).

**Problem.** The console's SQL comes from people who have no account on the machine, and who must not see each other's data.

**One DuckDB for each user, in the server,** would keep fetched columns between queries. But DuckDB's memory limit is not a bound on its
process. With a limit of 256 MiB, `SELECT len(repeat(range::VARCHAR, 500000000)) FROM range(4)` ran to its end in a process of 2.0 GiB.
A crash would take everybody's queries with it, and cached columns would outlive a withdrawn ACL.

**Chosen: a new process and folder for each query.** The process weighs itself every 10 ms and ends if it is too large, the server kills it at
the time limit, and it ends by itself if the server dies. The token reaches it on stdin. `SELECT 1` takes 0.2 s from end to end on a busy
machine, and a query that is run again fetches its columns again.

**Not done:** a kernel sandbox. The process must reach the brokers and the store itself, so the wall around files and network is DuckDB's
own. Forty attacks on it are in `TestSQLCannotReachTheHostsFilesOrNetwork`. None got through, not even the table functions that change
settings from inside a `SELECT`, such as `enable_logging`, which we had expected to.
