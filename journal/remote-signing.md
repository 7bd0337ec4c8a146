# Ending a reader's access when its right ends

## The problem

Promise 58 gives a revocation 5 s. [Lent keys](store-access.md) last 15 minutes, and the store checks them without asking Tarn.

## Options

| Design | Result |
|---|---|
| **A broker signs each read** | Built, for Iceberg's Java library from 1.11. Run with Spark and Flink on 1.12 |
| The same for other engines | PyIceberg 0.12 signs only through s3fs, which the documented install lacks. DuckDB and Trino have open requests for it |
| Deny the session in the role's policy | Amazon says that this may take a few minutes. Brokers would need `iam:PutRolePolicy`, with which they could give the role any right |
| Keys that last 5 s | STS gives none under 15 minutes. A condition on the time in the session policy could, but DuckDB and PyIceberg do not renew, so every longer query would fail |

## Choices within it

- The broker signs with the user's lent keys, not its own. The store then checks the folder a second time, and its log still names the user.
- The signature goes in headers, and covers the range. It is good for 15 minutes, but only for bytes that the user was allowed to fetch and keep.
  A presigned URL of a few seconds would fail a read after a pause of the JVM, or on a wrong clock.
- A signature costs no read of the catalog. It does make each read depend on the Iceberg REST API, which a query with keys did not. Its cost in time was not measured.
- A client that says it takes only `vended-credentials` still gets keys: Trino uses Java's library, and reads files by itself.
