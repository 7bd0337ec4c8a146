# Ending a reader's access when its right ends

**Status:** stands.

## The problem

Promise 58 gives a revocation 5 s. [Lent keys](store-access.md) last 15 minutes, and the store checks them without asking Tarn.

## Options

| Design | Result |
|---|---|
| **A broker signs each read** | Built, for Iceberg's Java library from 1.11. Run with Spark and Flink on 1.12 |
| The same for other engines | PyIceberg 0.12 signs only through s3fs, which the documented install lacks. DuckDB and Trino have open requests for it |
| A gateway: keys that only a broker takes, and the broker as the store | Prototyped, and not kept. See below |
| Deny the session in the role's policy | Amazon says that this may take a few minutes. Brokers would need `iam:PutRolePolicy`, with which they could give the role any right |
| Keys that last 5 s | STS gives none under 15 minutes. A condition on the time in the session policy could, but DuckDB and PyIceberg do not renew, so every longer query would fail |

## Choices within it

- The broker signs with the user's lent keys, not its own. The store then checks the folder a second time, and its log still names the user.
- The signature goes in headers, and covers the range. It is good for 15 minutes, but only for bytes that the user was allowed to fetch and keep.
  A presigned URL of a few seconds would fail a read after a pause of the JVM, or on a wrong clock.
- A signature costs no read of the catalog. It does make each read depend on the Iceberg REST API, which a query with keys did not. Its cost in time was not measured.
- A client that says it takes only `vended-credentials` still gets keys: Trino uses Java's library, and reads files by itself.

## The gateway

It does end every engine's reads. A deleted user's keys were refused 5 s later, and DuckDB and PyIceberg read through it with their snippets unchanged.

| Cost | Measured on three busy cores, with objects of 8 MiB read one at a time, twice |
|---|---|
| A broker's CPU for each GiB scanned | 1.8 and 2.0 s, against 0.01 s or less |
| Time for a GiB | 4.4 and 5.1 s, against 1.5 and 2.2 s |
| Trino 476 | Fails with its snippet, since it ignores a table's `s3.endpoint`. It passes once its own names the broker |

So what is left is a trade-off, and not a limit of the protocol: every scanned byte would cross the nodes that take produces, and Trino's settings would have to change.
A gateway for the other engines alone would not keep promise 58, since any client can say that it is Trino. Relays on nodes of their own would spare the stream, and were not tried.
