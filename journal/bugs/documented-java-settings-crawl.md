# The manual's Java settings made a producer far slower than the defaults

**Who found it.** Independent testing of clients and connectors.

**How it showed.** Offered 20,000 small keyed events in ten seconds, a producer sent 3,731 with the settings for Connect's workers, on 60 partitions, and 9,684 with those of the clients' page, on 400. With Java's defaults it sent all.

**Cause.** Both raised `batch.size`, and not `buffer.memory`. Java takes a whole batch for each partition out of 32 MiB, however little it puts in, and keeps it until the acknowledgement. So only 37 or 128 batches could be under way.

**Fix.** Wherever the manual raises `batch.size` it raises `buffer.memory`, and the clients' page gives the rule. Connect's workers keep the default size.

**Cost.** Such a producer may use more heap.

**Test.** `TestTheManualsJavaProducersHaveRoomForTheirBatches`, in `test`.
