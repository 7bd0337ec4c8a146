# A table whose index is lost waits for an operator

**How it shows.** With the head of its index gone, a table gets no new rows until `tarn repair` has run. Nothing is lost.

**Cause.** The index can be made again from the table's files, but only `tarn repair` does that. Nodes mend Iceberg's files, checkpoints and spills by themselves.

**Still open.** No fix has been tried. A compactor could run the plain repair of that table, as it does for a spill. Test: `TestATableGoesOnAfterItsIndexIsLost`, which is expected to fail.
