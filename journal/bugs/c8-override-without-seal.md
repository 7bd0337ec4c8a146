# C8: an overridden catalog could come back with no seal

**How it showed.** A member was killed just after it had installed the copy that an operator's override allowed. It came back unsealed, a broker
joined with no restore, and a lost event's offset was given to another. The window is short: the first case showed it 3 times of 3 at `0abc5be`, and missed it in one run at `2c366c1`, whose code had the same order.

**Cause.** The copy was installed first and sealed second. An installed copy counts as a good disk, and the override is never stored.

**A second way,** suspected by reading and then shown: the seal is an ordinary write, and etcd drops those while it has a `NOSPACE` alarm. A full catalog that was overridden had no seal.

**Fix.** A copy is sealed in `incoming/`, so the rename that installs it installs the seal too. The seal follows entries that lift each member's alarm.
That makes several entries, which a power cut could part in a member's own log. A member that finds its log ending in those first ones writes the seal before it tells anyone how fresh it is.

**Tests.** `TestAnOverriddenMemberThatDiesAsItInstallsItsCopyComesBackSealed`, `TestAFullCatalogIsSealedByAnOverride` and `TestASealThatAPowerCutHasTornIsWrittenAgain`,
in `internal/node/catalog`. Each fails with its part of the fix taken out.

**Cost.** None. The entries are etcd's own requests, which every release applies.
