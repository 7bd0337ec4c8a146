# The SQL box told which files exist, and let threads and mappings past its bounds

**How it showed.** With the NUL of [X1](x1-sql-reads-any-file.md), `SELECT size FROM read_blob(...)` gave the size of any file of the machine. By reading: native code in a query's
process could start any number of threads, keep a removed file on the disk by mapping it, and hide from both watchers by ending its first thread, or by giving a thread descriptors of its own.

**Cause.** Landlock judges opening and not looking up. The seccomp filter allowed every `mmap` and every thread. The server read `/proc/PID`, which describes the first thread.

**Fix.** The query's folder becomes its root. A `tarn-sql` that is not root starts the process in a user namespace for that. The filter allows only private, anonymous mappings,
and only threads that share descriptors. The server counts threads, and asks one that runs for the memory and the descriptors.

**Tests.** `TestAPathThatFoolsDuckDBReachesNoFileAndNoKey` (it fails on the old program), `TestTheKernelKeepsAConfinedProcessInItsFolder`, `TestAProcessThatMisbehavesIsStopped`.
The cases of threads and mappings fail if their rules are taken out. The page's tests also pass as `nobody`, and with neither `chroot` nor user namespaces.
A hidden file gives no row where a forbidden one gave an error, so the first test's queries now turn no row into an error.

**Still open.** Where neither `chroot` nor a user namespace is allowed, as in many containers, names leak as before: `TestAQueryWithoutARootOfItsOwnLearnsOfNoOtherFile`. The page stays on there, with a warning.
Refusing the `stat` family would not help there, since `open` also tells a forbidden file from a missing one.
Having the server judge each path through seccomp's notifications would need no privilege. It was not tried.

**Cost.** Not measured: a few more system calls for each query.

## Native code could look up paths from outside its root

**How it showed.** A stand-in for such code, inside a real query's process, found a file of the machine with `fstatat` on descriptor 6 and a path of `../`.

**Cause.** The process kept a descriptor of its folder's parent, to remove the folder if the server was killed. A root binds no path that starts outside it.

**Fix.** A second process, which runs no SQL, removes the folder once the server and the query are both gone (`sqlbox/janitor.go`). The query keeps no such descriptor,
and has also lost its right to remove empty folders beside its own.

**Test.** `TestNativeCodeInAQueryFindsNoFileFromAnyDescriptor` fails without it.

**Cost.** Each query starts one more process, which waits while it runs.
