# A plan from the catalog gave a new topic's files to a client that held the old table

**How it showed.** An independent tester of the tables found it, with no fault. PyIceberg with `scan-planning-mode=server` held a table whose topic was then deleted and made again.
Its next scan gave `{"qty":2,"price":50}` as `price=2, qty=50`.

**Cause.** A request for a plan has only the table's name. The client read the new files by the old table's field ids, which begin at the same number in each table.

**Fix.** A client's first load of a table sets a cookie with the topic's id, and a plan without a snapshot is refused if it brings back another.
Nothing else that PyIceberg sends with a plan comes from the load. A later load leaves the cookie alone, since the old table may still be in use.

**Cost.** After a topic is made again, such a client must open its catalog anew. A client or proxy that drops cookies is not protected.

**Test.** `TestAClientThatHoldsADeletedTableGetsNoPlanOfItsSuccessor`, in `internal/api/rest`.
