# X1: the console's SQL read and wrote any file

**How it showed.** A user with no ACL read `admin.password` and the store's keys, and wrote into the cluster's folder:
`read_text('/any/file' || chr(0) || repeat('/..', 40) || <own folder>)`. `tarn-sql --sandbox` did the same.

**Cause.** DuckDB checks a path after folding its `..`, and the kernel stops reading it at the NUL. A first Landlock box left holes: the query's
process could read `/proc/self/environ`, which held the `AWS_*` keys, and `~/.aws`, `/usr` and any file that a `*_FILE` variable named. The network was
open, `--sandbox` had no box, and a kernel without Landlock got only a warning.

**Fix.** The query's process is taken to be the attacker's (`internal/api/sqlbox/confine.go`).

- It has no variables, login or keys. Its parent relays the catalog's answers without their keys, and reads of tables that were loaded (`query.Relay`).
- Landlock leaves it its folder, and nothing else to read. A seccomp list of allowed calls leaves it no socket, program or other process.
- `--sandbox` runs in the same box. Where the kernel lacks either part, the page is off and says why, and the flag is refused.

**Tests.** `TestAPathThatFoolsDuckDBReachesNoFileAndNoKey` (it fails on the first box), `TestTheKernelKeepsAConfinedProcessInItsFolder`,
`TestARelayKeepsTheKeysAndReadsOnlyLoadedTables`, `TestWhereTheKernelCannotHoldAQueryThePageSaysWhy`. The first two were run as root and as `nobody`.

**Cost.** The page and `--sandbox` need Linux 6.2 with Landlock. Fetched bytes take one more hop; that was not measured. `--sandbox` keeps no history.
The list of calls for arm64 has been type-checked, but not run. What the box still let through is in [a later entry](sql-box-names-threads-mappings.md).
