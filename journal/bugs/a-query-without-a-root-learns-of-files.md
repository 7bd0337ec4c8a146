# Without a root of its own, a console query could learn of files

**Who found it.** A review of the SQL box. [The first fix](sql-box-names-threads-mappings.md) left this case open.

**How it showed.** With neither `CAP_SYS_CHROOT` nor user namespaces, a query could learn any path's size and date (promise 134).

**Cause.** Landlock judges what is opened, and not what is looked up. A failure to change the root was ignored.

**Fix.** It is now an error. Where the root cannot be changed, the page is off and says why, as on a kernel without Landlock. `tarn sql --sandbox` refuses likewise.

**Not chosen.** Seccomp cannot read a path, and refusing every call that takes one would stop all queries, since fetched table files are opened by name. Refusing only `stat` leaves `open`, which tells a forbidden file from a missing one.

**Cost.** In a container that runs as an ordinary user and forbids user namespaces, the page worked and is now off, until the operator allows one of the two.

**Test.** `TestAQueryWithoutARootOfItsOwnLearnsOfNoOtherFile`.
