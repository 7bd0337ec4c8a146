# A rebuilt index took every JSON column's name away

**Found by** independent testing of the core. One head of an index was deleted. Once the compactor had rebuilt it, `city` was `city_incomplete`, and queries that named it failed until the whole table had been read again. That took 12 s for 2,000 rows. It broke promise 9.

**Cause.** Only the index knows under which layout a file's rows were last shredded, so a rebuilt node assumed the worst.

**Fix.** The table's root is in the catalog, and says how far all its rows had caught up at the last commit. Each file of that snapshot gets that bound.

**Cost.** None. If the layout has grown since the last commit, or the snapshot is lost too, names still wait for a backfill, since nothing then says that they are complete.

**Test.** `TestARebuiltIndexNeitherTakesNorGivesAColumnsName`, which also shows that a name which was rightly away stays so.
