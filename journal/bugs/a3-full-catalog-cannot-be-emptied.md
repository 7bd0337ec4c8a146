# A3, P10: a full catalog could not be emptied

**How it showed.** Once the catalog was at its quota, deleting a topic, a group or a subject was refused too. Only a restart with a larger quota helped.

**Cause.** Each deletion also writes a key, and a full etcd refuses every transaction with a write in it. Schemas were never freed at all.

**Fix.** `2c366c1` had made it: from 85% of the quota brokers send only transactions that delete, so there is room for those. `tarn limits` frees groups and unused schemas.
See [catalog-limits.md](../catalog-limits.md), and [R1](r1-nearly-full-for-ever.md) for what was wrong with that.

**Tests.** In `test/bystander`, `TestDeletingGoesOnInAFullCatalog` fails if deletions are stopped with the other writes. It did not look at whether brokers stop at all.
It now has a producer wait at the full catalog, and fails if they write on. `TestASmallCatalogIsNotFilledAndAnOperatorFreesIt` covers `tarn limits`.

**Cost.** The last 15% of the quota takes no events. A catalog that something other than Tarn fills beyond 90% can still need a larger quota.

**An outside etcd that a neighbour fills** still stops joins and deletions. Only argued: a join that stores no generation cannot fence its predecessor, and a deletion without its write would not stop the commits under way.
