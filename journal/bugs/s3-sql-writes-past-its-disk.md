# S3: the console's SQL wrote files, past `--max-disk`

**How it showed.** With `--max-disk 64MiB`, a `COPY` inside a `WITH` wrote 955 MiB in 2.4 s.

**Cause.** DuckDB counts such a statement as a query, and nothing else bounded the folder.

**Fix.** `RLIMIT_FSIZE` bounds each file, and the server kills a query whose folder passes the bound. What such a file could make DuckDB's
native readers do is held by [the kernel's box](x1-sql-reads-any-file.md). The server also weighs the process's memory, which the process did itself.

The first measure passed over what it could not look at. A `COPY` with 18 levels of `PARTITION_BY` under a relative path made names that were too long
from outside, and wrote 300 MB unseen. Such a query is now killed. Files that are removed but open were not counted either, and now are.

**Tests.** `TestAQueryThatWritesFilesIsHeldToItsDisk`, `TestAFileBeyondTheLongestPathIsNotOverlooked`, `TestAnOpenFileCountsAfterItIsRemoved`.

**Cost.** The folder is measured every 20 ms, so many small files can pass the bound by what is written in that time.
A removed file that stays mapped is in [a later entry](sql-box-names-threads-mappings.md).
