# Publishing tables to an outside catalog

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** A table that was registered in another catalog froze at that snapshot, and broke once the sweep had taken its files. And that catalog's clean-up could delete the only copy of the stream.

| Option | |
|---|---|
| Let the other catalog mount Tarn's | Best where it can. Nothing to build, and we could try none of the vendors |
| Commit through the other catalog | It would have to write to the bucket, and every commit would wait for it |
| **Push the pointer, beside the commits** | For a changed table, each minute: two calls outside, and two reads and a write in Tarn's catalog. An idle one is read back every fifth round |

**Holds.** The record is written before the push, on the condition that the root is unchanged, and the sweep reads both at one revision. It has the state that the catalog was seen to show, and the one being sent.
A push that lands very late is in neither. Reading back mends it long before the grace period ends.
A single date for the record would not do: a catalog that answers reads and refuses writes would renew it for ever, and erasure would never end. So each state has its own.

**The role.** IAM's simulator would need a right of its own, and exists only at Amazon. So Tarn tries: as the catalog's role it reads one object, and writes and deletes one that nothing needs. Only two denials pass.
That covers one folder of one table every ten minutes, and only the role that it is told of. With Glue, each engine brings its own. Buckets at Google and Azure that are reached by their own APIs are refused.

**Overwriting.** Iceberg 1.12's JDBC catalog cannot overwrite on `register`. Dropping and registering leaves a gap and loses the table's grants, so it is a switch, and never a silent fallback.
Polaris and Gravitino have the flag, but neither could be put together from Maven Central. So overwriting has met only a mock. The other path has met Iceberg's own servlet, and Glue has met moto.

**A wrong guess.** The namespace was first made only after a 404. Iceberg's server registers without one, and the namespace then vanished with its last table. It is now made before each new table.

**Pace.** A compactor asks about five tables a second: in virtual time, 10 tables took 1.2 s, and 100 took 19.2 s. No real catalog was timed.

**No SDK for Glue.** Five calls of JSON, signed by the SDK's signer, share their code with the REST client. What Glue's generated client would add to the build was not measured.
