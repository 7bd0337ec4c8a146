# A freed schema moves to the bucket

**Status:** stands.

**The problem.** `tarn limits free-schemas` deleted the schemas that no event named. Five fixes made it read every table file and every lane, twice, and it still lost one:
a producer that has an id can send it [just after the last look](bugs/free-schemas-misses-events-sent-meanwhile.md). No scan can close that gap. The command only needs the catalog's room, and the bucket has plenty.

| Option | Verdict |
|---|---|
| Have brokers refuse events that name a freed id | Argued. It puts a parse of every value on the write path, and stops a producer that was working |
| One object for each purge, with an index | Argued. Fewer PUTs, but a look-up by GUID reads them all |
| **One object for each schema, and a pointer for each of its two GUIDs** | Chosen. A purge costs a GET and three PUTs a schema. A look-up that misses the catalog costs a GET, or a listing for a GUID |

The scans are deleted, about 450 lines. The command no longer waits for tables, so it works with every compactor stopped.

- **References** name a subject and a version, which may be gone or mean another schema by then. A freed schema's are served under a reserved subject, whose version is the id.
- **Rights.** The object lists the subjects that had the schema, each with its topic's id, so the readers of a later topic of the same name get nothing.
- **An import** could have given a freed id to another schema. It now asks the bucket.
- **`tarn move`.** No catalog key names these objects. The registry's head counts them, and `tarn check`, which a move runs, compares the count. That notices a missing object, and not a damaged one.
- **The sweep** lists only its own folders, and **a restore** needs nothing: an older catalog has the schema itself.
- A cluster that never freed a schema never asks its bucket, so its 404s need no store.

**Left.** Tables look only in the catalog. So the schemas that layouts list stay there, and an event that first names one after it is freed is a row with an error.

**Tests.** `TestAFreedSchemaIsStillServedToItsReaders`, and those beside it. Confluent's Java deserializer was not run against the reserved subject.
