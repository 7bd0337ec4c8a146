# C10: a member whose log was gone deleted its database

**How it showed.** With `member/wal` removed, a catalog of one member logged "founding a new catalog", and deleted the only record of the events that no table had yet.

**Cause.** A founded disk with no log was taken for a founding that had been cut short, whose files are cleared away.

**Fix.** Such a disk's database is now read. If it has applied anything beyond the entries that name the members, or cannot be read, the disk counts as damaged.
It is left as it is: a lone member waits with `no member has a readable log`, and one of several takes a copy. The same holds for a log that is there but empty.
The member does not start from the database alone, since that lags behind what was acknowledged.

**Tests.** `TestALoneMemberWhoseLogIsGoneKeepsItsDatabase`, which fails without the fix, and `TestAFoundingThatWasCutShortIsNoDamage`, in `internal/node/catalog`.

**Cost.** If a power cut tears the first pages of a database while the catalog is being founded, the members wait until that folder is emptied.
