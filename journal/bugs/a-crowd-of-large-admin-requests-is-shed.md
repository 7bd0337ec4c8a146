# A crowd of large admin requests lost connections, where it had waited

**Who found it.** Independent testing of [an earlier fix](a-long-admin-request-shuts-out-others.md), which caused it.

**How it showed.** Of forty DeleteRecords of 16,000 partitions, sent at once to a broker of 512 MiB, three lost their connections.

**Cause.** Such a request gives its budget back once it is decoded, and is charged to its connection. So nothing bounded how many were under way. Each keeps 5 MB, and all connections may keep 64 MiB.

**Fix.** A change of over 2 KiB stays unread while its own tenant's others would keep half of that. It waits before it takes any budget, so no other tenant waits for it.

**Not chosen.** Keeping the budget while connections are short of memory: two long requests would shut everybody out again.

**Cost.** A tenant's largest changes run one at a time at each broker, and its others over 2 KiB queue behind one that waits. Several tenants that each send such a crowd at once can still be shed, as promise 50 allows.

**Test.** `TestACrowdOfLargeAdminRequestsWaitsAndKeepsItsConnections`.
