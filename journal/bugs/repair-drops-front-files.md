# A repair of a lost index head dropped a table's oldest files without a word

**How it showed.** A table kept its rows for longer than its stream did. Its index head was lost, and its first file could not be read just then. A plain repair
reported success, and the table no longer had that file, which the sweep would then delete.

**Cause.** Without the head, a repair knew only the stream's starts. It missed nothing that lay before them.

**Fix.** The root counts the table's rows. If the rebuilt index has room for fewer, the difference becomes a gap at the front. That is filled from other objects,
or is a loss that must be accepted, like any other.

**Test.** `TestALostHeadDoesNotDropTheFilesBeforeTheStarts`.

**Cost.** It is not known which partitions had those rows, so the loss that is listed can be larger than the true one.
