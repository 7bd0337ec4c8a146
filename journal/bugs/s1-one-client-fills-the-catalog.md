# S1, P9: one client filled the catalog, and stopped every topic

**How it showed.** With `--quota-mib 256`, one user's schemas or groups' metadata filled the catalog, and other topics took no more events.

**Cause.** Each schema and each group had a bound, but their number had none. The only limit was etcd's quota, which refuses everybody.

**Fix.** `2c366c1` had made it: each kind has a limit in all and for each user, and new ones are refused from 60% of the quota. See [catalog-limits.md](../catalog-limits.md).

**Tests.** `TestASmallCatalogIsNotFilledAndAnOperatorFreesIt` in `test/bystander`, `TestAUserTakesOnlyAShareOfTheRegistry` and `TestAUsersGroupsAreLimitedAcrossBrokers`.
Each fails if `limit.Guard.Admit` admits everything.

**Cost.** A client that reaches a [limit](../../docs/operate/limits.md#limits) is refused, though the catalog may have room.
